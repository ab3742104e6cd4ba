package io.lhstore.backup.pack;

import com.google.protobuf.ByteString;
import io.lhstore.backup.archive.Archive;
import io.lhstore.backup.archive.Tasks;
import io.lhstore.client.Table;
import io.lhstore.protocol.CombinerQueues;
import io.lhstore.protocol.Range;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Turns one machine's input into sorted runs. One is written while the next fills. */
public final class Sorter implements AutoCloseable {
    /**
     * A point of the input, between two lines.
     *
     * @param file the index among the machine's files
     * @param bytes of that file, as are the lines
     * @param checksum of all files so far
     */
    public record Mark(int file, long bytes, long lines, long checksum) {
        public static final Mark START = new Mark(0, 0, 0, 0);
    }

    /** The runs up to a mark, and whether the input had a combiner's additions by then. */
    record Receipt(Table table, Mark end, boolean additions, List<RunFile> runs) {}

    private final Workplace place;
    private final Table table;
    private final Archive folder;
    private final int runBytes;
    private final ExecutorService writer = Executors.newSingleThreadExecutor();
    private final List<RunFile> runs = new ArrayList<>();
    private final boolean ended;
    private Mark earlier = Mark.START;
    private KeyBuffer filling;

    /** It and the runs are the writer's until it has ended. */
    private KeyBuffer other;

    private Future<?> writing = CompletableFuture.completedFuture(true);
    private boolean additions;

    Sorter(Workplace place, Table table, int runBytes) throws IOException {
        this.table = table;
        this.place = place;
        this.runBytes = runBytes;
        folder = place.folder(place.ownFolder(0));
        filling = new KeyBuffer(runBytes);
        other = new KeyBuffer(runBytes);
        String last = Workplace.lastReceipt(0, place.machine());
        ended = place.shared().list().contains(last);
        if (ended) {
            adopt(Workplace.read(place.shared(), last, Receipt.class));
        } else {
            folder.create();
            for (Set<String> names = folder.list(); names.contains(nextReceipt()); ) {
                adopt(Workplace.read(folder, nextReceipt(), Receipt.class));
            }
        }
    }

    private void adopt(Receipt receipt) {
        if (!receipt.table.equals(table)) {
            throw new IllegalArgumentException("%s is not empty: machine %d has begun to pack the table %s there"
                    .formatted(place.backup(), place.machine(), receipt.table));
        }
        earlier = receipt.end;
        additions = receipt.additions;
        runs.addAll(receipt.runs);
    }

    private String nextReceipt() {
        return runs.size() + ".done";
    }

    /** Of the keys that it takes. */
    public Table table() {
        return table;
    }

    /** How far earlier commands have come. The caller must check that it has the same input, and go on from there. */
    public Mark earlier() {
        return earlier;
    }

    /** Whether the input ended at {@link #earlier}, so that nothing may be added. */
    public boolean hasEnded() {
        return ended;
    }

    /** The value is as nodes store it, and empty for a deletion. Of two for one key, the later stays. */
    public void add(ByteString key, ByteString value) {
        additions = additions || (!value.isEmpty() && CombinerQueues.isRecord(key));
        filling.add(key, value);
    }

    /** All keys before the mark have been added. Only here is a run written, so it must be called every few MiB. */
    public void reach(Mark mark) throws IOException {
        if (filling.bytes() >= runBytes) {
            Tasks.join(writing);
            KeyBuffer full = filling;
            filling = other;
            other = full;
            boolean anyAdditions = additions;
            writing = writer.submit(() -> {
                RunFile run = write(full);
                place.record(folder, nextReceipt(), new Receipt(table, mark, anyAdditions, List.of(run)));
                return runs.add(run);
            });
        }
    }

    public void end(Mark mark) throws IOException {
        Tasks.join(writing);
        if (filling.size() > 0) {
            runs.add(write(filling));
        }
        place.record(
                place.shared(), Workplace.lastReceipt(0, place.machine()), new Receipt(table, mark, additions, runs));
    }

    private RunFile write(KeyBuffer keys) throws IOException {
        keys.sort();
        return RunWriter.write(place, place.ownFolder(0), Range.ALL, taker -> {
            for (int i = 0; i < keys.size(); i++) {
                taker.take(keys.key(i), Objects.requireNonNull(keys.value(i)));
            }
            keys.clear();
        });
    }

    @Override
    public void close() {
        writer.close();
        filling = new KeyBuffer(0);
        other = filling;
    }
}
