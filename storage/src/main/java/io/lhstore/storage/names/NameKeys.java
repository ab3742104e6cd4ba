package io.lhstore.storage.names;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Range;
import io.lhstore.storage.rocks.Database;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The keys of the {@link NameIndex}. They are in the family of the notes, above those of every position, so no clear or
 * export reaches them. Only {@link #UNERASED} has a value.
 */
public enum NameKeys {
    /** A table's id and a row. */
    NAME,
    /** The key of a row's empty column. That row may have lost its last key. */
    DOUBTED_ROW,
    /** A stamp, and the first and last position of a range whose rows may have. */
    DOUBTED_RANGE,
    /** Present while the files may have a name that was removed. Its value is the Unix time of the first. */
    UNERASED;

    private static final byte[] START = Database.after(Range.ALL.last());
    private static final int BODY_AT = START.length + 1;

    /** Above every note. */
    public static byte[] start() {
        return START.clone();
    }

    public static byte[] end() {
        return withKind(values().length, 0).array();
    }

    public static boolean includes(ByteString key) {
        return key.startsWith(ByteString.copyFrom(START));
    }

    public byte[] first() {
        return withKind(ordinal(), 0).array();
    }

    public byte[] beyond() {
        return withKind(ordinal() + 1, 0).array();
    }

    private static ByteBuffer withKind(int kind, int bodyBytes) {
        return ByteBuffer.allocate(BODY_AT + bodyBytes).put(START).put((byte) kind);
    }

    static byte[] name(long table, ByteString row) {
        ByteBuffer name = withKind(NAME.ordinal(), Long.BYTES + row.size()).putLong(table);
        row.copyTo(name);
        return name.array();
    }

    /** That of the key's row. */
    public static byte[] name(ByteString key) {
        return NAME.of(key.substring(Keys.HEADER_BYTES, Keys.HEADER_BYTES + Keys.rowLength(key)));
    }

    static ByteString rowOfName(byte[] name) {
        return ByteString.copyFrom(name, BODY_AT + Long.BYTES, name.length - BODY_AT - Long.BYTES);
    }

    /** The key of that row's empty column. */
    public static ByteString keyOfName(byte[] name) {
        return Keys.encode(
                ByteBuffer.wrap(name).getLong(BODY_AT),
                Arrays.copyOfRange(name, BODY_AT + Long.BYTES, name.length),
                new byte[0]);
    }

    public byte[] of(ByteString body) {
        ByteBuffer key = withKind(ordinal(), body.size());
        body.copyTo(key);
        return key.array();
    }

    public static ByteString body(byte[] key) {
        return ByteString.copyFrom(key, BODY_AT, key.length - BODY_AT);
    }

    static byte[] doubted(Range range, long stamp) {
        return withKind(DOUBTED_RANGE.ordinal(), 3 * Long.BYTES)
                .putLong(stamp)
                .putLong(range.first())
                .putLong(range.last())
                .array();
    }

    public static Range range(byte[] doubted) {
        ByteBuffer key = ByteBuffer.wrap(doubted).position(BODY_AT + Long.BYTES);
        return new Range(key.getLong(), key.getLong());
    }
}
