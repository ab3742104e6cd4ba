package io.lhstore.core.control.placement;

/**
 * Notices fast growth of the data, such as a bulk load. Sizes are a second or so old, so during it nodes differ only in
 * when they last measured.
 */
public final class BulkLoadDetector {
    /** Growth by this factor, within this time, is a surge. */
    private static final double FACTOR = 1.1;

    private static final long WINDOW_MILLIS = 3000;

    private long bytesBefore = -1;
    private long comparedAt;
    private boolean underWay;

    public boolean isUnderWay(long totalBytes, long now) {
        boolean grown = totalBytes > FACTOR * bytesBefore;
        if (grown || now >= comparedAt + WINDOW_MILLIS) {
            underWay = grown && bytesBefore >= 0;
            bytesBefore = totalBytes;
            comparedAt = now;
        }
        return underWay;
    }
}
