package io.lhstore.simulator.overload;

import static io.lhstore.simulator.world.World.MILLI;
import static io.lhstore.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lhstore.client.ConflictException;
import io.lhstore.client.UnavailableException;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Limits;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.simulator.cluster.Client;
import io.lhstore.simulator.load.Recorded;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.script.Script;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Many stores write large values to a node that has room for one at a time. */
class LargeValuesTest extends Script {
    private static final String VALUE = "v".repeat(Limits.LARGE_VALUE_BYTES);
    private static final int PARTS = 16;
    private static final String PART = VALUE.substring(0, VALUE.length() / PARTS);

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
    void soDoLargeCommitsOfSmallValues() {
        start(3, 1);
        List<Recorded> txns = new ArrayList<>();
        List<Client> clients = new ArrayList<>();
        for (int i = 0; i < 6; i++) {
            clients.add(client());
            txns.add(begin(clients.get(i)));
            for (String key : keys("writer" + i)) {
                txns.get(i).write(key, PART + i);
            }
        }
        List<Integer> order = new ArrayList<>();
        List<CompletableFuture<?>> commits = new ArrayList<>();
        long blocker = timestamp();
        send(askRoom("other/", blocker));
        for (int i = 5; i >= 0; i--) {
            int writer = i;
            commits.add(on(clients.get(i), txns.get(i)::commit).thenRun(() -> order.add(writer)));
        }
        world.run(100 * MILLI);
        assertThat(counter("prewrites")).isZero();
        send(rollback("other/", blocker));
        long freed = world.now();
        commits.forEach(this::await);

        assertThat(order).containsExactly(0, 1, 2, 3, 4, 5);
        assertThat(world.now() - freed).as("nobody waits for room to expire").isLessThan(SECOND);
    }

    @Test
    void theyDoNotAllWaitAtTheNodeOfTheLastBucket() {
        start(6, 6);
        Set<Integer> buckets = new HashSet<>();
        cluster.wires.tap((_, _, frame) -> {
            frame.getRequestsList().stream()
                    .filter(Request::hasAskRoom)
                    .forEach(request -> buckets.add(cluster.layout.owner(Keys.position(request.getKey()))));
            return frame;
        });

        for (int i = 0; i < 8; i++) {
            await(write(someone, PART + i, keys("same")));
        }

        assertThat(buckets).hasSizeGreaterThan(2);
    }

    @Test
    void oneThatTimesOutInTheQueueHasSentNothingAndKeepsNoRoom() {
        start(3, 1);
        Client impatient = client(impatient(500));
        await(write(impatient, "small", "small/"));
        long blocker = timestamp();
        send(askRoom("other/", blocker));

        assertThatThrownBy(() -> await(write(impatient, PART, keys("late"))))
                .isInstanceOf(UnavailableException.class)
                .hasMessageContaining("waited for room");
        assertThat(counter("prewrites")).isEqualTo(1);
        send(rollback("other/", blocker));
        long freed = world.now();
        await(write(someone, PART, keys("next")));

        assertThat(world.now() - freed).isLessThan(500 * MILLI);
    }

    @Test
    void oneThatMeetsAConflictBeforeItsLastPutKeepsNoRoom() {
        start(3, 1);
        String[] keys = IntStream.range(0, 4000).mapToObj(i -> "k" + i + "/").toArray(String[]::new);
        Recorded beaten = begin(someone);
        List.of(keys).forEach(key -> beaten.write(key, "lost"));
        await(write(someone, "won", Arrays.copyOf(keys, 100)));

        assertThatThrownBy(() -> await(on(someone, beaten::commit))).isInstanceOf(ConflictException.class);
        long failed = world.now();
        await(write(client(), PART, keys("next")));

        assertThat(world.now() - failed).isLessThan(500 * MILLI);
    }

    @Test
    void oneThatFindsANodeFullOfLocksWaitsAndGetsNoConflict() {
        settings = settings.with(Setting.LOCK_BYTES, 100_000).with(Setting.LOCK_EXPIRY_MILLIS, 3000);
        start(3, 1);
        long[] stalled = {timestamp(), timestamp()};
        send(prewrite("a/", stalled[0], "a/", ".".repeat(40_000)));
        send(prewrite("b/", stalled[1], "b/", ".".repeat(70_000)));
        seconds(1);
        Recorded txn = begin(someone);
        List.of(keys("patient")).forEach(key -> txn.write(key, PART));

        await(on(someone, txn::commit));
    }

    private static String[] keys(String prefix) {
        return IntStream.range(0, PARTS).mapToObj(i -> prefix + "-" + i + "/").toArray(String[]::new);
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

    private static Request.Builder askRoom(String key, long start) {
        return request(key, start).setAskRoom(Request.AskRoom.newBuilder().setBytes(Limits.LARGE_VALUE_BYTES));
    }
}
