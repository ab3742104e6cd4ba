package io.lhstore.core.routing;

import com.google.protobuf.ByteString;
import io.lhstore.core.runtime.Step;
import io.lhstore.protocol.Footprints;
import io.lhstore.protocol.LockChains;
import io.lhstore.protocol.Plants;
import io.lhstore.protocol.request.Coordinator;
import io.lhstore.protocol.request.Coordinator.Asker;
import io.lhstore.protocol.request.LockAnswers;
import io.lhstore.protocol.wire.Coordinate;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One copy of a small commit: locks every key while it takes the commit timestamp, decides, and tells the secondaries. */
final class CommitOrder extends Order {
    private static final int MOST_BYTES = 256 << 10;

    private final List<ByteString> keys;
    private final LockAnswers locks = new LockAnswers();

    /** The locks and the timestamp, or the decision. */
    private int awaited;

    private long commit;

    /** Its timestamp was asked for before all keys were locked. */
    private boolean isEarly = true;

    private @Nullable Step decision;
    private Coordinator.@Nullable Conflict conflict;
    private @Nullable Runnable stopRenewing;

    private CommitOrder(ShortCoordinator coordinator, Request request, List<ByteString> keys, Asker asker) {
        super(coordinator, request, keys.size(), asker);
        this.keys = keys;
    }

    /** Null if it is no plain commit. */
    static @Nullable CommitOrder of(ShortCoordinator coordinator, Request request, Asker asker) {
        Coordinate.Commit asked = request.getCoordinate().getCommit();
        if (asked.getWritesCount() > MOST_KEYS
                || asked.getReadsCount() + asked.getReadTurnsCount() + asked.getRowsCount() > 0) {
            return null;
        }
        List<ByteString> keys = new ArrayList<>(asked.getWritesCount());
        long bytes = 0;
        for (int i = 0; i < asked.getWritesCount(); i++) {
            Coordinate.Write write = asked.getWrites(i);
            ByteString key = Coordinator.keyOf(write.getKey());
            if (!isPlain(key) || write.getTurn() || keys.contains(key)) {
                return null;
            }
            keys.add(key);
            bytes += key.size() + keys.getFirst().size() + write.getValue().size();
        }
        return bytes > MOST_BYTES ? null : new CommitOrder(coordinator, request, keys, asker);
    }

    @Override
    void begin() {
        ByteString footprint = Footprints.of(keys);
        long[] links = LockChains.of(keys, footprint);
        awaited = steps.length + 1;
        coordinator.stamp(this);
        for (int i = 0; i < steps.length; i++) {
            Coordinate.Write write = request.getCoordinate().getCommit().getWrites(i);
            Step lock = step(Step.Kind.LOCK, i, keys.get(i), request.getTimestamp());
            lock.primary = keys.getFirst();
            lock.footprint = footprint;
            lock.link = links.length == 0 ? 0 : links[i];
            lock.value = write.hasValue() ? write.getValue() : null;
            steps[i] = lock;
            holdKey(lock.key.size());
            coordinator.send(lock, false);
        }
    }

    @Override
    void issued(long timestamp) {
        commit = timestamp;
        arrived();
    }

    @Override
    public void answered(Step step) {
        if (step.kind == Step.Kind.LOCK) {
            locks.add(step.index, step.readMark, step.excusal);
        }
        noteAnswer(step);
        arrived();
    }

    private void arrived() {
        if (--awaited == 0) {
            coordinator.resume(this);
        }
    }

    @Override
    public void refused(Step step, Response refusal) {
        if (!isOver() && step.kind == Step.Kind.LOCK && refusal.getCode() == Response.Code.CONFLICT) {
            conflict = new Coordinator.Conflict(step.index, refusal);
        }
        giveUp();
    }

    @Override
    void proceed() {
        awaited = 1;
        if (decision != null) {
            // Another copy may have been first.
            finish(Plants.isOn("shared-commit-own-timestamp") ? commit : decision.commit);
        } else if (isEarly && !locks.allowEarly(commit)) {
            isEarly = false;
            coordinator.stamp(this);
        } else if (commit <= request.getTimestamp()) {
            // The oracle has not issued that start.
            giveUp();
        } else {
            decision = step(Step.Kind.DECIDE, 0, keys.getFirst(), request.getTimestamp());
            decision.commit = commit;
            expectAnswer(decision);
            decision.excusal = locks.excusal();
            coordinator.send(decision, false);
        }
    }

    private void finish(long timestamp) {
        for (int i = 1; i < steps.length; i++) {
            Step secondary = new Step(Step.Kind.FINISH, keys.get(i), request.getTimestamp(), ByteString.EMPTY);
            secondary.sender = this;
            secondary.commit = timestamp;
            coordinator.send(secondary, steps[i].mayLinger);
        }
        if (stopRenewing != null) {
            stopRenewing.run();
        }
        succeed(Response.newBuilder().setTimestamp(timestamp));
    }

    @Override
    void review(long now) {
        if (stopRenewing == null && !Plants.isOn("short-commit-is-not-renewed")) {
            stopRenewing =
                    coordinator.general.renew(keys.getFirst(), request.getTimestamp(), request.getClient(), began);
        }
        super.review(now);
    }

    /** The next copy's first renewal would come late, so these go on beside it. */
    @Override
    void leaveToGeneral(Request rest, Asker asker) {
        if (stopRenewing != null) {
            asker.whenAnswered(stopRenewing);
        }
        if (decision != null) {
            coordinator.general.repeat(rest, decision.toRequest().getCommit(), asker);
        } else if (conflict == null) {
            coordinator.general.serve(rest, asker);
        } else {
            coordinator.general.giveUp(rest, conflict, asker);
        }
    }
}
