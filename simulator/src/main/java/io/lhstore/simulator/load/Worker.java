package io.lhstore.simulator.load;

import io.lhstore.client.CommitUnknownException;
import io.lhstore.client.ConflictException;
import io.lhstore.client.RefusedException;
import io.lhstore.client.SnapshotTooOldException;
import io.lhstore.client.UnavailableException;
import io.lhstore.client.engine.CommitStage;
import io.lhstore.client.engine.Engine;
import io.lhstore.protocol.table.Doubts;
import io.lhstore.simulator.cluster.Client;
import io.lhstore.simulator.load.Programs.Program;
import io.lhstore.simulator.world.World;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A client's application: it runs programs as transactions, and knows which errors it may be given. */
public final class Worker {
    private static final int MOST_AT_ONCE = 6;
    private static final int MOST_REMEMBERED = 4;

    public final Client client;

    private final World world;
    private final boolean mayBeUnavailable;
    private final List<Recorded> open = new ArrayList<>();

    /** Some that it has tried to commit, oldest first. */
    private final Deque<Recorded> ended = new ArrayDeque<>();

    private int running;

    public Worker(Client client, boolean mayBeUnavailable) {
        this.client = client;
        this.world = client.world;
        this.mayBeUnavailable = mayBeUnavailable;
    }

    /** Runs the job on the client's thread, and then tells {@code next} whether it succeeded. */
    public void launch(Supplier<CompletableFuture<?>> job, Consumer<Boolean> next) {
        running++;
        client.submit(() -> {
            var _ = job.get().whenComplete((result, failure) -> {
                running--;
                // Outside the future, which would swallow what is thrown.
                world.after(0, () -> {
                    if (failure != null) {
                        judge(Engine.cause(failure));
                    }
                    next.accept(failure == null);
                });
            });
        });
    }

    private void judge(Throwable failure) {
        boolean expected = switch (failure) {
            case ConflictException _, SnapshotTooOldException _ -> true;
            case CommitUnknownException unknown ->
                mayBeUnavailable || unknown.getCause() instanceof SnapshotTooOldException;
            case UnavailableException _ -> mayBeUnavailable || client.isStranded();
            case RefusedException refusal -> mayBeUnavailable && isInDoubt(refusal);
            default -> false;
        };
        if (!expected) {
            throw new AssertionError(client.name() + " got " + failure, failure);
        }
        world.count("client " + failure.getClass().getSimpleName(), 1);
    }

    /** {@link LossCheck} judges which keys are. */
    static boolean isInDoubt(Throwable failure) {
        return Engine.cause(failure) instanceof RefusedException refusal
                && refusal.reason().equals(Optional.of(Doubts.REASON));
    }

    boolean hasRoom() {
        return running < MOST_AT_ONCE;
    }

    public boolean isBusy() {
        return running > 0 && !client.loop.hasEnded();
    }

    public CompletableFuture<Long> transact(Program program, boolean rerunnable) {
        return attempt(program, Recorded.begin(client, rerunnable));
    }

    private CompletableFuture<Long> attempt(Program program, Recorded txn) {
        open.add(txn);
        return program.run(client, txn)
                .thenCompose(done -> txn.commit())
                .whenComplete((timestamp, failure) -> end(txn))
                .exceptionallyCompose(failure -> Engine.cause(failure) instanceof CommitUnknownException
                        ? settle(txn).thenCompose(settled -> CompletableFuture.failedFuture(failure))
                        : txn.rerun(failure).thenCompose(next -> attempt(program, next)));
    }

    private void end(Recorded txn) {
        open.remove(txn);
        if (txn.hasHandle() && ended.size() < MOST_REMEMBERED) {
            ended.add(txn);
        }
    }

    /** Asks again for an outcome that clean-up has passed, as after a long partition. The history has the first answer. */
    Optional<CompletableFuture<?>> recall(long safePoint) {
        return Optional.ofNullable(ended.peek())
                .filter(txn -> txn.start().join() < safePoint)
                .map(_ -> ended.remove().settle(client).thenRun(() -> world.count("old outcomes told", 1)));
    }

    CompletableFuture<?> readAt(long timestamp, Program program) {
        return Recorded.at(client, timestamp)
                .thenCompose(
                        snapshot -> program.run(client, snapshot).whenComplete((read, failure) -> snapshot.close()));
    }

    /** Leaves its locks to whoever finds them. */
    public CompletableFuture<?> abandon(Program program, CommitStage stage) {
        Recorded txn = Recorded.begin(client, false);
        return program.run(client, txn)
                .thenCompose(done -> txn.dieAt(stage))
                .thenRun(() -> world.count("client died at " + stage, 1))
                .whenComplete((died, failure) -> txn.close());
    }

    /** Learns the outcome of another process's commit, or of its own. */
    CompletableFuture<?> settle(Recorded txn) {
        return txn.settle(client)
                .thenAccept(outcome -> world.count("client settled as committed " + outcome.committed(), 1));
    }

    /** Ends the process at once. Returns the commits that it had under way. */
    List<Recorded> kill() {
        client.loop.end();
        open.forEach(Recorded::close);
        return open.stream().filter(Recorded::hasHandle).toList();
    }
}
