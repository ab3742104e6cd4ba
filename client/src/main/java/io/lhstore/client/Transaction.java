package io.lhstore.client;

import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Limits;
import io.lhstore.protocol.ReservedRows;
import java.util.List;

/**
 * A snapshot, and writes that commit together or not at all. Its reads see its own writes. Of two concurrent
 * transactions that write one key, at most one commits; keys that are only read are checked only if it is
 * {@linkplain Isolation#SERIALIZABLE serializable}. One thread at a time may write.
 */
public interface Transaction extends Snapshot {
    /**
     * Buffers a copy of the value.
     *
     * @throws LimitExceededException if the value, or the transaction with it, is too large
     */
    void put(Key key, byte[] value);

    void delete(Key key);

    /**
     * Deletes the columns that the row has in this transaction, and returns their number. It lists them without their values. A
     * column that another transaction adds meanwhile stays, unless this one is {@linkplain Isolation#SERIALIZABLE
     * serializable}, in which case they conflict.
     *
     * @throws LimitExceededException if the transaction has no room for all of them. Then none is deleted.
     */
    default int deleteRow(Table table, byte[] row) {
        ReservedRows.refuse(table.key(row).encoded());
        List<Key> keys = list(table, row, Columns.all().keysOnly().limit(Limits.TRANSACTION_KEYS + 1))
                .map(Entry::key)
                .toList();
        allOrNone(() -> keys.forEach(this::delete));
        return keys.size();
    }

    default int deleteRow(Table table, String row) {
        return deleteRow(table, Keys.utf8(row));
    }

    default int deleteRow(byte[] row) {
        return deleteRow(Table.DEFAULT, row);
    }

    default int deleteRow(String row) {
        return deleteRow(Table.DEFAULT, row);
    }

    /**
     * Notifies the observer of the key if and when this transaction commits, without writing the key. Any number of
     * transactions may trigger one key without conflict. The commit is refused if the observer is of another table. So it is if no observer has this name, unless
     * the key is a whole queue of a combiner of this name: the queue's row with an empty column. A combiner that is
     * defined later finds that queue by itself.
     */
    void trigger(String observer, Key key);

    /** Runs steps that write several keys, as the recipes do. If they throw, none of their writes stays. */
    void allOrNone(Runnable steps);

    /**
     * Makes the writes durable and visible, and ends the transaction whether it succeeds or not. Every error but
     * {@link CommitUnknownException} means that it did not and will not commit.
     *
     * @return the commit timestamp: the writes are in every snapshot above it. With no writes, {@link #timestamp}.
     */
    long commit();

    /** What {@link #commit} returned, also when {@link Store#transact} called it. */
    long commitTimestamp();

    /** Drops the writes. Does nothing if the transaction has ended. */
    void rollback();

    /** The same as {@link #rollback}. */
    @Override
    void close();
}
