package io.lhstore.core.txn.view;

import com.google.protobuf.ByteString;
import io.lhstore.core.bucket.Bucket;
import io.lhstore.core.bucket.BucketCommand;
import io.lhstore.core.bucket.EntryReader;
import io.lhstore.core.bucket.EntryWriter;
import io.lhstore.core.replica.Tenure;
import io.lhstore.core.runtime.Call;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.Limits;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gathers a bucket's commands into log entries. A batch that somebody waits for is proposed in this pass of the loop.
 * Any other, such as secondary commits, rides with the next one or goes with the next heartbeat.
 */
public final class Proposals {
    private static final EntryWriter SPENT = new EntryWriter();

    private final Bucket bucket;
    private final Tenure tenure;
    private final Consumer<Cell> onDecoded;
    private final Consumer<Cell> onWritten;
    private final long batchBytes;
    private Consumer<Batch> onApplied = _ -> {};
    private @Nullable Batch open;
    private Batch newest = Batch.PAST;
    private boolean hurried;
    private long unappliedBytes;
    private long opened;
    private long written;

    /** @param onDecoded told of the cells of a large entry, which the bucket has applied from the log's bytes */
    Proposals(Bucket bucket, Tenure tenure, Consumer<Cell> onDecoded, Consumer<Cell> onWritten) {
        this.bucket = bucket;
        this.onDecoded = onDecoded;
        this.tenure = tenure;
        this.onWritten = onWritten;
        batchBytes = tenure.context().settings.get(Setting.BATCH_BYTES);
    }

    public void onApplied(Consumer<Batch> listener) {
        onApplied = listener;
    }

    public Batch add(BucketCommand decided, @Nullable Cell cell) {

        if (open != null && open.bytes >= batchBytes) {
            flush(true);
        }
        if (open == null) {
            open = new Batch(++opened);
            newest = open;
        }
        int bytes = open.commands.add(decided);
        open.bytes += bytes;
        unappliedBytes += bytes;
        if (cell != null) {
            (decided instanceof BucketCommand.Lock ? open.locked : open.concluded).add(cell);
            cell.lastBatch = open;
        }
        return open;
    }

    /** Has the open batch proposed in this pass of the loop, although no call waits for it. */
    public void hurry() {
        hurried = true;
        tenure.wake();
    }

    public void afterApplied(Batch batch, Call call, Runnable action) {
        if (batch.applied) {
            action.run();
        } else {
            batch.untilApplied.add(call, action);
            if (batch.commands == SPENT) {
                tenure.hurry();
            }
            tenure.wake();
        }
    }

    /** Runs the action once all that was added so far is applied. */
    public void afterAllApplied(Call call, Runnable action) {
        afterApplied(newest, call, action);
    }

    /** Runs the action once the rows show the batch. */
    public void afterWritten(Batch batch, Call call, Runnable action) {
        afterApplied(batch, call, () -> {
            if (batch.written) {
                action.run();
            } else {
                batch.untilWritten.add(call, action);
                tenure.context().rows.writeSoon();
            }
        });
    }

    /** The rows show the batches up to this number. */
    long written() {
        return written;
    }

    public long unappliedBytes() {
        return unappliedBytes;
    }

    public void flush(boolean all) {
        Batch batch = open;
        if (batch != null && (all || hurried || !batch.untilApplied.isEmpty())) {
            propose(batch);
            if (hurried || batch.bytes >= Limits.WORTH_SENDING_BYTES || !batch.untilApplied.isEmpty()) {
                tenure.hurry();
            }
            hurried = false;
            open = null;
            // Cells keep their last batch, and must not keep its values or each other.
            batch.commands = SPENT;
        }
    }

    /** The commands of a large entry are not kept beside its bytes. */
    private void propose(Batch batch) {
        List<BucketCommand> commands = batch.commands.commands();
        ByteString entry = batch.commands.encode();
        boolean isLarge = entry.size() >= EntryReader.LARGE_BYTES;
        tenure.proposeUnhurried(
                entry, isLarge ? null : replica -> bucket.apply(commands, replica), () -> applied(batch, isLarge));
    }

    private void applied(Batch batch, boolean wasDecoded) {
        batch.applied = true;
        unappliedBytes -= batch.bytes;
        tenure.afterWritten(() -> {
            batch.written = true;
            written = batch.number;
            batch.concluded.forEach(onWritten);
            batch.concluded = List.of();
            batch.untilWritten.release();
        });
        if (wasDecoded) {
            batch.locked.forEach(onDecoded);
        }
        batch.locked = List.of();
        onApplied.accept(batch);
        batch.untilApplied.release();
    }
}
