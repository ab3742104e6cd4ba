package io.lhstore.storage.rocks;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileMetaData;

/**
 * Tells which tables of level 0 are <em>young</em>: they have versions that the floor has not passed. RocksDB lists their
 * sequence numbers, but not their stamps. Those from before the start count as old.
 */
public final class TableAges {
    record Level0(long bytes, long youngBytes) {}

    /** While a hold keeps the floor, later drains share the last place. */
    private static final int MOST_DRAINS = 256;

    private record Drain(long sequence, long stamp) {}

    private final RocksDB rocks;
    private final Deque<Drain> aboveFloor = new ArrayDeque<>();
    private long oldThrough;
    private long listedAt = -1;
    private List<SstFileMetaData> tables = List.of();

    TableAges(RocksDB rocks) {
        this.rocks = rocks;
        oldThrough = rocks.getLatestSequenceNumber();
    }

    /** Nothing that RocksDB has now has a later stamp. */
    public synchronized void drained(long stamp) {
        if (aboveFloor.size() == MOST_DRAINS) {
            aboveFloor.removeLast();
        }
        aboveFloor.add(new Drain(rocks.getLatestSequenceNumber(), stamp));
    }

    public synchronized void observeFloor(long floor) {
        while (!aboveFloor.isEmpty() && aboveFloor.getFirst().stamp < floor) {
            oldThrough = aboveFloor.removeFirst().sequence;
        }
    }

    synchronized Level0 level0() throws RocksDBException {
        // Listing the tables holds up RocksDB, so it is done only once they have changed.
        long changes = rocks.getLongProperty("rocksdb.current-super-version-number");
        if (changes != listedAt) {
            listedAt = changes;
            tables = rocks.getColumnFamilyMetaData().levels().getFirst().files();
        }
        return new Level0(bytesAfter(-1), bytesAfter(oldThrough));
    }

    private long bytesAfter(long sequence) {
        return tables.stream()
                .filter(table -> table.largestSeqno() > sequence)
                .mapToLong(SstFileMetaData::size)
                .sum();
    }
}
