package io.lhstore.protocol;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The rows in which a combiner keeps its additions. They outlive a drop of its observer, so nodes know of them too. */
public final class CombinerQueues {
    /** Rows are hashed, so the only way to find all queues is to try every number. */
    public static final int MOST = 4096;

    private static final String PREFIX = "combiner:";
    public static final ByteString PREFIX_BYTES = ByteString.copyFromUtf8(PREFIX);
    private static final Pattern QUEUE = Pattern.compile(PREFIX + "(.+):\\d{1,4}");

    /** A record's column is its slot, the start of its transaction, and a number. */
    public static final int COLUMN_BYTES = 3 * Long.BYTES;

    /** Where a record has the length of its first row, so no worker of any release can fold one that begins so. */
    private static final short PARKED = -1;

    /** Likewise, and after that mark if it has both. */
    private static final short HAS_OPERANDS = -2;

    public static final int OPERAND_BYTES = 16 << 10;

    /** What a record's additions have after their keys. */
    public enum Form {
        /** Eight bytes, for a sum. */
        INTEGERS,
        /** A length and so many bytes, for a merge function. */
        OPERANDS;

        /** Reads the start of a record that is not parked. */
        public static Form read(ByteBuffer record) {
            if (record.remaining() < Short.BYTES || record.getShort(0) != HAS_OPERANDS) {
                return INTEGERS;
            }
            record.position(Short.BYTES);
            return OPERANDS;
        }

        public byte[] record(byte[] additions) {
            return this == INTEGERS ? additions : marked(HAS_OPERANDS, additions);
        }

        /** The key's row with its length, as in the key, the column with its length, and the amount. */
        public byte[] addition(ByteString key, byte[] amount) {
            ByteString row = RowSpan.rowOf(key).substring(Keys.POSITION_BYTES);
            byte[] column = Keys.column(key);
            byte[] tail = this == INTEGERS ? amount : marked((short) amount.length, amount);
            ByteBuffer addition = ByteBuffer.allocate(row.size() + Short.BYTES + column.length + tail.length);
            row.copyTo(addition);
            return addition.putShort((short) column.length)
                    .put(column)
                    .put(tail)
                    .array();
        }

        public byte[] readAmount(ByteBuffer record) {
            return field(record, this == INTEGERS ? Long.BYTES : record.getShort());
        }
    }

    private CombinerQueues() {}

    private static byte[] marked(short mark, byte[] rest) {
        return ByteBuffer.allocate(Short.BYTES + rest.length)
                .putShort(mark)
                .put(rest)
                .array();
    }

    public static byte[] row(String combiner, int queue) {
        return (PREFIX + combiner + ":" + queue).getBytes(UTF_8);
    }

    /** The combiner that has that row as a queue, or null. */
    public static @Nullable String ownerOf(byte[] row) {
        Matcher queue = QUEUE.matcher(new String(row, ISO_8859_1));
        return queue.matches() && Notices.isName(queue.group(1)) ? queue.group(1) : null;
    }

    /** The same for a key's row. All queues are in the default table. */
    public static @Nullable String ownerOf(ByteString key) {
        return Keys.isInNamedTable(key) ? null : ownerOf(Keys.row(key));
    }

    /** Whether that trigger is for a whole queue of its observer. An addition's is only for its slot. */
    public static boolean isForWholeQueue(ByteString trigger) {
        ByteString subject = Notices.subject(trigger);
        return subject.size() == Keys.HEADER_BYTES + Keys.rowLength(subject) && isForQueue(trigger);
    }

    /** Whether that trigger or notice tells a combiner of additions in one of its queues. */
    public static boolean isForQueue(ByteString key) {
        return Notices.observer(key).equals(ownerOf(Notices.subject(key)));
    }

    /** Whether that key is of a record of additions. */
    public static boolean isRecord(ByteString key) {
        return key.size() == Keys.HEADER_BYTES + Keys.rowLength(key) + COLUMN_BYTES
                && key.substring(Keys.HEADER_BYTES).startsWith(PREFIX_BYTES)
                && ownerOf(Keys.row(key)) != null;
    }

    public static boolean isQueue(ByteString row) {
        return includes(row) && ownerOf(row.toByteArray()) != null;
    }

    /** Whether a write of this valid key may end additions: it is in a queue, or notifies a combiner of one. */
    public static boolean holdsAdditions(ByteString key) {
        return KeyKind.of(key) == KeyKind.NOTICE
                ? isForQueue(key)
                : KeyKind.of(key) == KeyKind.USER
                        && isQueue(key.substring(Keys.HEADER_BYTES, Keys.HEADER_BYTES + Keys.rowLength(key)));
    }

    /** Whether it is a whole record, parked or not, and all the keys that it adds to pass the test. */
    public static boolean addsOnlyTo(byte[] record, Predicate<ByteString> test) {
        try {
            ByteBuffer rest = ByteBuffer.wrap(unparked(record));
            Form form = Form.read(rest);
            while (rest.hasRemaining()) {
                if (!test.test(readKey(rest))) {
                    return false;
                }
                form.readAmount(rest);
            }
            return true;
        } catch (RuntimeException garbled) {
            return false;
        }
    }

    /** The same for a record as nodes hold it. */
    public static boolean addsOnlyTo(ByteString stored, Predicate<ByteString> test) {
        try {
            return addsOnlyTo(StoredValues.unpack(stored), test);
        } catch (RuntimeException garbled) {
            return false;
        }
    }

    /** The first named table that a stored record adds to and that passes the test, or else the default one. A parked or garbled record has none. */
    public static long firstTable(ByteString stored, LongPredicate test) {
        try {
            byte[] record = StoredValues.unpack(stored);
            ByteBuffer rest = ByteBuffer.wrap(record, 0, isParked(record) ? 0 : record.length);
            Form form = Form.read(rest);
            while (rest.hasRemaining()) {
                // As in readKey, but with no copies and no hash, since every addition comes by.
                short length = rest.getShort();
                long table = length < 0 ? rest.getLong(rest.position()) : TableIds.DEFAULT;
                if (table != TableIds.DEFAULT && test.test(table)) {
                    return table;
                }
                skip(rest, length & Short.MAX_VALUE);
                skip(rest, Short.toUnsignedInt(rest.getShort()));
                skip(rest, form == Form.INTEGERS ? Long.BYTES : Short.toUnsignedInt(rest.getShort()));
            }
            return TableIds.DEFAULT;
        } catch (RuntimeException garbled) {
            return TableIds.DEFAULT;
        }
    }

    private static void skip(ByteBuffer record, int length) {
        record.position(record.position() + length);
    }

    /** Reads an {@link Form#addition} up to its amount. */
    public static ByteString readKey(ByteBuffer record) {
        short length = record.getShort();
        long table = length < 0 ? record.getLong() : TableIds.DEFAULT;
        byte[] row = field(record, length < 0 ? (length & Short.MAX_VALUE) - TableIds.BYTES : length);
        return Keys.encode(table, row, field(record, record.getShort()));
    }

    private static byte[] field(ByteBuffer record, int length) {
        byte[] field = new byte[length];
        record.get(field);
        return field;
    }

    /** Whether the record waits for the end of an import, which may yet write the numbers that it adds to. */
    public static boolean isParked(byte[] record) {
        return record.length >= Short.BYTES && ByteBuffer.wrap(record).getShort() == PARKED;
    }

    public static byte[] parked(byte[] record) {
        return isParked(record) ? record : marked(PARKED, record);
    }

    public static byte[] unparked(byte[] record) {
        return isParked(record) ? Arrays.copyOfRange(record, Short.BYTES, record.length) : record;
    }

    /** Whether a row, or the start of one, is named as a queue is. */
    public static boolean includes(ByteString row) {
        return row.startsWith(PREFIX_BYTES);
    }
}
