package io.lhstore.protocol;

import java.util.HexFormat;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A table's id is a byte for its kind, and a <em>serial</em>: the high bits of a timestamp from its creation, and 12
 * random ones. So a table that is made again has another id, as has one of another cluster, and a key says by itself what kind of table it is in.
 */
public final class TableIds {
    public static final int LEVEL = 7;

    public static final long DEFAULT = 0;
    public static final String DEFAULT_NAME = "default";
    public static final int BYTES = Long.BYTES;

    private static final int SERIAL_BITS = 56;
    private static final int RANDOM_BITS = 12;

    /** No kind may be 0xff, by which {@link KeyKind} knows reserved rows, and rights tell the default table. */
    private static final long PLAIN = 1L << SERIAL_BITS;

    static final byte ORDERED_KIND = 2;
    private static final long ORDERED = (long) ORDERED_KIND << SERIAL_BITS;

    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,63}");

    private TableIds() {}

    /** A new id, whose serial is above {@code lastSerial}. */
    public static long next(long lastSerial, long timestamp, RandomGenerator random) {
        long serial = (timestamp >>> (Long.SIZE - SERIAL_BITS)) ^ random.nextInt(1 << RANDOM_BITS);
        return PLAIN | Math.max(lastSerial + 1, serial);
    }

    /** Below the serial of any table that is created from that timestamp on. */
    public static long serialBefore(long timestamp) {
        return (timestamp >>> (Long.SIZE - SERIAL_BITS + RANDOM_BITS) << RANDOM_BITS) - 1;
    }

    public static long serial(long id) {
        return id & ((1L << SERIAL_BITS) - 1);
    }

    /** Whether a named table can have it. */
    public static boolean isValid(long id) {
        return id - serial(id) == PLAIN || isOrdered(id);
    }

    /** The id of an ordered table with that one's serial. */
    public static long ordered(long id) {
        return ORDERED | serial(id);
    }

    /** Whether nodes keep the names of its rows in order. */
    public static boolean isOrdered(long id) {
        return id - serial(id) == ORDERED;
    }

    public static String text(long id) {
        return HexFormat.of().toHexDigits(id);
    }

    /** Why a named table can't have that name, or null. */
    public static @Nullable String problem(String name) {
        if (name.equals(DEFAULT_NAME)) {
            return "the default table always exists, and can't be created or dropped";
        }
        return NAME.matcher(name).matches()
                ? null
                : "a table's name is a letter or digit, and up to 63 more of those or of . _ -, not '" + name + "'";
    }
}
