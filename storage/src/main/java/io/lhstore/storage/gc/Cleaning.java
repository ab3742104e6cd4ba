package io.lhstore.storage.gc;

import java.io.IOException;
import org.rocksdb.RocksDBException;

/** A way to win back the garbage in some value files. */
sealed interface Cleaning permits Evacuation, Punching {
    /** Passes about so many bytes, and returns what is left of them. It moves nothing unless they would fit the room. */
    long advance(long budget, long room, long floor) throws IOException, RocksDBException;

    boolean isDone();

    /** What it has won, once it is done. */
    long garbageBytes();
}
