package io.lhstore.storage.lookup;

/** Reads numbers of seven bits to a byte, the lowest first. */
final class Numbers {
    private final byte[] bytes;

    int at;

    Numbers(byte[] bytes) {
        this.bytes = bytes;
    }

    int next() {
        int number = 0;
        for (int shift = 0; ; shift += 7) {
            byte next = bytes[at++];
            number |= (next & 0x7f) << shift;
            if (next >= 0) {
                return number;
            }
        }
    }
}
