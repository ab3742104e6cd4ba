package io.lhstore.cli.bulk;

import com.google.protobuf.ByteString;
import io.lhstore.cli.text.BadInputException;
import io.lhstore.client.Entry;
import io.lhstore.client.Key;
import io.lhstore.client.Scan;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import io.lhstore.client.Transaction;
import io.lhstore.protocol.CombinerQueues;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.TableIds;
import io.lhstore.protocol.rights.Rights;
import io.lhstore.protocol.rights.Scopes;
import io.lhstore.protocol.table.Catalog;
import java.util.List;
import java.util.Objects;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The records of combiners' queues that imports bring. Another file may overwrite what a fold of them would write, and
 * only the user knows when none is left. Until then they are parked: in their queues, but so that a fold fails at them.
 */
public final class ImportedAdditions {
    /** A record has at most about 80 KiB. */
    private static final int RECORDS_AT_ONCE = 200;

    private ImportedAdditions() {}

    /** The value as a pack keeps it. Whoever defines the combiner finds its queues, so it needs no notification. */
    static byte[] parkedIfRecord(Key key, byte[] value) {
        return CombinerQueues.isRecord(key.encoded()) ? CombinerQueues.parked(value) : value;
    }

    /** Writes an imported key, parked if it is such a record. Null deletes it. */
    static void write(Transaction transaction, Key key, byte @Nullable [] value) {
        if (value == null) {
            transaction.delete(key);
        } else if (CombinerQueues.isRecord(key.encoded())) {
            enqueue(transaction, key, CombinerQueues.parked(value));
        } else {
            transaction.put(key, value);
        }
    }

    /**
     * Lets the combiners fold all that are parked, and counts those. It may be repeated, or run twice at once. It scans,
     * since the queues of an undefined combiner can't be found otherwise.
     *
     * @param rights of a limited certificate, which finishes only the queues that it may write
     */
    public static long finish(Store store, @Nullable Rights rights) {
        long count = 0;
        for (ByteString scope : rights == null ? List.of(ByteString.EMPTY) : rights.write()) {
            ByteString rows = Scopes.row(scope);
            if (Scopes.table(scope) != TableIds.DEFAULT) {
                continue;
            }
            if (CombinerQueues.includes(rows)) {
                count += finishRows(store, rows);
            } else if (CombinerQueues.PREFIX_BYTES.startsWith(rows)) {
                count += finishRows(store, CombinerQueues.PREFIX_BYTES);
            }
        }
        return count;
    }

    private static long finishRows(Store store, ByteString prefix) {
        try (Snapshot snapshot = store.snapshot();
                Stream<Entry> entries = snapshot.scan(Scan.all().rowPrefix(prefix.toByteArray()))) {
            return entries.filter(ImportedAdditions::isParked)
                    .map(Entry::key)
                    .gather(Gatherers.windowFixed(RECORDS_AT_ONCE))
                    .mapToLong(keys -> store.transact(transaction -> unpark(store, transaction, keys)))
                    .sum();
        }
    }

    private static boolean isParked(Entry entry) {
        return CombinerQueues.isRecord(entry.key().encoded()) && CombinerQueues.isParked(entry.value());
    }

    /** A limited certificate may list records, but not get them. */
    private static int unpark(Store store, Transaction transaction, List<Key> keys) {
        List<Entry> records = keys.stream()
                .flatMap(key -> transaction.list(key.row(), key.column()))
                .filter(ImportedAdditions::isParked)
                .toList();
        for (Entry record : records) {
            if (!CombinerQueues.addsOnlyTo(record.value(), _ -> true)) {
                throw new BadInputException(record.key() + " is in a combiner's queue, but holds no additions:"
                        + " delete it, and run `lhstore import --finish` again");
            }
            requireTables(store, record);
            enqueue(transaction, record.key(), CombinerQueues.unparked(record.value()));
        }
        return records.size();
    }

    /** Additions name their tables by id, and a combiner would take another cluster's for dropped ones. */
    private static void requireTables(Store store, Entry record) {
        if (CombinerQueues.addsOnlyTo(record.value(), key -> !Keys.isInNamedTable(key))) {
            return;
        }
        Catalog tables = store.admin().copying().confirmedLayout().catalog();
        if (!CombinerQueues.addsOnlyTo(
                record.value(),
                key -> !Keys.isInNamedTable(key)
                        || tables.withId(Keys.table(key)).isPresent())) {
            throw new BadInputException(
                    record.key() + " has additions to a table of another cluster, or one that is gone."
                            + " Export once the combiner is idle. Or to give them up, delete it, and run `lhstore import --finish` again");
        }
    }

    /** A parked record notifies too, so that its combiner is not idle while numbers are short, and says why. */
    private static void enqueue(Transaction transaction, Key key, byte[] record) {
        transaction.put(key, record);
        transaction.trigger(Objects.requireNonNull(CombinerQueues.ownerOf(key.row())), Key.of(key.row()));
    }
}
