package io.lhstore.storage.names;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import com.google.protobuf.ByteString;
import io.lhstore.protocol.Keys;
import java.security.SecureRandom;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Some rows whose names are in the index, so that a row which is written again and again adds its name only once. A row
 * has its slot by its position, and is known by 64 bits of another hash. That has a secret seed, so nobody can make a row
 * pass for another. Any thread may use it.
 */
final class KnownNames {
    private static final int MEMORY_BYTES_PER_SLOT = 4096;
    private static final int FEWEST_SLOTS = 1 << 12;
    private static final int MOST_SLOTS = 1 << 20;

    private final Hasher64 hasher = Hashing.xxh3_64(new SecureRandom().nextLong());
    private final AtomicLongArray slots;

    KnownNames(long memoryBytes) {
        slots = new AtomicLongArray(
                Integer.highestOneBit(Math.clamp(memoryBytes / MEMORY_BYTES_PER_SLOT, FEWEST_SLOTS, MOST_SLOTS)));
    }

    /** Returns false if the key's row, which has that name, was known. */
    boolean add(ByteString key, byte[] name) {
        long hash = hasher.hashBytesToLong(name);
        return hash == 0 || slots.getAndSet(slotOf(key), hash) != hash;
    }

    void forget(ByteString key) {
        slots.set(slotOf(key), 0);
    }

    void forgetAll() {
        for (int slot = 0; slot < slots.length(); slot++) {
            slots.set(slot, 0);
        }
    }

    /** Rows of one name share their position, whatever their tables. */
    private int slotOf(ByteString key) {
        return (int) (Keys.position(key) + Keys.table(key)) & (slots.length() - 1);
    }
}
