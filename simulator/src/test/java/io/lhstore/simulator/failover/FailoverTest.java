package io.lhstore.simulator.failover;

import static io.lhstore.simulator.world.World.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.protocol.Groups;
import io.lhstore.simulator.cluster.Client;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Host;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How long transactions wait when a node's process ends. One begins every 5 ms, and each writes two buckets. */
class FailoverTest extends Script {
    private static final int BUCKETS = 30;

    private long longest;
    private int running;
    private boolean loading;

    @Test
    void restartingEveryNodeInTurnHoldsNoTransactionUp() {
        startLoaded();
        for (Host host : cluster.hosts()) {
            host.terminate();
            until("it stops", () -> !host.isUp());
            seconds(1);
            host.start();
            eventually("it leads again", () -> host.inspect().getLeaderCount() == BUCKETS / 5);
        }
        assertThat(longestMillis()).isLessThan(50);
    }

    @Test
    void aNodeThatLeavesSharesItsBucketsOut() {
        start(3, BUCKETS);
        Host leaving = leader(0);
        leaving.terminate();
        seconds(1);

        assertThat(cluster.running())
                .hasSize(2)
                .allMatch(host -> Math.abs(host.inspect().getLeaderCount() - BUCKETS / 2) <= 1);
        leaving.start();
    }

    @Test
    void aNodeWithNoSuccessorStopsWithoutDelay() {
        start(3, BUCKETS);
        cluster.hosts().forEach(Host::terminate);
        seconds(1);

        assertThat(cluster.running()).isEmpty();
        cluster.hosts().forEach(Host::start);
    }

    @ParameterizedTest(name = "the leader of group {0}")
    @ValueSource(ints = {0, Groups.ORACLE})
    void aKilledProcessIsReplacedWithoutWaitingForTheElectionTime(int group) {
        startLoaded();
        Host killed = leader(group);
        killed.kill();
        seconds(2);

        assertThat(longestMillis()).isLessThan(300);
        killed.start();
    }

    @Test
    void aSilentMachineCostsLessThanASecond() {
        startLoaded();
        Host silent = leader(Groups.ORACLE);
        Runnable resume = silent.pause();
        seconds(3);

        assertThat(longestMillis()).isLessThan(1000);
        resume.run();
    }

    @Test
    void aNodeThatFallsSilentWhileItTakesItsBucketsBackIsHandedNoMore() {
        startLoaded();
        Host host = cluster.hosts().getLast();
        host.terminate();
        until("it stops", () -> !host.isUp());
        host.start();
        until("it takes the first", () -> host.inspect().getLeaderCount() > 0);
        world.run(50 * MILLI);
        Runnable resume = host.pause();
        long transfers = counter("leader_transfers");
        seconds(2);

        assertThat(counter("leader_transfers")).isEqualTo(transfers);
        resume.run();
        assertThat(longestMillis()).isLessThan(1500);
    }

    @Test
    void aClientIsToldOfASilentNodeBeforeItWaitsForIt() {
        start(5, BUCKETS);
        Host silent = cluster.hosts().getLast();
        int bucket = silent.inspect().getLeadsList().stream()
                .filter(Groups::isBucket)
                .findFirst()
                .orElseThrow();
        String key = keyIn(bucket, BUCKETS, "k");
        Client client = client();
        until("it knows the leader", write(client, "v", key)::isDone);
        seconds(2);
        Runnable resume = silent.pause();
        world.run(1500 * MILLI);

        long began = world.now();
        until("it is read", read(client, key)::isDone);
        assertThat((world.now() - began) / MILLI).isLessThan(100);
        resume.run();
    }

    @ParameterizedTest(name = "late before: {0}")
    @ValueSource(booleans = {false, true})
    void onlyANodeThatHasBeenPunctualIsGivenUpBeforeTheElectionTime(boolean lateBefore) {
        start(3, BUCKETS);
        seconds(10);
        Host host = leader(0);
        long elections = counter("elections_won");
        Runnable resume = host.pause();
        world.run(lateBefore ? 280 * MILLI : 0);
        resume.run();
        seconds(2);

        resume = host.pause();
        world.run(580 * MILLI);
        assertThat(counter("elections_won") > elections).isEqualTo(!lateBefore);
        resume.run();
    }

    @Test
    void aResetThatOneFollowerSeesStartsNoElection() {
        start(3, BUCKETS);
        long elections = counter("elections_won");
        followers(0).getFirst().reset(leader(0).self().getAddress());
        seconds(3);

        assertThat(counter("elections_won")).isEqualTo(elections);
    }

    @Test
    void anIdleBucketCostsAHeartbeatOnlyNowAndThen() {
        start(3, 100);
        seconds(3);
        int[] messages = {0};
        cluster.wires.tap((_, _, frame) -> {
            messages[0] += frame.getRaftCount();
            return frame;
        });
        seconds(10);
        // A heartbeat from each bucket to each follower every 200 ms would be 20,000 with the answers.
        assertThat(messages[0]).isLessThan(5000);
    }

    @Test
    void restingBucketsNoticeASilentLeaderAsSoonAsBusyOnes() {
        start(3, BUCKETS);
        seconds(5);
        Runnable resume = leader(0).pause();
        world.run(850 * MILLI);

        assertThat(counter("elections_won")).isGreaterThanOrEqualTo(BUCKETS + 2 + BUCKETS / 3);
        resume.run();
    }

    private void startLoaded() {
        start(5, BUCKETS);
        loading = true;
        arrive(IntStream.range(0, 10).mapToObj(_ -> client()).toList(), 0);
        seconds(1);
        longest = 0;
    }

    private void arrive(List<Client> clients, int number) {
        long began = world.now();
        running++;
        CompletableFuture<?> _ = write(
                        clients.get(number % clients.size()), "v", "a" + number + "/", "b" + number + "/")
                .thenRun(() -> {
                    running--;
                    longest = Math.max(longest, world.now() - began);
                });
        if (loading) {
            world.after(5 * MILLI, () -> arrive(clients, number + 1));
        }
    }

    private long longestMillis() {
        loading = false;
        world.run(10 * MILLI);
        until("every transaction commits", () -> running == 0);
        return longest / MILLI;
    }
}
