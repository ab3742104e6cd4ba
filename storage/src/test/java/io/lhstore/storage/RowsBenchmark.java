package io.lhstore.storage;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.lhstore.core.io.Encoding;
import io.lhstore.core.io.RowChange;
import io.lhstore.core.io.RowChange.Version;
import io.lhstore.core.io.Rows;
import io.lhstore.protocol.Footprints;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.Timestamps;
import io.lhstore.storage.os.Disk;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The CPU that the rows cost one crawl commit: the whole process's, with flushes, compactions and clean-up. It plays
 * one of three replicas, so it makes all writes and reads a third of the keys, and multiplies by three. Timestamps
 * run at the given rate, whatever the real pace. To scale a node down, divide all three sizes alike.
 *
 * <p>Arguments: an unused folder, commits a second, pages, MiB of memory, and the number of retention periods to run.
 */
final class RowsBenchmark {
    private static final int RETENTION_SECONDS = 60;
    private static final int COMMITS_PER_BATCH = 128;

    /** What the client's compression leaves of a page. */
    private static final int PAGE_BYTES = 1300;

    private static final int LINKS = 3;
    private static final long EPOCH_MILLIS = 1_800_000_000_000L;
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final List<Range> BUCKETS =
            IntStream.range(0, 64).mapToObj(bucket -> Range.of(bucket, 6)).toList();

    private final SplittableRandom random = new SplittableRandom(1);
    private final byte[] text = new byte[4 << 20];
    private final Rows rows;
    private final int rate;
    private final int pages;
    private final long commitsPerCheckpoint;
    private int newPages;
    private long commits;
    private long longestWriteNanos;
    private long readNanos;
    private long writeNanos;

    private RowsBenchmark(Rows rows, int rate, int pages, long mebibytes) {
        this.rows = rows;
        this.rate = rate;
        this.pages = pages;
        // A node of 4 GiB has 1,742 MiB for its rows, and takes a checkpoint after about so many batches.
        commitsPerCheckpoint = mebibytes * COMMITS_PER_BATCH;
        random.nextBytes(text);
    }

    public static void main(String[] arguments) throws Exception {
        Path path = Files.createDirectory(Path.of(arguments[0]));
        long mebibytes = Long.parseLong(arguments[3]);
        try (DataFolder folder = DataFolder.open(path, mebibytes << 20, 0);
                ExecutorService bulk = Executors.newFixedThreadPool(
                        2, Thread.ofPlatform().name("bulk").factory())) {
            RowsBenchmark benchmark = new RowsBenchmark(
                    folder.rows(), Integer.parseInt(arguments[1]), Integer.parseInt(arguments[2]), mebibytes);
            benchmark.load();
            for (int period = 1; period <= Integer.parseInt(arguments[4]); period++) {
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
            List<RowChange> changes = new ArrayList<>();
            addPage(page, policy(page), smallValue(), changes);
            write(changes);
        }
        rows.flush();
    }

    private String runPeriod(ExecutorService bulk) throws Exception {
        Map<String, Long> cpu = cpuNanos();
        long began = System.nanoTime();
        long count = (long) rate * RETENTION_SECONDS;
        longestWriteNanos = readNanos = writeNanos = 0;
        Future<?> chores = bulk.submit(() -> {});
        Future<?> flush = chores;
        for (long end = commits + count, nextChores = 0; commits < end; ) {
            List<RowChange> changes = new ArrayList<>();
            List<ByteString> reads = new ArrayList<>();
            for (int i = 0; i < COMMITS_PER_BATCH; i++) {
                commit(changes, reads);
            }
            long cpuBefore = THREADS.getCurrentThreadCpuTime();
            reads.forEach(key -> rows.read(key, now()));
            readNanos += THREADS.getCurrentThreadCpuTime() - cpuBefore;
            write(changes);
            if (commits % commitsPerCheckpoint == 0) {
                write(List.of(
                        new RowChange.SaveCheckpoint(Encoding.of(value(64 << 10).toByteArray()))));
                flush.get();
                flush = bulk.submit(rows::flush);
            }
            if (commits >= nextChores) {
                nextChores = commits + rate / 5;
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
        Map<String, Long> used = cpuNanos();
        used.replaceAll((thread, nanos) -> nanos - cpu.getOrDefault(thread, 0L));
        // The rest of this thread makes the keys, and that of the JVM is not the rows'.
        used.keySet().removeIf(thread -> !thread.matches("rows.*|rocksdb.*|bulk"));
        used.put("write", writeNanos);
        used.put("read", readNanos);
        return "%.1f us a commit (%s), %.0f commits/s, longest write %d ms"
                .formatted(
                        3e-3 * used.values().stream().mapToLong(nanos -> nanos).sum() / count,
                        used.entrySet().stream()
                                .filter(thread -> 3e-3 * thread.getValue() / count >= 0.3)
                                .map(thread -> "%s %.1f".formatted(thread.getKey(), 3e-3 * thread.getValue() / count))
                                .collect(Collectors.joining(", ")),
                        1e9 * count / (System.nanoTime() - began),
                        longestWriteNanos / 1_000_000);
    }

    private void commit(List<RowChange> changes, List<ByteString> reads) {
        int page = random.nextInt(20) == 0 ? pages + newPages++ : random.nextInt(pages);
        ByteString score = key("crawl-200000/score/" + zipf(10L * pages, 0.6), "score");
        for (ByteString key : List.of(key(url(page), "page"), score, policy(zipf(pages, 0.9)))) {
            if (Math.floorMod(Keys.position(key), 3) == 0) {
                reads.add(key);
            }
        }
        commits++;
        addPage(page, score, ByteString.copyFrom(ByteBuffer.allocate(8).putLong(0, random.nextInt(50))), changes);
    }

    private void addPage(int page, ByteString other, ByteString otherValue, List<RowChange> changes) {
        List<ByteString> keys = new ArrayList<>(List.of(other, key(url(page), "page")));
        for (int link = 1; link <= LINKS; link++) {
            keys.add(key(url((page + link * (pages / (LINKS + 1))) % pages), "from:" + url(page)));
        }
        ByteString footprint = Footprints.of(keys);
        long commit = Timestamps.ofMillis(Timestamps.millis(now())) + commits % 1000;
        long start = commit - Timestamps.ofMillis(5 + random.nextInt(20)) + random.nextInt(100);
        for (int i = 0; i < keys.size(); i++) {
            ByteString value = i == 0 ? otherValue : i == 1 ? value(PAGE_BYTES) : smallValue();
            changes.add(new Version(keys.get(i), start, commit, value, footprint));
        }
    }

    /** As the crawl's: a version, a seal, and a body whose second half repeats the first. */
    private ByteString smallValue() {
        ByteBuffer value = ByteBuffer.allocate(64).putLong(random.nextInt(50)).putInt(random.nextInt());
        while (value.position() < 44) {
            value.putLong(random.nextLong());
        }
        return UnsafeByteOperations.unsafeWrap(
                value.put(value.slice(12, value.remaining())).array());
    }

    private static ByteString policy(long host) {
        return key("crawl-200000/host/" + host, "policy");
    }

    private void write(List<RowChange> changes) {
        long began = System.nanoTime();
        long cpuBefore = THREADS.getCurrentThreadCpuTime();
        rows.write(commits, changes);
        writeNanos += THREADS.getCurrentThreadCpuTime() - cpuBefore;
        longestWriteNanos = Math.max(longestWriteNanos, System.nanoTime() - began);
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
        return "crawl-200000/page/" + page;
    }

    private static ByteString key(String row, String column) {
        return Keys.encode(row.getBytes(US_ASCII), column.getBytes(US_ASCII));
    }

    /** By the threads' names. */
    private static Map<String, Long> cpuNanos() throws IOException {
        Map<String, Long> nanos = new TreeMap<>();
        for (Path thread : Disk.list(Path.of("/proc/self/task"))) {
            nanos.merge(
                    Files.readString(thread.resolve("comm")).strip(),
                    Long.parseLong(Files.readString(thread.resolve("schedstat")).split(" ", 2)[0]),
                    Long::sum);
        }
        return nanos;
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
