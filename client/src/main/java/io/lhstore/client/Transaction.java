package io.lhstore.client;

import io.lhstore.protocol.Keys;
import java.util.Collection;
import java.util.Set;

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
     * serializable}, in which case they conflict. It also leaves a hidden record for {@link #inRowsDeletedSince}, which counts as
     * two keys. So two concurrent deletions of one row conflict, even if it is empty.
     *
     * @throws LimitExceededException if the transaction has no room for all of them. Then none is deleted.
     * @throws RefusedException until all nodes have been upgraded from 0.6.0
     */
    int deleteRow(Table table, byte[] row);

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
     * Those of the keys whose rows {@link #deleteRow} has deleted since that timestamp, whatever columns they had. A hold
     * must have the timestamp. This transaction then conflicts with a concurrent {@code deleteRow} of the other rows, and
     * with others that call this for them, at the price of one hidden key for each. It needs the right to read all rows.
     */
    Set<Key> inRowsDeletedSince(long sinceTimestamp, Collection<Key> keys);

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
