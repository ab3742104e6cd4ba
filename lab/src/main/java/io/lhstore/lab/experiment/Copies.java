package io.lhstore.lab.experiment;

import io.lhstore.bench.load.Measurement;
import io.lhstore.bench.load.RateSearch;
import io.lhstore.bench.load.Run;
import io.lhstore.bench.workload.Crawl;
import io.lhstore.client.Store;
import io.lhstore.client.admin.Status;
import io.lhstore.server.LocalCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code bin/lab copies}. */
@Command(
        name = "copies",
        description =
                "Fills a new node under direct commits at half their peak: p99 must not show it. Then repairs a lost one.")
public final class Copies extends AtPeak {
    private static final int CALM_SECONDS = 10;
    private static final Duration PATIENCE = Duration.ofMinutes(10);

    @Option(names = "--nodes", description = "Before the new one.")
    private int nodes = 7;

    @Option(names = "--loops", description = "Of each node.")
    private int loops = 2;

    @Option(names = "--no-repair", description = "End once the new node is full.")
    private boolean noRepair;

    /** Between two seconds of the load. */
    private record Copy(String name, int began, int ended, double megabytes) {}

    @Override
    LocalCluster.Options shape() {
        return super.shape().nodes(nodes).set(Map.of("repair-millis", "5000"));
    }

    @Override
    int loops() {
        return loops;
    }

    @Override
    Store.Builder client(Store.Builder builder) {
        return builder.coordinated(false);
    }

    @Override
    void disturb(Lab lab, Crawl crawl, double peak) {
        Run load = lab.startLoad(crawl, peak / 2);
        lab.awaitRest();
        Lab.sleep(CALM_SECONDS);
        int calmEnded = load.second();
        List<Copy> copies = new ArrayList<>();
        copies.add(watch(lab, load, "filling", lab.cluster::add, status -> status.moving() == 0));
        if (!noRepair) {
            Lab.sleep(CALM_SECONDS);
            copies.add(
                    watch(lab, load, "repair", () -> lab.cluster.kill(nodes), status -> status.underReplicated() == 0));
        }

        Measurement all = lab.stop(load);
        double calm = all.slice(calmEnded - CALM_SECONDS, calmEnded).total().millisAt(99);
        lab.score.report("calm p99, ms", calm);
        for (Copy copy : copies) {
            Measurement during = all.slice(copy.began, copy.ended);
            lab.score.note(copy.name + ": each second's p99: "
                    + during.timeline().stream()
                            .map(second -> Math.round(second.millisAt(99)))
                            .toList());
            lab.score.report(copy.name + ": MB", copy.megabytes);
            lab.score.atMost(copy.name + ": p99, ms", during.total().millisAt(99), Math.min(2 * calm, (double)
                    RateSearch.P99_LIMIT.toMillis()));
        }
        lab.score.none("failed or dropped", all.total().failed() + all.total().dropped());
    }

    /** From the first byte that is copied until nothing has moved for two seconds, which covers the hand-overs. */
    private static Copy watch(Lab lab, Run load, String name, Runnable cause, Predicate<Status> isOver) {
        Status before = lab.admin.status();
        cause.run();
        var progress = new Predicate<Status>() {
            private long last = copied(before);
            private long bytes;
            private long movedAt = System.nanoTime();

            // A lost node takes its count along.
            @Override
            public boolean test(Status status) {
                bytes += Math.max(0, copied(status) - last);
                last = copied(status);
                movedAt = isOver.test(status) ? movedAt : System.nanoTime();
                return Lab.secondsSince(movedAt) >= 2;
            }
        };
        lab.await("the " + name + " has begun", PATIENCE, status -> {
            progress.test(status);
            return status.moving() > 0 && progress.bytes > 0;
        });
        int began = load.second();
        double seconds = lab.await("the " + name + " has ended", PATIENCE, progress);
        lab.score.atMost(name + ": ends after, s", seconds, (double) PATIENCE.toSeconds());
        return new Copy(name, began, load.second(), progress.bytes / 1e6);
    }

    private static long copied(Status status) {
        return status.counters().getOrDefault("snapshot_bytes", 0L);
    }
}
