package io.lhstore.raft;

import io.lhstore.protocol.Plants;
import io.lhstore.protocol.wire.RaftMessage;
import io.lhstore.protocol.wire.RaftMessage.Kind;

/** The rounds in which a quorum confirms that it is still in the leader's term. */
final class Rounds {
    private final Raft raft;
    private final RaftHost host;
    private final Attendance members;
    private long startedRound;
    private long awaitedRound;
    private boolean roundWanted;
    private long confirmedRound;
    private long roundAtLastNudge;

    Rounds(Raft raft, RaftHost host, Attendance members) {
        this.raft = raft;
        this.host = host;
        this.members = members;
    }

    long next() {
        awaitedRound = nextUnhurried();
        return awaitedRound;
    }

    long nextUnhurried() {
        roundWanted = true;
        return startedRound + 1;
    }

    long confirmed() {
        return confirmedRound;
    }

    void nudge() {
        if (confirmedRound < roundAtLastNudge) {
            askToConfirm(members.voters().size());
        }
        roundAtLastNudge = Math.min(awaitedRound, startedRound);
    }

    boolean isAwaited() {
        return confirmedRound < awaitedRound;
    }

    void start() {
        if (roundWanted) {
            roundWanted = false;
            members.self.round.raise(++startedRound, raft.standing());
            askToConfirm(
                    raft.isProven()
                                    && members.self.voter
                                    && raft.configuration().getSharedVotesCount() == 0
                            ? Quorum.majority(members.voters().size()) - 1
                            : members.voters().size());
            countConfirmations();
        }
    }

    void confirmedBy(Progress follower, RaftMessage message) {
        if (!message.getProven()
                && follower.round.meet(message.getBoot(), Plants.isOn("late-confirmations") ? 0 : startedRound + 1)) {
            // Only a later round can count on that start, and it stands in for all earlier ones.
            roundWanted |= isAwaited();
        }
        follower.round.raise(message.getRound(), Standing.of(message));
        countConfirmations();
    }

    private void countConfirmations() {
        confirmedRound = members.highestAgreed(p -> p.round, confirmedRound);
    }

    /** Asks those first who confirmed most recently, and of equals the fit ones. No round relies on an unfit one. */
    private void askToConfirm(int count) {
        members.followers()
                .sort((a, b) -> a.round.proven != b.round.proven
                        ? Long.compare(b.round.proven, a.round.proven)
                        : Boolean.compare(host.isFit(b.node), host.isFit(a.node)));
        RaftMessage confirm = raft.message(Kind.CONFIRM)
                .setRound(startedRound)
                .setUnhurried(confirmedRound >= awaitedRound)
                .build();
        int asked = 0;
        for (Progress follower : members.followers()) {
            if (follower.voter && asked < count) {
                host.send(follower.node, confirm);
                asked += host.isFit(follower.node) ? 1 : 0;
            }
        }
    }
}
