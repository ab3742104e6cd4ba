package io.lhstore.simulator.load;

import com.google.protobuf.ByteString;
import io.lhstore.client.admin.KeyInDoubt;
import io.lhstore.core.io.RowChange;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.KeyKind;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.RangeSet;
import io.lhstore.protocol.table.Lineages;
import io.lhstore.protocol.table.RecoveryPlans;
import io.lhstore.protocol.table.StrandedList;
import io.lhstore.protocol.wire.Coordinate;
import io.lhstore.protocol.wire.Coordinated;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.Listing;
import io.lhstore.protocol.wire.LostGroup;
import io.lhstore.protocol.wire.PeerMessage;
import io.lhstore.protocol.wire.Placement;
import io.lhstore.protocol.wire.RecoveryPlan;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.StrandedTransaction;
import io.lhstore.protocol.wire.Table;
import io.lhstore.simulator.cluster.Client;
import io.lhstore.simulator.cluster.Cluster;
import io.lhstore.simulator.world.Clock;
import io.lhstore.simulator.world.FrameText;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.Violation;
import io.lhstore.simulator.world.Wires.Port;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Compares all that clients sent and were told with the versions that the cluster has after its recoveries. Nothing may
 * be invented, nothing lost or torn but what a plan reported, and no read differ but by such a loss.
 */
public final class LossCheck {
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
    private final List<ScannedPage> scanned = new ArrayList<>();
    private final CleanedVersions cleaned = new CleanedVersions();
    private final Map<Long, RecoveryPlan> plans = new LinkedHashMap<>();

    private final Set<Listing> listings = new LinkedHashSet<>();

    /** By plan: when its buckets began to be rebuilt. */
    private final Map<Long, Long> rebuiltAt = new HashMap<>();

    /** By key and commit timestamp. */
    private final Map<ByteString, NavigableMap<Long, RowChange.Version>> kept = new LinkedHashMap<>();

    /** By key, in lost buckets: the versions that either the loss or clean-up has taken. */
    private final Map<ByteString, List<RowChange.Version>> obsolete = new HashMap<>();

    /** What the operator was shown at {@link #listedAt}. */
    private final Map<ByteString, KeyInDoubt> doubts = new HashMap<>();

    private RangeSet stale = new RangeSet();
    private long listedAt;

    public LossCheck(Cluster cluster) {
        this.cluster = cluster;
        cluster.watchRows(cleaned::written);
        cluster.wires.tap(this::watch);
    }

    /** The keys in doubt at a snapshot from after all recoveries and refills. */
    public void noteDoubts(long snapshot, List<KeyInDoubt> listed, RangeSet ranges) {
        stale = ranges;
        listedAt = snapshot;
        listed.forEach(doubt -> doubts.put(doubt.key().encoded(), doubt));
        listed.forEach(doubt -> cluster.world.count("keys in doubt as " + doubt.cause(), 1));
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
            note(message.getDirective().getTable());
            note(message.getWelcome());
        }
        frame.getResponsesList().forEach(response -> note(response.getTable()));
        return frame;
    }

    private void note(Table table) {
        listings.addAll(table.getListingsList());
        RecoveryPlan plan = table.getRecovery();
        if (plan.hasLineage()) {
            plans.merge(RecoveryPlans.id(plan), plan, (one, other) -> one.getStep() > other.getStep() ? one : other);
            if (plan.getStageValue() >= RecoveryPlan.Stage.REBUILDING_VALUE) {
                rebuiltAt.putIfAbsent(RecoveryPlans.id(plan), cluster.world.now());
            }
        }
    }

    private void asks(Port client, Request request) {
        boolean decides = request.hasCommit() && !request.getCommit().getSecondary();
        if (request.hasGet() || request.hasScan() || request.hasCheck() || request.hasCoordinate() || decides) {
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
        } else if (request.hasScan()) {
            if (response.getCode() == Response.Code.OK) {
                scanned.add(new ScannedPage(request, response, generation));
            }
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

    /**
     * The cluster must be at rest. Returns whether {@link #versions} is all that the recoveries left, which it is not
     * after a clean-up.
     *
     * @param swept the keys that nodes may have written by themselves
     */
    public boolean check(Restorer restorer, Predicate<ByteString> swept) {
        Predicate<ByteString> checked = key -> !isPage(key) && !swept.test(key);
        long safePoint = cluster.running().stream()
                .mapToLong(host -> host.inspect().getSafePoint())
                .max()
                .orElseThrow();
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
        cleaned.keys().stream().filter(checked).forEach(key -> recall(key, safePoint, restorer));
        kept.forEach((key, versions) -> {
            if (checked.test(key)) {
                checkVersions(versions, restorer);
            }
        });
        checkRestores(restorer.opened());
        plans.values().forEach(plan -> listOf(plan).forEach(this::checkListed));
        transactions.values().forEach(writer -> checkWrites(writer, checked));
        for (ScannedPage page : scanned) {
            long snapshot = page.request().getTimestamp();
            page.reads(kept.keySet())
                    .forEach((key, value) -> reads.add(new Read(key, snapshot, value, page.generation())));
        }
        reads.stream().filter(read -> checked.test(read.key)).forEach(read -> checkRead(read, restorer));
        cluster.world.count("reads checked across a recovery", reads.size());
        cluster.world.count("pages checked across a recovery", scanned.size());
        boolean whole = transactions.isEmpty() || safePoint <= transactions.firstKey();
        cluster.world.count("recoveries checked after a clean-up", whole ? 0 : 1);
        return whole;
    }

    /** A bucket that was never lost has had every version that one of its replicas stored. */
    private void recall(ByteString key, long safePoint, Restorer restorer) {
        List<RowChange.Version> gone = cleaned.of(key, versions(key), safePoint);
        if (isLost(key)) {
            obsolete.put(key, gone);
        } else {
            // What an abandoned restore had loaded was never to be seen.
            gone.stream()
                    .filter(version -> !restorer.hasSaved(key, version.value())
                            || restorer.opened().stream().anyMatch(job -> job.timestamp() == version.commit()))
                    .forEach(this::keep);
        }
    }

    private boolean isObsolete(ByteString key, Predicate<RowChange.Version> which) {
        return obsolete.getOrDefault(key, List.of()).stream().anyMatch(which);
    }

    /** Buckets write their shelves and ledgers by themselves. */
    private static boolean isPage(ByteString key) {
        return KeyKind.of(key).isWrittenByBuckets();
    }

    /** A restore or refill is whole, but for the buckets that were lost and then opened anew. */
    private void checkRestores(List<Restorer.Opened> jobs) {
        for (Restorer.Opened job : jobs) {
            for (ByteString key : job.keys()) {
                boolean replaced = isLost(key)
                        && jobs.stream().anyMatch(later -> later.timestamp() > job.timestamp() && later.covers(key));
                Violation.unless(
                        replaced
                                || hasVersion(key, job.timestamp())
                                || isObsolete(key, version -> version.commit() == job.timestamp()),
                        () -> "the restore at " + job.timestamp() + " lacks " + FrameText.key(key));
                cluster.world.count("restored keys checked across a recovery", 1);
            }
        }
    }

    private Collection<StrandedTransaction> listOf(RecoveryPlan plan) {
        return StrandedList.of(plan, listings).all();
    }

    private void checkListed(StrandedTransaction listed) {
        Violation.unless(
                !listed.getDecided() || isLost(listed.getPrimary()),
                () -> listed.getStart() + " is listed, though its primary's bucket was not lost");
    }

    private void keep(RowChange row) {
        if (row instanceof RowChange.Version version) {
            kept.computeIfAbsent(version.key(), _ -> new TreeMap<>()).put(version.commit(), version);
        }
    }

    private void checkVersions(NavigableMap<Long, RowChange.Version> versions, Restorer restorer) {
        long before = 0;
        for (RowChange.Version version : versions.values()) {
            Transaction writer = transactions.get(version.start());
            if (writer != null) {
                writer.learnCommit(version.commit());
            }
            Violation.unless(
                    writer != null
                            ? !writer.aborted && writer.commit == version.commit()
                            : restorer.hasSaved(version.key(), version.value()),
                    () -> "invented: " + FrameText.key(version.key()) + " by " + version.start());
            Violation.unless(
                    version.start() > before,
                    () -> "P3: " + version.start() + " overlaps another writer of " + FrameText.key(version.key()));
            before = version.commit();
        }
    }

    private void checkWrites(Transaction writer, Predicate<ByteString> checked) {
        List<ByteString> missing = writer.writes.keySet().stream()
                .filter(checked)
                .filter(key -> !isKept(writer, key) && !isObsolete(key, version -> version.start() == writer.start))
                .toList();
        boolean torn = writer.writes.keySet().stream().anyMatch(key -> isKept(writer, key));
        // It is rolled back as a whole only if its decision was in doubt.
        boolean listed =
                !torn && rollbacksOf(writer, _ -> true).anyMatch(stranded -> isInDoubt(writer, stranded.getPrimary()));
        checkDoubts(writer, torn && !missing.isEmpty(), checked);
        checkLostHalf(writer, missing);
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
                Violation.unless(listed || isInDoubt(writer, key), () -> "P1: lost, and not reported: " + what);
            }
        }
    }

    /** No key may show a part of a transaction, or hide one that was acknowledged and then rolled back. */
    private void checkDoubts(Transaction writer, boolean isTorn, Predicate<ByteString> checked) {
        if (listedAt == 0) {
            return;
        }
        for (ByteString key : writer.writes.keySet()) {
            Map.Entry<Long, RowChange.Version> newest = versions(key).lowerEntry(listedAt);
            long newestStart = newest == null ? 0 : newest.getValue().start();
            if (!checked.test(key) || KeyKind.of(key) != KeyKind.USER || doubts.containsKey(key)) {
                continue;
            }
            Violation.unless(
                    !isTorn || newestStart != writer.start || newest.getValue().value() == null,
                    () -> "torn, and not refused: " + FrameText.key(key) + " of " + writer.start);
            boolean wasDropped = writer.acknowledgedMillis != 0
                    && !isLost(key)
                    && rollbacksOf(writer, _ -> true)
                            .anyMatch(stranded -> stranded.getLockedList().contains(key));
            Violation.unless(
                    !wasDropped || newestStart > writer.start,
                    () -> "rolled back, and not refused: " + FrameText.key(key) + " of " + writer.start);
        }
    }

    /** If one half is listed, the other must be refused. After several recoveries, an operator may have kept it in between. */
    private void checkLostHalf(Transaction writer, List<ByteString> missing) {
        boolean shows = writer.writes.keySet().stream()
                .map(doubts::get)
                .anyMatch(doubt ->
                        doubt != null && doubt.cause() == KeyInDoubt.Cause.TORN && doubt.transaction() == writer.start);
        for (ByteString key : shows && plans.size() == 1 ? missing : List.<ByteString>of()) {
            cluster.world.count("lost halves checked", 1);
            Violation.unless(
                    KeyKind.of(key) != KeyKind.USER || doubts.containsKey(key) || stale.contains(Keys.position(key)),
                    () -> "lost, and not refused: " + FrameText.key(key) + " of " + writer.start);
        }
    }

    /** Two clocks that run ahead can make the period begin late. */
    private boolean isInDoubt(Transaction writer, ByteString key) {
        return isLost(key, (_, lost) -> ranAhead.size() > 1 || lost.getSinceMillis() <= writer.acknowledgedMillis);
    }

    private Stream<StrandedTransaction> rollbacksOf(Transaction writer, Predicate<RecoveryPlan> among) {
        return plans.values().stream()
                .filter(among)
                .flatMap(plan -> listOf(plan).stream())
                .filter(listed -> listed.getStart() == writer.start && listed.getDecided() && listed.getCommit() == 0);
    }

    private void checkRead(Read read, Restorer restorer) {
        Map.Entry<Long, RowChange.Version> due = versions(read.key).lowerEntry(read.snapshot);
        if (read.value.equals(
                Optional.ofNullable(due == null ? null : due.getValue().value()))) {
            return;
        }
        long dueCommit = due == null ? 0 : due.getKey();
        if (isObsolete(
                read.key,
                version ->
                        version.commit() < read.snapshot && read.value.equals(Optional.ofNullable(version.value())))) {
            return;
        }
        List<Transaction> lostWriters = transactions.subMap(dueCommit, read.snapshot).values().stream()
                .filter(writer -> (writer.commit != 0 ? writer.commit < read.snapshot : writer.handedOver)
                        && !writer.aborted
                        && read.value.equals(writer.writes.get(read.key))
                        && !isKept(writer, read.key))
                .toList();
        Predicate<RecoveryPlan> later =
                plan -> !Lineages.after(plan.getLineage(), read.generation).isEmpty();
        // A leader serves a secondary's value before its commit is in any log, so that may leave no proof.
        if (lostWriters.stream()
                .flatMap(writer -> rollbacksOf(writer, later))
                .findAny()
                .isPresent()) {
            return;
        }
        boolean ofLostWrite = !lostWriters.isEmpty() || restorer.hasSaved(read.key, read.value.orElse(null));
        // Until their first contact, nodes that were given up go on with timestamps of their own.
        Violation.unless(
                isLost(read.key, (plan, _) -> later.test(plan) && (ofLostWrite || read.snapshot > plan.getTimestamp())),
                () -> "P2: %s was read as %s at %d, but has %s"
                        .formatted(FrameText.key(read.key), read.value, read.snapshot, due));
    }

    /** After {@link #check}: all that are left. */
    Stream<RowChange.Version> versions() {
        return kept.values().stream().flatMap(versions -> versions.values().stream());
    }

    boolean hasVersion(ByteString key, long commit) {
        return versions(key).containsKey(commit);
    }

    boolean isLost(ByteString key) {
        return isLost(key, (_, _) -> true);
    }

    private NavigableMap<Long, RowChange.Version> versions(ByteString key) {
        return kept.getOrDefault(key, new TreeMap<>());
    }

    private boolean isKept(Transaction writer, ByteString key) {
        return hasVersion(key, writer.commit);
    }

    private boolean isLost(ByteString key, BiPredicate<RecoveryPlan, LostGroup> test) {
        return plans.values().stream()
                .anyMatch(plan -> plan.getGroupsList().stream()
                        .anyMatch(lost -> Groups.isBucket(lost.getGroup())
                                && Range.of(lost.getGroup(), lost.getLevel()).contains(Keys.position(key))
                                && test.test(plan, lost)));
    }
}
