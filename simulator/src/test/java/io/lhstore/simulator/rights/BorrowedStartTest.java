package io.lhstore.simulator.rights;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.Response.Code;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.World;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Rights are to rows, so a client can use another's start timestamp on its own rows. */
class BorrowedStartTest extends Script {
    @Test
    void itsCommitDecidesNoLockOfAnotherPrimary() {
        start(3, 1);
        long start = timestamp();
        for (Request.Builder step : List.of(
                prewrite("theirs2/", start, "theirs1/", "half"),
                prewrite("own1/", start, "own1/", "x"),
                prewrite("own2/", start, "own1/", "x"),
                commit("own1/", start, timestamp()))) {
            assertThat(send(step).getCode()).isEqualTo(Code.OK);
        }
        long now = timestamp();

        Response theirs = await(on(someone, () -> {
            CompletableFuture<Response> own =
                    someone.engine.call(null, getAt("own2/", now).build(), 30_000);
            return own.thenCombine(
                    someone.engine.call(null, getAt("theirs2/", now).build(), 30_000), (_, other) -> other);
        }));

        assertThat(theirs.getCode()).isEqualTo(Code.OK);
        assertThat(theirs.hasValue()).isFalse();
    }

    @Test
    void itsRenewalsKeepNoLockOfAnotherPrimaryAlive() {
        start(3, 1);
        long start = timestamp();
        assertThat(send(prewrite("theirs/", start, "theirs/", "abandoned")).getCode())
                .isEqualTo(Code.OK);

        CompletableFuture<String> read = read(client(), "theirs/");
        for (int i = 0; i < 50; i++) {
            send(request("own/", start).setRenew(Request.Renew.getDefaultInstance()));
            world.run(100 * World.MILLI);
        }

        assertThat(read).isCompleted();
    }
}
