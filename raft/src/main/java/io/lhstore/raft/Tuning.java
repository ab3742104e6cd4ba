package io.lhstore.raft;

/**
 * The timing and sizes that all groups of a node share.
 *
 * @param electionMillis a follower campaigns after one to one and a half times this much silence
 * @param appendBytes the size of one append, unless a single entry is larger
 */
public record Tuning(long heartbeatMillis, long electionMillis, int appendBytes) {}
