package io.lhstore.client.admin.survey;

/**
 * The time for each try at one question. A short first try finds out soon that the wrong node was asked, and each later
 * one is twice as long, in case the answer is only slow.
 */
public final class Patience {
    private final long longestMillis;
    private long leftMillis;
    private long wantedMillis;

    public Patience(long firstMillis, long longestMillis, long totalMillis) {
        this.wantedMillis = Math.min(firstMillis, longestMillis);
        this.longestMillis = longestMillis;
        this.leftMillis = totalMillis;
    }

    /** For the present try. */
    public long millis() {
        return Math.min(wantedMillis, leftMillis);
    }

    /** The present try got no answer. Returns whether there is time for another. */
    public boolean tryAgain() {
        leftMillis -= millis();
        wantedMillis = Math.min(2 * wantedMillis, longestMillis);
        return leftMillis > 0;
    }
}
