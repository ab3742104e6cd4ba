package io.lhstore.client.engine;

/** See {@link io.lhstore.client.Store.Builder} for what each one means. */
public record Options(
        long timeoutMillis, boolean hints, boolean frozenImage, boolean turns, int maxTransactions, Path path) {
    /** Who takes the steps of a small transaction. */
    public enum Path {
        /**
         * A node, when it invites that. It saves about a quarter of a small, crowded cluster's CPU, but is not the
         * default until it also gives a higher rate within 50 ms. See journal/coordinator.md.
         */
        CHOSEN,
        DIRECT,
        COORDINATED
    }

    public static final Options DEFAULT = new Options(30_000, true, false, true, 4096);

    public Options(long timeoutMillis, boolean hints, boolean frozenImage, boolean turns, int maxTransactions) {
        this(timeoutMillis, hints, frozenImage, turns, maxTransactions, Path.DIRECT);
    }

    public Options with(Path other) {
        return new Options(timeoutMillis, hints, frozenImage, turns, maxTransactions, other);
    }
}
