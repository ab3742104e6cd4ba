package io.lhstore.bench.workload;

import io.lhstore.client.Key;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Values that check themselves: a version (8 bytes) that each write raises by one, a seal (4 bytes) over the key and the
 * body, and a body that compresses to half. The seal leaves out the version, so that a stored function can raise it. A
 * score is a version alone.
 */
public final class Values {
    public static final int VERSION_BYTES = Long.BYTES;
    private static final int BODY = VERSION_BYTES + Integer.BYTES;

    private Values() {}

    /** A new value at version 0. */
    public static byte[] fresh(Key key, int size, SplittableRandom random) {
        return fresh(key, size, value -> {
            int half = value.remaining() / 2;
            while (value.position() < BODY + half) {
                value.putLong(random.nextLong());
            }
            value.put(value.slice(BODY, value.remaining()));
        });
    }

    /** The same with another body. */
    static byte[] fresh(Key key, int size, Consumer<ByteBuffer> fill) {
        var value = ByteBuffer.allocate(size).position(BODY);
        fill.accept(value);
        return value.putInt(VERSION_BYTES, checksum(key, value.array())).array();
    }

    public static boolean intact(Key key, byte @Nullable [] value) {
        return value != null && value.length >= BODY && seal(value) == checksum(key, value);
    }

    /** Absent means zero. */
    public static long version(byte @Nullable [] value) {
        return value == null ? 0 : ByteBuffer.wrap(value).getLong();
    }

    public static byte[] number(long number) {
        return ByteBuffer.allocate(VERSION_BYTES).putLong(number).array();
    }

    static byte[] withVersion(byte[] value, long version) {
        return ByteBuffer.wrap(value.clone()).putLong(version).array();
    }

    /** Tells one write's body from another's. */
    static long fingerprint(byte[] value) {
        return ByteBuffer.wrap(value).getLong(VERSION_BYTES);
    }

    private static int seal(byte[] value) {
        return ByteBuffer.wrap(value).getInt(VERSION_BYTES);
    }

    private static int checksum(Key key, byte[] value) {
        var crc = new CRC32C();
        crc.update(key.row());
        crc.update(key.column());
        crc.update(value, BODY, value.length - BODY);
        return (int) crc.getValue();
    }
}
