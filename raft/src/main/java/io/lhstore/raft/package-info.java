/**
 * Raft for one group among many on a node: pre-vote, check-quorum, pipelining, learners, single-member changes,
 * leadership transfer, and the restart rule that makes an old or empty disk harmless. It owns no thread, clock, log
 * file or socket; a {@link io.lhstore.raft.RaftHost} lends them.
 */
@NullMarked
package io.lhstore.raft;

import org.jspecify.annotations.NullMarked;
