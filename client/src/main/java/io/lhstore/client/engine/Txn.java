package io.lhstore.client.engine;

import com.google.protobuf.ByteString;
import io.lhstore.client.ConflictException;
import io.lhstore.client.SnapshotTooOldException;
import io.lhstore.client.StoreException;
import io.lhstore.client.engine.calls.Batch;
import io.lhstore.client.engine.calls.BusyNodes;
import io.lhstore.client.engine.calls.Calls;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Lh;
import io.lhstore.protocol.wire.Coordinated;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot, or one attempt at a transaction. It takes its start at its first call, and holds the safe point back from
 * then until it commits or closes. Reads see the snapshot alone, without the caller's {@link Writes}.
 */
public final class Txn {
    private final Engine engine;
    /** Present if the caller will run its function again after a conflict. */
    private final @Nullable Attempts attempts;

    /** Absent for a rerun, which has waited already, and may hold turns that others wait for. */
    private final BusyNodes.@Nullable Ticket ticket;

    private final Turns turns;
    /** Keys that it read while others were queueing to write them. */
    private final Set<ByteString> contended = new LinkedHashSet<>();

    private @Nullable CompletableFuture<Long> start;
    private @Nullable CompletableFuture<Long> preview;
    private @Nullable Commit commit;
    /** The keys of its first read, if a node took that. */
    private List<ByteString> delegated = List.of();

    private Set<ByteString> written = Set.of();
    private long generation;
    private boolean committing;
    private boolean closed;
    /** It met a conflict or outlived its snapshot, so it did not and will not commit. */
    private boolean beaten;

    public Txn(Engine engine, @Nullable Attempts attempts, BusyNodes.@Nullable Ticket ticket) {
        this.ticket = ticket;
        this.engine = engine;
        this.attempts = attempts;
        this.turns = attempts == null ? new Turns(engine) : attempts.turns;
    }

    public CompletableFuture<Long> start() {
        return start(List.of(), engine.deadline());
    }

    /** The timestamp is taken only once the nodes of the first keys have room. */
    private CompletableFuture<Long> start(Collection<ByteString> firstKeys, long deadline) {
        if (start == null) {
            CompletableFuture<Void> room = attempts == null
                    ? room(firstKeys, deadline)
                    : attempts.admit(deadline).thenCompose(admitted -> room(firstKeys, deadline));
            CompletableFuture<Long> timestamp = room.thenCompose(ready -> engine.oracle.timestamp(preview, deadline));
            start = timestamp.thenApply(this::hold);
        }
        return start;
    }

    private CompletableFuture<Void> room(Collection<ByteString> keys, long deadline) {
        return ticket == null ? CompletableFuture.completedFuture(null) : ticket.pass(keys, deadline);
    }

    /** Without a start, it is the start that waits. */
    private CompletableFuture<Void> roomAfterStart(Collection<ByteString> keys, long deadline) {
        return start == null ? CompletableFuture.completedFuture(null) : room(keys, deadline);
    }

    /** Like {@link #start}, for a transaction that is about to read. */
    CompletableFuture<Long> startToRead(List<ByteString> keys, long deadline) {
        if (start == null) {
            preview = new CompletableFuture<>();
        }
        return start(keys, deadline);
    }

    public void startAt(long timestamp) {
        start = CompletableFuture.completedFuture(hold(timestamp));
    }

    /** Those that its prewrites show. */
    public Turns turns() {
        return turns;
    }

    /** The one in which it got its start. It can read nothing in a later one. */
    public long generation() {
        return generation;
    }

    private long hold(long timestamp) {
        generation = engine.calls.cluster();
        if (attempts != null && ticket != null) {
            attempts.run();
        }
        if (!closed) {
            engine.oracle.hold(this, timestamp);
        }
        return timestamp;
    }

    /** The values of these encoded keys, in the same order. */
    public CompletableFuture<List<Optional<ByteString>>> get(List<ByteString> keys) {
        long deadline = engine.deadline();
        if (start == null && attempts != null && engine.delegation.takesFirstRead(keys)) {
            return startThroughNode(attempts, keys, deadline);
        }
        return read(keys, deadline, timestamp -> get(keys, timestamp, deadline));
    }

    private CompletableFuture<List<Optional<ByteString>>> startThroughNode(
            Attempts attempts, List<ByteString> keys, long deadline) {
        CompletableFuture<Response> answer = attempts.admit(deadline)
                .thenCompose(admitted -> room(keys, deadline))
                .thenCompose(ready -> engine.delegation.firstRead(keys, deadline));
        start = answer.thenCompose(response -> response.getCode() == Response.Code.OK
                        ? CompletableFuture.completedFuture(response.getTimestamp())
                        : engine.oracle.timestamp(deadline))
                .thenApply(this::hold);
        return start.thenCompose(timestamp -> {
            List<Optional<ByteString>> values = new ArrayList<>(keys.size());
            for (Coordinated.Found found : answer.join().getCoordinated().getFoundList()) {
                if (found.getOmitted()) {
                    break;
                }
                if (found.getContended()) {
                    contended.add(keys.get(values.size()));
                }
                values.add(found.hasValue() ? Optional.of(found.getValue()) : Optional.empty());
            }
            if (values.size() < keys.size()) {
                return get(keys, timestamp, deadline);
            }
            delegated = keys;
            return CompletableFuture.completedFuture(values);
        });
    }

    private CompletableFuture<List<Optional<ByteString>>> get(List<ByteString> keys, long timestamp, long deadline) {
        List<Optional<ByteString>> values = new ArrayList<>(Collections.nCopies(keys.size(), Optional.empty()));
        Batch.Judge judge = (index, response) -> {
            if (response.hasValue()) {
                values.set(index, Optional.of(response.getValue()));
            }
            if (response.getContended() && attempts != null) {
                contended.add(keys.get(index));
            }
            return readFailure(response);
        };
        return getEach(engine, keys, timestamp, deadline, judge).thenApply(done -> values);
    }

    public static CompletableFuture<Void> getEach(
            Engine engine, List<ByteString> keys, long timestamp, long deadline, Batch.Judge judge) {
        IntFunction<Request.Builder> requests =
                i -> Calls.request(keys.get(i), timestamp).setGet(Request.Get.getDefaultInstance());
        return Batch.run(engine.calls, keys.size(), deadline, requests, judge);
    }

    /** One page of the keys that start with {@code prefix}. {@code from} holds at least a position. */
    public CompletableFuture<Page> scan(ByteString prefix, ByteString from, int limit) {
        long deadline = engine.deadline();
        Request.Scan.Builder scan = Request.Scan.newBuilder().setPrefix(prefix).setLimit(limit);
        return read(
                        List.of(from),
                        deadline,
                        timestamp -> engine.call(Calls.request(from, timestamp).setScan(scan), deadline))
                .thenApply(response -> {
                    StoreException failure = readFailure(response);
                    if (failure != null) {
                        throw failure;
                    }
                    return new Page(response.getEntriesList(), response.getResume());
                });
    }

    /** A rerunnable transaction is admitted as a whole. Any other read waits for a place of its own. */
    private <T> CompletableFuture<T> read(
            List<ByteString> keys, long deadline, Function<Long, CompletableFuture<T>> atStart) {
        if (attempts != null) {
            return readWithRoom(keys, deadline, atStart);
        }
        return engine.readAdmission
                .enter(deadline)
                .thenCompose(admitted -> readWithRoom(keys, deadline, atStart)
                        .whenComplete((result, failure) -> engine.readAdmission.leave()));
    }

    private <T> CompletableFuture<T> readWithRoom(
            List<ByteString> keys, long deadline, Function<Long, CompletableFuture<T>> atStart) {
        return roomAfterStart(keys, deadline).thenCompose(ready -> readAtStart(keys, deadline, atStart));
    }

    /** Reads at the preview while the oracle confirms it. Nothing is seen of that unless it does become the start. */
    public <T> CompletableFuture<T> readAtStart(
            List<ByteString> keys, long deadline, Function<Long, CompletableFuture<T>> atStart) {
        CompletableFuture<Long> confirmed = startToRead(keys, deadline);
        CompletableFuture<Long> guess = preview;
        if (guess == null || confirmed.isDone()) {
            return confirmed.thenCompose(atStart);
        }
        CompletableFuture<T> early = guess.thenCompose(atStart);
        return confirmed.thenCompose(
                timestamp -> timestamp.equals(guess.getNow(0L)) ? early : atStart.apply(timestamp));
    }

    private @Nullable StoreException readFailure(Response response) {
        if (response.getCode() == Response.Code.TOO_OLD) {
            noteTooOld();
        }
        return response.getCode() == Response.Code.OK ? null : Engine.failure(response);
    }

    /** A read at its start was refused as too old. */
    public void noteTooOld() {
        beaten |= !committing;
    }

    /** For a refusal as too old that may be about another timestamp, which no rerun would mend. */
    public CompletableFuture<Void> noteIfTooOld() {
        return engine.timestamp().thenCompose(fresh -> start()).thenAccept(timestamp -> {
            if (!engine.oracle.canKeep(timestamp)) {
                noteTooOld();
            }
        });
    }

    /** Gives the commit timestamp; with no writes, the start. Success closes it. */
    public CompletableFuture<Long> commit(Writes writes) {
        return commit(writes, commit -> commit.isShared() ? commit.handOver() : commit.run());
    }

    /** Whether its commit went to a node, and so may take effect however late until its outcome is known. */
    public boolean wasHandedOver() {
        return commit != null && commit.isShared();
    }

    /** For {@link Engine#outcome}, once a commit has sent its prewrites. */
    public Optional<String> handle() {
        return Optional.ofNullable(commit).map(sent -> sent.handle().text());
    }

    public CompletableFuture<Long> commit(Writes writes, Function<Commit, CompletableFuture<Long>> steps) {
        if (closed || committing) {
            throw new IllegalStateException("the transaction has ended");
        }
        committing = true;
        beaten = false;
        long deadline = engine.deadline();
        Set<ByteString> keys = writes.view().keySet();
        written = keys;
        if (attempts != null) {
            attempts.ran(deadline);
        }
        return roomAfterStart(keys, deadline)
                .thenCompose(ready -> start(keys, deadline))
                .thenCompose(timestamp -> writes.view().isEmpty()
                        ? CompletableFuture.completedFuture(timestamp)
                        : write(timestamp, writes, deadline, steps))
                .whenComplete((timestamp, failure) -> ended(failure == null ? null : Engine.cause(failure)));
    }

    private CompletableFuture<Long> write(
            long timestamp, Writes writes, long deadline, Function<Commit, CompletableFuture<Long>> steps) {
        turns.keepOnly(writes);
        ByteString doomed = null;
        if (attempts != null && engine.options.turns()) {
            for (ByteString key : contended) {
                if (writes.view().containsKey(key) && turns.want(key, timestamp)) {
                    doomed = key;
                }
            }
        }
        if (doomed != null) {
            return CompletableFuture.failedFuture(Commit.conflictOn(doomed));
        }
        var arranged = contended.isEmpty() ? Delegation.arrange(writes, delegated) : null;
        Commit made = arranged == null
                ? Commit.of(engine, timestamp, writes, turns, deadline)
                : Commit.shared(engine, timestamp, arranged, turns, deadline);
        commit = made;
        // Others wait for the holder of a turn, which so keeps them apart already.
        return turns.ticketFor(made.handle().primary()) != 0
                ? steps.apply(made)
                : engine.largeCommits.run(made, writes, bucketOf(made), deadline, () -> steps.apply(made));
    }

    private int bucketOf(Commit made) {
        return Lh.address(
                Keys.hash(made.handle().primary()), Math.max(1, engine.layout().buckets()));
    }

    private void ended(@Nullable Throwable failure) {
        beaten = isDefeat(failure);
        engine.tally.conflicts += failure instanceof ConflictException ? 1 : 0;
        if (beaten && attempts != null) {
            endAttempt();
        } else {
            close();
        }
    }

    private static boolean isDefeat(@Nullable Throwable failure) {
        return failure instanceof ConflictException || failure instanceof SnapshotTooOldException;
    }

    /**
     * Follows any failure of a transaction from {@link Engine#beginRerunnable}. Gives the next attempt once it may
     * run, or closes this one and fails: only an attempt that surely did not commit is ever rerun.
     */
    public CompletableFuture<Txn> rerun(Throwable thrown) {
        Throwable failure = Engine.cause(thrown);
        if (attempts == null || start == null || !beaten || !isDefeat(failure)) {
            close();
            return CompletableFuture.failedFuture(failure);
        }
        endAttempt();
        boolean skippedPrewrites = committing && commit == null;
        ByteString key = commit == null ? null : commit.contendedKey();
        boolean newTurn = skippedPrewrites || (key != null && engine.options.turns() && turns.want(key, start.join()));
        if (engine.options.turns() && failure instanceof ConflictException && attempts.isCostly()) {
            newTurn |= turns.wantAll(written, start.join());
        }
        return attempts.next(newTurn, failure);
    }

    private void endAttempt() {
        if (!closed) {
            closed = true;
            engine.oracle.release(this);
            turns.releaseAll();
        }
    }

    /** Ends it without committing. Nothing has been sent that would need undoing. */
    public void close() {
        endAttempt();
        if (attempts != null) {
            attempts.end();
        }
    }
}
