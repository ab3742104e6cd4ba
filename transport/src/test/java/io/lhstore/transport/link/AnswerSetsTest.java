package io.lhstore.transport.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.Response;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class AnswerSetsTest {
    private final AnswerSets answers = new AnswerSets();

    @Test
    void allButTheLastOfASetWait() throws IOException {
        expect(0, 5, 6, 7, 8);
        assertThat(canWait(ok(6))).isTrue();
        assertThat(canWait(ok(8), ok(5))).isTrue();
        assertThat(canWait(ok(7))).isFalse();
        assertThat(answers.isEmpty()).isTrue();
    }

    @Test
    void aCompanionWaitsAndIsNotWaitedFor() throws IOException {
        expect(4, 5);
        assertThat(canWait(ok(4))).isTrue();
        assertThat(canWait(ok(5))).isFalse();

        expect(6, 7);
        assertThat(canWait(ok(7))).isFalse();
        assertThat(canWait(ok(6))).isFalse();
    }

    @Test
    void aRefusalEndsTheWaitOfItsSet() throws IOException {
        expect(0, 5, 6, 7);
        assertThat(canWait(ok(5).setCode(Response.Code.CONFLICT))).isFalse();
        assertThat(canWait(ok(6))).isFalse();
    }

    @Test
    void anotherAnswerInTheFrameDoesNotWait() throws IOException {
        expect(0, 5, 6, 7);
        assertThat(canWait(ok(9), ok(5))).isFalse();
        assertThat(canWait()).isFalse();
        assertThat(canWait(ok(6))).isTrue();
        assertThat(canWait(ok(7))).isFalse();
    }

    @Test
    void aWorkerCanMakeItKeepOnlySoManyIds() throws IOException {
        for (long id = 1; id < 10_000; id += 2) {
            expect(0, id, id + 1);
        }
        assertThat(canWait(ok(1))).isTrue();
        assertThat(canWait(ok(2001))).isFalse();
    }

    @Test
    void aMalformedSetIsRefused() {
        for (int length : new int[] {0, 8, 17, 8 * (AnswerSets.MOST_IDS + 2)}) {
            assertThatThrownBy(() -> answers.expect(new byte[length], length)).isInstanceOf(IOException.class);
        }
    }

    @Test
    void aDamagedFrameIsNotTheAgentsProblem() throws IOException {
        expect(0, 1000, 1001);
        byte[] whole = frame(ok(5), ok(6));
        Random random = new Random(1);
        for (int i = 0; i < 20_000; i++) {
            byte[] damaged = Arrays.copyOf(whole, 1 + random.nextInt(whole.length));
            damaged[random.nextInt(damaged.length)] = (byte) random.nextInt();
            assertThat(answers.canWait(damaged, damaged.length)).isFalse();
        }
    }

    private void expect(long... ids) throws IOException {
        ByteBuffer body = ByteBuffer.allocate(ids.length * Long.BYTES);
        body.asLongBuffer().put(ids);
        answers.expect(body.array(), body.capacity());
    }

    private static Response.Builder ok(long id) {
        return Response.newBuilder().setId(id).setValue(ByteString.copyFromUtf8("value"));
    }

    private boolean canWait(Response.Builder... responses) {
        byte[] frame = frame(responses);
        return answers.canWait(frame, frame.length);
    }

    private static byte[] frame(Response.Builder... responses) {
        Frame.Builder frame = Frame.newBuilder().setCluster(77).setFrom(3).setFromLoop(1);
        Arrays.stream(responses).forEach(frame::addResponses);
        return frame.build().toByteArray();
    }
}
