package io.lhstore.simulator.control;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.lhstore.core.settings.Setting;
import io.lhstore.core.settings.Settings;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.Table;
import java.lang.management.ManagementFactory;
import java.lang.ref.Reference;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/** Measures the controller in a large cluster, and prints a line for each phase. */
public final class ControlScale {
    private static final long BUCKET_BYTES = 256L << 20;
    private static final long RETENTION_MILLIS = 600_000;
    private static final int NODES_PER_MACHINE = 4;
    private static final int ZONES = 3;

    private final ModelCluster cluster;
    private long busyNanos;
    private long longestNanos;

    private ControlScale(int nodes, int buckets) {
        List<Member> members =
                IntStream.rangeClosed(1, nodes).mapToObj(ControlScale::member).toList();
        cluster = new ModelCluster(
                ModelCluster.init(members, buckets, BUCKET_BYTES, RETENTION_MILLIS), Settings.DEFAULTS, 1);
        cluster.file.bytes = (long) (buckets * BUCKET_BYTES * 0.799);
        cluster.meter = work -> {
            long start = System.nanoTime();
            work.run();
            long took = System.nanoTime() - start;
            busyNanos += took;
            longestNanos = Math.max(longestNanos, took);
        };
    }

    public static void measure(int nodes, int buckets) {
        new ControlScale(nodes, buckets).run();
    }

    private static Member member(int id) {
        return ModelCluster.member(id, NODES_PER_MACHINE, ZONES);
    }

    private void run() {
        System.out.printf(
                "%-28s %8s %9s %12s %10s %11s %10s %13s%n",
                "phase",
                "seconds",
                "of a core",
                "longest call",
                "reports/s",
                "versions/s",
                "snapshots",
                "deltas sent/s");
        phase("start", () -> cluster.settle(600_000));
        phase("quiet", () -> cluster.runUntil(() -> false, 120_000));
        phase("failover, until it decides", this::failOver);
        int before = cluster.layout.buckets();
        cluster.file.bytes += cluster.file.bytes / 33;
        phase("3% more data at once", () -> cluster.settle(900_000));
        IntStream.rangeClosed(1, NODES_PER_MACHINE).forEach(id -> cluster.setAlive(NODES_PER_MACHINE + id, false));
        cluster.nodes.forEach(node -> node.sentBytes = node.takenBytes = 0);
        phase("a machine is destroyed", () -> {
            cluster.run(Settings.DEFAULTS.get(Setting.REPAIR_MILLIS));
            return Settings.DEFAULTS.get(Setting.REPAIR_MILLIS) + cluster.runUntil(this::isRepaired, 3_600_000);
        });
        printShares("sent", node -> node.sentBytes);
        printShares("took", node -> node.takenBytes);
        phase("and the rest is evened out", () -> cluster.settle(3_600_000));
        System.out.println(Evenness.of(cluster));
        for (int i = 0; i < NODES_PER_MACHINE; i++) {
            cluster.add(member(cluster.nodes.size() + 1));
        }
        phase("a machine joins", () -> cluster.settle(3_600_000));
        System.out.printf("%d buckets became %d on %s%n", before, cluster.layout.buckets(), Evenness.of(cluster));
        tableSize();
    }

    private void printShares(String verb, ToLongFunction<ModelNode> bytes) {
        LongSummaryStatistics all =
                cluster.nodes.stream().mapToLong(bytes).filter(some -> some > 0).summaryStatistics();
        System.out.printf(
                "%d nodes %s %.0f GB, the busiest %.1f%n",
                all.getCount(), verb, (double) all.getSum() / 1e9, (double) all.getMax() / 1e9);
    }

    private boolean isRepaired() {
        return cluster.now % 1000 == 0
                && cluster.file
                        .buckets()
                        .allMatch(group -> group.voters.intStream().allMatch(id -> cluster.file.node(id).alive));
    }

    /** The time from a new leader's election until it has committed a change: a node's join. */
    private long failOver() {
        cluster.failOver();
        Member relay = member(cluster.nodes.size() + 1).toBuilder()
                .setRole(Member.Role.RELAY)
                .build();
        cluster.add(relay);
        return cluster.runUntil(() -> cluster.layout.member(relay.getId()) != null, 60_000);
    }

    private void phase(String name, LongSupplier body) {
        long start = cluster.now;
        long version = cluster.layout.version();
        long snapshots = cluster.file.snapshots;
        busyNanos = 0;
        longestNanos = 0;
        cluster.reports = 0;
        cluster.deltaBytes = 0;
        long took = body.getAsLong();
        double seconds = (cluster.now - start) / 1e3;
        System.out.printf(
                "%-28s %8.1f %8.1f%% %9d ms %10.0f %11.2f %10d %9.0f KiB%n",
                name,
                took < 0 ? seconds : took / 1e3,
                busyNanos / 1e7 / seconds,
                longestNanos / 1_000_000,
                cluster.reports / seconds,
                (cluster.layout.version() - version) / seconds,
                cluster.file.snapshots - snapshots,
                cluster.deltaBytes / seconds / 1024);
    }

    private void tableSize() {
        ByteString whole = cluster.layout.whole().toByteString();
        long before = heapInUse();
        Layout copy = parse(whole);
        long held;
        try {
            held = heapInUse() - before;
        } finally {
            Reference.reachabilityFence(this);
        }
        System.out.printf(
                "A client's table of %d buckets: %.1f MiB on the wire, %.1f MiB in memory%n",
                copy.buckets(), whole.size() / 1048576.0, held / 1048576.0);
    }

    private static Layout parse(ByteString table) {
        Layout layout = new Layout();
        try {
            layout.apply(Table.parseFrom(table));
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException(e);
        }
        return layout;
    }

    private static long heapInUse() {
        ManagementFactory.getMemoryMXBean().gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }
}
