package io.lhstore.storage.rocks;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.NullMarked;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * Unlogged writes that wait out RocksDB's stalls outside it. One that waits inside holds the queue of writers, which
 * RocksDB must enter to recover from a flush that met a full disk. Each would then wait for the other for ever.
 */
@NullMarked
final class Writes implements AutoCloseable {
    private static final long POLL_NANOS = MILLISECONDS.toNanos(1);

    private final RocksDB rocks;
    private final WriteOptions options = new WriteOptions().setDisableWAL(true).setNoSlowdown(true);

    Writes(RocksDB rocks) {
        this.rocks = rocks;
    }

    void write(WriteBatch batch) throws RocksDBException {
        write(batch, () -> rocks.write(options, batch));
    }

    /** No read waits for it during a stall. */
    void writeOutOfOrder(WriteBatch batch, StampOrder order) throws RocksDBException {
        write(batch, () -> order.breakWith(() -> rocks.write(options, batch)));
    }

    private void write(WriteBatch batch, Database.Action write) throws RocksDBException {
        // RocksDB charges a slowed writer also for a try that it refuses, so each wait earns more than the last.
        for (long tries = 2; !tryToWrite(write); ) {
            long began = System.nanoTime();
            LockSupport.parkNanos(POLL_NANOS);
            if (slowedBytesPerSecond() > 0) {
                awaitCredit(tries++ * batch.getDataSize(), began);
            }
        }
    }

    private static boolean tryToWrite(Database.Action write) throws RocksDBException {
        try {
            write.run();
            return true;
        } catch (RocksDBException e) {
            if (Database.is(e, Status.Code.Incomplete)) {
                return false;
            }
            throw e;
        }
    }

    private void awaitCredit(long bytes, long beganNanos) throws RocksDBException {
        for (long rate = slowedBytesPerSecond();
                rate > 0 && System.nanoTime() - beganNanos < SECONDS.toNanos(bytes) / rate;
                rate = slowedBytesPerSecond()) {
            LockSupport.parkNanos(POLL_NANOS);
        }
    }

    /** Zero if writes are free, or stopped. */
    private long slowedBytesPerSecond() throws RocksDBException {
        return rocks.getLongProperty("rocksdb.is-write-stopped") > 0
                ? 0
                : rocks.getLongProperty("rocksdb.actual-delayed-write-rate");
    }

    @Override
    public void close() {
        options.close();
    }
}
