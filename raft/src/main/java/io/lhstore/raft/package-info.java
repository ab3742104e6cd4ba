/**
 * Raft for one group among many on a node: pre-vote, check-quorum, pipelining, learners, single-member changes,
 * leadership transfer, and the restart rule that makes an old or empty disk harmless. It owns no thread, clock, log
 * file or socket; a {@link io.lhstore.raft.RaftHost} lends them.
 *
 * <p>docs/internals/architecture.md explains the ordinary quorums, and the phases of a bench. While benched, the quorum
 * is the whole pair, proven or not. If none of it is proven, all must be vetted. If one is emptied, an ordinary quorum
 * is needed too, unless it was caught as an old copy and the other has a proven vote. A learner that comes to share the
 * vote of one of the pair, as in a move, joins the pair.
 *
 * <p>A bucket's bench names the control group as its <em>registrar</em>, if that has a member on another node. See
 * journal/release.md.
 *
 * <ul>
 *   <li>A proven replica with a vote of its own in a benched pair may be <em>released</em>: a new pair enters a term,
 *       the control group records that as a <em>grant</em>, and the replica leads it with no election.
 *   <li>An unproven one of such a pair counts only once its start has <em>registered</em>. It then knows the last
 *       grant, and refuses older logs and overtaken processes. So it counts beside a proven one even if it is emptied.
 *   <li>An election without one of the pair, which was given up, also takes a grant, so that nobody releases that one.
 *   <li>A grant that was never used is undone by the votes of both its pairs, which takes another grant.
 *   <li>A rebuilt control group grants nothing in the benches of its predecessor, and their unproven replicas need an
 *       ordinary quorum.
 * </ul>
 *
 * <p>Without a registrar, an emptied or caught one of the pair counts beside a single intact vote only after
 * {@code node trust} there, since it has forgotten any second process of that node.
 */
@NullMarked
package io.lhstore.raft;

import org.jspecify.annotations.NullMarked;
