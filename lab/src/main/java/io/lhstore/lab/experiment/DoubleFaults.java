package io.lhstore.lab.experiment;

import io.lhstore.bench.Folders;
import io.lhstore.bench.load.Run;
import io.lhstore.bench.workload.Crawl;
import io.lhstore.bench.workload.Dataset;
import io.lhstore.client.Key;
import io.lhstore.client.StoreException;
import io.lhstore.client.admin.Status;
import io.lhstore.server.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.NullMarked;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code bin/lab double-faults}. The first to fail leads the control group, and the second the oracle. */
@NullMarked
@Command(
        name = "double-faults",
        description = "Fails two of five nodes under load, brings one back, and times the wait. No operator helps.")
public final class DoubleFaults extends Experiment {
    private static final int NODES = 5;
    private static final int BUCKETS = 20;
    private static final int PROBED_ROWS = 256;
    private static final int TARGET_SECONDS = 10;
    private static final int BOTH_DOWN_SECONDS = 4;
    private static final int SECONDS_UNTIL_REPAIR = 34;

    enum Row {
        QUICK_RESTART,
        CRASHES_1_S_APART_FIRST_RETURNS,
        CRASHES_1_S_APART_SECOND_RETURNS,
        CRASHES_5_S_APART_FIRST_RETURNS,
        CRASHES_5_S_APART_SECOND_RETURNS,
        CRASHES_20_S_APART_FIRST_RETURNS,
        CRASHES_20_S_APART_SECOND_RETURNS,
        SILENT_5_S_APART_FIRST_RETURNS,
        SILENT_5_S_APART_SECOND_RETURNS,
        CRASH_DURING_REPAIR,
        BOTH_DIE_AND_ONE_RETURNS_EMPTY,
        EMPTY_DISK_RETURNS_AS_ANOTHER_RESTARTS,
        OLD_DISK_RETURNS_AS_ANOTHER_RESTARTS,
        RESTART_4_S_AFTER_A_DISK_HUNG,
        POWER_LOSS
    }

    @Option(names = "--rows", split = ",", paramLabel = "ROW", description = "Some of them, in this order.")
    private List<Row> rows = List.of(Row.values());

    @Option(names = "--rate", description = "Transactions a second.")
    private int rate = 100;

    private @Nullable SlowSyncs syncs;

    @Override
    LocalCluster.Options shape() {
        return super.shape().nodes(NODES).buckets(BUCKETS);
    }

    @Override
    Map<String, String> environment(Path folder) throws IOException {
        syncs = new SlowSyncs(folder);
        return syncs.environment();
    }

    @Override
    void conduct(Lab lab) {
        Crawl crawl = lab.loadedCrawl(Dataset.overwrites(2000));
        Run load = lab.startLoad(crawl, rate);
        for (Row row : rows) {
            lab.awaitRest();
            Status status = lab.admin.status();
            int first = numberOf(status.controlLeader(), status, lab);
            int oracle = numberOf(status.oracleLeader(), status, lab);
            lab.score.note(row.toString());
            new Trial(lab, row, first, oracle != first ? oracle : first % NODES + 1).play();
            IntStream.rangeClosed(1, NODES).forEach(lab.cluster::start);
        }
        lab.awaitRest();
        lab.score.report("failed transactions", (double) lab.stop(load).total().failed());
        lab.score.include(crawl.audit(false));
        lab.verify();
    }

    private static int numberOf(int id, Status status, Lab lab) {
        return lab.number(status.nodes().stream()
                .filter(node -> node.id() == id)
                .findFirst()
                .orElseThrow());
    }

    private final class Trial {
        private final Lab lab;
        private final LocalCluster cluster;
        private final Row row;
        private final int first;
        private final int second;

        Trial(Lab lab, Row row, int first, int second) {
            this.lab = lab;
            this.cluster = lab.cluster;
            this.row = row;
            this.first = first;
            this.second = second;
        }

        void play() {
            switch (row) {
                case QUICK_RESTART -> restart(first);
                case CRASHES_1_S_APART_FIRST_RETURNS -> failBoth(cluster::kill, 1, first);
                case CRASHES_1_S_APART_SECOND_RETURNS -> failBoth(cluster::kill, 1, second);
                case CRASHES_5_S_APART_FIRST_RETURNS -> failBoth(cluster::kill, 5, first);
                case CRASHES_5_S_APART_SECOND_RETURNS -> failBoth(cluster::kill, 5, second);
                case CRASHES_20_S_APART_FIRST_RETURNS -> failBoth(cluster::kill, 20, first);
                case CRASHES_20_S_APART_SECOND_RETURNS -> failBoth(cluster::kill, 20, second);
                case SILENT_5_S_APART_FIRST_RETURNS -> failBoth(cluster::pause, 5, first);
                case SILENT_5_S_APART_SECOND_RETURNS -> failBoth(cluster::pause, 5, second);
                case CRASH_DURING_REPAIR -> {
                    cluster.kill(first);
                    Lab.sleep(SECONDS_UNTIL_REPAIR);
                    lab.score.note(
                            "groups that are moving: " + lab.admin.status().moving());
                    restart(second);
                }
                case BOTH_DIE_AND_ONE_RETURNS_EMPTY -> {
                    cluster.kill(first);
                    Folders.delete(cluster.data(first));
                    failBoth(cluster::kill, 5, first);
                }
                case EMPTY_DISK_RETURNS_AS_ANOTHER_RESTARTS -> returnBesideRestart(() -> {});
                case OLD_DISK_RETURNS_AS_ANOTHER_RESTARTS -> {
                    Path copy = cluster.data(first).resolveSibling("old-copy");
                    cluster.stop(first);
                    Folders.copy(cluster.data(first), copy);
                    cluster.start(first);
                    lab.awaitRest();
                    returnBesideRestart(() -> Folders.copy(copy, cluster.data(first)));
                    Folders.delete(copy);
                }
                case RESTART_4_S_AFTER_A_DISK_HUNG ->
                    Objects.requireNonNull(syncs).hang(cluster.running(first).orElseThrow(), () -> {
                        Lab.sleep(4);
                        restart(second);
                    });
                case POWER_LOSS -> {
                    IntStream.rangeClosed(1, NODES).parallel().forEach(cluster::kill);
                    IntStream.rangeClosed(1, NODES).parallel().forEach(cluster::start);
                    lab.score.report(row + ": serves after, s", secondsUntilAllServe());
                }
            }
        }

        /** A silent machine returns as a new process too. */
        private void failBoth(IntConsumer fail, int secondsApart, int returning) {
            fail.accept(first);
            Lab.sleep(secondsApart);
            fail.accept(second);
            Lab.sleep(BOTH_DOWN_SECONDS);
            lab.score.note("groups without a leader: " + lab.admin.status().leaderless());
            restart(returning);
            cluster.kill(first + second - returning);
        }

        private void returnBesideRestart(Runnable fillDisk) {
            cluster.kill(first);
            Folders.delete(cluster.data(first));
            fillDisk.run();
            Lab.sleep(1);
            cluster.kill(second);
            cluster.start(first);
            restart(second);
        }

        /** The time counts from when it listens. */
        private void restart(int node) {
            cluster.kill(node);
            cluster.start(node);
            lab.score.atMost(row + ": serves after, s", secondsUntilAllServe(), TARGET_SECONDS);
        }

        private double secondsUntilAllServe() {
            long began = System.nanoTime();
            try {
                lab.clients.store(0).transact(tx -> {
                    IntStream.range(0, PROBED_ROWS).forEach(each -> tx.put(Key.of("probe/" + each), new byte[1]));
                    return true;
                });
                return Lab.secondsSince(began);
            } catch (StoreException e) {
                lab.score.note("it waits: " + lab.admin.status().problems());
                return Double.POSITIVE_INFINITY;
            }
        }
    }
}
