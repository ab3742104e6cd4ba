package io.lhstore.simulator.slowness;

import static io.lhstore.simulator.world.World.MILLI;
import static io.lhstore.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.Impairment;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.PeerMessage;
import io.lhstore.protocol.wire.Vitals;
import io.lhstore.simulator.cluster.Client;
import io.lhstore.simulator.cluster.Limps;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.Wires;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Nodes that limp or flap, under a steady load that reads and writes every bucket. */
class SlowNodesTest extends Script {
    private static final int BUCKETS = 16;

    private final List<Long> times = new ArrayList<>();
    private Limps limps;
    private boolean stopped;

    private void startLoad(int nodes) {
        settings = settings.with(Setting.PROBATION_MILLIS, 6000);
        start(nodes, BUCKETS);
        limps = new Limps(cluster);
        seconds(10);
        IntStream.range(0, BUCKETS).forEach(bucket -> work(client(), keyIn(bucket, BUCKETS, "k"), 0));
        seconds(1);
    }

    @SuppressWarnings("FutureReturnValueIgnored") // Each transaction starts the next, however it ends.
    private void work(Client client, String key, int round) {
        long began = world.now();
        read(client, key).thenCompose(old -> write(client, "v" + round, key)).whenComplete((commit, failure) -> {
            times.add(world.now() - began);
            if (!stopped) {
                world.after(50 * MILLI, () -> work(client, key, round + 1));
            }
        });
    }

    @AfterEach
    void stopLoad() {
        stopped = true;
        seconds(3);
    }

    private long longestIn(int seconds) {
        times.clear();
        seconds(seconds);
        return times.stream().mapToLong(Long::longValue).max().orElseThrow();
    }

    private List<Integer> impaired() {
        return cluster.layout.members().stream()
                .filter(member -> member.getImpairment() != Impairment.UNIMPAIRED)
                .map(Member::getId)
                .toList();
    }

    private Member member(Host host) {
        return cluster.member(host).orElseThrow();
    }

    @ParameterizedTest(name = "{0} on the leader of group {2}")
    @CsvSource({
        "cpu, SLOW_CPU, -2",
        "cpu, SLOW_CPU, -1",
        "disk, SLOW_DISK, -1",
        "delay, SLOW_NETWORK, -2",
        "delay, SLOW_NETWORK, -1",
        "loss, SLOW_NETWORK, 0"
    })
    void aSlowNodeSoonLeadsNothingAndLeadsAgainOnceItHasKeptUp(String limp, Impairment cause, int group) {
        startLoad(5);
        long quiet = longestIn(2);
        Host slow = leader(group);
        Runnable cure = switch (limp) {
            case "cpu" -> limps.starve(slow, 100 * MILLI);
            case "disk" -> limps.slowDisk(slow, 90 * MILLI);
            case "delay" -> limps.delay(slow, 100 * MILLI, 1);
            default -> limps.delay(slow, 200 * MILLI, 0.1);
        };
        seconds(4);

        assertThat(member(slow).getImpairment()).isEqualTo(cause);
        assertThat(slow.inspect().getLeadsList()).isEmpty();
        long transfers = counter("leader_transfers");
        assertThat(longestIn(8)).isLessThan(2 * quiet);
        assertThat(impaired()).containsExactly(id(slow));
        assertThat(counter("leader_transfers")).as("nothing flaps").isEqualTo(transfers);

        cure.run();
        seconds(4);
        assertThat(slow.inspect().getLeadsList()).isEmpty();
        eventually(
                "it leads its share of the buckets again",
                () -> slow.inspect().getLeadsList().stream()
                                .filter(Groups::isBucket)
                                .count()
                        >= BUCKETS / 5);
        eventually(
                "it has its system group back",
                () -> Groups.isBucket(group) || slow.inspect().getLeadsList().contains(group));
    }

    @Test
    void aMachineThatResendsManySegmentsIsSlowThoughItsPeersNoticeNothing() {
        startLoad(5);
        Host lossy = leader(0);
        Wires.Tap tap = reportVitals(
                (from, vitals) -> vitals.setSegments(2000).setResentSegments(from.equals(lossy.port()) ? 100 : 3));
        seconds(3);

        assertThat(impaired()).containsExactly(id(lossy));
        assertThat(member(lossy).getImpairment()).isEqualTo(Impairment.SLOW_NETWORK);
        cluster.wires.untap(tap);
    }

    /** A real loop that loses its processor in mid-turn is busy all the time, as one with too much to do is. */
    @Test
    void aStarvedNodeIsNotTakenForOneWithTooMuchToDo() {
        startLoad(5);
        Host starved = leader(0);
        Wires.Tap tap = reportVitals((from, vitals) -> vitals.setBusy(from.equals(starved.port()) ? 1 : 0.6f)
                .setKeptWaiting(from.equals(starved.port()) ? 0.8f : 0.1f));
        Runnable cure = limps.starve(starved, 100 * MILLI);
        seconds(2);

        assertThat(impaired()).containsExactly(id(starved));
        cure.run();
        cluster.wires.untap(tap);
    }

    private Wires.Tap reportVitals(BiConsumer<Wires.Port, Vitals.Builder> change) {
        Wires.Tap tap = (from, to, frame) -> {
            Frame.Builder told = frame.toBuilder();
            told.getPeerBuilderList().stream()
                    .filter(PeerMessage.Builder::hasReport)
                    .forEach(message ->
                            change.accept(from, message.getReportBuilder().getVitalsBuilder()));
            return told.build();
        };
        cluster.wires.tap(tap);
        return tap;
    }

    @Test
    void aStarvedNodeIsSetAsideWithinASecondThoughAllAnswerLate() {
        startLoad(5);
        Host starved = leader(Groups.ORACLE);
        List<Runnable> cures = new ArrayList<>(List.of(limps.starve(starved, 100 * MILLI)));
        cluster.hosts().forEach(host -> cures.add(limps.slowDisk(host, 30 * MILLI)));

        world.run(800 * MILLI);

        // By their own tables, since the operator's is fetched at just this moment.
        assertThat(cluster.hosts())
                .filteredOn(host -> host.inspect().getCondition().getImpairment() != Impairment.UNIMPAIRED)
                .containsExactly(starved);
        cures.forEach(Runnable::run);
    }

    @Test
    void whenEveryNodeIsStarvedNoneIsBlamed() {
        startLoad(5);
        List<Runnable> cures = cluster.hosts().stream()
                .map(host -> limps.starve(host, 100 * MILLI))
                .toList();

        assertThat(world.runUntil(() -> !impaired().isEmpty(), 5 * SECOND)).isFalse();
        cures.forEach(Runnable::run);
    }

    @Test
    void nobodyWaitsForAPermitOfANodeThatIsSetAside() {
        startLoad(5);
        Host slow = leader(0);
        String key = keyIn(0, BUCKETS, "seldom");
        put(key, "kept");
        Wires.Tap tap = (from, to, frame) -> from.equals(slow.port()) && to.equals(someone.port)
                ? frame.toBuilder()
                        .setRationed(-1)
                        .clearResponses()
                        .addAllResponses(frame.getResponsesList().stream()
                                .filter(response -> response.getPermits() == 0)
                                .toList())
                        .build()
                : frame;
        cluster.wires.tap(tap);
        get(key);
        CompletableFuture<String> delayed = read(someone, key);
        seconds(1);
        assertThat(delayed).isNotDone();

        Runnable cure = limps.starve(slow, 100 * MILLI);
        seconds(1);
        await(on(someone, someone.engine::timestamp));
        seconds(1);

        assertThat(delayed).isCompletedWithValue("kept");
        cure.run();
        cluster.wires.untap(tap);
    }

    @Test
    void aHandOverWaitsForTheRoundTripOfAVerySlowNode() {
        startLoad(5);
        Host slow = leader(0);
        IntStream.range(0, 30).forEach(i -> work(client(), keyIn(0, BUCKETS, "busy" + i + "-"), 0));
        Runnable cure = limps.delay(slow, 480 * MILLI, 1);
        seconds(5);

        assertThat(slow.inspect().getLeadsList()).isEmpty();
        cure.run();
    }

    @Test
    void onePauseIsNotSlowness() {
        startLoad(5);
        Runnable resume = leader(0).pause();
        world.run(600 * MILLI);
        resume.run();

        assertThat(world.runUntil(() -> !impaired().isEmpty(), 5 * SECOND)).isFalse();
    }

    @Test
    void whenEveryNodeIsSlowNoneIsBlamed() {
        startLoad(5);
        List<Runnable> cures = cluster.hosts().stream()
                .map(host -> limps.delay(host, 30 * MILLI, 1))
                .toList();

        assertThat(world.runUntil(() -> !impaired().isEmpty(), 10 * SECOND)).isFalse();
        cures.forEach(Runnable::run);
    }

    @Test
    void whenManyNodesAreShortOfTimeTheWorstIsNotSetAside() {
        startLoad(6);
        List<Host> hosts = cluster.hosts();
        List<Runnable> cures = List.of(
                limps.starve(hosts.get(2), 250 * MILLI),
                limps.starve(hosts.get(3), 60 * MILLI),
                limps.starve(hosts.get(4), 60 * MILLI));

        assertThat(world.runUntil(() -> !impaired().isEmpty(), 10 * SECOND)).isFalse();
        cures.forEach(Runnable::run);
    }

    @Test
    void severalAreSetAsideAtOnceButNeverHalf() {
        startLoad(7);
        List<Host> hosts = cluster.hosts();
        Runnable first = limps.slowDisk(hosts.get(3), 90 * MILLI);
        Runnable second = limps.delay(hosts.get(4), 100 * MILLI, 1);
        seconds(4);
        assertThat(impaired()).containsExactly(4, 5);

        Runnable third = limps.slowDisk(hosts.get(5), 90 * MILLI);
        seconds(5);
        assertThat(impaired()).containsExactly(4, 5);

        first.run();
        seconds(4);
        assertThat(impaired()).containsExactly(5, 6);
        second.run();
        third.run();
    }

    @Test
    void aNodeThatHasRecoveredLeadsAgainWhileAnotherIsStillAside() {
        startLoad(5);
        Host recovering = cluster.hosts().get(3);
        Runnable first = limps.slowDisk(recovering, 90 * MILLI);
        Runnable second = limps.slowDisk(cluster.hosts().get(4), 90 * MILLI);
        eventually(
                "both are aside",
                () -> impaired().size() == 2 && recovering.inspect().getLeaderCount() == 0);
        first.run();
        seconds(12);
        List<Integer> impaired = impaired();
        second.run();

        assertThat(impaired).containsExactly(5);
        assertThat(recovering.inspect().getLeaderCount()).isGreaterThan(1);
    }

    @Test
    void eachRelapseDoublesTheProbation() {
        startLoad(5);
        Host host = leader(0);
        for (int probation : new int[] {6, 12}) {
            Runnable cure = limps.delay(host, 100 * MILLI, 1);
            until("it is slow", () -> !impaired().isEmpty());
            cure.run();
            long began = world.now();
            until("it is trusted", () -> impaired().isEmpty());
            assertThat((world.now() - began) / SECOND).isBetween(probation - 1L, probation + 1L);
        }
    }

    @Test
    void aNodeThatStaysSlowIsReplacedAndIsFilledAgainOnceItIsWell() {
        settings = settings.with(Setting.REPAIR_MILLIS, 1000);
        startLoad(6);
        Host slow = cluster.hosts().getLast();
        Runnable cure = limps.slowDisk(slow, 90 * MILLI);
        seconds(9);
        assertThat(impaired()).containsExactly(id(slow));
        assertThat(member(slow).getLost()).isFalse();

        eventually("it holds nothing", () -> slow.inspect().getReplicasCount() == 0);
        seconds(10);
        assertThat(slow.inspect().getReplicasCount()).isZero();

        cure.run();
        eventually("it leads again", () -> slow.inspect().getLeaderCount() > 0);
    }

    @Test
    void clientsLeaveASlowRelay() {
        relays = 2;
        startLoad(5);
        long quiet = longestIn(2);
        Host relay = cluster.hosts().getLast();
        Runnable cure = limps.delay(relay, 100 * MILLI, 1);
        seconds(5);

        assertThat(impaired()).containsExactly(id(relay));
        assertThat(longestIn(5)).isLessThan(2 * quiet);
        cure.run();
    }

    @Test
    void aNodeThatKeepsComingBackIsGivenNothingAndIsRepaired() {
        start(6, BUCKETS);
        Host flapping = leader(0);
        Runnable cure = new Limps(cluster).flap(flapping, 10_500 * MILLI, 1500 * MILLI);
        seconds(36);
        assertThat(member(flapping).getImpairment()).isEqualTo(Impairment.FLAPPING);

        seconds(24);
        assertThat(IntStream.range(Groups.ORACLE, BUCKETS))
                .noneMatch(group -> cluster.layout.replicas(group).contains(id(flapping)));

        cure.run();
        seconds(70);
        assertThat(flapping.inspect().getLeaderCount()).isPositive();
    }
}
