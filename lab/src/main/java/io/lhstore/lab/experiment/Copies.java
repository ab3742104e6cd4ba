package io.lhstore.lab.experiment;

import io.lhstore.bench.load.Measurement;
import io.lhstore.bench.load.Run;
import io.lhstore.bench.workload.Crawl;
import io.lhstore.client.admin.Status;
import io.lhstore.server.LocalCluster;
import java.time.Duration;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.NullMarked;
import picocli.CommandLine.Command;

/** {@code bin/lab copies}. */
@NullMarked
@Command(name = "copies", description = "At 70%% of peak, a fourth node is filled, and then a lost one is repaired.")
public final class Copies extends AtPeak {
    private static final int NODES = 3;
    private static final int QUIET_SECONDS = 20;
    private static final Duration PATIENCE = Duration.ofMinutes(10);

    /** Between two seconds of the load. */
    private record Copy(String name, int began, int ended, double megabytesPerSecond) {}

    @Override
    LocalCluster.Options shape() {
        return super.shape().nodes(NODES).set(Map.of("repair-millis", "5000"));
    }

    @Override
    void disturb(Lab lab, Crawl crawl, double peak) {
        Run load = lab.startLoad(crawl, SHARE_OF_PEAK * peak);
        Lab.sleep(QUIET_SECONDS);
        lab.cluster.add();
        Copy filling = watch(lab, load, "filling", status -> status.moving() == 0);
        Lab.sleep(QUIET_SECONDS / 2.0);
        lab.cluster.kill(NODES);
        Copy repair = watch(lab, load, "repair", status -> status.underReplicated() == 0);

        Measurement all = lab.stop(load);
        double usual = all.slice(0, QUIET_SECONDS).total().millisAt(99);
        lab.score.report("quiet p99, ms", usual);
        for (Copy copy : new Copy[] {filling, repair}) {
            lab.score.report(copy.name + ": MB/s", copy.megabytesPerSecond);
            lab.score.atMost(
                    copy.name + ": p99, ms",
                    all.slice(copy.began, copy.ended).total().millisAt(99),
                    2 * usual);
        }
        lab.score.none("failed or dropped", all.total().failed() + all.total().dropped());
    }

    /** From the first byte that is copied to the last. Hand-overs go on for longer. */
    private static Copy watch(Lab lab, Run load, String name, Predicate<Status> isOver) {
        long before = copied(lab.admin.status());
        lab.await("the " + name + " has begun", PATIENCE, status -> status.moving() > 0 && copied(status) > before);
        int began = load.second();
        long start = System.nanoTime();
        var progress = new Predicate<Status>() {
            private long bytes;
            private double seconds;

            @Override
            public boolean test(Status status) {
                if (copied(status) - before > bytes) {
                    bytes = copied(status) - before;
                    seconds = Lab.secondsSince(start);
                }
                return isOver.test(status);
            }
        };
        lab.await("the " + name + " has ended", PATIENCE, progress);
        Lab.sleep(2);
        return new Copy(name, began, began + 2 + (int) progress.seconds, progress.bytes / 1e6 / progress.seconds);
    }

    private static long copied(Status status) {
        return status.counters().getOrDefault("snapshot_bytes", 0L);
    }
}
