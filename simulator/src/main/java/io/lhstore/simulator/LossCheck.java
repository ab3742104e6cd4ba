package io.lhstore.simulator;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.RowChange;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Lineages;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.RecoveryPlans;
import io.lhstore.protocol.wire.Coordinate;
import io.lhstore.protocol.wire.Coordinated;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.LostGroup;
import io.lhstore.protocol.wire.PeerMessage;
import io.lhstore.protocol.wire.Placement;
import io.lhstore.protocol.wire.RecoveryPlan;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.simulator.world.Clock;
import io.lhstore.simulator.world.FrameText;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.Violation;
import io.lhstore.simulator.world.Wires.Port;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;

/**
 * Compares all that clients sent and were told with the versions that the cluster has after its recoveries. Nothing may
 * be invented, nothing lost or torn but what a plan reported, and no read differ but by such a loss.
 */
final class LossCheck {
    private record Asked(int client, long id) {}

    private record Read(ByteString key, long snapshot, Optional<ByteString> value, long generation) {}

    private static final class Transaction {
        final long start;
        final Map<ByteString, Optional<ByteString>> writes = new LinkedHashMap<>();
        long commit;
        long commitSentAt;
        long acknowledgedMillis;
        boolean aborted;
        /** Then any copy may have chosen the commit timestamp, so it is known only from an answer or a version. */
        boolean handedOver;

        Transaction(long start) {
            this.start = start;
        }

        void learnCommit(long timestamp) {
            commit = handedOver && commit == 0 ? timestamp : commit;
        }
    }

    private final Cluster cluster;
    private final Set<Host> ranAhead = new HashSet<>();
    private final Map<Asked, Request> asked = new HashMap<>();
    private final NavigableMap<Long, Transaction> transactions = new TreeMap<>();
    private final List<Read> reads = new ArrayList<>();
    private final Map<Long, RecoveryPlan> plans = new LinkedHashMap<>();

    /** By plan: when its buckets began to be rebuilt. */
    private final Map<Long, Long> rebuiltAt = new HashMap<>();

    /** By key and commit timestamp. */
    private final Map<ByteString, NavigableMap<Long, RowChange.Version>> kept = new LinkedHashMap<>();

    LossCheck(Cluster cluster) {
        this.cluster = cluster;
        cluster.wires.tap(this::watch);
    }

    private Frame watch(Port from, Port to, Frame frame) {
        if (from.endpoint() instanceof Host host && host.clock().wallMillis() > Clock.trueMillis(cluster.world)) {
            ranAhead.add(host);
        }
        if (from.endpoint() instanceof Client) {
            frame.getRequestsList().forEach(request -> asks(from, request));
        } else if (to.endpoint() instanceof Client && from.endpoint() instanceof Host) {
            frame.getResponsesList().forEach(response -> answers(to, frame.getCluster(), response));
        }
        for (PeerMessage message : frame.getPeerList()) {
            note(message.getDirective().getTable().getRecovery());
        }
        frame.getResponsesList().forEach(response -> note(response.getTable().getRecovery()));
        return frame;
    }

    private void note(RecoveryPlan plan) {
        if (plan.hasLineage()) {
            plans.merge(RecoveryPlans.id(plan), plan, (one, other) -> one.getStep() > other.getStep() ? one : other);
            if (plan.getStageValue() >= RecoveryPlan.Stage.REBUILDING_VALUE) {
                rebuiltAt.putIfAbsent(RecoveryPlans.id(plan), cluster.world.now());
            }
        }
    }

    private void asks(Port client, Request request) {
        boolean decides = request.hasCommit() && !request.getCommit().getSecondary();
        if (request.hasGet() || request.hasCheck() || request.hasCoordinate() || decides) {
            asked.put(new Asked(client.number(), request.getId()), request);
        }
        if (request.hasPrewrite()) {
            Request.Prewrite prewrite = request.getPrewrite();
            of(request)
                    .writes
                    .put(request.getKey(), prewrite.hasValue() ? Optional.of(prewrite.getValue()) : Optional.empty());
        } else if (request.getCoordinate().hasCommit() && !of(request).handedOver) {
            Transaction writer = of(request);
            writer.handedOver = true;
            writer.commitSentAt = cluster.world.now();
            for (Coordinate.Write write : request.getCoordinate().getCommit().getWritesList()) {
                writer.writes.put(
                        write.getKey().getEncoded(),
                        write.hasValue() ? Optional.of(write.getValue()) : Optional.empty());
            }
        } else if (request.hasRollback()) {
            of(request).aborted = true;
        } else if (decides && of(request).commit == 0 && !of(request).handedOver) {
            of(request).commit = request.getCommit().getCommit();
            of(request).commitSentAt = cluster.world.now();
        }
    }

    private void answers(Port client, long generation, Response response) {
        Request request = asked.get(new Asked(client.number(), response.getId()));
        if (request == null) {
            return;
        } else if (request.getCoordinate().hasRead()) {
            for (int i = 0; i < response.getCoordinated().getFoundCount(); i++) {
                Coordinated.Found found = response.getCoordinated().getFound(i);
                ByteString key = request.getCoordinate().getRead().getKeys(i).getEncoded();
                if (!found.getOmitted()) {
                    Optional<ByteString> value = found.hasValue() ? Optional.of(found.getValue()) : Optional.empty();
                    reads.add(new Read(key, response.getTimestamp(), value, generation));
                }
            }
        } else if (response.getCode() == Response.Code.ROLLED_BACK || response.getCode() == Response.Code.CONFLICT) {
            of(request).aborted = true;
        } else if (response.getCode() == Response.Code.OK && request.hasGet()) {
            Optional<ByteString> value = response.hasValue() ? Optional.of(response.getValue()) : Optional.empty();
            reads.add(new Read(request.getKey(), request.getTimestamp(), value, generation));
        } else if (response.getCode() == Response.Code.OK && of(request).acknowledgedMillis == 0) {
            of(request).acknowledgedMillis = Clock.trueMillis(cluster.world);
            of(request).learnCommit(response.getTimestamp());
        }
    }

    private Transaction of(Request request) {
        return transactions.computeIfAbsent(request.getTimestamp(), Transaction::new);
    }

    /** The cluster must be at rest. There is nothing to compare with once clean-up has removed versions. */
    void check() {
        if (transactions.isEmpty() || cluster.layout.safePoint() > transactions.firstKey()) {
            return;
        }
        for (int bucket = 0; bucket < cluster.layout.bucketLimit(); bucket++) {
            Placement placement = cluster.layout.placement(bucket);
            if (placement != null) {
                cluster.host(placement.getReplicas(0))
                        .disk()
                        .rows()
                        .contents(Range.of(bucket, placement.getLevel()), 0)
                        .forEach(this::keep);
            }
        }
        kept.values().forEach(this::checkVersions);
        transactions.values().forEach(this::checkWrites);
        reads.forEach(this::checkRead);
        cluster.world.count("reads checked across a recovery", reads.size());
    }

    private void keep(RowChange row) {
        if (row instanceof RowChange.Version version) {
            kept.computeIfAbsent(version.key(), _ -> new TreeMap<>()).put(version.commit(), version);
        }
    }

    private void checkVersions(NavigableMap<Long, RowChange.Version> versions) {
        long before = 0;
        for (RowChange.Version version : versions.values()) {
            Transaction writer = transactions.get(version.start());
            if (writer != null) {
                writer.learnCommit(version.commit());
            }
            Violation.unless(
                    writer != null && !writer.aborted && writer.commit == version.commit(),
                    () -> "invented: " + FrameText.key(version.key()) + " by " + version.start());
            Violation.unless(
                    version.start() > before,
                    () -> "P3: " + version.start() + " overlaps another writer of " + FrameText.key(version.key()));
            before = version.commit();
        }
    }

    private void checkWrites(Transaction writer) {
        List<ByteString> missing = writer.writes.keySet().stream()
                .filter(key -> !isKept(writer, key))
                .toList();
        boolean torn = missing.size() < writer.writes.size();
        boolean listed = plans.values().stream()
                .flatMap(plan -> plan.getTransactionsList().stream())
                .anyMatch(stranded -> stranded.getStart() == writer.start
                        && (stranded.getCommit() == 0 ? !torn : !stranded.getHoldsPrimary()));
        for (ByteString key : missing) {
            String what = FrameText.key(key) + " of " + writer.start;
            Violation.unless(
                    !torn
                            || isLost(
                                    key,
                                    (plan, _) -> writer.commitSentAt
                                            <= rebuiltAt.getOrDefault(RecoveryPlans.id(plan), Long.MAX_VALUE)),
                    () -> "torn outside the lost buckets, or after they were rebuilt: " + what);
            if (writer.acknowledgedMillis != 0) {
                cluster.world.count("acknowledged writes lost in a recovery", 1);
                Violation.unless(
                        listed
                                || isLost(
                                        key,
                                        (_, lost) -> ranAhead.size() > 1
                                                || lost.getSinceMillis() <= writer.acknowledgedMillis),
                        () -> "P1: lost, and not reported: " + what);
            }
        }
    }

    private void checkRead(Read read) {
        Map.Entry<Long, RowChange.Version> due = versions(read.key).lowerEntry(read.snapshot);
        if (read.value.equals(
                Optional.ofNullable(due == null ? null : due.getValue().value()))) {
            return;
        }
        List<Transaction> lostWriters = transactions.headMap(read.snapshot).values().stream()
                .filter(writer -> (writer.commit != 0 || writer.handedOver)
                        && !writer.aborted
                        && read.value.equals(writer.writes.get(read.key))
                        && !isKept(writer, read.key))
                .toList();
        boolean ofLostWrite = !lostWriters.isEmpty();
        // A leader serves a secondary's value before its commit is in any log, so that may leave no proof.
        if (plans.values().stream()
                .filter(plan ->
                        !Lineages.after(plan.getLineage(), read.generation).isEmpty())
                .flatMap(plan -> plan.getTransactionsList().stream())
                .anyMatch(listed ->
                        listed.getCommit() == 0 && lostWriters.contains(transactions.get(listed.getStart())))) {
            return;
        }
        // Until their first contact, nodes that were given up go on with timestamps of their own.
        Violation.unless(
                isLost(
                        read.key,
                        (plan, _) -> !Lineages.after(plan.getLineage(), read.generation)
                                        .isEmpty()
                                && (ofLostWrite || read.snapshot > plan.getTimestamp())),
                () -> "P2: %s was read as %s at %d, but has %s"
                        .formatted(FrameText.key(read.key), read.value, read.snapshot, due));
    }

    private NavigableMap<Long, RowChange.Version> versions(ByteString key) {
        return kept.getOrDefault(key, new TreeMap<>());
    }

    private boolean isKept(Transaction writer, ByteString key) {
        return versions(key).containsKey(writer.commit);
    }

    private boolean isLost(ByteString key, BiPredicate<RecoveryPlan, LostGroup> test) {
        return plans.values().stream()
                .anyMatch(plan -> plan.getGroupsList().stream()
                        .anyMatch(lost -> Groups.isBucket(lost.getGroup())
                                && Range.of(lost.getGroup(), lost.getLevel()).contains(Keys.position(key))
                                && test.test(plan, lost)));
    }
}
