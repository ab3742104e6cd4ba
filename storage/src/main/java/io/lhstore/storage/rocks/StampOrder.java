package io.lhstore.storage.rocks;

import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.jspecify.annotations.NullMarked;
import org.rocksdb.RocksDBException;

/**
 * RocksDB expects a key's entries to be written in the order of their stamps. An iterator that goes backwards passes them
 * oldest first, and stops at one that was written after its opening. So once a batch has broken that order, every open
 * iterator may give an old version or none, and only a new one is right.
 */
@NullMarked
public final class StampOrder {
    public interface Step {
        /** An iterator that was opened at another count must not go backwards any more. */
        void run(long breaks) throws RocksDBException;
    }

    private final ReadWriteLock lock = new ReentrantReadWriteLock();
    private long breaks;

    /** No batch breaks the order during the step, which must wait for nothing but the disk's reads. */
    public void keepDuring(Step step) throws RocksDBException {
        lock.readLock().lock();
        try {
            step.run(breaks);
        } finally {
            lock.readLock().unlock();
        }
    }

    void breakWith(Database.Action write) throws RocksDBException {
        lock.writeLock().lock();
        try {
            breaks++;
            write.run();
        } finally {
            lock.writeLock().unlock();
        }
    }
}
