package io.lhstore.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.lhstore.client.Key;
import io.lhstore.client.Store;
import io.lhstore.protocol.Limits;
import io.lhstore.protocol.wire.NodeInfo;
import io.lhstore.protocol.wire.Request;
import io.lhstore.server.net.Caller;
import io.lhstore.transport.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** A change of leader beside very many locks, seen only from outside, so that it holds for any table of locks. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Isolated("Other clusters would share its four cores.")
class TakeOverTest {
    private static final String ROW = "https://example.org/" + "0".repeat(580);

    /** The bucket, the oracle and the control group each leave the paused node and come back, with two to spare. */
    private static final int MOST_ELECTIONS = 8;

    private static final Duration MOST_WAIT = Duration.ofSeconds(10);

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    @Test
    void aPauseBesideTheLocksOfTwoDeadWorkersCostsFewElections() throws Exception {
        String cores = fourCores();
        try (LocalCluster cluster = LocalCluster.at(folder)
                        .up(LocalCluster.Options.forTests()
                                .nodes(3)
                                .buckets(1)
                                .memory(3L << 30)
                                .jvmOptions(_ -> List.of())
                                .cpus(_ -> cores)
                                // Only so that both workers get all their locks, however slow this machine is.
                                .set(Map.of("lock-expiry-millis", "600000", "leaders-per-node", "1")));
                Store store = cluster.builder().timeout(Duration.ofMinutes(1)).connect()) {
            lockColumns(cluster, "w1");
            lockColumns(cluster, "w2");
            awaitLocks(cluster, 2 * Limits.TRANSACTION_KEYS);
            long before = elections(cluster);

            int leader = Probe.leaderOf(cluster, 0);
            cluster.pause(leader);
            Thread.sleep(1000);
            cluster.resume(leader);
            Duration resumed = ownTime(cluster, cores);
            store.admin().configure(null, null, null, Map.of("lock-expiry-millis", 1500L), List.of());
            store.transact(tx -> {
                tx.put(Key.of(ROW, column("w1", 7)), "new".getBytes(UTF_8));
                return null;
            });

            assertThat(ownTime(cluster, cores).minus(resumed))
                    .as("the wait for a dead worker's key")
                    .isLessThan(MOST_WAIT);
            awaitLocks(cluster, 0);
            assertThat(elections(cluster) - before).as("elections").isLessThanOrEqualTo(MOST_ELECTIONS);
        }
    }

    private static void lockColumns(LocalCluster cluster, String worker) throws IOException {
        String address = cluster.address(Probe.leaderOf(cluster, 0));
        Request.Builder timestamp = Request.newBuilder()
                .setTimestamps(Request.Timestamps.newBuilder().setCount(1));
        long start = await().until(() -> Probe.ask(address, timestamp).getTimestamp(), issued -> issued != 0);
        try (Caller caller = new Caller(Address.parse(address)).greet()) {
            assertThat(RawLocks.lockMost(caller, start, i -> RawLocks.key(ROW, column(worker, i)), 6))
                    .isTrue();
        }
    }

    private static String column(String worker, int index) {
        return "from:" + worker + ".example.com/" + Integer.toHexString(index * 0x9E3779B1);
    }

    private static void awaitLocks(LocalCluster cluster, int locks) {
        ToLongFunction<NodeInfo> leadsWithThem = node -> node.getLockCount() == locks ? node.getLeaderCount() : 0;
        await().atMost(Duration.ofMinutes(1)).until(() -> sum(cluster, leadsWithThem) == 1);
    }

    private static long elections(LocalCluster cluster) {
        return sum(cluster, node -> node.getCountersOrThrow("elections_won"));
    }

    private static long sum(LocalCluster cluster, ToLongFunction<NodeInfo> figure) {
        Request.Builder inspect = Request.newBuilder().setInspect(Request.Inspect.getDefaultInstance());
        return IntStream.rangeClosed(1, cluster.size())
                .mapToObj(node -> Probe.ask(cluster.address(node), inspect).getInfo())
                .mapToLong(figure)
                .sum();
    }

    /** A clock that runs as fast as the nodes have four cores, used or idle. It stops for what other processes take of them. */
    private static Duration ownTime(LocalCluster cluster, String cores) throws IOException {
        String ours = "cpu(" + cores.replace(',', '|') + ") .*";
        long idleTicks = Files.readAllLines(Path.of("/proc/stat")).stream()
                .filter(line -> line.matches(ours))
                .map(line -> line.split(" ", -1))
                .mapToLong(fields -> Long.parseLong(fields[4]) + Long.parseLong(fields[5]))
                .sum();
        return IntStream.rangeClosed(1, cluster.size())
                .mapToObj(node -> cluster.running(node)
                        .orElseThrow()
                        .info()
                        .totalCpuDuration()
                        .orElseThrow())
                .reduce(Duration.ofMillis(10 * idleTicks), Duration::plus)
                .dividedBy(4);
    }

    /** Spare cores would hide a long turn. */
    private static String fourCores() throws IOException {
        String allowed = Files.readAllLines(Path.of("/proc/self/status")).stream()
                .filter(line -> line.startsWith("Cpus_allowed_list:"))
                .findFirst()
                .orElseThrow();
        return Arrays.stream(allowed.replaceAll(".*\\s", "").split(",", -1))
                .map(range -> range.split("-", -1))
                .flatMapToInt(ends ->
                        IntStream.rangeClosed(Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1])))
                .limit(4)
                .mapToObj(Integer::toString)
                .collect(Collectors.joining(","));
    }
}
