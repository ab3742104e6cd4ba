package io.lhstore.core.routing;

import com.google.protobuf.ByteString;
import io.lhstore.core.admission.Admission;
import io.lhstore.core.replica.Replica;
import io.lhstore.core.routing.RoutedCall.Source;
import io.lhstore.core.runtime.Context;
import io.lhstore.core.runtime.Step;
import io.lhstore.core.runtime.StepReader;
import io.lhstore.core.settings.Counter;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.request.Coordinator.Answer;
import io.lhstore.protocol.table.FeatureLevel;
import io.lhstore.protocol.table.Loops;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Takes {@link Step}s straight to their leaders, here or one hop away. It knows only the case in which all goes well. A step
 * that meets anything else, or takes long, becomes the call that the {@link Router} would have had by then.
 */
final class StepRouter implements Step.Door, StepReader.Listener {
    private final Context context;
    private final Router router;
    private final Directory directory;
    private final Forwards forwards;
    private final Admission admission;
    private final LongConsumer timestamps;
    private final long patienceMillis;

    /** This node's own that have gone to others, by id, oldest first. */
    private final Long2ObjectLinkedOpenHashMap<Step> away = new Long2ObjectLinkedOpenHashMap<>();

    private final Queue<Step> handedBack = new ArrayDeque<>();

    /** Whose records are being read. */
    private int peer;

    /** @param timestamps is told of those that peers send */
    StepRouter(
            Context context,
            Router router,
            Directory directory,
            Forwards forwards,
            Admission admission,
            LongConsumer timestamps) {
        this.context = context;
        this.router = router;
        this.directory = directory;
        this.forwards = forwards;
        this.admission = admission;
        this.timestamps = timestamps;
        patienceMillis = context.settings.get(Setting.HEARTBEAT_MILLIS);
    }

    /** Returns false if the router has to see to it. */
    boolean fromClient(long connection, Request request) {
        Step step = Step.of(request);
        if (step == null || Screening.refusal(request, Source.CLIENT, context) != null) {
            return false;
        }
        step.peer = connection;
        step.since = context.now();
        return serveAt(directory.ownerOf(Keys.position(step.key)), step);
    }

    /** The step must be valid, and have its sender. */
    void send(Step step, boolean mayLinger) {
        step.id = step.kind == Step.Kind.FINISH ? 0 : forwards.newId();
        step.since = context.now();
        int bucket = directory.ownerOf(Keys.position(step.key));
        int leader = directory.plainWayTo(bucket);
        if (leader == 0 || leader == context.self() || context.layout.featureLevel() < FeatureLevel.STEPS) {
            if (!serveAt(bucket, step)) {
                router.accept(callOf(step));
            }
            return;
        }
        if (step.id != 0) {
            step.peer = leader;
            step.mark = context.layout.version();
            away.put(step.id, step);
        }
        context.outbox.send(leader, step, mayLinger);
    }

    void fromPeer(int node, ByteString records) {
        peer = node;
        try {
            StepReader.read(records, this);
        } catch (StepReader.MalformedException e) {
            // What they stood for counts as lost, as any frame may be.
            LoggerFactory.getLogger(StepRouter.class)
                    .warn("dropped malformed steps from {}: {}", Loops.name(node, context.layout), e.getMessage());
        }
    }

    @Override
    public void asked(Step step) {
        timestamps.accept(step.timestamp);
        step.peer = peer;
        step.since = context.now();
        if (!serveAt(directory.ownerOf(Keys.position(step.key)), step)) {
            router.accept(callOf(step));
        }
    }

    private boolean serveAt(int bucket, Step step) {
        Replica replica = directory.leading(bucket, Keys.position(step.key));
        if (replica == null || context.tables.refusal(step.key, step.timestamp) != null || !admission.enter(step)) {
            return false;
        } else if (replica.serve(step, this)) {
            return true;
        }
        admission.leave(step, false);
        return false;
    }

    @Override
    public void answered(Step step) {
        admission.leave(step, true);
        context.count(Counter.SHORT_STEPS);
        if (step.id == 0) {
            return;
        } else if (step.sender != null && !context.slowCalls.isSlow(step.since)) {
            step.sender.answered(step);
        } else if (step.sender != null || step.request != null || !context.outbox.answer((int) step.peer, step)) {
            callOf(step).send(step.toAnswer());
        }
    }

    @Override
    public void handedBack(Step step) {
        admission.leave(step, false);
        handedBack.add(step);
    }

    @Override
    public void found(long id, @Nullable ByteString value) {
        Step step = takeBack(id, Step.Kind.GET);
        step.value = value;
        deliver(step);
    }

    @Override
    public void locked(long id, long readMark, long excusal, boolean mayLinger) {
        timestamps.accept(readMark);
        Step step = takeBack(id, Step.Kind.LOCK);
        step.readMark = readMark;
        step.excusal = excusal;
        step.mayLinger = mayLinger;
        deliver(step);
    }

    @Override
    public void decided(long id, long commit) {
        timestamps.accept(commit);
        Step step = takeBack(id, Step.Kind.DECIDE);
        step.commit = commit;
        deliver(step);
    }

    /** If it has become a call, or has had its answer, gives one that has no sender. */
    private Step takeBack(long id, Step.Kind kind) {
        Step step = away.remove(id);
        if (step != null && step.kind != kind) {
            Objects.requireNonNull(step.sender)
                    .refused(
                            step,
                            Response.newBuilder().setCode(Response.Code.RETRY).build());
        }
        if (step == null || step.kind != kind) {
            step = new Step(kind, ByteString.EMPTY, 0, ByteString.EMPTY);
            step.id = id;
        }
        return step;
    }

    private void deliver(Step step) {
        if (step.sender != null) {
            step.sender.answered(step);
        } else {
            forwards.answered(step.toAnswer().build());
        }
    }

    /** Call before a response with this id is looked at. */
    void expectResponse(long id) {
        Step step = away.isEmpty() ? null : away.remove(id);
        if (step != null) {
            leaveToRouter(step);
        }
    }

    boolean hasWork() {
        return !handedBack.isEmpty();
    }

    void flush() {
        for (Step step = handedBack.poll(); step != null; step = handedBack.poll()) {
            router.accept(callOf(step));
        }
    }

    void tick() {
        leaveToRouterThrough(context.now() - patienceMillis);
    }

    /** Those that had left by then. */
    void leaveToRouterThrough(long time) {
        while (!away.isEmpty() && away.get(away.firstLongKey()).since <= time) {
            leaveToRouter(away.removeFirst());
        }
    }

    private void leaveToRouter(Step step) {
        RoutedCall call = callOf(step);
        router.adopt(call);
        forwards.adopt(call, new Whereabouts.Trip((int) step.peer, step.id, step.since, step.mark));
    }

    /** The oldest table version by which a step is under way. */
    long oldestView() {
        return away.isEmpty() ? Long.MAX_VALUE : away.get(away.firstLongKey()).mark;
    }

    private RoutedCall callOf(Step step) {
        if (step.request != null) {
            return new RoutedCall(step.request, Source.CLIENT, step.peer, null, step.since, router);
        } else if (step.sender != null) {
            RoutedCall call = new RoutedCall(step.toRequest().build(), Source.COORDINATOR, 0, null, step.since, router);
            call.coordinator = answer -> tell(step, answer);
            return call;
        }
        boolean fromSibling = context.siblings.contains((int) step.peer);
        Request forwarded = step.toRequest()
                .setBucket(directory.ownerOf(Keys.position(step.key)))
                .setForwards(fromSibling ? 0 : 1)
                .build();
        RoutedCall call = new RoutedCall(forwarded, Source.PEER, step.peer, null, step.since, router);
        call.fromSibling = fromSibling;
        return call;
    }

    private static void tell(Step step, Answer answer) {
        Step.Sender sender = Objects.requireNonNull(step.sender);
        if (answer.response().getCode() == Response.Code.OK) {
            step.take(answer.response());
            sender.answered(step);
        } else {
            sender.refused(step, answer.response());
        }
    }
}
