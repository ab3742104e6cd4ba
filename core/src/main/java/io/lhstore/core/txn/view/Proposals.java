package io.lhstore.core.txn.view;

import io.lhstore.core.bucket.BucketCommand;
import io.lhstore.core.replica.Tenure;
import io.lhstore.core.runtime.Call;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.Limits;
import io.lhstore.protocol.wire.Command;
import io.lhstore.protocol.wire.Commands;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gathers a bucket's commands into log entries. A batch that somebody waits for is proposed in this pass of the loop.
 * Any other, such as secondary commits, rides with the next one or goes with the next heartbeat.
 */
public final class Proposals {
    private static final Commands.Builder SPENT = Commands.newBuilder();

    private final Tenure tenure;
    private final Consumer<Cell> onApplied;
    private final Consumer<Cell> onWritten;
    private final long batchBytes;
    private @Nullable Batch open;
    private boolean hurried;
    private long unappliedBytes;
    private long opened;
    private long written;

    Proposals(Tenure tenure, Consumer<Cell> onApplied, Consumer<Cell> onWritten) {
        this.onApplied = onApplied;
        this.tenure = tenure;
        this.onWritten = onWritten;
        batchBytes = tenure.context().settings.get(Setting.BATCH_BYTES);
    }

    public Batch add(BucketCommand decided, @Nullable Cell cell) {
        Command command = decided.encode();
        if (open != null && open.bytes >= batchBytes) {
            flush(true);
        }
        if (open == null) {
            open = new Batch(++opened);
        }
        open.commands.addCommands(command);
        open.bytes += command.getSerializedSize();
        unappliedBytes += command.getSerializedSize();
        if (cell != null) {
            open.cells.add(cell);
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
            tenure.proposeUnhurried(batch.commands.build().toByteString(), () -> applied(batch));
            if (hurried || batch.bytes >= Limits.WORTH_SENDING_BYTES || !batch.untilApplied.isEmpty()) {
                tenure.hurry();
            }
            hurried = false;
            open = null;
            // Cells keep their last batch, and must not keep its values or each other.
            batch.commands = SPENT;
        }
    }

    private void applied(Batch batch) {
        batch.applied = true;
        unappliedBytes -= batch.bytes;
        tenure.afterWritten(() -> {
            batch.written = true;
            written = batch.number;
            batch.cells.forEach(onWritten);
            batch.cells = List.of();
            batch.untilWritten.release();
        });
        batch.cells.forEach(onApplied);
        batch.untilApplied.release();
    }
}
