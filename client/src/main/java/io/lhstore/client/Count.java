package io.lhstore.client;

/**
 * What a {@link Scan} would give.
 *
 * @param rows those that have at least one of the keys
 */
public record Count(long keys, long rows) {}
