package io.lhstore.lab.experiment;

import io.lhstore.bench.load.Parallel;
import io.lhstore.bench.load.ProcessCpu;
import io.lhstore.bench.workload.Crawl;
import io.lhstore.bench.workload.Dataset;
import io.lhstore.client.Change;
import io.lhstore.client.Scan;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import io.lhstore.server.LocalCluster;
import io.lhstore.storage.os.Disk;
import io.lhstore.storage.rocks.Database;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.Supplier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code bin/lab changes}. */
@Command(name = "changes", description = "Times a read of changes against a full scan, before and after a compaction.")
public final class ChangedShare extends Experiment {
    private static final int NODES = 3;
    private static final int REPEATS = 3;
    private static final long COMPACTION_MEMORY = 1L << 30;

    private record Timed<T>(T result, double seconds, double serverSeconds) {}

    @Option(names = "--pages")
    private int pages = 3_400_000;

    @Option(names = "--percent", description = "Of the pages, those that are visited.")
    private double percent = 1;

    @Override
    LocalCluster.Options shape() {
        return new LocalCluster.Options().nodes(NODES);
    }

    @Override
    void conduct(Lab lab) {
        Crawl crawl = lab.loadedCrawl(Dataset.crawl(pages));
        Store store = lab.clients.store(0);
        long since = store.timestamp();
        lab.admin.holds().keepDeletions("changes", since, Duration.ofDays(1));
        Parallel.forEach((int) (pages * percent / 100), 256, visit -> crawl.run(visit, lab.random()));
        List<Change> expected;
        try (Snapshot now = store.snapshot()) {
            compare(lab, "as written", now, since);
            expected = now.changes(since, Scan.all()).toList();
        }

        lab.cluster.down();
        Parallel.forEach(NODES, NODES, index -> compact(lab.cluster.data(index + 1)));
        lab.score.note("every table is compacted into the last level");
        Parallel.forEach(NODES, NODES, index -> lab.cluster.start(index + 1));
        lab.awaitRest();
        try (Snapshot now = store.snapshot()) {
            compare(lab, "compacted", now, since);
            lab.score
                    .checks()
                    .expect(
                            now.changes(since, Scan.all()).toList().equals(expected),
                            () -> "a compaction altered the changes");
        }
    }

    /** The scan is that of all keys with their commits, which says what the changes must be. */
    private static void compare(Lab lab, String name, Snapshot now, long since) {
        Supplier<LongSummaryStatistics> read = () ->
                now.changes(since, Scan.all()).mapToLong(Change::timestamp).summaryStatistics();
        Timed<LongSummaryStatistics> first = time(lab, read);
        lab.score.report(name + ": changed keys", (double) first.result.getCount());
        lab.score.report(name + ": first read of the changes, s", first.seconds);
        LongSummaryStatistics sizes = new LongSummaryStatistics();
        Timed<LongSummaryStatistics> scan = time(
                lab,
                () -> now.changes(0, Scan.all())
                        .mapToLong(change -> {
                            sizes.accept(change.value().orElseThrow().length
                                    + change.key().encoded().size());
                            return change.timestamp();
                        })
                        .filter(commit -> commit >= since)
                        .summaryStatistics());
        lab.score.note("%s: %,d keys, %,d bytes".formatted(name, sizes.getCount(), sizes.getSum()));
        lab.score
                .checks()
                .expect(
                        first.result.getCount() == scan.result.getCount()
                                && first.result.getSum() == scan.result.getSum(),
                        () -> "the changes are not those that a scan shows");
        Timed<Long> plain = time(
                lab, () -> now.scan().mapToLong(entry -> entry.value().length).sum());
        lab.score.report(name + ": scan, s", plain.seconds);
        lab.score.report(name + ": scan, s of the nodes' CPU", plain.serverSeconds);
        for (int i = 0; i < REPEATS; i++) {
            Timed<?> again = time(lab, read);
            lab.score.atMost(name + ": changes, s", again.seconds, plain.seconds / 10);
            lab.score.report(name + ": changes, s of the nodes' CPU", again.serverSeconds);
        }
    }

    private static <T> Timed<T> time(Lab lab, Supplier<T> work) {
        ProcessCpu cpu = lab.serverCpu();
        long cpuBefore = cpu.getAsLong();
        long start = System.nanoTime();
        T result = work.get();
        return new Timed<>(result, Lab.secondsSince(start), (double) (cpu.getAsLong() - cpuBefore) / 1e9);
    }

    private static void compact(Path data) {
        try {
            Database database = new Database(data.resolve("current/rows"), COMPACTION_MEMORY, new Disk(data), false);
            database.run(() -> database.rocks.compactRange(database.versions));
            database.close(() -> {});
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
