package io.lhstore.protocol;

/**
 * The positions from {@code first} to {@code last}, inclusive and unsigned. A position is a row's hash with its bits
 * reversed, which makes a bucket one range and a split a halving.
 */
public record Range(long first, long last) {
    public static final Range ALL = of(0, 0);

    public static Range of(int bucket, int level) {
        long first = Long.reverse(bucket);
        return new Range(first, first | (-1L >>> level));
    }

    public boolean contains(long position) {
        return Long.compareUnsigned(first, position) <= 0 && Long.compareUnsigned(position, last) <= 0;
    }

    /** The part that is in the other too, which must overlap it. */
    public Range within(Range other) {
        return new Range(contains(other.first) ? other.first : first, contains(other.last) ? other.last : last);
    }

    public boolean overlaps(Range other) {
        return contains(other.first) || other.contains(first);
    }
}
