package io.lhstore.core.txn;

import io.lhstore.core.replica.Tenure;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.wire.Command;
import io.lhstore.protocol.wire.Commands;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gathers a bucket's commands into log entries. A batch that somebody waits for is proposed in this pass of the loop.
 * Any other, such as secondary commits, rides with the next one or goes at the next tick.
 */
final class Proposals {
    private static final Commands.Builder SPENT = Commands.newBuilder();

    private final Tenure tenure;
    private final Consumer<Cell> onWritten;
    private final long batchBytes;
    private @Nullable Batch open;
    private long unappliedBytes;

    Proposals(Tenure tenure, Consumer<Cell> onWritten) {
        this.tenure = tenure;
        this.onWritten = onWritten;
        batchBytes = tenure.context().settings.get(Setting.BATCH_BYTES);
    }

    Batch add(Command command, @Nullable Cell cell) {
        if (open != null && open.bytes >= batchBytes) {
            flush(true);
        }
        if (open == null) {
            open = new Batch();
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

    void afterApplied(Batch batch, Runnable action) {
        if (batch.applied) {
            action.run();
        } else {
            batch.waiters.add(action);
            tenure.wake();
        }
    }

    long unappliedBytes() {
        return unappliedBytes;
    }

    void flush(boolean all) {
        Batch batch = open;
        if (batch != null && (all || !batch.waiters.isEmpty())) {
            open = null;
            tenure.propose(batch.commands.build().toByteString(), () -> applied(batch));
            // Cells keep their last batch, and must not keep its values or each other.
            batch.commands = SPENT;
        }
    }

    private void applied(Batch batch) {
        batch.applied = true;
        unappliedBytes -= batch.bytes;
        tenure.afterWritten(() -> {
            batch.written = true;
            batch.cells.forEach(onWritten);
            batch.cells = List.of();
        });
        batch.waiters.forEach(Runnable::run);
        batch.waiters = List.of();
    }
}
