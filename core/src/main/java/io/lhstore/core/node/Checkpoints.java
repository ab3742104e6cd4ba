package io.lhstore.core.node;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.lhstore.core.admission.Reserve;
import io.lhstore.core.io.DamagedException;
import io.lhstore.core.io.Encoding;
import io.lhstore.core.io.Environment;
import io.lhstore.core.io.Log;
import io.lhstore.core.io.RowChange;
import io.lhstore.core.io.Rows;
import io.lhstore.core.io.Workers.Lane;
import io.lhstore.core.recovery.HighWater;
import io.lhstore.core.replica.Replica;
import io.lhstore.core.replica.Replicas;
import io.lhstore.core.runtime.Context;
import io.lhstore.core.runtime.Messages;
import io.lhstore.core.settings.Counter;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.Pieces;
import io.lhstore.protocol.wire.Checkpoint;
import io.lhstore.protocol.wire.LogBatch;
import io.lhstore.protocol.wire.LogRecord;
import io.lhstore.protocol.wire.Table;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The node's durable state is a checkpoint, stored with the rows, and the log after it. This takes checkpoints, so
 * that the log can be dropped, and starts the node from the last one.
 */
final class Checkpoints {
    private static final double GOLDEN_RATIO = 0.618034;

    /** Within the default retention time, after which the rows would be flushed anyway. */
    private static final long EVERY_MILLIS = 50_000;

    /** A log of less than this share of {@link Setting#CHECKPOINT_BYTES} is not worth a checkpoint at any age. */
    private static final int LEAST_SHARE = 16;

    /** On a full disk, the log and the rows that are not flushed yet get this share of the reserve. */
    private static final int RESERVE_PER_LOG = 32;

    /** The log leaves its files, and a checkpoint replaces the last, so many times within {@link Setting#ERASE_MILLIS}. */
    private static final int ERASURES = 4;

    /** How soon a checkpoint follows one that the disk had no room for. */
    private static final long RETRY_MILLIS = 2000;

    private final Context context;
    private final Environment environment;
    private final Replicas replicas;
    private final Reserve reserve;
    private final Membership membership;
    private final Starts starts;
    private final OldCopies oldCopies;
    private final HighWater highWater;
    private final long everyBytes;
    private final long fullEveryBytes;
    private final long eraseEveryMillis;
    private long eraseAt;
    private long logBytesAtLast;
    private long fileBytesAtLast;
    private long lockBytesAtLast;
    private long lastAt;
    private boolean saving;
    private boolean skipped;
    private boolean renewing;
    private boolean hasStaleLog;

    // Unix times up to which the replicas have heard of every deletion, and had when the log last left its files.
    private long heardMillis;
    private long heardAtRenewalMillis = Long.MAX_VALUE;

    /** The Unix time of the checkpoint that it started from, or 0 if unknown. No replayed entry was applied before. */
    private long restoredMillis;

    private boolean hasDatedTails;
    private long replayedSequence;
    private long replayedBytes;
    private long replayedFileBytes;
    private long bytesAtLastTrim;

    Checkpoints(
            Context context,
            Environment environment,
            Replicas replicas,
            Membership membership,
            Starts starts,
            OldCopies oldCopies,
            HighWater highWater,
            Reserve reserve) {
        this.reserve = reserve;
        this.highWater = highWater;
        this.starts = starts;
        this.oldCopies = oldCopies;
        this.context = context;
        this.environment = environment;
        this.replicas = replicas;
        this.membership = membership;
        everyBytes = context.settings.get(Setting.CHECKPOINT_BYTES);
        fullEveryBytes = context.settings.get(Setting.DISK_RESERVE_BYTES) / RESERVE_PER_LOG;
        eraseEveryMillis = context.settings.get(Setting.ERASE_MILLIS) / ERASURES;
    }

    private void restore(ByteBuffer saved) {
        List<ByteBuffer> savedReplicas = new ArrayList<>();
        Checkpoint checkpoint =
                Messages.parseWithout(Checkpoint.parser(), saved, Checkpoint.REPLICAS_FIELD_NUMBER, savedReplicas);
        membership.ownership.restore(checkpoint.getOwner());
        context.setLineage(checkpoint.getLineage());
        checkpoint.getStartsList().forEach(starts::restore);
        oldCopies.restore(checkpoint.getFolders());
        follow(checkpoint.getTable());
        context.raiseSafePoint(checkpoint.getSafePoint(), checkpoint.getDeletionsFrom(), checkpoint.getPinned());
        highWater.restore(checkpoint.getHighWater());
        savedReplicas.forEach(this::restoreReplica);
        lockBytesAtLast = lockBytes();
        replayedSequence = checkpoint.getSequence();
        restoredMillis = checkpoint.getMillis();
    }

    /** A bucket is decoded from where it lies, since the heap may have no room for its locks twice. Other states come in pieces. */
    private void restoreReplica(ByteBuffer encoded) {
        List<ByteBuffer> state = new ArrayList<>(1);
        Checkpoint.Replica.Builder saved = Messages.parseWithout(
                Checkpoint.Replica.parser(), encoded, Checkpoint.Replica.STATE_FIELD_NUMBER, state)
                .toBuilder();
        state.forEach(bytes -> saved.setState(
                Groups.isBucket(saved.getGroup())
                        ? UnsafeByteOperations.unsafeWrap(bytes)
                        : Messages.decode(() -> ByteString.readFrom(new Pieces().add(bytes)))));
        replicas.restore(saved.build());
    }

    void recover() {
        long rowsSequence = environment.rows().sequence();
        environment.rows().readCheckpoint(this::restore);
        environment.log().replay(replayedSequence, batch -> {
            replay(batch);
            context.rows.writeReplayed(Math.max(rowsSequence, replayedSequence), false);
        });
        if (replayedSequence < rowsSequence) {
            throw new DamagedException(environment.log().place(), "the log is older than the rows", null);
        }
        context.rows.writeReplayed(replayedSequence, true);
        context.log.endReplay(replayedSequence, replayedBytes, replayedFileBytes);
        membership.ownership.adopt(replicas);
        // Nothing says how old the files of an earlier run are.
        hasStaleLog = replayedSequence != 0;
        eraseAt = hasStaleLog ? Math.min(eraseEveryMillis, EVERY_MILLIS) : eraseEveryMillis;
    }

    /** After a long absence, the log may have values that were deleted long ago, so it can't wait for its turn. */
    void observeHeard(long millis) {
        dateTails();
        heardMillis = millis;
        heardAtRenewalMillis = Math.min(heardAtRenewalMillis, context.clock.wall());
        if (!hasStaleLog && millis - heardAtRenewalMillis > 2 * eraseEveryMillis) {
            hasStaleLog = true;
            eraseAt = 0;
        }
    }

    /** Tails count their age from this start, but what they got from the log may be far older. */
    private void dateTails() {
        if (!hasDatedTails && replayedSequence != 0 && context.clock.wall() - restoredMillis > eraseEveryMillis) {
            replicas.all().forEach(replica -> replica.raft().tail().markOverdue());
        }
        hasDatedTails = true;
    }

    /** Whether the log's files of an earlier run, or from before a long absence ended, are yet to be erased. */
    boolean hasStaleLog() {
        return hasStaleLog;
    }

    /** What a restart would replay. */
    long logBytes() {
        return context.log.totalBytes() - logBytesAtLast;
    }

    /** Syncs what has gathered in the log. A checkpoint is taken here, so that it falls between two batches. */
    void syncLog() {
        if (!context.log.wantsSync()) {
            return;
        }
        oldCopies.addToBatch();
        boolean erases = context.clock.now() >= eraseAt;
        if (saving || !(erases || isDue())) {
            context.log.sync();
            return;
        }
        if (erases) {
            eraseAt = context.clock.now() + (long) ((double) eraseEveryMillis * (1 + ownShare()) / 2);
            heardAtRenewalMillis = heardMillis;
            renewing = true;
            inLogLane(Log::startAfresh, () -> {});
        }
        Checkpoint.Builder checkpoint = Checkpoint.newBuilder()
                .setTable(context.layout.whole())
                .setMillis(context.clock.wall())
                .setSafePoint(context.safePoint())
                .setPinned(context.pinned())
                .setDeletionsFrom(context.deletionsFrom())
                .setHighWater(highWater.save())
                .setLineage(context.lineage())
                .addAllStarts(starts.all())
                .setFolders(oldCopies.save())
                .setOwner(membership.ownership.owner());
        List<Encoding> saved = replicas.save();
        long sequence = context.log.sync();
        saving = true;
        long logBytesBefore = logBytesAtLast;
        logBytesAtLast = context.log.totalBytes();
        fileBytesAtLast = context.log.fileBytes();
        lockBytesAtLast = reserve.lockBytes();
        lastAt = context.clock.now();
        context.rows.change(new RowChange.SaveCheckpoint(
                Encoding.of(checkpoint.setSequence(sequence).build()).with(Checkpoint.REPLICAS_FIELD_NUMBER, saved)));
        context.rows.afterWritten(() -> context.rows.inBulk(Checkpoints::flushSkips, (Boolean wasSkipped) -> {
            skipped = wasSkipped;
            if (skipped) {
                logBytesAtLast = logBytesBefore;
                saving = false;
            } else {
                dropLog(sequence);
            }
        }));
    }

    private static boolean flushSkips(Rows rows) {
        rows.flush();
        return rows.skippedCheckpoint();
    }

    /**
     * Nodes under an even load would take every checkpoint at the same moment, and those that share a machine would
     * then be short of cores. So each takes its first one early, by a share that its id spreads evenly.
     */
    private boolean isDue() {
        if (skipped) {
            return context.clock.now() - lastAt >= RETRY_MILLIS;
        }
        double share = logBytesAtLast > 0 ? 1 : ownShare();
        long dueBytes = (long) ((double) everyBytes * share);
        boolean isOld = context.clock.now() - lastAt >= (long) ((double) EVERY_MILLIS * share);
        long fileBytes = context.log.fileBytes() - fileBytesAtLast;
        // Locks that have ended still take room in the last checkpoint.
        long staleBytes = Math.max(0, lockBytesAtLast - reserve.lockBytes());
        return logBytes() >= (isOld ? dueBytes / LEAST_SHARE : dueBytes)
                || fileBytes >= dueBytes
                || (context.disk.isFull() && fileBytes + staleBytes >= fullEveryBytes);
    }

    private double ownShare() {
        return 1 - context.self() * GOLDEN_RATIO % 1;
    }

    private void dropLog(long sequence) {
        inLogLane(log -> log.dropThrough(sequence), () -> {
            context.count(Counter.CHECKPOINTS);
            hasStaleLog &= !renewing;
            renewing = false;
            saving = false;
        });
    }

    private void inLogLane(Consumer<Log> work, Runnable done) {
        environment
                .workers()
                .run(
                        Lane.LOG,
                        () -> {
                            work.accept(environment.log());
                            return done;
                        },
                        Runnable::run);
    }

    /** What follows a table of a higher level must not be replayed, since it would be misread. */
    private void follow(Table table) {
        Compatibility.require(table.getFeatureLevel(), membership.self().getFeatureLevel());
        membership.follow(table);
    }

    private void replay(LogBatch batch) {
        if (batch.getSerializedSize() > context.settings.get(Setting.LOCK_BYTES) / 2) {
            dropTails();
        }
        for (LogRecord record : batch.getRecordsList()) {
            if (record.hasTable()) {
                follow(record.getTable());
            } else if (record.hasOwner()) {
                membership.ownership.restore(record.getOwner());
            } else if (record.hasStart()) {
                starts.restore(record.getStart());
            } else if (record.hasFolders()) {
                oldCopies.restore(record.getFolders());
            } else if (record.hasLineage()) {
                starts.prepareFor(record.getLineage());
                context.setLineage(record.getLineage());
            } else if (record.hasHighWater()) {
                highWater.restore(record.getHighWater());
            } else if (record.hasSafePoint()) {
                context.raiseSafePoint(record.getSafePoint(), record.getDeletionsFrom(), record.getPinned());
            } else {
                if (record.hasVote()) {
                    membership.ownership.witness(
                            record.getVote(),
                            replicas.obtain(record.getGroup()).raft().term());
                }
                replicas.replay(record);
            }
        }
        replayedSequence = batch.getSequence();
        replayedBytes += batch.getSerializedSize();
        replayedFileBytes += environment.log().bytesFor(batch.getSerializedSize());
        if (replayedBytes - bytesAtLastTrim > context.settings.get(Setting.TAIL_BYTES) / 8) {
            bytesAtLastTrim = replayedBytes;
            replicas.limitTails();
            if (lockBytes() > context.settings.get(Setting.LOCK_BYTES)) {
                dropTails();
            }
        }
    }

    private long lockBytes() {
        return replicas.active().stream()
                .map(Replica::machine)
                .mapToLong(machine -> machine == null ? 0 : machine.lockBytes())
                .sum();
    }

    /** A batch may hold a bucket's whole state, which needs room beside its locks. Tails only spare others a snapshot. */
    private void dropTails() {
        for (Replica replica : replicas.all()) {
            while (replica.raft().tail().memoryBytes() > 0) {
                replica.raft().tail().halve();
            }
        }
    }
}
