package io.lhstore.protocol.request;

import com.google.protobuf.ByteString;

/**
 * Who sent a request. Packed, it is a byte for the priority, one for the name's length, the name and the host. Nodes work on
 * the packed form, which may be anything that a client has sent.
 *
 * @param name of the program, which all of its processes share
 * @param host the machine and the process
 * @param batch it gets only what others leave over
 */
public record ClientTag(String name, String host, boolean batch) {
    /** Of a name, and of a host. */
    public static final int MOST_BYTES = 64;

    /** Of a request that has no tag. */
    public static final String UNNAMED = "unnamed";

    /** See {@link #markOf}. */
    public static final long BATCH_MARK = 1;

    private static final int NAME_AT = 2;

    /** Returns the name, or throws an {@link IllegalArgumentException} that says what a name may be. */
    public static String requireName(String name) {
        if (name.isBlank() || !name.equals(fitted(name))) {
            throw new IllegalArgumentException(
                    "a client's name must be 1 to " + MOST_BYTES + " bytes of text, with no control characters");
        }
        return name;
    }

    /** As much of the text as fits, made safe to print. */
    public static String fitted(String text) {
        StringBuilder fit = new StringBuilder();
        text.codePoints().limit(MOST_BYTES).forEach(point -> fit.appendCodePoint(isPrintable(point) ? point : '?'));
        while (ByteString.copyFromUtf8(fit.toString()).size() > MOST_BYTES) {
            fit.setLength(fit.offsetByCodePoints(fit.length(), -1));
        }
        return fit.toString();
    }

    private static boolean isPrintable(int point) {
        return switch (Character.getType(point)) {
            case Character.CONTROL,
                    Character.FORMAT,
                    Character.SURROGATE,
                    Character.LINE_SEPARATOR,
                    Character.PARAGRAPH_SEPARATOR -> false;
            default -> true;
        };
    }

    public ClientTag withName(String other) {
        return new ClientTag(other, host, batch);
    }

    public ClientTag withBatch(boolean other) {
        return new ClientTag(name, host, other);
    }

    public ByteString pack() {
        String fitName = fitted(name);
        int length = ByteString.copyFromUtf8(fitName).size();
        return ByteString.copyFromUtf8((batch ? "\1" : "\0") + (char) length + fitName + fitted(host));
    }

    public static ClientTag unpack(ByteString packed) {
        int end = nameEnd(packed);
        return new ClientTag(
                end > NAME_AT ? fitted(packed.substring(NAME_AT, end).toStringUtf8()) : UNNAMED,
                fitted(packed.substring(end).toStringUtf8()),
                isBatch(packed));
    }

    public static boolean isTooLong(ByteString packed) {
        return packed.size() > NAME_AT + 2 * MOST_BYTES;
    }

    public static boolean isBatch(ByteString packed) {
        return !packed.isEmpty() && packed.byteAt(0) != 0;
    }

    public static boolean sameName(ByteString packed, ByteString other) {
        int end = nameEnd(packed);
        boolean same = end == nameEnd(other);
        for (int i = NAME_AT; same && i < end; i++) {
            same = packed.byteAt(i) == other.byteAt(i);
        }
        return same;
    }

    public static int hashOfName(ByteString packed) {
        int hash = 0;
        for (int i = NAME_AT, end = nameEnd(packed); i < end; i++) {
            hash = 31 * hash + packed.byteAt(i);
        }
        return hash;
    }

    /** Its bit in {@code Frame.rationed}. Names that share one cost each other only a question. */
    public static long markOf(ByteString packed) {
        return isBatch(packed) ? BATCH_MARK : 2L << Math.floorMod(hashOfName(packed), Long.SIZE - 1);
    }

    private static int nameEnd(ByteString packed) {
        return Math.min(packed.size(), NAME_AT + (packed.size() < NAME_AT ? 0 : packed.byteAt(1) & 0xff));
    }

    /** The host without the process. */
    public String machine() {
        return host.replaceFirst("/.*", "");
    }

    @Override
    public String toString() {
        return host.isEmpty() ? name : name + " on " + host;
    }
}
