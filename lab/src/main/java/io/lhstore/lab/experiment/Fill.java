package io.lhstore.lab.experiment;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.lhstore.bench.load.Parallel;
import io.lhstore.bench.workload.Crawl;
import io.lhstore.bench.workload.Dataset;
import io.lhstore.bench.workload.Shard;
import io.lhstore.bench.workload.Target;
import io.lhstore.bench.workload.Values;
import io.lhstore.bench.workload.Visit;
import io.lhstore.client.Key;
import io.lhstore.client.driver.ValueCodec;
import io.lhstore.core.io.Encoding;
import io.lhstore.core.io.RowChange;
import io.lhstore.core.io.Rows;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.Timestamps;
import io.lhstore.storage.DataFolder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Loads a crawl without transactions or a log, so that a run on hundreds of millions of keys can start in minutes. */
@Command(
        name = "fill",
        description = "Writes a crawl's data straight into the folders of a new, stopped cluster"
                + " whose nodes each hold every bucket. For bin/large-data.")
final class Fill implements Callable<Integer>, Target {
    private static final long MEMORY_BYTES = 3L << 30;
    private static final long RESERVE_BYTES = 1L << 30;
    private static final int BATCH_SCORES = 1000;
    private static final int THREADS = 3;
    private static final int BATCHES_PER_UPKEEP = 50;
    private static final long RETENTION = Timestamps.ofMillis(10_000);
    private static final List<Range> BUCKETS =
            IntStream.range(0, 1024).mapToObj(bucket -> Range.of(bucket, 10)).toList();

    @Option(names = "--pages", required = true)
    private int pages;

    @Option(names = "--scores", description = "Also writes every score, as 0: ten more keys for each page.")
    private boolean scores;

    @Option(names = "--again", description = "Writes half of the pages over, so that the folders hold garbage.")
    private boolean again;

    @Parameters(arity = "1..*")
    private List<Path> paths = List.of();

    private final List<DataFolder> folders = new ArrayList<>();
    private long commit;
    private long batches;

    @Override
    public Integer call() throws IOException {
        for (Path path : paths) {
            folders.add(DataFolder.open(path, MEMORY_BYTES, RESERVE_BYTES));
        }
        Dataset data = Dataset.crawl(pages);
        new Crawl(this, data).load(Shard.ONLY, System.out::println);
        Parallel.forEach(scores ? (int) Math.ceilDiv(data.scores(), BATCH_SCORES) : 0, THREADS, batch -> {
            Map<Key, byte[]> rows = new HashMap<>();
            for (long id = (long) batch * BATCH_SCORES; rows.size() < BATCH_SCORES && id < data.scores(); id++) {
                rows.put(data.score(id), Values.number(0));
            }
            writeAll(batch, rows);
        });
        for (DataFolder folder : folders) {
            // The sizes of the buckets are saved only with a checkpoint.
            Rows rows = folder.rows();
            rows.write(
                    0,
                    List.of(new RowChange.SaveCheckpoint(
                            Encoding.of(rows.checkpoint().toByteArray()))));
            rows.flush();
            folder.close();
        }
        return 0;
    }

    @Override
    public void writeAll(long client, Map<Key, byte[]> rows) {
        if (again && client % 2 == 1) {
            return;
        }
        Map<ByteString, ByteString> stored = HashMap.newHashMap(rows.size());
        rows.forEach(
                (key, value) -> stored.put(key.encoded(), ValueCodec.pack(UnsafeByteOperations.unsafeWrap(value))));
        write(stored);
    }

    private synchronized void write(Map<ByteString, ByteString> stored) {
        long start = Math.max(commit + 1, Timestamps.ofMillis(System.currentTimeMillis()));
        commit = start + 1;
        List<RowChange> changes = new ArrayList<>();
        stored.forEach((key, value) -> changes.add(new RowChange.Version(key, start, commit, value)));
        for (DataFolder folder : folders) {
            folder.rows().write(0, changes);
            if (batches % BATCHES_PER_UPKEEP == 0) {
                folder.rows().sizes(BUCKETS);
                folder.rows().collect(commit - RETENTION);
            }
        }
        batches++;
    }

    @Override
    public Map<Key, byte[]> readAll(long client, Collection<Key> keys) {
        return Map.of();
    }

    @Override
    public void commit(long client, Visit visit) {
        throw new UnsupportedOperationException("only loads");
    }

    @Override
    public Map<Key, byte[]> listLinks(long client, Key page) {
        throw new UnsupportedOperationException("only loads");
    }
}
