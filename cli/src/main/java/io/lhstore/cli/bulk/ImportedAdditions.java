package io.lhstore.cli.bulk;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.lhstore.client.Entry;
import io.lhstore.client.Key;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import io.lhstore.client.Transaction;
import io.lhstore.protocol.CombinerQueues;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The records of combiners' queues that imports bring. Another file may overwrite what a fold of them would write, and
 * only the user knows when none is left. Until then they are parked: in their queues, but so that a fold fails at them.
 */
public final class ImportedAdditions {
    /** A column for each parked record, since the queues of an undefined combiner can't be found. It is no queue. */
    private static final byte[] INDEX = "combiner:imported".getBytes(UTF_8);

    private static final byte[] EMPTY = new byte[0];

    /** A record has at most about 80 KiB. */
    private static final int RECORDS_AT_ONCE = 200;

    private ImportedAdditions() {}

    /** Writes an imported key, parked if it is such a record. Null deletes it. */
    static void write(Transaction transaction, Key key, byte @Nullable [] value) {
        if (value == null) {
            transaction.delete(key);
        } else if (CombinerQueues.isRecord(key.encoded())) {
            enqueue(transaction, key, CombinerQueues.parked(value));
            transaction.put(inIndex(key), EMPTY);
        } else {
            transaction.put(key, value);
        }
    }

    /** Lets the combiners fold all that are parked, and counts those. It may be repeated, or run twice at once. */
    public static long finish(Store store) {
        long count = 0;
        try (Snapshot snapshot = store.snapshot();
                Stream<Entry> index = snapshot.list(INDEX, EMPTY)) {
            Stream<List<Key>> batches = index.map(
                            entry -> Key.decode(ByteString.copyFrom(entry.key().column())))
                    .gather(Gatherers.windowFixed(RECORDS_AT_ONCE));
            for (Iterator<List<Key>> all = batches.iterator(); all.hasNext(); ) {
                List<Key> keys = all.next();
                count += store.transact(transaction -> unpark(transaction, keys));
            }
        }
        return count;
    }

    private static int unpark(Transaction transaction, List<Key> keys) {
        Map<Key, byte[]> records = transaction.getAll(keys);
        records.forEach((key, record) -> enqueue(transaction, key, CombinerQueues.unparked(record)));
        keys.forEach(key -> transaction.delete(inIndex(key)));
        return records.size();
    }

    private static Key inIndex(Key record) {
        return Key.of(INDEX, record.encoded().toByteArray());
    }

    /** A parked record notifies too, so that its combiner is not idle while numbers are short, and says why. */
    private static void enqueue(Transaction transaction, Key key, byte[] record) {
        transaction.put(key, record);
        transaction.trigger(Objects.requireNonNull(CombinerQueues.ownerOf(key.row())), Key.of(key.row()));
    }
}
