package io.lhstore.protocol;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;

/**
 * What a key is for. All kinds are stored, split and moved alike, but only a user's keys show in scans and changes.
 *
 * <p>An <em>internal</em> key has the position of what it is about, a reserved row, and a column of a tag, an observer's
 * name and a rest. {@link Notices}, {@link SweepMarks} and {@link Shelved} make and read those.
 */
public enum KeyKind {
    USER(0),
    /** A short primary for a transaction whose own keys are long. See {@link ReservedRows#standIn}. */
    STAND_IN(0),
    /** Names one observer's notification of one key. A run deletes it, so two runs conflict. */
    NOTICE('N'),
    /** A notice followed by a transaction's start, so that two never conflict. */
    TRIGGER('T'),
    /** A sweep's trigger, with minus its job in place of the start, so that two for one key do conflict. */
    BACKFILL('T'),
    /** The primary of a sweep's transaction, which says how many keys that has. */
    TALLY('C'),
    /** One of a row's two {@link RowMarks}. */
    ROW_MARK('D'),
    /** A standby's record of a notification that is pending at its source. No tag lies between its own and the next. */
    REMINDER('R'),
    /** A notification that is not in memory. */
    SHELVED('S'),
    /**
     * In data from below feature level 4, a list of those, and the notice of its own run. A bucket's <em>ledger</em> of
     * pages is at its first position, which no split takes away.
     */
    PAGE('L'),
    /** A page of a bucket's commits. It names a commit marker, and never a version. */
    OUTCOMES('O'),
    /** In the row of the internal keys, but with no known tag. It is never valid. */
    UNKNOWN(0);

    /** Every reserved row begins with this byte, which no UTF-8 text has. */
    private static final byte RESERVED = (byte) 0xff;

    /** With its length in front, as in any key. */
    static final ByteString INTERNAL_ROW = ByteString.copyFrom("\0\10\377lhnote\377", ISO_8859_1);

    private static final ByteString AFTER_INTERNAL_ROW = ByteString.copyFrom("\0\10\377lhnotf", ISO_8859_1);

    static final int TAG_AT = Keys.POSITION_BYTES + INTERNAL_ROW.size();

    static final long STAND_IN_PREFIX = 0xFF6C_6870_7269_6DFFL;
    static final int STAND_IN_BYTES = 2 * Long.BYTES;

    final byte tag;

    KeyKind(int tag) {
        this.tag = (byte) tag;
    }

    /** Takes any bytes, and allocates nothing. For most keys it looks at one byte. */
    public static KeyKind of(ByteString key) {
        return key.size() <= TAG_AT || key.byteAt(Keys.HEADER_BYTES) != RESERVED ? USER : ofReserved(key);
    }

    private static KeyKind ofReserved(ByteString key) {
        if (Keys.rowLength(key) == STAND_IN_BYTES && Keys.longAt(key, Keys.HEADER_BYTES) == STAND_IN_PREFIX) {
            return STAND_IN;
        }
        for (int i = 0; i < INTERNAL_ROW.size(); i++) {
            if (key.byteAt(Keys.POSITION_BYTES + i) != INTERNAL_ROW.byteAt(i)) {
                return USER;
            }
        }
        return switch (key.byteAt(TAG_AT)) {
            case 'N' -> NOTICE;
            case 'T' -> -Keys.longAt(key, key.size() - Long.BYTES) > 0 ? BACKFILL : TRIGGER;
            case 'C' -> TALLY;
            case 'D' -> ROW_MARK;
            case 'R' -> REMINDER;
            case 'S' -> SHELVED;
            case 'L' -> PAGE;
            case 'O' -> OUTCOMES;
            default -> UNKNOWN;
        };
    }

    /** The lowest key above all the internal ones at that position. */
    public static ByteString afterInternal(long position) {
        return Keys.startOf(position).concat(AFTER_INTERNAL_ROW);
    }

    /** Whether it is an observer's, a sweep's or a row's mark, and so has no row and column of a user's form. */
    public boolean isInternal() {
        return this != USER && this != STAND_IN;
    }

    /**
     * Whether a bucket remembers for long that a transaction with such a primary has committed. Observers and sweeps never
     * ask, since they find out by running again. All replicas must agree on this, so a change needs a feature level.
     */
    public boolean keepsOutcome() {
        return !isInternal() || this == ROW_MARK;
    }

    /** Whether its commit notifies an observer of {@linkplain Notices#subject another key}. */
    public boolean notifies() {
        return this == TRIGGER || this == BACKFILL;
    }

    /** Whether its lock is that of an observer's run. */
    public boolean isRun() {
        return this == NOTICE || this == PAGE;
    }

    /** Whether buckets write it themselves, outside any transaction. */
    public boolean isWrittenByBuckets() {
        return this == SHELVED || this == PAGE;
    }
}
