package io.lhstore.lab.experiment;

import io.lhstore.bench.Folders;
import io.lhstore.bench.load.Measurement;
import io.lhstore.bench.load.Plan;
import io.lhstore.bench.load.Run;
import io.lhstore.bench.workload.Crawl;
import io.lhstore.bench.workload.Dataset;
import io.lhstore.server.LocalCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code bin/lab steady}. */
@Command(name = "steady", description = "Overwrites for a long time: disk, log, memory and throughput must level off.")
public final class Steady extends Experiment {
    private static final int MINUTE = 60;
    private static final int SAMPLE_SECONDS = 5;
    private static final int SAMPLES_A_MINUTE = MINUTE / SAMPLE_SECONDS;
    private static final int REFERENCE_MINUTE = 3;
    private static final double LEVEL_PERCENT = 110;

    /** In MiB. Rows and log are over all nodes; memory is the largest node's. */
    private record Sample(double rows, double log, double memory) {}

    @Option(names = "--minutes")
    private int minutes = 20;

    @Option(names = "--pages")
    private int pages = 50_000;

    @Option(names = "--concurrency", description = "The load is closed loop, so that a slower store shows.")
    private int concurrency = 32;

    @Override
    LocalCluster.Options shape() {
        if (minutes <= REFERENCE_MINUTE) {
            throw new IllegalArgumentException("--minutes must be more than " + REFERENCE_MINUTE);
        }
        return super.shape().retention(Duration.ofSeconds(10)).memory(2L << 30);
    }

    @Override
    void conduct(Lab lab) {
        Crawl crawl = lab.loadedCrawl(Dataset.overwrites(pages));
        Run load = Run.start(
                crawl,
                Plan.closed(concurrency, 0, minutes * MINUTE, lab.random().nextLong()),
                lab.serverCpu(),
                Run.Observer.NONE);
        List<Sample> samples = new ArrayList<>();
        for (int count = 1; count <= minutes * SAMPLES_A_MINUTE; count++) {
            Lab.sleep(count * SAMPLE_SECONDS - load.second());
            Sample sample = new Sample(mebibytes(lab, "rows"), mebibytes(lab, "log"), lab.largestNodeMebibytes());
            samples.add(sample);
            if (count % SAMPLES_A_MINUTE == 0) {
                lab.score.note("rows %,.0f MiB, log %,.0f MiB, largest node %,.0f MiB"
                        .formatted(sample.rows, sample.log, sample.memory));
            }
        }
        Measurement measured = load.finish();
        for (int minute = 1; minute <= minutes; minute++) {
            lab.score.note("minute " + minute + ": " + minute(measured, minute));
        }
        scoreLevel(lab, "rows on disk", samples, Sample::rows);
        scoreLevel(lab, "log on disk", samples, Sample::log);
        scoreLevel(lab, "largest node's memory", samples, Sample::memory);
        double reference = minute(measured, REFERENCE_MINUTE).perSecond();
        lab.score.report("third minute, transactions a second", reference);
        lab.score.atLeast(
                "last minute, % of that", 100 * minute(measured, minutes).perSecond() / reference, 90);
        lab.score.none("failed transactions", measured.total().failed());
        lab.score.include(crawl.audit(true));
    }

    private static Measurement minute(Measurement run, int minute) {
        return run.slice((minute - 1) * MINUTE, minute * MINUTE);
    }

    /** Sizes rise and fall with checkpoints and compactions, so means over quarters of the run are compared. */
    private static void scoreLevel(Lab lab, String name, List<Sample> samples, ToDoubleFunction<Sample> size) {
        int quarter = samples.size() / 4;
        double[] means = IntStream.range(0, 4)
                .mapToDouble(index -> samples.subList(index * quarter, (index + 1) * quarter).stream()
                        .mapToDouble(size)
                        .average()
                        .orElseThrow())
                .toArray();
        lab.score.report(name + " in the last quarter, MiB", means[3]);
        lab.score.atMost(name + ", % of that in the second quarter", 100 * means[3] / means[1], LEVEL_PERCENT);
    }

    private static double mebibytes(Lab lab, String subfolder) {
        return IntStream.rangeClosed(1, lab.cluster.size())
                        .mapToLong(node -> Folders.bytes(lab.cluster
                                .data(node)
                                .resolve("current", subfolder)
                                .toFile()))
                        .sum()
                / (double) (1 << 20);
    }
}
