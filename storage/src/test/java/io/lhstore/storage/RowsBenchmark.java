package io.lhstore.storage;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.lhstore.core.io.Encoding;
import io.lhstore.core.io.RowChange;
import io.lhstore.core.io.RowChange.Version;
import io.lhstore.core.io.Rows;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.Timestamps;
import io.lhstore.storage.os.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;

/**
 * The CPU that the rows cost one crawl commit: the whole process's, with flushes, compactions and clean-up. It plays
 * one of three replicas, so it makes all writes and reads a third of the keys, and multiplies by three. Timestamps
 * run at 60,000 commits a second, whatever the real pace. The scale divides that rate and the key spaces.
 *
 * <p>Arguments: an unused folder, the scale, MiB of memory, and the number of retention periods to run.
 */
final class RowsBenchmark {
    private static final int RETENTION_SECONDS = 60;
    private static final int COMMITS_PER_BATCH = 128;
    private static final int COMMITS_PER_CHECKPOINT = 1800 * COMMITS_PER_BATCH;

    /** What the client's compression leaves of a page. */
    private static final int PAGE_BYTES = 1400;

    private static final int LINKS = 3;
    private static final long EPOCH_MILLIS = 1_800_000_000_000L;
    private static final List<Range> BUCKETS =
            IntStream.range(0, 64).mapToObj(bucket -> Range.of(bucket, 6)).toList();

    private final SplittableRandom random = new SplittableRandom(1);
    private final byte[] text = new byte[4 << 20];
    private final Rows rows;
    private final int rate;
    private final int pages;
    private int newPages;
    private long commits;
    private long longestWriteNanos;
    private long readNanos;
    private long writeNanos;

    private RowsBenchmark(Rows rows, int scale) {
        this.rows = rows;
        this.rate = 60_000 / scale;
        pages = 1_000_000 / scale;
        random.nextBytes(text);
        for (int at = 0; at < text.length; at += 64) {
            System.arraycopy(text, at, text, at + 32, 32);
        }
    }

    public static void main(String[] arguments) throws Exception {
        Path path = Files.createDirectory(Path.of(arguments[0]));
        try (DataFolder folder = DataFolder.open(path, Long.parseLong(arguments[2]) << 20, 0);
                ExecutorService bulk = Executors.newFixedThreadPool(2)) {
            RowsBenchmark benchmark = new RowsBenchmark(folder.rows(), Integer.parseInt(arguments[1]));
            benchmark.load();
            for (int period = 1; period <= Integer.parseInt(arguments[3]); period++) {
                System.out.println(benchmark.runPeriod(bulk) + ", disk " + (bytesUnder(path) >> 20) + " MiB");
            }
            System.out.println(folder.metrics());
        } finally {
            Disk.deleteTree(path);
        }
    }

    private void load() {
        rows.collect(1);
        for (int page = 0; page < pages; page++) {
            long now = now();
            List<RowChange> changes = new ArrayList<>();
            changes.add(new Version(policy(page), now - 1, now, value(64)));
            addPage(page, now - 1, changes);
            write(changes);
        }
        rows.flush();
    }

    private String runPeriod(ExecutorService bulk) throws Exception {
        long cpu = cpuNanos();
        long began = System.nanoTime();
        long count = (long) rate * RETENTION_SECONDS;
        longestWriteNanos = readNanos = writeNanos = 0;
        Future<?> chores = bulk.submit(() -> {});
        Future<?> flush = chores;
        for (long end = commits + count, nextChores = 0; commits < end; ) {
            List<RowChange> changes = new ArrayList<>();
            for (int i = 0; i < COMMITS_PER_BATCH; i++) {
                commit(changes);
            }
            write(changes);
            if (commits % COMMITS_PER_CHECKPOINT == 0) {
                write(List.of(
                        new RowChange.SaveCheckpoint(Encoding.of(value(64 << 10).toByteArray()))));
                flush.get();
                flush = bulk.submit(rows::flush);
            }
            if (commits >= nextChores && chores.isDone()) {
                nextChores = commits + rate / 4;
                long safePoint = now() - Timestamps.ofMillis(RETENTION_SECONDS * 1000);
                chores.get();
                chores = bulk.submit(() -> {
                    rows.collect(safePoint);
                    return rows.sizes(BUCKETS);
                });
            }
        }
        chores.get();
        flush.get();
        return "%.1f us of CPU a commit (in write %.1f, in read %.1f), %.0f commits/s, longest write %d ms, sizes %d MiB"
                .formatted(
                        3e-3 * (cpuNanos() - cpu) / count,
                        3e-3 * writeNanos / count,
                        3e-3 * readNanos / count,
                        1e9 * count / (System.nanoTime() - began),
                        longestWriteNanos / 1_000_000,
                        Arrays.stream(rows.sizes(BUCKETS)).sum() >> 20);
    }

    private void commit(List<RowChange> changes) {
        long start = now();
        int page = random.nextInt(20) == 0 ? pages + newPages++ : random.nextInt(pages);
        ByteString score = key("crawl-1000000/score/" + zipf(10L * pages, 0.6), "score");
        for (ByteString key : List.of(key(url(page), "page"), score, policy(zipf(pages, 0.9)))) {
            if (Math.floorMod(Keys.position(key), 3) == 0) {
                long began = System.nanoTime();
                rows.read(key, start);
                readNanos += System.nanoTime() - began;
            }
        }
        commits++;
        changes.add(new Version(score, start, start + 1, value(8)));
        addPage(page, start, changes);
    }

    private void addPage(int page, long start, List<RowChange> changes) {
        changes.add(new Version(key(url(page), "page"), start, start + 1, value(PAGE_BYTES)));
        for (int link = 1; link <= LINKS; link++) {
            String target = url((page + link * (pages / (LINKS + 1))) % pages);
            changes.add(new Version(key(target, "from:" + url(page)), start, start + 1, value(64)));
        }
    }

    private static ByteString policy(long host) {
        return key("crawl-1000000/host/" + host, "policy");
    }

    private void write(List<RowChange> changes) {
        long began = System.nanoTime();
        rows.write(commits, changes);
        long took = System.nanoTime() - began;
        writeNanos += took;
        longestWriteNanos = Math.max(longestWriteNanos, took);
    }

    private long now() {
        return Timestamps.ofMillis(EPOCH_MILLIS) + commits * (Timestamps.ofMillis(1000) / rate);
    }

    private long zipf(long count, double skew) {
        return (long) Math.pow(1 + random.nextDouble() * (Math.pow((double) count, 1 - skew) - 1), 1 / (1 - skew));
    }

    private ByteString value(int bytes) {
        return UnsafeByteOperations.unsafeWrap(text, random.nextInt(text.length - bytes), bytes);
    }

    private static String url(int page) {
        return "crawl-1000000/page/" + page;
    }

    private static ByteString key(String row, String column) {
        return Keys.encode(row.getBytes(US_ASCII), column.getBytes(US_ASCII));
    }

    private static long cpuNanos() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
    }

    private static long bytesUnder(Path folder) throws IOException {
        long bytes = 0;
        for (String part : List.of("rows", "values")) {
            for (Path file : Disk.list(folder.resolve("current", part))) {
                bytes += file.toFile().length();
            }
        }
        return bytes;
    }
}
