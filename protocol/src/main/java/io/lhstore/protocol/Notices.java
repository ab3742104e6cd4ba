package io.lhstore.protocol;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.regex.Pattern;

/**
 * The internal keys of observers. They are locked, committed, split and moved like any others, and no scan shows them.
 * Each has the position of what it is about, a reserved row, and a column of a kind, an observer's name and a rest.
 *
 * <ul>
 *   <li>A <em>notice</em> names one observer's notification of one key. A run deletes it, so two runs conflict.
 *   <li>A <em>trigger</em> is a notice followed by a transaction's start, so that two never conflict.
 *   <li>A <em>tally</em> is the primary of a sweep's transaction, and says how many keys that has: see {@link SweepMarks}.
 *   <li>A {@link Shelved} row is a notification that is not in memory.
 *   <li>Below feature level 4, a <em>page</em> of a bucket's ledger holds a list of those. The ledger is at the bucket's first position, which
 *       no split takes away. A page that holds spilled notifications is also the notice of its own run.
 * </ul>
 */
public final class Notices {
    public static final int LONGEST_NAME = 100;

    private static final Pattern NAME = Pattern.compile("[!-~]{1," + LONGEST_NAME + "}");

    /** With its length in front, as in any key. */
    private static final ByteString ROW = ByteString.copyFrom("\0\10\377lhnote\377", ISO_8859_1);

    private static final int KIND_AT = Keys.POSITION_BYTES + ROW.size();
    private static final int NAME_AT = KIND_AT + 2;

    private static final byte NOTICE = 'N';
    static final byte SHELVED = 'S';
    private static final byte TRIGGER = 'T';
    private static final byte PAGE = 'L';
    static final byte TALLY = 'C';

    private Notices() {}

    /** Printable ASCII without spaces, so that it reads the same in every command and page. */
    public static boolean isName(String name) {
        return NAME.matcher(name).matches();
    }

    public static ByteString notice(String observer, ByteString key) {
        return encode(Keys.position(key), NOTICE, observer, key.substring(Keys.POSITION_BYTES));
    }

    public static ByteString trigger(String observer, ByteString key, long start) {
        return encode(
                Keys.position(key),
                TRIGGER,
                observer,
                key.substring(Keys.POSITION_BYTES).concat(bytes(start)));
    }

    public static ByteString page(long firstPosition, String observer, long number) {
        return encode(firstPosition, PAGE, observer, bytes(number));
    }

    /** The prefix of all pages of the bucket that begins there. */
    public static ByteString ledger(long firstPosition) {
        return page(firstPosition, "", 0).substring(0, KIND_AT + 1);
    }

    public static boolean isInternal(ByteString key) {
        if (key.size() <= KIND_AT) {
            return false;
        }
        for (int i = ROW.size() - 1; i >= 0; i--) {
            if (key.byteAt(Keys.POSITION_BYTES + i) != ROW.byteAt(i)) {
                return false;
            }
        }
        return true;
    }

    /** Of an internal key. */
    public static boolean isTrigger(ByteString key) {
        return key.byteAt(KIND_AT) == TRIGGER;
    }

    /** Of an internal key. */
    public static boolean isPage(ByteString key) {
        return key.byteAt(KIND_AT) == PAGE;
    }

    /** Of an internal key. */
    public static String observer(ByteString key) {
        return key.substring(NAME_AT, restAt(key)).toString(ISO_8859_1);
    }

    /** The user's key that a notice or a trigger is about. */
    public static ByteString subject(ByteString key) {
        int end = key.size() - (isTrigger(key) ? Long.BYTES : 0);
        return key.substring(0, Keys.POSITION_BYTES).concat(key.substring(restAt(key), end));
    }

    /** Whether an internal key is one that this class could have made. */
    static boolean isValid(ByteString key) {
        if (key.size() < NAME_AT || key.size() < restAt(key) + (isTrigger(key) ? Long.BYTES : 0)) {
            return false;
        }
        return switch (key.byteAt(KIND_AT)) {
            case NOTICE, TRIGGER -> !isInternal(subject(key)) && Keys.isValid(subject(key));
            case PAGE -> key.size() == restAt(key) + Long.BYTES;
            case TALLY -> key.size() == NAME_AT + SweepMarks.TALLY_BYTES;
            default -> false;
        };
    }

    static byte kind(ByteString key) {
        return key.byteAt(KIND_AT);
    }

    /** With the length of its rest, so that no other key lies between two rows of one notice. */
    static ByteString shelved(ByteString notice, byte[] suffix) {
        int rest = restAt(notice);
        ByteBuffer key = ByteBuffer.allocate(notice.size() + Short.BYTES + suffix.length);
        notice.substring(0, rest).copyTo(key);
        notice.substring(rest).copyTo(key.putShort((short) (notice.size() - rest)));
        return UnsafeByteOperations.unsafeWrap(
                key.put(suffix).put(KIND_AT, SHELVED).array());
    }

    /** The notice of a shelved row's key, from which the suffix is cut. */
    static ByteString unshelved(ByteString stem) {
        return encode(Keys.position(stem), NOTICE, observer(stem), stem.substring(restAt(stem) + Short.BYTES));
    }

    private static int restAt(ByteString key) {
        return NAME_AT + (key.byteAt(KIND_AT + 1) & 0xff);
    }

    static ByteString encode(long position, byte kind, String observer, ByteString rest) {
        ByteBuffer key =
                ByteBuffer.allocate(NAME_AT + observer.length() + rest.size()).putLong(position);
        ROW.copyTo(key);
        rest.copyTo(key.put(kind).put((byte) observer.length()).put(observer.getBytes(ISO_8859_1)));
        return UnsafeByteOperations.unsafeWrap(key.array());
    }

    private static ByteString bytes(long number) {
        return ByteString.copyFrom(
                ByteBuffer.allocate(Long.BYTES).putLong(number).array());
    }
}
