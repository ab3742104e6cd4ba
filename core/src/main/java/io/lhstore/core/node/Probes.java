package io.lhstore.core.node;

import io.lhstore.core.io.Surroundings;
import io.lhstore.core.replica.Replica;
import io.lhstore.core.replica.Replicas;
import io.lhstore.core.runtime.Context;
import io.lhstore.core.settings.Counter;
import io.lhstore.core.settings.Setting;
import io.lhstore.core.time.Period;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.PeerMessage;
import io.lhstore.protocol.wire.Probe;
import io.lhstore.protocol.wire.Vitals;
import it.unimi.dsi.fastutil.ints.IntAVLTreeSet;
import it.unimi.dsi.fastutil.ints.IntSortedSet;
import java.util.Map;
import java.util.TreeMap;

/**
 * Times the way that a log entry takes to a peer and back: the network, its loop and its disk. A node probes one peer
 * at a time, and only while it serves, so the cost depends neither on the size of the cluster nor on its load. It
 * probes seldom until something seems late. To a slow node everything does, so it is soon timed often.
 */
final class Probes {
    private static final int PROBE_TICKS = 2;
    private static final int CALM_PROBE_TICKS = 13;
    private static final long ALERT_MILLIS = 2000;
    private static final long SERVING_MILLIS = 300;
    /** One long pause must not outweigh many prompt answers. */
    private static final long LONGEST_MILLIS = 250;
    /** A process is slow while its code is cold and its replicas catch up. */
    private static final long WARM_UP_MILLIS = 10_000;

    private final Context context;
    private final Replicas replicas;
    private final long tickMillis;
    private final Period probing;
    private final Period calmProbing;
    private final Period surveying;
    private final Map<Integer, Vitals.Lag.Builder> lags = new TreeMap<>();
    private int[] peers = {};
    private long served;
    private long servingUntil;
    private long alertUntil;
    private long tickedAt;
    private long reportedAt;
    private long busyMicros;
    private long runningMicros;
    private int answered;
    private int stalledMillis;
    private int stillMillis;
    private long runningAtTick;

    Probes(Context context, Replicas replicas) {
        this.context = context;
        this.replicas = replicas;
        tickMillis = context.settings.get(Setting.TICK_MILLIS);
        probing = new Period(context.clock, PROBE_TICKS * tickMillis);
        calmProbing = new Period(context.clock, CALM_PROBE_TICKS * tickMillis);
        surveying = context.every(Setting.DOWN_MILLIS);
    }

    void tick() {
        int stall = (int) Math.max(0, context.now() - tickedAt - 2 * tickMillis);
        stalledMillis += stall;
        noteDelay(stall);
        noteStillness();
        tickedAt = context.now();
        if (!probing.isDue()) {
            return;
        }
        // One that has been set aside serves nothing, and must still show whether it keeps up.
        if (!hasServed() && context.fitness.isFit(context.self())) {
            return;
        }
        if (context.now() >= alertUntil && !calmProbing.isDue()) {
            return;
        }
        if (surveying.isDue()) {
            peers = findPeers();
        }
        if (peers.length > 0) {
            send(peers[context.random.nextInt(peers.length)], Probe.newBuilder().setAskedAt(context.now()));
        }
    }

    /** A first probe is answered with one of this node's own, so a node that serves nothing still times its peers. */
    void receive(int from, Probe probe) {
        if (probe.hasAnswerTo()) {
            // The clock moves in ticks, so even a prompt answer may seem to have taken one.
            int late = (int) Math.clamp(context.now() - probe.getAnswerTo() - tickMillis, 0, LONGEST_MILLIS);
            noteDelay(late);
            if (late > 0) {
                Vitals.Lag.Builder lag = lags.computeIfAbsent(
                        from, node -> Vitals.Lag.newBuilder().setNode(node));
                lag.setMillis(lag.getMillis() + late)
                        .setSquares(lag.getSquares() + late * late)
                        .setDiskMillis(lag.getDiskMillis() + Math.min(late, probe.getDiskMillis()));
            }
        }
        if (probe.hasAskedAt() && !context.log.isStalled()) {
            long arrivedAt = context.now();
            context.log.afterNextSync(() -> {
                answered++;
                noteDelay(context.now() - arrivedAt - tickMillis);
                Probe.Builder answer = Probe.newBuilder()
                        .setAnswerTo(probe.getAskedAt())
                        .setDiskMillis((int) Math.min(context.now() - arrivedAt, LONGEST_MILLIS));
                send(from, probe.hasAnswerTo() ? answer : answer.setAskedAt(context.now()));
            });
        }
    }

    /** A long turn makes a tick late too, but uses the processor. */
    private void noteStillness() {
        long before = runningAtTick;
        runningAtTick = context.surroundings.runningMicros();
        long still = context.now() - tickedAt - tickMillis - (runningAtTick - before) / 1000;
        if (still > context.settings.get(Setting.SLOW_MILLIS)) {
            stillMillis += (int) still;
        }
    }

    private void noteDelay(long millis) {
        if (millis > context.settings.get(Setting.SLOW_MILLIS)) {
            alertUntil = context.now() + ALERT_MILLIS;
        }
    }

    /** What was seen since the last call. */
    Vitals.Builder report() {
        Vitals.Builder vitals = Vitals.newBuilder()
                .setProbesAnswered(answered)
                .setStalledMillis(stalledMillis)
                .setStillMillis(stillMillis)
                .setAllowanceMillis((int) (context.pace.diskAllowance() + context.pace.linkAllowance()))
                .setSettling(replicas.isSettling())
                .setWarming(context.now() < WARM_UP_MILLIS);
        long busyBefore = busyMicros;
        busyMicros = context.surroundings.busyMicros();
        long runningBefore = runningMicros;
        runningMicros = context.surroundings.runningMicros();
        long work = Math.max(1, busyMicros - busyBefore);
        vitals.setBusy(Math.min(1, (busyMicros - busyBefore) / (1000f * Math.max(1, context.now() - reportedAt))))
                .setKeptWaiting(vitals.getBusy() * Math.max(0, 1 - (float) (runningMicros - runningBefore) / work));
        reportedAt = context.now();
        Surroundings.Segments segments = context.surroundings.segments();
        vitals.setSegments((int) segments.sent()).setResentSegments((int) segments.resent());
        context.hotRows.majority().key().ifPresent(key -> vitals.setHotBucket(context.layout.owner(Keys.hash(key))));
        lags.values().forEach(vitals::addLags);
        lags.clear();
        answered = 0;
        stalledMillis = 0;
        stillMillis = 0;
        return vitals;
    }

    /** Not just this moment: requests may come in step with a slow peer's spurts, and so would the probes. */
    private boolean hasServed() {
        long before = served;
        served = context.counters.get(Counter.READS)
                + context.counters.get(Counter.SCANS)
                + context.counters.get(Counter.PREWRITES)
                + context.counters.get(Counter.TIMESTAMP_REQUESTS);
        if (served != before) {
            servingUntil = context.now() + SERVING_MILLIS;
        }
        return context.now() < servingUntil;
    }

    /** Those that this node exchanges frames with anyway. */
    private int[] findPeers() {
        IntSortedSet found = new IntAVLTreeSet();
        for (Replica replica : replicas.all()) {
            if (replica.machine() != null) {
                found.addAll(replica.raft().configuration().getVotersList());
            }
        }
        if (found.isEmpty()) {
            found.addAll(context.layout.replicas(Groups.ORACLE));
        }
        return found.intStream()
                .filter(node -> {
                    Member member = context.layout.member(node);
                    return node != context.self() && member != null && member.getState() != Member.State.DOWN;
                })
                .toArray();
    }

    private void send(int node, Probe.Builder probe) {
        context.outbox.send(node, PeerMessage.newBuilder().setProbe(probe).build());
    }
}
