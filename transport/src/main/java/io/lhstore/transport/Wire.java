package io.lhstore.transport;

import io.netty.util.concurrent.FastThreadLocal;
import java.util.zip.CRC32C;

/** Each side sends the magic number and its version, then frames: a length, a CRC32C and a {@code Frame}. */
public final class Wire {
    /** "LHST". */
    static final int MAGIC = 0x4c48_5354;

    static final int VERSION = 1;
    static final int PREAMBLE_BYTES = 8;
    static final int HEADER_BYTES = 8;

    public static final int SCRATCH_BYTES = 256 << 10;

    private static final FastThreadLocal<byte[]> SCRATCH = new FastThreadLocal<>() {
        @Override
        protected byte[] initialValue() {
            return new byte[SCRATCH_BYTES];
        }
    };

    private Wire() {}

    /** An array of at least this size, which is the caller's until this thread next asks. */
    public static byte[] scratch(int bytes) {
        return bytes <= SCRATCH_BYTES ? SCRATCH.get() : new byte[bytes];
    }

    public static int checksum(byte[] bytes, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, 0, length);
        return (int) crc.getValue();
    }
}
