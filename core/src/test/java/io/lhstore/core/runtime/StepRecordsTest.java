package io.lhstore.core.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.lhstore.core.runtime.StepReader.MalformedException;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Timestamps;
import io.lhstore.protocol.request.ClientTag;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.NullMarked;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

@NullMarked
class StepRecordsTest {
    private static final List<Step.Kind> KINDS = List.of(Step.Kind.values());

    private final Random random = new Random(1);
    private final StepWriter writer = new StepWriter();
    private final List<Message> written = new ArrayList<>();

    @Test
    void recordsSayWhatTheirRequestsAndAnswersWould() throws MalformedException {
        for (int frame = 0; frame < 200; frame++) {
            assertThat(read(someRecords(random.nextInt(30), 1 << random.nextInt(16))))
                    .isEqualTo(written);
        }
    }

    @Test
    void aStepIsWhatItsRequestWas() {
        for (int i = 0; i < 200; i++) {
            Request request = anyStep(100).toRequest().build();

            assertThat(Step.of(request))
                    .isNotNull()
                    .extracting(step -> step.toRequest().build())
                    .isEqualTo(request);
            assertThat(Step.of(request.toBuilder().setUrgent(true).build())).isNull();
        }
    }

    @Test
    void recordsThatAreCutShortAreRefused() {
        ByteString records = someRecords(3, 10);

        assertThatThrownBy(() -> read(records.substring(0, records.size() - 1)))
                .isInstanceOf(MalformedException.class)
                .hasMessage("a record is cut short");
    }

    /** {@code -Dseeds} sets how many. */
    @Test
    void garbledRecordsAreRefusedOrHarmless() {
        int cases = Integer.getInteger("seeds", 20_000);
        int refused = 0;
        for (int i = 0; i < cases; i++) {
            byte[] bytes = someRecords(1 + random.nextInt(4), 8).toByteArray();
            for (int changes = random.nextInt(4); changes >= 0; changes--) {
                bytes[random.nextInt(bytes.length)] =
                        (byte) (random.nextBoolean() ? random.nextInt() : random.nextInt(-1, 10));
            }
            try {
                read(ByteString.copyFrom(Arrays.copyOf(bytes, bytes.length + (i % 8 == 0 ? random.nextInt(-4, 4) : 0))))
                        .forEach(StepRecordsTest::assertHarmless);
            } catch (MalformedException e) {
                refused++;
            }
        }
        assertThat(refused).isBetween(cases / 10, cases * 9 / 10);
    }

    private static void assertHarmless(Message message) {
        if (message instanceof Request request) {
            assertThat(Keys.hasValidLengths(request.getKey())).isTrue();
            assertThat(Timestamps.isValid(request.getTimestamp())).isTrue();
            assertThat(!request.hasCommit() || request.getCommit().getCommit() > request.getTimestamp())
                    .isTrue();
            assertThat(!request.hasPrewrite()
                            || Keys.hasValidLengths(request.getPrewrite().getPrimary()))
                    .isTrue();
        }
    }

    private ByteString someRecords(int count, int valueBytes) {
        written.clear();
        int bytes = 0;
        for (int i = 0; i < count; i++) {
            Step step = anyStep(valueBytes);
            if (step.kind == Step.Kind.FINISH || random.nextBoolean()) {
                bytes += writer.ask(step);
                written.add(step.toRequest().build());
            } else {
                bytes += writer.answer(step);
                written.add(step.toAnswer().build());
            }
        }
        ByteString records = writer.take();
        assertThat(records.size()).isEqualTo(bytes);
        return records;
    }

    private Step anyStep(int valueBytes) {
        Step.Kind kind = KINDS.get(random.nextInt(KINDS.size()));
        ByteString client =
                random.nextBoolean() ? ByteString.EMPTY : new ClientTag("c" + random.nextInt(2), "host", false).pack();
        Step step = new Step(kind, anyKey(), random.nextLong(1, 1L << 60), client);
        step.id = kind == Step.Kind.FINISH ? 0 : random.nextLong() | 1;
        step.primary = anyKey();
        step.footprint = bytes(4);
        step.link = random.nextLong();
        step.value = random.nextBoolean() ? null : bytes(valueBytes);
        step.commit = step.timestamp + 1 + random.nextInt(100);
        step.excusal = kind == Step.Kind.FINISH ? 0 : random.nextLong();
        step.readMark = random.nextLong();
        step.mayLinger = random.nextBoolean();
        return step;
    }

    private ByteString anyKey() {
        return Keys.encode(("row" + random.nextInt(2)).getBytes(UTF_8), new byte[random.nextInt(2)]);
    }

    private ByteString bytes(int below) {
        byte[] bytes = new byte[random.nextInt(below)];
        random.nextBytes(bytes);
        return ByteString.copyFrom(bytes);
    }

    private static List<Message> read(ByteString records) throws MalformedException {
        List<Message> read = new ArrayList<>();
        StepReader.read(records, new StepReader.Listener() {
            @Override
            public void asked(Step step) {
                read.add(step.toRequest().build());
            }

            @Override
            public void found(long id, @Nullable ByteString value) {
                Response.Builder answer = Response.newBuilder().setId(id);
                read.add((value == null ? answer : answer.setValue(value)).build());
            }

            @Override
            public void locked(long id, long readMark, long excusal, boolean mayLinger) {
                read.add(Response.newBuilder()
                        .setId(id)
                        .setTimestamp(readMark)
                        .setExcusal(excusal)
                        .setMayLinger(mayLinger)
                        .build());
            }

            @Override
            public void decided(long id, long commit) {
                read.add(Response.newBuilder().setId(id).setTimestamp(commit).build());
            }
        });
        return read;
    }
}
