package io.lhstore.simulator.cluster;

import io.lhstore.protocol.wire.Bench;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.LogEntry;
import io.lhstore.protocol.wire.PeerMessage;
import io.lhstore.protocol.wire.Placement;
import io.lhstore.protocol.wire.RaftMessage;
import io.lhstore.protocol.wire.RaftMessage.Kind;
import io.lhstore.protocol.wire.Request;
import io.lhstore.simulator.world.FlatSteps;
import java.util.function.Predicate;

/** Delicate moments, recognised by what is on the wire. They are too short for a fault at a random time to hit. */
public enum Step {
    VOTE,
    HAND_OVER,
    RECONFIGURATION,
    /** A group enters a bench or leaves it. */
    BENCH_CHANGE,
    MARKER,
    SPLIT,
    /** The first election of a split's child. */
    BIRTH,
    SNAPSHOT_OFFER,
    SNAPSHOT_END,
    PREWRITE,
    RECHECK,
    PRIMARY_COMMIT,
    LOCK_CHECK,
    /** A client hands its commit to a node. */
    COORDINATION,
    SECONDARY_COMMIT,
    FORWARD;

    public boolean isIn(Frame frame) {
        return switch (this) {
            case VOTE -> raft(frame, message -> message.getKind() == Kind.VOTED);
            case HAND_OVER -> raft(frame, message -> message.getKind() == Kind.TAKE_OVER);
            case RECONFIGURATION -> entry(frame, LogEntry::hasConfiguration);
            case BENCH_CHANGE ->
                entry(
                        frame,
                        entry -> entry.getConfiguration().hasBench()
                                && entry.getConfiguration().getBench().getPhase() != Bench.Phase.BENCHED);
            case MARKER -> entry(frame, LogEntry::hasMarker);
            case SPLIT ->
                peer(
                        frame,
                        message -> message.getDirective().getTable().getPlacementsList().stream()
                                .anyMatch(Placement::getSplit));
            case BIRTH -> raft(frame, message -> message.getKind() == Kind.VOTE && message.getLogTerm() == 0);
            case SNAPSHOT_OFFER ->
                peer(frame, message -> message.getSnapshotPart().hasPoint());
            case SNAPSHOT_END ->
                peer(frame, message -> message.getSnapshotPart().getLast());
            case PRIMARY_COMMIT ->
                request(
                        frame,
                        request -> request.hasCommit() && !request.getCommit().getSecondary());
            case RECHECK -> request(frame, Request::hasRecheck);
            case PREWRITE -> request(frame, Request::hasPrewrite);
            case COORDINATION ->
                request(frame, request -> request.getCoordinate().hasCommit());
            case SECONDARY_COMMIT ->
                request(frame, request -> request.getCommit().getSecondary());
            case LOCK_CHECK -> request(frame, Request::hasCheck);
            case FORWARD -> request(frame, request -> request.getForwards() > 0);
        };
    }

    private static boolean raft(Frame frame, Predicate<RaftMessage> test) {
        return frame.getRaftCount() > 0 && frame.getRaftList().stream().anyMatch(test);
    }

    private static boolean entry(Frame frame, Predicate<LogEntry> test) {
        return raft(
                frame,
                message -> message.getEntriesCount() > 0
                        && message.getEntriesList().stream().anyMatch(test));
    }

    private static boolean peer(Frame frame, Predicate<PeerMessage> test) {
        return frame.getPeerCount() > 0 && frame.getPeerList().stream().anyMatch(test);
    }

    private static boolean request(Frame frame, Predicate<Request> test) {
        return frame.getRequestsCount() + frame.getStepsCount() > 0
                && FlatSteps.spelledOut(frame).getRequestsList().stream().anyMatch(test);
    }
}
