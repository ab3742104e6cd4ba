package io.lhstore.client.engine;

/** See {@link io.lhstore.client.Store.Builder} for what each one means. */
public record Options(long timeoutMillis, boolean hints, boolean frozenImage, boolean turns, int maxTransactions) {
    public static final Options DEFAULT = new Options(30_000, true, false, true, 4096);
}
