package io.lhstore.core.bucket;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.RowChange;
import io.lhstore.core.replica.chunks.RowChunks;
import io.lhstore.core.runtime.Messages;
import io.lhstore.protocol.Plants;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.wire.Command;
import io.lhstore.protocol.wire.Command.Kind;
import io.lhstore.protocol.wire.CopyPage;
import io.lhstore.protocol.wire.DoubtState;
import io.lhstore.protocol.wire.NoticeList;
import io.lhstore.protocol.wire.ObserverSet;
import io.lhstore.protocol.wire.ParkOrder;
import io.lhstore.protocol.wire.RestoreStep;
import io.lhstore.protocol.wire.ShelfOrder;
import io.lhstore.protocol.wire.UnloadPage;
import java.util.List;
import java.util.Objects;

/** What a bucket's leader decides and every replica applies. In the log, each is a flat {@link Command}. */
public sealed interface BucketCommand {
    /** Some locks come with the leader's Unix time, and the others with 0. */
    record Lock(HeldLock lock, long millis) implements BucketCommand {}

    /** The value of the lock with this number becomes a version. */
    record Commit(long lock, long commit, long excusal) implements BucketCommand {}

    /** Leaves a marker. {@code lock} is 0 if the transaction has none on the key. */
    record Rollback(ByteString key, long start, long lock) implements BucketCommand {}

    /** A rollback at the key of the lock with this number. */
    record Unlock(long start, long lock) implements BucketCommand {}

    /** A version from a backup, in a log of feature level 2. */
    record Load(RowChange.Version version) implements BucketCommand {}

    /** A page of a backup. Its keys had no locks and notify no observer, and its notices become pending. */
    record Fill(long commit, ByteString page, long noticesId) implements BucketCommand {}

    /** A page of an import. Its keys have no locks, and notify observers as any commit does. */
    record Put(long start, long commit, ByteString page, long millis) implements BucketCommand {}

    /** A page of a standby. Its keys had no locks and notify no observer. */
    record Copy(CopyPage page) implements BucketCommand {}

    record Step(RestoreStep step) implements BucketCommand {}

    /** A step that waits for the bucket to be unloaded, if a clearing would take earlier notifications with it. */
    record SparingStep(RestoreStep step) implements BucketCommand {}

    /** See {@link UnloadPage}. */
    record Unload(Range range, boolean clears, boolean ends, long serial, List<RowChange> rows)
            implements BucketCommand {}

    record RaiseFence(long fence) implements BucketCommand {}

    record RaiseHorizon(long horizon) implements BucketCommand {}

    record SetLeaseSpan(long span) implements BucketCommand {}

    record Split() implements BucketCommand {}

    /** These are the observers from here on. */
    record Observe(ObserverSet observers) implements BucketCommand {}

    /** Moves these notifications from memory to the shelf, or to the ledger while that is not in use. */
    record Spill(List<ByteString> notices) implements BucketCommand {}

    /** Notifies a combiner of the queues that have additions, as of that timestamp and version of the definitions. */
    record Queues(String observer, long version, long timestamp, List<ByteString> notices) implements BucketCommand {}

    record Shelve(ShelfOrder order) implements BucketCommand {}

    record Park(ParkOrder order) implements BucketCommand {}

    /** A recovery can't tell whether that run has committed. */
    record UndecidedRun(ByteString notice, long start) implements BucketCommand {}

    /** That sweep is over. */
    record Swept(long job) implements BucketCommand {}

    /** A change of what is in doubt. */
    record Doubts(DoubtState change) implements BucketCommand {}

    /** Any of the others as it was logged, so that the leader applies just what its followers read. */
    record Encoded(Command command) implements BucketCommand {}

    static BucketCommand decode(Command command) {
        return switch (command.getKind()) {
            case LOCK -> new Lock(HeldLock.of(command), command.getMillis());
            case COMMIT -> new Commit(command.getLock(), command.getCommit(), command.getExcusal());
            case ROLLBACK -> new Rollback(command.getKey(), command.getStart(), command.getLock());
            case UNLOCK -> new Unlock(command.getStart(), command.getLock());
            case LOAD ->
                new Load(new RowChange.Version(
                        command.getKey(), command.getStart(), command.getCommit(), command.getValue()));
            case FILL -> new Fill(command.getCommit(), command.getValue(), command.getLock());
            case PUT -> new Put(command.getStart(), command.getCommit(), command.getValue(), command.getMillis());
            case COPY -> new Copy(Messages.parseCopy(CopyPage.parser(), command.getValue()));
            case STEP -> new Step(Messages.parseCopy(RestoreStep.parser(), command.getValue()));
            case SPARING_STEP -> new SparingStep(Messages.parseCopy(RestoreStep.parser(), command.getValue()));
            case UNLOAD -> {
                UnloadPage page = Messages.parseCopy(UnloadPage.parser(), command.getValue());
                yield new Unload(
                        new Range(page.getFirst(), page.getLast()),
                        page.getClears(),
                        page.getEnds(),
                        page.getSerial(),
                        RowChunks.changes(page.getRows()));
            }
            case FENCE -> new RaiseFence(command.getStart());
            case HORIZON -> new RaiseHorizon(command.getStart());
            case LEASE -> new SetLeaseSpan(command.getStart());
            case SPLIT -> new Split();
            case OBSERVE -> new Observe(Messages.parseCopy(ObserverSet.parser(), command.getValue()));
            case SPILL ->
                new Spill(
                        Messages.parse(NoticeList.parser(), command.getValue()).getNoticesList());
            case QUEUES ->
                new Queues(
                        command.getKey().toStringUtf8(),
                        command.getLock(),
                        command.getCommit(),
                        Messages.parseCopy(NoticeList.parser(), command.getValue())
                                .getNoticesList());
            case SHELVE -> new Shelve(Messages.parse(ShelfOrder.parser(), command.getValue()));
            case PARK -> new Park(Messages.parse(ParkOrder.parser(), command.getValue()));
            case UNDECIDED_RUN -> new UndecidedRun(command.getKey(), command.getStart());
            case SWEPT -> new Swept(command.getLock());
            case DOUBTS -> new Doubts(Messages.parseCopy(DoubtState.parser(), command.getValue()));
            case UNRECOGNIZED ->
                throw new IllegalStateException(
                        "this lhstore is too old for a command in its log. Start a newer release on the same data folder");
        };
    }

    default Command encode() {
        return switch (this) {
            case Lock(HeldLock lock, long millis) ->
                lock.toCommand().toBuilder().setMillis(millis).build();
            case Encoded(Command command) -> command;
            case Commit(long lock, long commit, long excusal) ->
                of(Kind.COMMIT)
                        .setLock(lock)
                        .setCommit(commit)
                        .setExcusal(excusal)
                        .build();
            case Rollback(ByteString key, long start, long lock) ->
                of(Kind.ROLLBACK).setKey(key).setStart(start).setLock(lock).build();
            case Unlock(long start, long lock) ->
                of(Kind.UNLOCK).setStart(start).setLock(lock).build();
            case Load(RowChange.Version version) ->
                of(Kind.LOAD)
                        .setKey(version.key())
                        .setStart(version.start())
                        .setCommit(version.commit())
                        .setValue(Objects.requireNonNull(version.value()))
                        .build();
            case Fill(long commit, ByteString page, long noticesId) ->
                of(Kind.FILL)
                        .setCommit(commit)
                        .setValue(page)
                        .setLock(noticesId)
                        .setStart(Plants.isOn("restore-hash-as-timestamp") ? noticesId : 0)
                        .build();
            case Put(long start, long commit, ByteString page, long millis) ->
                of(Kind.PUT)
                        .setStart(start)
                        .setCommit(commit)
                        .setValue(page)
                        .setMillis(millis)
                        .build();
            case Copy(CopyPage page) ->
                of(Kind.COPY).setValue(page.toByteString()).build();
            case Step(RestoreStep step) ->
                of(Kind.STEP).setValue(step.toByteString()).build();
            case SparingStep(RestoreStep step) ->
                of(Kind.SPARING_STEP).setValue(step.toByteString()).build();
            case Unload(Range range, boolean clears, boolean ends, long serial, List<RowChange> rows) ->
                of(Kind.UNLOAD)
                        .setValue(UnloadPage.newBuilder()
                                .setFirst(range.first())
                                .setLast(range.last())
                                .setClears(clears)
                                .setEnds(ends)
                                .setSerial(serial)
                                .setRows(RowChunks.of(rows))
                                .build()
                                .toByteString())
                        .build();
            case RaiseFence(long fence) -> of(Kind.FENCE).setStart(fence).build();
            case RaiseHorizon(long horizon) ->
                of(Kind.HORIZON).setStart(horizon).build();
            case SetLeaseSpan(long span) -> of(Kind.LEASE).setStart(span).build();
            case Swept(long job) -> of(Kind.SWEPT).setLock(job).build();
            case Doubts(DoubtState change) ->
                of(Kind.DOUBTS).setValue(change.toByteString()).build();
            case Split() -> of(Kind.SPLIT).build();
            case Observe(ObserverSet observers) ->
                of(Kind.OBSERVE).setValue(observers.toByteString()).build();
            case Spill(List<ByteString> notices) ->
                of(Kind.SPILL).setValue(list(notices)).build();
            case Park(ParkOrder order) ->
                of(Kind.PARK).setValue(order.toByteString()).build();
            case UndecidedRun(ByteString notice, long start) ->
                of(Kind.UNDECIDED_RUN).setKey(notice).setStart(start).build();
            case Shelve(ShelfOrder order) ->
                of(Kind.SHELVE).setValue(order.toByteString()).build();
            case Queues(String observer, long version, long timestamp, List<ByteString> notices) ->
                of(Kind.QUEUES)
                        .setKey(ByteString.copyFromUtf8(observer))
                        .setLock(version)
                        .setCommit(timestamp)
                        .setValue(list(notices))
                        .build();
        };
    }

    private static ByteString list(List<ByteString> notices) {
        return NoticeList.newBuilder().addAllNotices(notices).build().toByteString();
    }

    private static Command.Builder of(Kind kind) {
        return Command.newBuilder().setKind(kind);
    }
}
