package io.lhstore.client;

/**
 * How a transaction ended, for good.
 *
 * @param commitTimestamp 0 unless it committed
 */
public record Outcome(boolean committed, long commitTimestamp) {}
