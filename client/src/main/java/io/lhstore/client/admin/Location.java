package io.lhstore.client.admin;

import java.util.List;

/**
 * Where a row is stored.
 *
 * @param leader a node id, or 0 if the bucket has no leader that answers
 */
public record Location(long hash, int bucket, int level, int leader, List<Replica> replicas) {
    /** A node that holds the bucket. */
    public record Replica(int id, String address) {}
}
