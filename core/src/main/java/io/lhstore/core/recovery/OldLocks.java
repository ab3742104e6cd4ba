package io.lhstore.core.recovery;

import static java.util.stream.Collectors.toMap;

import com.google.protobuf.ByteString;
import io.lhstore.core.bucket.Bucket;
import io.lhstore.core.bucket.BucketCommand;
import io.lhstore.core.bucket.BucketDoubts;
import io.lhstore.core.runtime.PeerContext;
import io.lhstore.core.txn.BucketService;
import io.lhstore.protocol.KeyKind;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.table.Doubts;
import io.lhstore.protocol.table.StrandedList;
import io.lhstore.protocol.wire.Command;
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
        List<Command> primaries = old(bucket).stream()
                .filter(lock -> isPrimary(lock) && lock.getStart() >= bucket.doubt())
                .toList();
        primaries.forEach(this::ask);
        return bucket.fence() >= timestamp && primaries.isEmpty();
    }

    /** Returns whether all that are left are stranded, and so among the findings, or wait behind such a lock. */
    boolean settle(Bucket bucket, BucketService service, Findings findings) {
        List<Command> locks = old(bucket);
        for (Command lock : locks) {
            if (outcomes.containsKey(lock.getStart())) {
                service.settle(lock, outcomes.get(lock.getStart()));
            } else {
                ask(lock);
            }
        }
        List<Command> left = locks.stream()
                .filter(lock -> stranded.contains(lock.getStart()))
                .toList();
        Map<ByteString, Long> blockedFrom = left.stream().collect(toMap(Command::getKey, Command::getStart, Math::min));
        if (!seal(bucket, service)
                || locks.stream()
                        .anyMatch(lock -> lock.getStart() < blockedFrom.getOrDefault(lock.getKey(), timestamp))) {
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
        for (Command lock : left) {
            findings.add(StrandedTransaction.newBuilder()
                    .setStart(lock.getStart())
                    .setPrimary(lock.getPrimary())
                    .addLocked(lock.getKey())
                    .setHoldsPrimary(isPrimary(lock))
                    .build());
        }
        return true;
    }

    /** Before any of them can be rolled back. A commit that is found after all ends its marks. */
    private boolean areMarked(List<Command> undecided, Bucket bucket, BucketService service) {
        if (rule == null) {
            return true;
        }
        boolean areAll = true;
        List<DoubtMark> unsent = new ArrayList<>();
        for (Command lock : undecided) {
            DoubtMark mark = Doubts.undecided(lock, rule);
            if (KeyKind.of(lock.getKey()) == KeyKind.USER && bucket.doubts().lacks(mark)) {
                areAll = false;
                if (marking.computeIfAbsent(service, _ -> new LongOpenHashSet()).add(lock.getLock())) {
                    unsent.add(BucketDoubts.referring(mark, lock));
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

    private List<Command> old(Bucket bucket) {
        return bucket.locks().filter(lock -> lock.getStart() < timestamp).toList();
    }

    private static boolean isPrimary(Command lock) {
        return lock.getKey().equals(lock.getPrimary());
    }

    /** A primary that has not committed rolls back. */
    private void ask(Command lock) {
        long start = lock.getStart();
        if (!asked.add(start)) {
            return;
        }
        Request.Builder check = Request.newBuilder().setKey(lock.getPrimary()).setTimestamp(start);
        check.getCheckBuilder()
                .setAbort(Request.Check.Abort.ALWAYS)
                .setRecovering(true)
                // That the lock is here shows nothing: a rebuilt bucket may have missed its end.
                .setHeld(Stream.of(lock.getKey(), lock.getPrimary())
                        .anyMatch(key -> context.layout.excused().remembers(Keys.position(key), start)));
        context.questions.add(new PeerContext.Question(check.build(), answer -> {
            if (answer.getCode() == Code.OK || answer.getCode() == Code.ROLLED_BACK) {
                outcomes.put(start, answer.getTimestamp());
            } else if (answer.getCode() == Code.TOO_OLD) {
                stranded.add(start);
            } else {
                asked.remove(start);
            }
        }));
    }
}
