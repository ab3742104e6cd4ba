package io.lhstore.simulator.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.wire.Coordinate;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.Response.Code;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.script.Script;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SlowCoordinatedCommitTest extends Script {
    @Test
    void aCommitHasAllOfItsClientsTimeout() {
        relays = 1;
        start(3, 1);
        Request.Builder request = Request.newBuilder().setTimestamp(timestamp());
        Coordinate.Commit.Builder commit =
                request.getCoordinateBuilder().setTimeoutMillis(100_000).getCommitBuilder();
        for (String row : List.of("a", "b")) {
            commit.addWritesBuilder()
                    .setValue(ByteString.copyFromUtf8("v"))
                    .getKeyBuilder()
                    .setRow(ByteString.copyFromUtf8(row));
        }
        Hold<Request> slow = hold(Request.class, prewriteOf("b/"));

        CompletableFuture<Response> answer = ask(cluster.hosts().getLast(), request);
        seconds(40);
        assertThat(slow.hasCaught()).isTrue();
        slow.release();

        assertThat(await(answer).getCode()).isEqualTo(Code.OK);
    }
}
