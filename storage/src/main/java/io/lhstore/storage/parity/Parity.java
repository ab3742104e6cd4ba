package io.lhstore.storage.parity;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.OptionalInt;
import java.util.zip.CRC32C;

/**
 * The exclusive or of some bytes' pieces. If one piece is damaged, the parity says how, and the bytes' CRC-32C says which.
 * All buffers are taken from 0 to their limit. See journal/damaged-logs.md.
 */
public final class Parity {
    public static final int BYTES = 512;

    private Parity() {}

    public static byte[] of(ByteBuffer bytes, int pieceBytes) {
        byte[] parity = new byte[pieceBytes];
        add(bytes, parity);
        return parity;
    }

    private static void add(ByteBuffer bytes, byte[] parity) {
        byte[] piece = new byte[parity.length];
        for (int at = 0, length; at < bytes.limit(); at += length) {
            length = Math.min(piece.length, bytes.limit() - at);
            Arrays.fill(piece, length, piece.length, (byte) 0);
            bytes.get(at, piece, 0, length);
            add(piece, parity);
        }
    }

    /** With equal indexes, the compiler uses vector instructions. */
    static void add(byte[] piece, byte[] parity) {
        for (int at = 0; at < parity.length; at++) {
            parity[at] ^= piece[at];
        }
    }

    public static int checksum(ByteBuffer bytes) {
        CRC32C crc = new CRC32C();
        crc.update(bytes.slice(0, bytes.limit()));
        return (int) crc.getValue();
    }

    /** Changes one piece of bytes that fail their checksum, if that makes them pass. Returns where the piece begins. */
    public static OptionalInt repair(ByteBuffer bytes, byte[] parity, int checksum) {
        return repair(bytes, 0, parity, checksum);
    }

    /** The same if the checksum leaves out so many first bytes, whose parity may have been lost with the first piece. */
    public static OptionalInt repair(ByteBuffer bytes, int unchecked, byte[] parity, int checksum) {
        byte[] error = parity.clone();
        add(bytes, error);
        int checksumError = checksum(bytes.slice(unchecked, bytes.limit() - unchecked)) ^ checksum;
        OptionalInt found = locate(error, bytes.limit(), checksumError);
        if (found.isEmpty() && unchecked > 0) {
            Arrays.fill(error, 0, unchecked, (byte) 0);
            found = locate(error, bytes.limit(), checksumError);
        }
        found.ifPresent(at -> {
            for (int i = 0; i < Math.min(error.length, bytes.limit() - at); i++) {
                bytes.put(at + i, (byte) (bytes.get(at + i) ^ error[i]));
            }
        });
        return found;
    }

    /** A CRC is linear: what an error does to it depends only on how many bytes follow. So one pass tries every piece. */
    private static OptionalInt locate(byte[] error, int length, int checksumError) {
        byte[] zeros = new byte[error.length];
        int rest = length % error.length;
        CRC32C with = new CRC32C();
        CRC32C without = new CRC32C();
        with.update(error, 0, rest);
        without.update(zeros, 0, rest);
        if (Arrays.equals(error, rest, error.length, zeros, rest, error.length)
                && differBy(with, without, checksumError)) {
            return OptionalInt.of(length - rest);
        }
        with.reset();
        with.update(error);
        with.update(zeros, 0, rest);
        for (int at = length - rest - error.length; at >= 0; at -= error.length) {
            without.update(zeros);
            if (differBy(with, without, checksumError)) {
                return OptionalInt.of(at);
            }
            with.update(zeros);
        }
        return OptionalInt.empty();
    }

    private static boolean differBy(CRC32C one, CRC32C other, int difference) {
        return (int) (one.getValue() ^ other.getValue()) == difference;
    }
}
