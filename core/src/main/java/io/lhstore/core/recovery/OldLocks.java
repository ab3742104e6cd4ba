package io.lhstore.core.recovery;

import static java.util.stream.Collectors.toMap;

import com.google.protobuf.ByteString;
import io.lhstore.core.bucket.Bucket;
import io.lhstore.core.bucket.BucketCommand;
import io.lhstore.core.bucket.BucketDoubts;
import io.lhstore.core.bucket.HeldLock;
import io.lhstore.core.runtime.PeerContext;
import io.lhstore.core.txn.BucketService;
import io.lhstore.protocol.KeyKind;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.table.Doubts;
import io.lhstore.protocol.table.FeatureLevel;
import io.lhstore.protocol.table.StrandedList;
import io.lhstore.protocol.wire.Doubt;
import io.lhstore.protocol.wire.DoubtMark;
import io.lhstore.protocol.wire.DoubtState;
import io.lhstore.protocol.wire.RecoveryPlan;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response.Code;
import io.lhstore.protocol.wire.StrandedTransaction;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Ends the transactions that began before a recovery, as far as anybody knows their outcome. For one step. */
final class OldLocks {
    /** A command for each would hold up the node for seconds. */
    private static final int MARKS_PER_COMMAND = 1024;

    private final PeerContext context;
    private final long timestamp;
    private final @Nullable Doubt rule;
    private final LongSet asked = new LongOpenHashSet();

    /** By tenure, the numbers of the locks whose marks are proposed. */
    private final Map<BucketService, LongSet> marking = new HashMap<>();

    /** Their primaries can't tell. */
    private final LongSet stranded = new LongOpenHashSet();

    /** Their primaries are damaged, and no rule could put their keys in doubt. So they wait, as they did before. */
    private final LongSet spared = new LongOpenHashSet();

    /** From start to commit timestamp, or to 0 for a rollback. */
    private final Long2LongMap outcomes = new Long2LongOpenHashMap();

    OldLocks(PeerContext context, RecoveryPlan plan, StrandedList listed) {
        this.context = context;
        timestamp = plan.getTimestamp();
        rule = Doubts.ofRecovery(plan, timestamp).orElse(null);
        listed.decided().forEach(transaction -> outcomes.put(transaction.getStart(), transaction.getCommit()));
    }

    /** Returns whether no older transaction can commit here any more: it may have lost a lock with the disks. */
    boolean seal(Bucket bucket, BucketService service) {
        service.raiseFence(timestamp);
        List<HeldLock> primaries = old(bucket).stream()
                .filter(lock -> lock.isPrimary() && lock.start() >= bucket.doubt())
                .toList();
        primaries.forEach(this::ask);
        return bucket.fence() >= timestamp && primaries.isEmpty();
    }

    /** Returns whether all that are left are spared, or stranded and so among the findings, or wait behind such a lock. */
    boolean settle(Bucket bucket, BucketService service, Findings findings) {
        List<HeldLock> locks = old(bucket);
        for (HeldLock lock : locks) {
            if (outcomes.containsKey(lock.start())) {
                service.settle(lock, outcomes.get(lock.start()));
            } else {
                ask(lock);
            }
        }
        List<HeldLock> left =
                locks.stream().filter(lock -> stranded.contains(lock.start())).toList();
        Map<ByteString, Long> blockedFrom = locks.stream()
                .filter(lock -> stranded.contains(lock.start()) || spared.contains(lock.start()))
                .collect(toMap(HeldLock::key, HeldLock::start, Math::min));
        if (!seal(bucket, service)
                || locks.stream().anyMatch(lock -> lock.start() < blockedFrom.getOrDefault(lock.key(), timestamp))) {
            return false;
        }
        // An earlier snapshot may have shown the lost commit of a transaction that is now to be rolled back.
        if (!left.isEmpty() && bucket.availability().horizon() < timestamp) {
            service.raiseHorizon(timestamp);
            return false;
        }
        if (!areMarked(left, bucket, service)) {
            return false;
        }
        for (HeldLock lock : left) {
            findings.add(StrandedTransaction.newBuilder()
                    .setStart(lock.start())
                    .setPrimary(lock.primary())
                    .addLocked(lock.key())
                    .setHoldsPrimary(lock.isPrimary())
                    .build());
        }
        return true;
    }

    /** Before any of them can be rolled back. A commit that is found after all ends its marks. */
    private boolean areMarked(List<HeldLock> undecided, Bucket bucket, BucketService service) {
        if (rule == null) {
            return true;
        }
        boolean areAll = true;
        List<DoubtMark> unsent = new ArrayList<>();
        for (HeldLock lock : undecided) {
            DoubtMark mark = Doubts.undecided(lock.toCommand(), rule);
            if (KeyKind.of(lock.key()) == KeyKind.USER && bucket.doubts().lacks(mark)) {
                areAll = false;
                if (marking.computeIfAbsent(service, _ -> new LongOpenHashSet()).add(lock.number())) {
                    unsent.add(BucketDoubts.referring(mark, lock));
                }
            } else if (isToBeParked(lock, bucket)) {
                areAll = false;
                if (marking.computeIfAbsent(service, _ -> new LongOpenHashSet()).add(lock.number())) {
                    // A leader with an older table would not wait for the recovery's end.
                    service.propose(new BucketCommand.Doubts(DoubtState.newBuilder()
                            .setTableVersion(context.layout.version())
                            .build()));
                    service.propose(new BucketCommand.UndecidedRun(lock.key(), lock.start()));
                }
            }
        }
        for (int from = 0; from < unsent.size(); from += MARKS_PER_COMMAND) {
            List<DoubtMark> marks = unsent.subList(from, Math.min(unsent.size(), from + MARKS_PER_COMMAND));
            service.propose(new BucketCommand.Doubts(
                    DoubtState.newBuilder().addAllMarks(marks).build()));
        }
        return areAll;
    }

    /** An operator may complete that run's writes, and it must not then be repeated unasked. */
    private boolean isToBeParked(HeldLock lock, Bucket bucket) {
        return KeyKind.of(lock.key()) == KeyKind.NOTICE
                && context.layout.featureLevel() >= FeatureLevel.UNDECIDED_RUNS
                && !bucket.pending().hasUndecidedRun(lock.key());
    }

    private List<HeldLock> old(Bucket bucket) {
        return bucket.locks().filter(lock -> lock.start() < timestamp).toList();
    }

    /** A primary that has not committed rolls back. */
    private void ask(HeldLock lock) {
        long start = lock.start();
        if (!asked.add(start)) {
            return;
        }
        Request.Builder check = Request.newBuilder().setKey(lock.primary()).setTimestamp(start);
        check.getCheckBuilder()
                .setAbort(Request.Check.Abort.ALWAYS)
                .setRecovering(true)
                // That the lock is here shows nothing: a rebuilt bucket may have missed its end.
                .setHeld(Stream.of(lock.key(), lock.primary())
                        .anyMatch(key -> context.layout.excused().remembers(Keys.position(key), start)));
        context.questions.add(new PeerContext.Question(check.build(), answer -> {
            if (answer.getCode() == Code.OK || answer.getCode() == Code.ROLLED_BACK) {
                outcomes.put(start, answer.getTimestamp());
            } else if (answer.getCode() == Code.TOO_OLD) {
                stranded.add(start);
            } else if (answer.getReason().equals(Doubts.OUTCOME_LOST)) {
                (rule == null ? spared : stranded).add(start);
            } else {
                asked.remove(start);
            }
        }));
    }
}
