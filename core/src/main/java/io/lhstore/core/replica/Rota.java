package io.lhstore.core.replica;

import io.lhstore.core.runtime.Context;
import io.lhstore.protocol.table.Restorations;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.Placement;
import io.lhstore.raft.Tuning;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/**
 * Which replicas are visited at a heartbeat. One with nothing to do <em>rests</em>, until something happens to it or its
 * turn comes, so the cost of a heartbeat follows the work and not the number of buckets.
 */
final class Rota {
    /** When more than this many have work, as after a failure, they take turns: a long beat would start more elections. */
    private static final int VISITS_PER_BEAT = 2000;

    private final Context context;
    private final Replicas replicas;
    private final long heartbeatMillis;
    private final int beatsPerRound;
    private final List<Replica> active = new ArrayList<>();
    private long beats;
    private long turn = Long.MIN_VALUE;
    private long tableVersion;
    private long fence;
    private long observers;
    private long restoreRound;
    private int restorePhase;
    private boolean fit = true;

    Rota(Context context, Replicas replicas, Tuning tuning) {
        this.context = context;
        this.replicas = replicas;
        heartbeatMillis = tuning.heartbeatMillis();
        beatsPerRound = (int) (tuning.restMillis() / heartbeatMillis);
    }

    /** All that hold locks, or more than a few log entries, in memory are among these. */
    List<Replica> active() {
        return Collections.unmodifiableList(active);
    }

    void rouse(Replica replica) {
        if (replica.resting) {
            replica.resting = false;
            active.add(replica);
        }
    }

    void rouseSharedWith(int node) {
        for (Replica replica : replicas.all()) {
            if (replica.resting && replica.raft().involves(node)) {
                rouse(replica);
            }
        }
    }

    /** Returns those to visit. */
    List<Replica> beginBeat() {
        beats++;
        rouseInTurn();
        rouseForNews();
        // Parents first: their children's snapshots are refused until theirs are in, and would take all the places.
        active.sort(Comparator.comparingInt(Replica::group));

        int stride = Math.clamp(Math.ceilDiv(active.size(), VISITS_PER_BEAT), 1, beatsPerRound / 2);
        return active.stream()
                .filter(replica ->
                        replica.isInUse() || replica.dueInBeat == beats || (replica.group() + beats) % stride == 0)
                .toList();
    }

    /** Turns go by the clock. A busy node's beats are late, but its followers wait no longer than a rest. */
    private void rouseInTurn() {
        List<Replica> all = replicas.all();
        long due = context.now() / heartbeatMillis;
        for (turn = Math.max(turn, due - beatsPerRound + 1); turn <= due; turn++) {
            for (int i = Math.floorMod(turn, beatsPerRound); i < all.size(); i += beatsPerRound) {
                Replica replica = all.get(i);
                replica.raft().repeatHeartbeat();
                replica.dueInBeat = replica.raft().leading() == null ? 0 : beats;
                rouse(replica);
            }
        }
    }

    /** Rouses those that have news from outside their group. */
    private void rouseForNews() {
        List<Replica> all = replicas.all();
        ClusterJob restore = Objects.requireNonNullElse(
                Restorations.running(context.layout.jobs()), ClusterJob.getDefaultInstance());
        boolean wasFit = fit;
        fit = context.fitness.isFit(context.self()) && !context.log.isStalled();
        if (fit != wasFit
                || restoreRound != restore.getRound()
                || restorePhase != restore.getRestore().getPhaseValue()
                || fence != context.layout.fence()
                || observers != context.layout.observers().getVersion()) {
            observers = context.layout.observers().getVersion();
            fence = context.layout.fence();
            restoreRound = restore.getRound();
            restorePhase = restore.getRestore().getPhaseValue();
            all.stream().filter(replica -> replica.raft().leading() != null).forEach(this::rouse);
        }
        if (tableVersion != 0 && tableVersion != context.layout.version()) {
            for (Placement changed : context.layout.since(tableVersion).getPlacementsList()) {
                Replica replica = replicas.find(changed.getGroup());
                if (replica != null) {
                    rouse(replica);
                }
            }
        }
        tableVersion = context.layout.version();
    }

    void endBeat() {
        active.removeIf(replica -> replica.resting = replica.isIdle() && !replicas.mover.hasWork(replica));
    }
}
