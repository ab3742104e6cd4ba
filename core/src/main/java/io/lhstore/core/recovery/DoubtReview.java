package io.lhstore.core.recovery;

import static java.util.stream.Collectors.toSet;

import io.lhstore.core.bucket.Bucket;
import io.lhstore.core.bucket.BucketCommand;
import io.lhstore.core.bucket.HeldLock;
import io.lhstore.core.replica.Replica;
import io.lhstore.core.runtime.PeerContext;
import io.lhstore.core.txn.BucketService;
import io.lhstore.core.txn.view.DoubtCheck;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.table.Doubts;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.wire.Doubt;
import io.lhstore.protocol.wire.DoubtMark;
import io.lhstore.protocol.wire.DoubtState;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response.Code;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Has the buckets that this node leads log their marks for the table's doubts. For one step. */
final class DoubtReview {
    /** Its last entry has that version of the table. */
    private record Proposed(BucketService service, Range range, long tableVersion, boolean found) {}

    private final PeerContext context;
    private final Layout layout;
    private final Findings findings;
    private final int batchBytes;
    private final Map<Integer, Proposed> proposed = new HashMap<>();

    /** By tenure, a timestamp above all snapshots that were served without the rules. It is 0 until the oracle answers. */
    private final Map<BucketService, Long> fences = new HashMap<>();

    DoubtReview(PeerContext context, Findings findings, int batchBytes) {
        this.context = context;
        layout = context.layout;
        this.findings = findings;
        this.batchBytes = batchBytes;
    }

    /** Returns whether the bucket has yet to be read. */
    @SuppressWarnings("ReferenceEquality") // Each tenure has a service of its own.
    boolean isDue(Bucket bucket, BucketService service) {
        Proposed marks = proposed.get(bucket.number());
        if (marks == null || marks.service != service) {
            return true;
        } else if (bucket.doubts().tableVersion() >= marks.tableVersion) {
            findings.found |= marks.found;
            findings.done.add(marks.range);
        }
        return false;
    }

    boolean needsRows() {
        return !rules().isEmpty();
    }

    /** Those of earlier recoveries too, since this one may have lost their marks. */
    private List<Doubt> rules() {
        return layout.recovery().getDoubtsList().reversed().stream()
                .filter(rule -> rule.getCause() == Doubt.Cause.TORN && rule.getRangesCount() > 0)
                .toList();
    }

    /** Returns whether no transaction that was shown a torn key here can lock it any more. Its write would hide that. */
    boolean seal(Bucket bucket, BucketService service) {
        Long fence = fences.putIfAbsent(service, 0L);
        if (fence == null) {
            Request.Builder request = Request.newBuilder();
            request.getTimestampsBuilder().setCount(1);
            context.questions.add(new PeerContext.Question(
                    request.build(),
                    answer -> fences.compute(
                            service, (_, _) -> answer.getCode() == Code.OK ? answer.getTimestamp() : null)));
            return false;
        }
        service.raiseFence(fence);
        return fence != 0 && bucket.fence() >= fence;
    }

    TornKeys newSearch(Bucket bucket) {
        return new TornKeys(rules(), bucket.locks().map(HeldLock::key).collect(toSet()), findings.lostHalves);
    }

    /** Does nothing unless the leader and the range are still those that were read. */
    @SuppressWarnings("ReferenceEquality") // As above.
    void propose(Replica replica, BucketService service, Range range, TornKeys torn) {
        if (replica.service() != service
                || !(replica.machine() instanceof Bucket bucket)
                || !range.equals(bucket.range())) {
            return;
        }
        DoubtCheck check = DoubtCheck.of(bucket, layout);
        DoubtState.Builder change = DoubtState.newBuilder();
        int bytes = 0;
        for (DoubtMark mark : torn.marks()) {
            if (bucket.doubts().keepsWriteAside(mark.getKey())) {
                // A key has one mark, and only a write that has not read it ends this one.
                continue;
            }
            if (bytes > batchBytes) {
                service.propose(new BucketCommand.Doubts(change.build()));
                change.clear();
                bytes = 0;
            }
            change.addMarks(mark);
            bytes += mark.getSerializedSize();
        }
        service.propose(new BucketCommand.Doubts(
                change.setTableVersion(layout.version()).build()));
        List<Doubt> rules = rules();
        for (DoubtMark mark : check.marks().values()) {
            long commit = check.latestCommit(mark, Long.MAX_VALUE);
            if (commit != 0) {
                findings.lostHalves.add(rules, mark.getTransaction(), commit, mark.getFootprint());
            }
        }
        boolean marked = check.marks().values().stream().anyMatch(mark -> awaitsReview(mark, check));
        proposed.put(
                bucket.number(), new Proposed(service, bucket.range(), layout.version(), marked || torn.foundNew()));
    }

    private static boolean awaitsReview(DoubtMark mark, DoubtCheck check) {
        return !check.hasEnded(mark, Long.MAX_VALUE)
                && check.rules().stream()
                        .anyMatch(rule -> rule.getId() == mark.getDoubt() && Doubts.awaitsReview(rule));
    }

    /** Drops what no snapshot is refused for any more. */
    static void tidy(Bucket bucket, BucketService service, Layout layout, int batchBytes) {
        DoubtCheck check = DoubtCheck.of(bucket, layout, layout.safePoint());
        long settled = Doubts.settledAt(layout.recovery(), layout.safePoint());
        DoubtState.Builder change = DoubtState.newBuilder();
        if (bucket.doubts().rules().stream().anyMatch(rule -> rule.getId() <= settled)) {
            change.setSettled(settled);
        }
        int bytes = 0;
        for (DoubtMark mark : check.marks().values()) {
            boolean hasRule = check.rules().stream().anyMatch(rule -> rule.getId() == mark.getDoubt());
            if (mark.getDoubt() <= settled) {
                change.setSettled(settled);
            } else if (bytes < batchBytes
                    && (hasRule ? check.hasEnded(mark, layout.safePoint()) : mark.getDoubt() <= layout.version())) {
                change.addUnmarked(mark.getKey());
                bytes += mark.getKey().size();
            }
        }
        if (change.getSettled() != 0 || bytes > 0) {
            service.propose(new BucketCommand.Doubts(change.build()));
        }
    }
}
