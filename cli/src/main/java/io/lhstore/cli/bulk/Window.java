package io.lhstore.cli.bulk;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.lhstore.backup.pack.KeyBuffer;
import io.lhstore.cli.text.Cell;
import io.lhstore.client.Key;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;

/** A stretch of an import's input, which is sent in key order. So each transaction has keys of few buckets. */
final class Window {
    private static final int BATCH_KEYS = 1000;

    /** @param lines with those whose key came again */
    record End(Bookmark.Place place, int lines) {}

    private final KeyBuffer keys = new KeyBuffer(Width.MOST_WINDOW_BYTES);
    private Bookmark.Place last = Bookmark.Place.START;
    private int lines;

    void add(Cell cell, Bookmark.Place place) {
        byte[] value = cell.value();
        keys.add(cell.key().encoded(), value == null ? null : UnsafeByteOperations.unsafeWrap(value));
        last = place;
        lines++;
    }

    long bytes() {
        return keys.bytes();
    }

    boolean hasBatch(int batchBytes) {
        return lines >= BATCH_KEYS || bytes() >= batchBytes;
    }

    End end() {
        return new End(last, lines);
    }

    /** They have each key once. Those that follow one another are far apart, so that they go to different nodes. */
    Iterator<List<Cell>> batches(int batchBytes) {
        keys.sort();
        List<Integer> starts = new ArrayList<>();
        long filled = 0;
        for (int i = 0; i < keys.size(); i++) {
            if (i == 0 || i - starts.getLast() == BATCH_KEYS || filled >= batchBytes) {
                starts.add(i);
                filled = 0;
            }
            ByteString value = keys.value(i);
            filled += keys.key(i).size() + (value == null ? 0L : value.size());
        }
        starts.add(keys.size());
        List<Integer> order = IntStream.range(0, starts.size() - 1)
                .boxed()
                .sorted(Comparator.comparing(Integer::reverse, Integer::compareUnsigned))
                .toList();
        return order.stream()
                .map(batch -> IntStream.range(starts.get(batch), starts.get(batch + 1))
                        .mapToObj(this::copy)
                        .toList())
                .iterator();
    }

    private Cell copy(int index) {
        ByteString value = keys.value(index);
        return new Cell(
                Key.decode(UnsafeByteOperations.unsafeWrap(keys.key(index).toByteArray())),
                value == null ? null : value.toByteArray());
    }

    void clear() {
        keys.clear();
        lines = 0;
    }
}
