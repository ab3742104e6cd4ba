package io.lhstore.protocol;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.regex.Pattern;

/** Makes and reads the {@linkplain KeyKind internal keys} of observers. */
public final class Notices {
    public static final int LONGEST_NAME = 100;

    private static final Pattern NAME = Pattern.compile("[!-~]{1," + LONGEST_NAME + "}");

    private static final int NAME_AT = KeyKind.TAG_AT + 2;

    private Notices() {}

    /** Printable ASCII without spaces, so that it reads the same in every command and page. */
    public static boolean isName(String name) {
        return NAME.matcher(name).matches();
    }

    public static ByteString notice(String observer, ByteString key) {
        return encode(Keys.position(key), KeyKind.NOTICE, observer, key.substring(Keys.POSITION_BYTES));
    }

    public static ByteString trigger(String observer, ByteString key, long start) {
        return encode(
                Keys.position(key),
                KeyKind.TRIGGER,
                observer,
                key.substring(Keys.POSITION_BYTES).concat(bytes(start)));
    }

    /**
     * A trigger with no observer's name. It vouches that the key which its transaction writes is only named like a
     * {@linkplain RecipeKeys#isTerm term}, and so notifies the observers that would pass over it.
     */
    public static ByteString voucher(ByteString key, long start) {
        return trigger("", key, start);
    }

    public static boolean isVoucher(ByteString key) {
        return KeyKind.of(key) == KeyKind.TRIGGER && restAt(key) == NAME_AT;
    }

    public static ByteString page(long firstPosition, String observer, long number) {
        return encode(firstPosition, KeyKind.PAGE, observer, bytes(number));
    }

    /** The prefix of all pages of the bucket that begins there. */
    public static ByteString ledger(long firstPosition) {
        return page(firstPosition, "", 0).substring(0, KeyKind.TAG_AT + 1);
    }

    /** The prefix of the pages of commits at that position, whose highest start is this. */
    public static ByteString outcomes(long firstPosition, long start) {
        return encode(firstPosition, KeyKind.OUTCOMES, "", bytes(start));
    }

    /** Of an internal key. */
    public static String observer(ByteString key) {
        return key.substring(NAME_AT, restAt(key)).toString(ISO_8859_1);
    }

    /** The user's key that a notice, a trigger or a row's mark is about. */
    public static ByteString subject(ByteString key) {
        int end = key.size() - (KeyKind.of(key).notifies() ? Long.BYTES : 0);
        return key.substring(0, Keys.POSITION_BYTES).concat(key.substring(restAt(key), end));
    }

    /** Takes any bytes. The {@link #subject} of a key that has one, and else the key itself. */
    public static ByteString subjectOrSelf(ByteString key) {
        return switch (KeyKind.of(key)) {
            case NOTICE, TRIGGER, BACKFILL, ROW_MARK -> isValid(key) ? subject(key) : key;
            default -> key;
        };
    }

    /** Whether an internal key is one that this class could have made. */
    static boolean isValid(ByteString key) {
        if (key.size() < NAME_AT || key.size() < restAt(key) + (KeyKind.of(key).notifies() ? Long.BYTES : 0)) {
            return false;
        }
        return switch (KeyKind.of(key)) {
            case NOTICE, TRIGGER, BACKFILL, ROW_MARK ->
                !KeyKind.of(subject(key)).isInternal() && Keys.isValid(subject(key));
            case PAGE -> key.size() == restAt(key) + Long.BYTES;
            case TALLY -> key.size() == NAME_AT + SweepMarks.TALLY_BYTES;
            case USER, STAND_IN, REMINDER, SHELVED, OUTCOMES, UNKNOWN -> false;
        };
    }

    /** With the length of its rest, so that no other key lies between two rows of one notice. */
    static ByteString shelved(ByteString notice, byte[] suffix) {
        int rest = restAt(notice);
        ByteBuffer key = ByteBuffer.allocate(notice.size() + Short.BYTES + suffix.length);
        notice.substring(0, rest).copyTo(key);
        notice.substring(rest).copyTo(key.putShort((short) (notice.size() - rest)));
        return UnsafeByteOperations.unsafeWrap(
                key.put(suffix).put(KeyKind.TAG_AT, KeyKind.SHELVED.tag).array());
    }

    /** Reminders sort as the pages of a listing do. */
    public static ByteString reminder(ByteString notice) {
        return amongReminders(shelved(notice, new byte[0]));
    }

    /** The key that divides the reminders as this one divides the shelved rows. */
    public static ByteString amongReminders(ByteString key) {
        return switch (KeyKind.of(key)) {
            case SHELVED -> retag(key, KeyKind.REMINDER);
            case REMINDER -> key.substring(0, KeyKind.TAG_AT + 1);
            default -> key;
        };
    }

    /** The key from which a listing begins with that reminder's notice. */
    public static ByteString amongShelved(ByteString reminder) {
        return retag(reminder, KeyKind.SHELVED);
    }

    private static ByteString retag(ByteString key, KeyKind kind) {
        byte[] bytes = key.toByteArray();
        bytes[KeyKind.TAG_AT] = kind.tag;
        return UnsafeByteOperations.unsafeWrap(bytes);
    }

    /** The notice of a reminder, or of a shelved row's key from which the suffix is cut. */
    public static ByteString unshelved(ByteString stem) {
        return encode(Keys.position(stem), KeyKind.NOTICE, observer(stem), stem.substring(restAt(stem) + Short.BYTES));
    }

    private static int restAt(ByteString key) {
        return NAME_AT + (key.byteAt(KeyKind.TAG_AT + 1) & 0xff);
    }

    static ByteString encode(long position, KeyKind kind, String observer, ByteString rest) {
        ByteBuffer key =
                ByteBuffer.allocate(NAME_AT + observer.length() + rest.size()).putLong(position);
        KeyKind.INTERNAL_ROW.copyTo(key);
        rest.copyTo(key.put(kind.tag).put((byte) observer.length()).put(observer.getBytes(ISO_8859_1)));
        return UnsafeByteOperations.unsafeWrap(key.array());
    }

    private static ByteString bytes(long number) {
        return ByteString.copyFrom(
                ByteBuffer.allocate(Long.BYTES).putLong(number).array());
    }
}
