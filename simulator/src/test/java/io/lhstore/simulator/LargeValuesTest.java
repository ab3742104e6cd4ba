package io.lhstore.simulator;

import static io.lhstore.simulator.world.World.MILLI;
import static io.lhstore.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.Limits;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Many stores write large values to a node that has room for one at a time. */
class LargeValuesTest extends Script {
    private static final String VALUE = "v".repeat(Limits.LARGE_VALUE_BYTES);

    @BeforeEach
    void roomForOne() {
        settings = settings.with(Setting.BACKLOG_BYTES, 3L * Limits.LARGE_VALUE_BYTES);
    }

    @Test
    void eachIsSentOnceAndTheOldestGoesFirst() {
        start(3, 1);
        List<Recorded> txns = new ArrayList<>();
        List<Client> clients = new ArrayList<>();
        for (int i = 0; i < 8; i++) {
            clients.add(client());
            txns.add(begin(clients.get(i)));
            txns.get(i).write("page" + i + "/", VALUE + i);
        }
        List<Integer> order = new ArrayList<>();
        List<CompletableFuture<?>> commits = new ArrayList<>();
        long blocker = timestamp();
        send(askRoom("other/", blocker));
        for (int i = 7; i >= 0; i--) {
            int writer = i;
            commits.add(on(clients.get(i), txns.get(i)::commit).thenRun(() -> order.add(writer)));
        }
        world.run(100 * MILLI);
        send(rollback("other/", blocker));
        long freed = world.now();
        commits.forEach(this::await);

        assertThat(order).containsExactly(0, 1, 2, 3, 4, 5, 6, 7);
        assertThat(counter("prewrites")).isEqualTo(8);
        assertThat(world.now() - freed).as("nobody waits for room to expire").isLessThan(SECOND);
    }

    @Test
    void oneThatDiesWithItsRoomHoldsUpOnlyLargeValuesAndNotForLong() {
        start(3, 1);
        assertThat(send(askRoom("dead/", timestamp())).getCode()).isEqualTo(Response.Code.OK);
        long died = world.now();

        put("small/", "small");
        assertThat(world.now() - died).isLessThan(100 * MILLI);
        put("large/", VALUE);
        assertThat(world.now() - died).isBetween(SECOND, 1500 * MILLI);
    }

    @Test
    void valuesThatAreLostOnTheWayAreSentAgain() {
        start(3, 1);
        Hold<Request> lost = hold(Request.class, Request::hasPrewrite);
        CompletableFuture<Long> commit = write(someone, VALUE, "a/", "b/", "c/");
        seconds(8);
        lost.release();

        await(commit);
        assertThat(get("c/")).isEqualTo(VALUE);
    }

    @Test
    void nobodyAsksUntilTheUpgradeIsFinished() {
        featureLevel = 3;
        start(3, 1);
        Hold<Request> asked = hold(Request.class, Request::hasAskRoom);

        put("large/", VALUE);
        assertThat(asked.hasCaught()).isFalse();
    }

    private static Request.Builder askRoom(String key, long start) {
        return request(key, start).setAskRoom(Request.AskRoom.newBuilder().setBytes(Limits.LARGE_VALUE_BYTES));
    }
}
