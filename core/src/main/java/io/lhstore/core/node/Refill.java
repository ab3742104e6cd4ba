package io.lhstore.core.node;

/**
 * What decides whether the data of an earlier disk of this node may go.
 *
 * @param generation that of the node's cluster, or 0 if it is in none. A recovery may give up what only that disk has.
 * @param isSafe whether each of the node's buckets is here in full
 */
public record Refill(long generation, boolean isSafe, boolean needsRoom) {}
