package io.lhstore.storage.parity;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** A stretch of a file, in pages. Its <em>guard</em> is the exclusive or of the pages, and then the CRC-32C of each. */
final class Stripe {
    static final int PAGE_BYTES = 4096;
    private static final int MOST_PAGES = 256;
    static final int BYTES = MOST_PAGES * PAGE_BYTES;
    static final int GUARD_BYTES = PAGE_BYTES + MOST_PAGES * Integer.BYTES;

    /** Each try may pass by chance, once in four billion times. */
    private static final int MOST_SINGLE_BYTES = 16;

    private final byte[] bytes;
    private final int pages;

    /** The array has room for a whole stripe. The rest of its last page is cleared. */
    Stripe(byte[] bytes, int length) {
        this.bytes = bytes;
        pages = Math.ceilDiv(length, PAGE_BYTES);
        Arrays.fill(bytes, length, pages * PAGE_BYTES, (byte) 0);
    }

    ByteBuffer guard() {
        ByteBuffer guard = ByteBuffer.allocate(GUARD_BYTES).put(addPagesTo(new byte[PAGE_BYTES]));
        IntStream.range(0, pages).forEach(page -> guard.putInt(checksum(page)));
        return guard.clear();
    }

    List<Integer> badPages(ByteBuffer guard) {
        return IntStream.range(0, pages)
                .filter(page -> !isSound(page, guard))
                .boxed()
                .toList();
    }

    /** One page may be lost, and a few others have one wrong byte each if none is. Returns whether all are sound now. */
    boolean repair(ByteBuffer guard) {
        byte[] error = new byte[PAGE_BYTES];
        guard.get(0, error);
        addPagesTo(error);
        return badPages(guard).stream()
                .allMatch(page -> mends(page, error, 0, PAGE_BYTES, guard)
                        || IntStream.range(0, PAGE_BYTES)
                                .filter(at -> error[at] != 0)
                                .limit(MOST_SINGLE_BYTES)
                                .anyMatch(at -> mends(page, error, at, at + 1, guard)));
    }

    private boolean mends(int page, byte[] error, int from, int to, ByteBuffer guard) {
        flip(page, error, from, to);
        boolean isSound = isSound(page, guard);
        if (!isSound) {
            flip(page, error, from, to);
        }
        return isSound;
    }

    private void flip(int page, byte[] error, int from, int to) {
        for (int at = from; at < to; at++) {
            bytes[page * PAGE_BYTES + at] ^= error[at];
        }
    }

    private byte[] addPagesTo(byte[] sum) {
        byte[] one = new byte[PAGE_BYTES];
        for (int page = 0; page < pages; page++) {
            // With equal indexes, the compiler uses vector instructions.
            System.arraycopy(bytes, page * PAGE_BYTES, one, 0, PAGE_BYTES);
            for (int at = 0; at < PAGE_BYTES; at++) {
                sum[at] ^= one[at];
            }
        }
        return sum;
    }

    private boolean isSound(int page, ByteBuffer guard) {
        return checksum(page) == guard.getInt(PAGE_BYTES + page * Integer.BYTES);
    }

    private int checksum(int page) {
        return Parity.checksum(ByteBuffer.wrap(bytes).slice(page * PAGE_BYTES, PAGE_BYTES));
    }
}
