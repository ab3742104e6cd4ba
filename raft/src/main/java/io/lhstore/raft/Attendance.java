package io.lhstore.raft;

import io.lhstore.protocol.wire.Configuration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A leader's members, and which of them answer and keep up. */
final class Attendance {
    final Progress self;

    private final Raft raft;
    private final RaftLog log;
    private final RaftHost host;
    private final List<Progress> followers = new ArrayList<>();
    private List<Progress> voters = List.of();

    Attendance(Raft raft, RaftLog log, RaftHost host) {
        this.raft = raft;
        this.log = log;
        this.host = host;
        self = new Progress(raft.self(), log.last(), log.last(), host.now());
        track(log.last());
    }

    /** Learners too. */
    List<Progress> followers() {
        return followers;
    }

    /** The leader too, unless it is being removed. */
    List<Progress> voters() {
        return voters;
    }

    boolean isHealthy(int node) {
        Progress progress = progress(node);
        return progress != null && isHealthy(progress);
    }

    boolean isHealthy(Progress progress) {
        return progress == self
                ? raft.isProven()
                : progress.standing == Standing.PROVEN && !progress.probing && !isSilent(progress) && !lags(progress);
    }

    /** Whether the voters are a quorum in these standings. */
    boolean areQuorum(Function<Progress, Standing> agreement) {
        return Quorum.reached(
                log.configuration(), node -> agreement.apply(Objects.requireNonNull(progress(node))), self.node, host);
    }

    /** The highest index or round that a quorum has agreed to, or the one that is already known if that is higher. */
    long highestAgreed(Function<Progress, Reach> reaches, long known) {
        long best = known;
        for (Progress voter : voters) {
            Reach reach = reaches.apply(voter);
            best = higherIfAgreed(reaches, best, reach.any);
            if (reach.proven < reach.any) {
                best = higherIfAgreed(reaches, best, reach.intact);
                best = higherIfAgreed(reaches, best, reach.proven);
            }
        }
        return best;
    }

    private long higherIfAgreed(Function<Progress, Reach> reaches, long best, long number) {
        return number > best && areQuorum(voter -> reaches.apply(voter).standingAt(number)) ? number : best;
    }

    boolean hasRoom() {
        return suffice(voter -> !host.isFull(voter.node));
    }

    /** Whether the healthy voters that pass the test can commit without the others. */
    boolean suffice(Predicate<Progress> test) {
        return areQuorum(voter -> isHealthy(voter) && test.test(voter) ? Standing.PROVEN : Standing.VOID);
    }

    boolean isOfPair(Progress replica) {
        return log.configuration().getBench().getPairList().contains(replica.node);
    }

    /** Whether it is a voter that the pair does without. */
    boolean isBenched(Progress replica) {
        return replica.voter && Benching.isBenched(log.configuration(), replica.node);
    }

    /** Whether a majority that has room, and so without any full node, is proven and has acknowledged the entry. */
    boolean isSafeWithoutFullNodes(long index) {
        return suffice(voter -> !host.isFull(voter.node) && voter.match.any >= index);
    }

    void track(long logged) {
        Configuration configuration = log.configuration();
        List<Integer> members = new ArrayList<>(configuration.getVotersList());
        members.addAll(configuration.getLearnersList());
        followers.removeIf(follower -> !members.contains(follower.node));
        self.voter = false;
        voters = new ArrayList<>();
        for (int node : members) {
            Progress progress = progress(node);
            if (progress == null) {
                progress = new Progress(node, logged, log.oldest(), host.now());
                followers.add(progress);
            }
            progress.voter = configuration.getVotersList().contains(node);
            if (progress.voter) {
                voters.add(progress);
            }
        }
    }

    Stream<Integer> healthyVoters() {
        return voters.stream().map(voter -> voter.node).filter(this::isHealthy);
    }

    /** Whether it has yet to be sent committed entries. */
    boolean lags(Progress follower) {
        return follower.sent < raft.commit();
    }

    /** Whether it has missed more than one append holds. */
    boolean isFarBehind(Progress follower) {
        return follower.sent < log.oldest()
                || (follower.sent < raft.commit()
                        && log.bytes(follower.sent, raft.commit())
                                > raft.tuning().appendBytes());
    }

    /** Of the committed entries that the log can give it. A replica on a full disk is left behind on purpose. */
    long owedBytes(Progress follower) {
        return follower.match.any < raft.commit() && isWithinLog(follower) && !host.isFull(follower.node)
                ? log.bytes(follower.match.any, raft.commit())
                : 0;
    }

    /** Whether it is known to need no snapshot. */
    boolean isWithinLog(Progress follower) {
        return follower.match.any > 0 && follower.match.any >= log.oldest();
    }

    void tally(Leader.Tally tally, long snapshotBytes) {
        for (Progress follower : followers) {
            long reached = isWithinLog(follower) ? log.offset(follower.match.any) : -1;
            long taken = follower.tallied < 0 ? 0 : Math.max(0, reached - follower.tallied);
            follower.tallied = reached;
            boolean isGuessed = reached < 0 && !host.isFull(follower.node);
            long guessed = isGuessed ? Math.max(snapshotBytes, log.bytes(log.oldest(), raft.commit())) : 0;
            tally.add(follower.node, follower.voter ? owedBytes(follower) : 0, taken, guessed);
        }
    }

    /**
     * Whether a full disk may keep it from catching up. A new leader has yet to hear, and keeps the bench meanwhile. But
     * a replica is asked only while a quorum has room.
     */
    boolean mayLackRoom(Progress replica) {
        return replica != self
                && replica.room != Progress.Room.ENOUGH
                && host.isFull(replica.node)
                && (replica.probing || isFarBehind(replica))
                && areQuorum(voter -> host.isFull(voter.node) ? Standing.VOID : Standing.PROVEN);
    }

    /** Once a tick. */
    void reviewMissed(Progress follower) {
        boolean missed = follower.voter
                && follower.match.any < raft.commit()
                && !suffice(voter -> voter.match.any >= raft.commit());
        follower.missedSince = missed ? Math.min(follower.missedSince, host.now()) : Long.MAX_VALUE;
    }

    /** Whether commits have been waiting for it to catch up, for longer than a passing delay of another would explain. */
    boolean isMissed(Progress follower) {
        return follower.missedSince < host.now() - raft.tuning().electionMillis();
    }

    boolean isSilent(Progress follower) {
        long overdue = host.now() - lastSignOf(follower) - 2 * raft.tuning().electionMillis();
        return overdue > 0 && overdue > host.allowanceMillis(follower.node);
    }

    long lastSignOf(Progress follower) {
        return follower.answered ? raft.lastSignOf(follower.node, follower.heardAt) : follower.heardAt;
    }

    @Nullable
    Progress progress(int node) {
        for (Progress follower : followers) {
            if (follower.node == node) {
                return follower;
            }
        }
        return node == self.node ? self : null;
    }
}
