package io.lhstore.simulator.overload;

import static io.lhstore.simulator.world.World.MILLI;
import static io.lhstore.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.wire.Coordinate;
import io.lhstore.protocol.wire.KeyName;
import io.lhstore.protocol.wire.RaftMessage;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.Response.Code;
import io.lhstore.simulator.cluster.Client;
import io.lhstore.simulator.load.Programs;
import io.lhstore.simulator.load.Recorded;
import io.lhstore.simulator.load.Worker;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.Latency;
import io.lhstore.simulator.world.Wires.Weather;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Many more requests wait for one key or bucket than a node has room for, or their senders have stopped waiting. */
class WaitingTest extends Script {
    private static final int LIMIT = 400;
    private static final int CROWD = 3 * LIMIT;

    /** So many keys count as much as one request can in a coordinator's line. */
    private static final int WIDE = LIMIT / 16;

    private static final int BUCKETS = 8;
    private static final String HOT = keyIn(0, BUCKETS, "hot");

    private final List<CompletableFuture<?>> running = new ArrayList<>();
    private boolean isOver;
    private int commits;

    @BeforeEach
    void littleRoom() {
        settings = settings.with(Setting.REQUEST_LIMIT, LIMIT);
    }

    @Test
    void aHotKeyKeepsItsRateAndItsQueueLeavesRoomForOthers() {
        start(3, BUCKETS);
        keepIncrementing(client(), 8);
        double best = rateOverSeconds(2);
        for (int i = 0; i < CROWD / 100; i++) {
            keepIncrementing(client(), 100);
            world.run(100 * MILLI);
        }
        seconds(2);
        double rate = rateOverSeconds(2);
        assertThat(rate).isGreaterThan(0.8 * best);
        assertOthersAreServed(0);
        finish();
    }

    @Test
    void readersThatAreTurnedAwayAskSeldomAndAllGoOnOnceTheLockHasGone() {
        settings = settings.with(Setting.LOCK_EXPIRY_MILLIS, 60_000);
        start(3, BUCKETS);
        long owner = timestamp();
        send(prewrite(HOT, owner, HOT, "v"));
        Client client = client();
        IntStream.range(0, CROWD / 2).forEach(_ -> running.add(read(client, HOT)));
        seconds(4);
        long refused = counter("refused_waiting");
        seconds(2);
        assertThat(counter("refused_waiting") - refused).isLessThan(LIMIT / 4);

        send(rollback(HOT, owner));
        world.run(100 * MILLI);
        assertThat(running).allMatch(CompletableFuture::isDone);
        finish();
    }

    @Test
    void theReadOfATurnsHolderGetsAPlaceInALineThatIsFull() {
        start(3, BUCKETS);
        long owner = timestamp();
        send(prewrite(HOT, owner, HOT, "v"));
        long earlier = timestamp();
        IntStream.range(0, LIMIT).forEach(_ -> running.add(ask(leader(0), getAt(HOT, earlier))));
        var holders = ask(leader(0), getAt(HOT, timestamp()).setUrgent(true));
        send(rollback(HOT, owner));
        assertThat(await(holders).getCode()).isEqualTo(Code.OK);
    }

    /** The oldest goes first, so the head of the queue is always about to give up. */
    @Test
    void aQueueThatReachesTheTimeoutKeepsItsRate() {
        settings = settings.with(Setting.REQUEST_LIMIT, 50_000);
        start(3, BUCKETS);
        cluster.wires.setWeather(new Weather(0, 0, Latency.steady(5 * MILLI)));
        keepIncrementing(client(), 4);
        double best = rateOverSeconds(3);
        finish();
        for (int i = 0; i < 100; i++) {
            keepIncrementing(client(impatient(2000)), 4);
            world.run(20 * MILLI);
        }
        seconds(2);
        assertThat(rateOverSeconds(4)).isGreaterThan(0.8 * best);
        finish();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readersOfAStuckLockLeaveRoomForOthersAndForItsOwner(boolean thin) {
        settings = settings.with(Setting.LOCK_EXPIRY_MILLIS, 60_000);
        start(3, BUCKETS);
        long owner = timestamp();
        send(prewrite(HOT, owner, HOT, "v"));
        long later = timestamp();
        keepAsking(leader(0), _ -> thin ? reading(HOT).setTimestamp(later) : getAt(HOT, later));
        assertOthersAreServed(0);
        assertThat(await(ask(leader(0), rollback(HOT, owner))).getCode()).isEqualTo(Code.OK);
        finish();
    }

    @ParameterizedTest
    @ValueSource(strings = {"gets", "prewrites", "thin reads", "thin commits"})
    void callsForABucketWithoutAMajorityLeaveRoomForOthers(String kind) {
        controlNodes = 3;
        start(5, BUCKETS);
        Host survivor = leader(0);
        List<Host> lost = followers(0);
        int sound = soundBucketOn(survivor, lost);
        long start = timestamp();
        lost.forEach(Host::crash);
        seconds(5);
        keepAsking(survivor, i -> about(kind, keyIn(0, BUCKETS, i + "-"), start));
        assertOthersAreServed(sound, survivor);
        isOver = true;
        lost.forEach(Host::start);
        finish();
    }

    @ParameterizedTest
    @ValueSource(strings = {"prewrites", "checks", "prewrites all at once"})
    void writesThatWaitForSlowFollowersLeaveRoomForOthers(String kind) {
        controlNodes = 3;
        start(5, BUCKETS);
        Host leader = leader(0);
        List<Host> slow = followers(0);
        int sound = soundBucketOn(leader, slow);
        long start = timestamp();
        List<Runnable> mends =
                slow.stream().map(host -> host.slowLog(900 * MILLI)).toList();
        if (kind.endsWith("at once")) {
            IntStream.range(0, CROWD)
                    .forEach(i -> keepAsking(leader, about("prewrites", keyIn(0, BUCKETS, i + "-"), start)));
            world.run(200 * MILLI);
        } else {
            keepAsking(leader, i -> about(kind, keyIn(0, BUCKETS, i + "-"), start));
        }
        assertOthersAreServed(sound, leader);
        mends.forEach(Runnable::run);
        finish();
    }

    @Test
    void readsThatWaitForSlowFollowersLeaveRoomForOthers() {
        settings = settings.with(Setting.LEASE_MILLIS, 0).with(Setting.ELECTION_MILLIS, 10_000);
        start(3, BUCKETS);
        Host leader = leader(0);
        long start = timestamp();
        var late = hold(RaftMessage.class, message -> message.getGroup() == 0);
        keepAsking(leader, i -> about("gets", keyIn(0, BUCKETS, i + "-"), start));
        assertOthersAreServed(1, leader);
        late.release();
        finish();
    }

    @Test
    void readersOfAStuckLockLeaveRoomAtARelayToo() {
        settings = settings.with(Setting.LOCK_EXPIRY_MILLIS, 60_000);
        start(3, BUCKETS);
        long owner = timestamp();
        send(prewrite(HOT, owner, HOT, "v"));
        long later = timestamp();
        Host relay = followers(0).getFirst();
        keepAsking(
                relay, _ -> request(HOT, later).setGet(Request.Get.newBuilder().setRelays(3)));
        assertOthersAreServed(0, relay);
        send(rollback(HOT, owner));
        finish();
    }

    @Test
    void thinClientsInAQueueLeaveRoomInTheirCoordinatorAndTheOldestKeepsItsPlace() {
        start(3, BUCKETS);
        long holder = holdTurn();
        Host node = followers(0).getFirst();
        keepAsking(node, i -> queueing(holder + 2 + i));
        assertOthersAreServed(0, node);
        CompletableFuture<Response> oldest = ask(node, queueing(holder + 1));
        world.run(100 * MILLI);
        isOver = true;
        send(turn(holder, true));
        assertThat(await(oldest).getCode()).isEqualTo(Code.OK);
        finish();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, WIDE})
    void wideTransactionsThatWaitForTurnsLeaveOtherTurnsToBeHad(int moreKeys) {
        start(3, BUCKETS);
        Host node = leader(0);
        long holder = timestamp();
        for (int i = 0; i < 3; i++) {
            String key = "held" + i + "/";
            send(request(key, holder).setTurn(Request.Turn.getDefaultInstance()));
            for (int j = 1; j <= 2; j++) {
                running.add(ask(node, widened(queueing(key, holder + 2L * i + j), WIDE)));
            }
        }
        Response free = await(ask(node, widened(queueing(HOT, timestamp()), moreKeys)));
        assertThat(free.getCode()).isEqualTo(Code.OK);
        finish();
    }

    @Test
    void wideReadsThatWaitForSomeKeysLeaveAPlaceForAnother() {
        start(3, BUCKETS);
        long owner = timestamp();
        List<String> keys = List.of("a/", "b/", "c/", "d/");
        keys.forEach(key -> send(prewrite(key, owner, "a/", "v")));
        Host node = leader(0);
        List<CompletableFuture<Response>> reads = new ArrayList<>();
        for (String key : keys) {
            reads.add(ask(node, widened(reading(key), key.equals("d/") ? 0 : WIDE)));
            world.run(200 * MILLI);
        }
        keys.forEach(key -> send(rollback(key, owner)));
        assertThat(reads).allMatch(read -> await(read).getCode() == Code.OK);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oneLargeCommitShutsItsBucketOnlyIfThatHasNoMajority(boolean isLost) {
        controlNodes = 3;
        start(3, BUCKETS);
        Host node = leader(0);
        List<Host> others = followers(0);
        Request.Builder large = about("thin commits", HOT, timestamp());
        for (int i = 0; i < WIDE; i++) {
            large.getCoordinateBuilder().getCommitBuilder().addWritesBuilder().setKey(name(keyIn(0, BUCKETS, i + "-")));
        }
        Request.Builder small = about("thin commits", keyIn(0, BUCKETS, "small"), timestamp());
        List<Runnable> mends =
                others.stream().map(host -> host.slowLog(400 * MILLI)).toList();
        if (isLost) {
            others.forEach(Host::crash);
            seconds(5);
        }
        running.add(ask(node, large));
        world.run(200 * MILLI);
        assertThat(await(ask(node, small)).getCode()).isEqualTo(isLost ? Code.OVERLOADED : Code.OK);
        mends.forEach(Runnable::run);
        others.stream().filter(host -> !host.isUp()).forEach(Host::start);
        finish();
    }

    @ParameterizedTest
    @ValueSource(strings = {"released", "closed", "closed and direct", "silent"})
    void theNextWriterDoesNotWaitForThoseThatHaveGone(String how) {
        start(3, BUCKETS);
        long holder = timestamp();
        send(turn(holder, false));
        Client gone = client();
        String node = leader(0).self().getAddress();
        for (int i = 1; i <= 10; i++) {
            Request request = (how.endsWith("direct") ? turn(holder + i, false) : queueing(holder + i)).build();
            var _ = on(gone, () -> gone.engine.call(node, request, 30_000));
        }
        world.run(100 * MILLI);
        for (int i = 1; i <= 10 && how.equals("released"); i++) {
            Request.Builder release = Request.newBuilder();
            release.getCoordinateBuilder()
                    .setTicket(holder + i)
                    .getReleaseBuilder()
                    .addTurns(name(HOT));
            var _ = on(gone, () -> gone.engine.call(node, release.build(), 30_000));
        }
        // Its last requests leave, and it asks nothing again.
        world.run(how.equals("released") ? 100 : 0);
        gone.loop.end();
        if (how.startsWith("closed")) {
            cluster.wires.hangUp(gone.port);
        }
        world.run(100 * MILLI);
        long began = world.now();
        send(turn(holder, true));
        send(turn(timestamp(), false));
        assertThat(world.now() - began).isLessThan(how.equals("silent") ? 2 * SECOND : 100 * MILLI);
    }

    private int soundBucketOn(Host node, List<Host> faulty) {
        List<Integer> both = faulty.stream().map(this::id).toList();
        return IntStream.range(1, BUCKETS)
                .filter(bucket -> cluster.layout.replicas(bucket).contains(id(node))
                        && !cluster.layout.replicas(bucket).containsAll(both))
                .findFirst()
                .orElseThrow();
    }

    private static Request.Builder about(String kind, String key, long start) {
        return switch (kind) {
            case "gets" -> getAt(key, start);
            case "prewrites" -> prewrite(key, start, key, "v");
            case "checks" ->
                request(key, start).setCheck(Request.Check.newBuilder().setAbort(Request.Check.Abort.ALWAYS));
            case "thin reads" -> reading(key).setTimestamp(start);
            default -> {
                Request.Builder commit = Request.newBuilder().setTimestamp(start);
                // A deletion, of which the history need not know.
                commit.getCoordinateBuilder()
                        .getCommitBuilder()
                        .addWritesBuilder()
                        .setKey(name(key));
                yield commit;
            }
        };
    }

    private long holdTurn() {
        long ticket = timestamp();
        send(turn(ticket, false));
        renew(ticket);
        return ticket;
    }

    private void renew(long ticket) {
        if (!isOver) {
            var _ = ask(
                    leader(0),
                    request(HOT, ticket).setRenew(Request.Renew.newBuilder().setTurn(true)));
            world.after(300 * MILLI, () -> renew(ticket));
        }
    }

    private static Request.Builder turn(long ticket, boolean release) {
        return request(HOT, ticket).setTurn(Request.Turn.newBuilder().setRelease(release));
    }

    private static KeyName name(String key) {
        ByteString encoded = Recorded.encode(key);
        return KeyName.newBuilder().setEncoded(encoded).build();
    }

    private static Request.Builder reading(String key) {
        return Request.newBuilder()
                .setCoordinate(Coordinate.newBuilder()
                        .setRead(Coordinate.Read.newBuilder().addKeys(name(key))));
    }

    private static Request.Builder queueing(long ticket) {
        return queueing(HOT, ticket);
    }

    private static Request.Builder queueing(String key, long ticket) {
        Request.Builder read = reading(key);
        read.getCoordinateBuilder().setTicket(ticket).getReadBuilder().addTurns(name(key));
        return read;
    }

    private static Request.Builder widened(Request.Builder read, int moreKeys) {
        IntStream.range(0, moreKeys)
                .forEach(i -> read.getCoordinateBuilder().getReadBuilder().addKeys(name("more" + i + "/")));
        return read;
    }

    /** A crowd arrives over a few seconds. Each asks again after any answer but OK. */
    private void keepAsking(Host node, IntFunction<Request.Builder> requests) {
        for (int i = 0; i < CROWD; i++) {
            keepAsking(node, requests.apply(i));
            world.run(2 * MILLI);
        }
    }

    private void keepAsking(Host node, Request.Builder request) {
        cluster.probe.ask(node, request, answer -> {
            if (!isOver) {
                world.after(answer.getCode() == Code.RETRY && answer.getReason().isEmpty() ? 0 : 2 * SECOND, () -> {
                    if (!isOver) {
                        keepAsking(node, request);
                    }
                });
            }
        });
    }

    private void assertOthersAreServed(int bucket) {
        assertOthersAreServed(bucket, leader(bucket));
    }

    /** Each at the first try, by either way. */
    private void assertOthersAreServed(int bucket, Host node) {
        List<String> outcomes = new ArrayList<>();
        for (int i = 0; i < 20; i++) {
            String key = keyIn(bucket, BUCKETS, "cold" + i + "-");
            for (Request.Builder read : List.of(getAt(key, timestamp()), reading(key))) {
                long began = world.now();
                Response answer = await(ask(node, read));
                outcomes.add(world.now() - began > 100 * MILLI ? "late" : answer.getCode() + answer.getReason());
            }
            world.run(70 * MILLI);
        }
        assertThat(outcomes).isEqualTo(Collections.nCopies(outcomes.size(), "OK"));
    }

    private void keepIncrementing(Client client, int workers) {
        for (int i = 0; i < workers; i++) {
            running.add(on(client, () -> keepIncrementing(client)));
        }
    }

    private CompletableFuture<Void> keepIncrementing(Client client) {
        Programs.Program increment = (_, txn) -> txn.get(List.of(HOT))
                .thenAccept(values ->
                        txn.write(HOT, String.valueOf(Long.parseLong(values.getOrDefault(HOT, "0")) + 1)));
        return new Worker(client, true)
                .transact(increment, true)
                .handle((_, failure) -> commits += failure == null ? 1 : 0)
                .thenCompose(_ -> isOver ? CompletableFuture.completedFuture(null) : keepIncrementing(client));
    }

    private double rateOverSeconds(int seconds) {
        int before = commits;
        seconds(seconds);
        double rate = (double) (commits - before) / seconds;
        System.out.println("commits a second: " + rate);
        return rate;
    }

    private void finish() {
        isOver = true;
        running.forEach(this::await);
        seconds(2);
        isOver = false;
    }
}
