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
    NAME(0),
    /** The key of a row's empty column. That row may have lost its last key. */
    DOUBTED_ROW(1),
    /** A stamp, and the first and last position of a range whose rows may have. */
    DOUBTED_RANGE(2),
    /** Present while the files may have a name that was removed. Its value is the Unix time of the first. */
    UNERASED(3);

    private static final byte[] START = Database.after(Range.ALL.last());
    private static final int BODY_AT = START.length + 1;

    private final int code;

    NameKeys(int code) {
        this.code = code;
    }

    /** Above every note. */
    public static byte[] start() {
        return START.clone();
    }

    public static byte[] end() {
        return UNERASED.beyond();
    }

    public static boolean includes(ByteString key) {
        return key.startsWith(ByteString.copyFrom(START));
    }

    public byte[] first() {
        return of(ByteString.EMPTY);
    }

    public byte[] beyond() {
        return key(code + 1, ByteString.EMPTY);
    }

    private static byte[] key(int code, ByteString body) {
        byte[] key = Arrays.copyOf(START, BODY_AT + body.size());
        key[START.length] = (byte) code;
        body.copyTo(key, BODY_AT);
        return key;
    }

    static byte[] name(long table, ByteString row) {
        return NAME.of(ByteString.copyFrom(
                        ByteBuffer.allocate(Long.BYTES).putLong(table).flip())
                .concat(row));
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
        return key(code, body);
    }

    public static ByteString body(byte[] key) {
        return ByteString.copyFrom(key, BODY_AT, key.length - BODY_AT);
    }

    static byte[] doubted(Range range, long stamp) {
        return DOUBTED_RANGE.of(ByteString.copyFrom(ByteBuffer.allocate(3 * Long.BYTES)
                .putLong(stamp)
                .putLong(range.first())
                .putLong(range.last())
                .flip()));
    }

    public static Range range(byte[] doubted) {
        ByteBuffer key = ByteBuffer.wrap(doubted).position(BODY_AT + Long.BYTES);
        return new Range(key.getLong(), key.getLong());
    }
}
