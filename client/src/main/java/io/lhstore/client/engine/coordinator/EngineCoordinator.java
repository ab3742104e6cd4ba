package io.lhstore.client.engine.coordinator;

import com.google.protobuf.ByteString;
import io.lhstore.client.CommitUnknownException;
import io.lhstore.client.ConflictException;
import io.lhstore.client.RefusedException;
import io.lhstore.client.SnapshotTooOldException;
import io.lhstore.client.StoreException;
import io.lhstore.client.UnavailableException;
import io.lhstore.client.engine.Commit;
import io.lhstore.client.engine.Engine;
import io.lhstore.client.engine.Gets;
import io.lhstore.client.engine.NotPendingException;
import io.lhstore.client.engine.Start;
import io.lhstore.client.engine.Turns;
import io.lhstore.client.engine.WriteList;
import io.lhstore.client.engine.calls.Call;
import io.lhstore.client.engine.calls.Calls;
import io.lhstore.client.engine.calls.Chain;
import io.lhstore.client.engine.calls.HostedCalls;
import io.lhstore.client.engine.reads.Spans;
import io.lhstore.protocol.Plants;
import io.lhstore.protocol.request.Coordinator;
import io.lhstore.protocol.request.SweepStep;
import io.lhstore.protocol.wire.Coordinate;
import io.lhstore.protocol.wire.Coordinated;
import io.lhstore.protocol.wire.KeyName;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.Response.Code;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Takes thin clients' steps with an {@link Engine} that runs on a node, and leaves all routing to that node. */
public final class EngineCoordinator implements Coordinator.General {
    private static final int LONGEST_MILLIS = 30_000;

    /** A commit that runs out of time is rolled back, and a large one may need all of its client's timeout. */
    private static final int LONGEST_COMMIT_MILLIS = 600_000;

    /** The objects that a key and its value need here. */
    private static final int KEY_OVERHEAD_BYTES = 112;

    /** A client that has died or is cut off must not keep its place in a queue for long. A live one asks again. */
    private static final int QUEUE_MILLIS = 1000;

    private static final int REVIEW_MILLIS = STALLED_MILLIS / 2;

    private final Engine engine;
    private final HostedCalls calls;
    private final SweepSteps sweepSteps;
    private final long roomBytes;
    private final Chain<Step> steps = new Chain<>();
    private long nextReviewAt;
    private long heldKeys;
    private long heldBytes;

    /** The futures would swallow it, and a node must not go on after one. */
    private @Nullable Throwable bug;

    public EngineCoordinator(long seed, long roomBytes, Consumer<Request> node) {
        this.roomBytes = roomBytes;
        engine = Engine.onNode(seed, node);
        calls = (HostedCalls) engine.calls;
        sweepSteps = new SweepSteps(engine);
    }

    @Override
    public void tick(long nowMillis) {
        engine.tick(nowMillis);
        if (!steps.isEmpty() && nowMillis >= nextReviewAt) {
            nextReviewAt = nowMillis + REVIEW_MILLIS;
            Map<Long, Call> awaited = calls.unansweredSince(nowMillis - STALLED_MILLIS);
            steps.toList().forEach(step -> step.review(awaited));
        }
    }

    @Override
    public void exchange(List<Answer> answers) {
        for (Answer answer : answers) {
            calls.receive(answer.id(), answer.response());
        }
        engine.flush();
        if (bug != null) {
            throw new IllegalStateException("the coordinator failed", bug);
        }
    }

    @Override
    public long heldBytes() {
        return heldBytes;
    }

    @Override
    public long heldKeys() {
        return heldKeys;
    }

    @Override
    public void serve(Request request, Asker asker) {
        Coordinate order = request.getCoordinate();
        Step step = new Step(request, asker);
        if (order.hasCommit()) {
            step.commit(order, Commit::run);
        } else {
            step.await(take(step, order, request.getTimestamp(), deadlineOf(order)));
        }
    }

    @Override
    public void giveUp(Request request, Conflict conflict, Asker asker) {
        new Step(request, asker).commit(request.getCoordinate(), commit -> commit.runAfter(conflict));
    }

    @Override
    public void repeat(Request request, Request.Commit decision, Asker asker) {
        new Step(request, asker).commit(request.getCoordinate(), commit -> commit.runFrom(decision));
    }

    @Override
    public Runnable renew(ByteString primary, long start, ByteString client, long sinceMillis) {
        return engine.renew(primary, start, client, sinceMillis);
    }

    @Override
    public boolean isHot(ByteString key) {
        return calls.isHot(key);
    }

    private long deadlineOf(Coordinate order) {
        int millis = order.getTimeoutMillis();
        int longest = order.hasCommit() ? LONGEST_COMMIT_MILLIS : LONGEST_MILLIS;
        return engine.timers.now() + (millis > 0 ? Math.min(millis, longest) : LONGEST_MILLIS);
    }

    /** A request in its hands, whose memory counts until it has been answered and cleaned up after. */
    @SuppressWarnings("FutureReturnValueIgnored")
    private final class Step extends Chain.Link<Step> {
        final Asker asker;
        final ByteString client;
        private final int keys;
        private final long bytes;
        private final long start;
        private final boolean isCommit;
        final boolean precedesWrites;
        private final long began = engine.timers.now();

        /** The snapshot that it opened, if its client had none. */
        @Nullable
        Start opened;

        /** Its read of keys, once that has begun. */
        @Nullable
        Values values;

        private boolean ended;
        boolean isAbandoned;

        Step(Request request, Asker asker) {
            Coordinate order = request.getCoordinate();
            this.asker = asker;
            client = request.getClient();
            start = request.getTimestamp();
            isCommit = order.hasCommit();
            precedesWrites = order.getRead().getWrittenRowsCount() > 0;
            keys = 1
                    + order.getRead().getKeysCount()
                    + order.getRead().getTurnsCount()
                    + order.getSurvey().getCount()
                    + order.getCommit().getReadsCount()
                    + order.getCommit().getWritesCount();
            bytes = request.getSerializedSize() + (long) KEY_OVERHEAD_BYTES * (keys - 1);
            heldKeys += keys;
            heldBytes += bytes;
            steps.add(this);
        }

        void waits(ByteString key, boolean isForTurn, @Nullable Runnable abandon) {
            asker.waits(new Wait(key, isForTurn, keys, bytes + (values == null ? 0 : values.bytes), abandon));
        }

        /** @param awaited by their transactions' starts, the calls that have long been unanswered */
        void review(Map<Long, Call> awaited) {
            Values read = values;
            if (ended || (read == null && start == 0) || engine.timers.now() - began < STALLED_MILLIS) {
                return;
            }
            ByteString missing = read == null ? null : read.stalledAt();
            Call call = read == null ? awaited.get(start) : null;
            if (read != null && missing != null) {
                waits(missing, false, () -> abandon(read));
            } else if (call != null) {
                waits(call.key(), false, isCommit ? null : () -> calls.fail(call, abandoned()));
            } else {
                asker.proceeds();
            }
        }

        /** The read may be at a preview, and must not begin again when the snapshot comes. */
        private void abandon(Values read) {
            isAbandoned = true;
            read.failed(abandoned());
        }

        void await(CompletableFuture<Response.Builder> result) {
            result.whenComplete((response, failure) -> {
                try {
                    if (opened != null) {
                        opened.close();
                    }
                    asker.answer(failure == null ? response : refusal(failure, Code.RETRY));
                    end();
                } catch (Throwable thrown) {
                    bug = thrown;
                }
            });
        }

        void commit(Coordinate order, Function<Commit, CompletableFuture<Long>> run) {
            Commit commit = commitOf(order, start, deadlineOf(order));
            if (commit == null) {
                asker.answer(refusal(Code.INVALID, "a key comes twice, or the primary is too long for so many writes"));
                end();
                return;
            }
            commit.sendFor(client);
            run.apply(commit).whenComplete((timestamp, failure) -> {
                try {
                    asker.answer(
                            failure == null
                                    ? Response.newBuilder().setTimestamp(timestamp)
                                    : notCommitted(commit, failure));
                    commit.cleanedUp().thenRun(this::end);
                } catch (Throwable thrown) {
                    bug = thrown;
                }
            });
        }

        private void end() {
            ended = true;
            steps.remove(this);
            asker.proceeds();
            heldKeys -= keys;
            heldBytes -= bytes;
        }
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored")
    public void sweep(SweepStep step) {
        sweepSteps.take(step).whenComplete((ended, failure) -> bug = failure != null ? failure : bug);
    }

    private CompletableFuture<Response.Builder> take(Step step, Coordinate order, long start, long deadline) {
        return switch (order.getStepCase()) {
            case READ -> read(step, order, start, deadline);
            case PAGE ->
                atStart(
                        step,
                        start,
                        deadline,
                        timestamp -> new PageSteps(engine, order.getPage(), step.client, timestamp, deadline).take());
            case OUTCOME -> outcome(order.getOutcome(), start, deadline);
            case ASK_ROOM ->
                engine.call(
                                Calls.askingRoom(
                                                Coordinator.keyOf(
                                                        order.getAskRoom().getKey()),
                                                start,
                                                order.getAskRoom().getBytes())
                                        .setClient(step.client),
                                Math.min(deadline, engine.timers.now() + QUEUE_MILLIS))
                        // With no locks to give up, it waits for a node that is full of them.
                        .thenApply(granted -> granted.getCode() == Code.CONFLICT
                                ? refusal(Code.OVERLOADED, granted.getDetail()).setReason(granted.getReason())
                                : Response.newBuilder());
            case RELEASE -> {
                Turns.held(engine, order.getTicket(), keys(order.getRelease().getTurnsList()))
                        .releaseAll();
                yield CompletableFuture.completedFuture(Response.newBuilder());
            }
            case RENEW -> {
                Turns.held(engine, order.getTicket(), keys(order.getRenew().getTurnsList()))
                        .renewAll();
                yield CompletableFuture.completedFuture(Response.newBuilder());
            }
            case SURVEY -> BacklogSum.survey(engine, order.getSurvey(), deadline);
            case COMMIT, NODES, STEP_NOT_SET ->
                CompletableFuture.completedFuture(refusal(Code.UNSUPPORTED, "the node does not know this step"));
        };
    }

    private CompletableFuture<Response.Builder> read(Step step, Coordinate order, long start, long deadline) {
        List<ByteString> keys = keys(order.getRead().getKeysList());
        if (start != 0 || order.getRead().getTurnsCount() == 0) {
            return readAt(step, keys, start, deadline);
        }
        Turns turns = new Turns(engine);
        turns.client = step.client;
        turns.onQueue = key -> step.waits(key, true, () -> turns.abandon(abandoned()));
        for (KeyName name : order.getRead().getTurnsList()) {
            ByteString key = Coordinator.keyOf(name);
            turns.want(key, order.getTicket());
            if (name.getShared()) {
                turns.share(key);
            }
        }
        return turns.acquire(Math.min(deadline, engine.timers.now() + QUEUE_MILLIS), deadline)
                .thenCompose(spare -> {
                    step.asker.proceeds();
                    // A turn that has come at the last moment must not be lost for lack of time to read.
                    return readAt(step, keys, spare, Math.max(deadline, engine.timers.now() + QUEUE_MILLIS));
                })
                .whenComplete((found, failure) -> {
                    if (failure != null) {
                        turns.releaseAll();
                    } else {
                        turns.used();
                    }
                });
    }

    private CompletableFuture<Response.Builder> readAt(Step step, List<ByteString> keys, long start, long deadline) {
        return atStart(step, start, deadline, timestamp -> {
            if (step.isAbandoned) {
                return CompletableFuture.failedFuture(abandoned());
            }
            step.asker.proceeds();
            step.values = new Values(keys, step.client, timestamp, deadline);
            return step.values.read();
        });
    }

    private static StoreException abandoned() {
        return new UnavailableException("the node has ended its wait");
    }

    private CompletableFuture<Response.Builder> atStart(
            Step step, long start, long deadline, LongFunction<CompletableFuture<Response.Builder>> read) {
        if (start != 0) {
            return read.apply(start);
        }
        Start snapshot = new Start(engine);
        step.opened = snapshot;
        if (step.precedesWrites) {
            snapshot.noteWrites();
        }
        snapshot.ask(deadline, true);
        return snapshot.read(read);
    }

    /** Nobody knows a value's size before it has come, so one that finds no room while it waits for the rest is let go. */
    private final class Values extends Gets<Response.Builder> {
        private final Coordinated.Found[] found;
        private int missing;
        private int relays;
        private long progressedAt = engine.timers.now();
        private boolean hasEnded;
        private long bytes;

        Values(List<ByteString> keys, ByteString client, long timestamp, long deadline) {
            super(engine, keys, timestamp, deadline);
            sendFor(client);
            found = new Coordinated.Found[keys.size()];
            missing = keys.size();
        }

        @Override
        protected void ended(@Nullable StoreException failure) {
            hasEnded = true;
            heldBytes -= bytes;
            super.ended(failure);
        }

        /** The first key that is missing, if none has come for a while. */
        @Nullable
        ByteString stalledAt() {
            int first = hasEnded || engine.timers.now() - progressedAt < STALLED_MILLIS
                    ? -1
                    : Arrays.asList(found).indexOf(null);
            return first < 0 ? null : keys.get(first);
        }

        @Override
        protected Response.Builder found() {
            Coordinated.Builder all = Coordinated.newBuilder();
            for (Coordinated.Found one : found) {
                all.addFound(one);
            }
            return Response.newBuilder()
                    .setTimestamp(timestamp)
                    .setRelays(relays)
                    .setCoordinated(all);
        }

        @Override
        protected @Nullable StoreException judge(int index, Response response) {
            progressedAt = engine.timers.now();
            relays = index == 0 ? response.getRelays() : relays;
            int size = response.getValue().size();
            boolean fits = --missing == 0 || Coordinator.mayWait(bytes + size, heldBytes, roomBytes);
            Coordinated.Found.Builder one = Coordinated.Found.newBuilder().setContended(response.getContended());
            if (response.hasValue() && fits) {
                one.setValue(response.getValue());
                bytes += size;
                heldBytes += size;
            } else {
                one.setOmitted(response.hasValue());
            }
            found[index] = one.build();
            return response.getCode() == Code.OK ? null : Engine.failure(response);
        }
    }

    private CompletableFuture<Response.Builder> outcome(Coordinate.Outcome asked, long start, long deadline) {
        return engine.call(
                        Commit.settling(
                                Coordinator.keyOf(asked.getPrimary()),
                                start,
                                asked.getCommitAbove(),
                                asked.getGeneration()),
                        deadline)
                .thenApply(verdict ->
                        refusal(verdict.getCode(), verdict.getDetail()).setTimestamp(verdict.getTimestamp()));
    }

    /** Null if its writes are not fit for a commit. */
    private @Nullable Commit commitOf(Coordinate order, long start, long deadline) {
        int count = order.getCommit().getWritesCount();
        WriteList writes = new WriteList(count);
        List<ByteString> turns = keys(order.getCommit().getReadTurnsList());
        Set<ByteString> distinct = new HashSet<>();
        for (int i = 0; i < count; i++) {
            Coordinate.Write write = order.getCommit().getWrites(i);
            ByteString key = Coordinator.keyOf(write.getKey());
            writes.add(key, write.hasValue() ? write.getValue() : null);
            distinct.add(key);
            if (write.getTurn()) {
                turns.add(key);
            }
        }
        return distinct.size() < count || writes.needsStandIn()
                ? null
                : Commit.shared(engine, start, writes, Turns.held(engine, order.getTicket(), turns), deadline)
                        .limitedTo(order.getCommit().getRowsList())
                        .checking(Spans.readBy(order.getCommit()));
    }

    private static Response.Builder notCommitted(Commit commit, Throwable failure) {
        Response.Builder response = refusal(failure, Code.ROLLED_BACK);
        if (response.getCode() == Code.INVALID) {
            response.getCoordinatedBuilder().setCause(Coordinated.Cause.REFUSED);
        } else if (Engine.cause(failure) instanceof NotPendingException) {
            response.getCoordinatedBuilder().setCause(Coordinated.Cause.HANDLED);
        } else if (response.getCode() == Code.UNDECIDED && commit.stoppedAsTooOld()) {
            response.getCoordinatedBuilder().setCopyTooOld(true);
        }
        // INVALID would say only that this copy did nothing.
        response.setCode(response.getCode() == Code.INVALID ? Code.ROLLED_BACK : response.getCode());
        if (commit.refused() >= 0) {
            response.getCoordinatedBuilder().setRefused(commit.refused());
        }
        ByteString readTurn = commit.readTurn();
        if (readTurn != null) {
            response.getCoordinatedBuilder().setReadTurn(Spans.name(readTurn));
        }
        return response;
    }

    private static Response.Builder refusal(Throwable failure, Code otherwise) {
        if (!(Engine.cause(failure) instanceof StoreException cause)) {
            throw new IllegalStateException(failure);
        }
        if (cause instanceof CommitUnknownException) {
            return refusal(
                            Plants.isOn("shared-commit-unknown-as-abort") ? Code.CONFLICT : Code.UNDECIDED,
                            String.valueOf(cause.getCause()))
                    .setReason(cause.reason().orElse(""));
        }
        Code code = otherwise;
        if (cause instanceof ConflictException) {
            code = Code.CONFLICT;
        } else if (cause instanceof SnapshotTooOldException) {
            code = Code.TOO_OLD;
        } else if (cause instanceof RefusedException) {
            code = Code.INVALID;
        }
        return refusal(code, String.valueOf(cause.getMessage()))
                .setReason(cause.reason().orElse(""));
    }

    private static Response.Builder refusal(Code code, String detail) {
        return Response.newBuilder().setCode(code).setDetail(detail);
    }

    private static List<ByteString> keys(List<KeyName> names) {
        List<ByteString> keys = new ArrayList<>(names.size());
        names.forEach(name -> keys.add(Coordinator.keyOf(name)));
        return keys;
    }
}
