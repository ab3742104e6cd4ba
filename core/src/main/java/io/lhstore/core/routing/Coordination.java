package io.lhstore.core.routing;

import io.lhstore.core.admission.Admission;
import io.lhstore.core.runtime.Context;
import io.lhstore.core.settings.Counter;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.Limits;
import io.lhstore.protocol.request.Coordinator;
import io.lhstore.protocol.request.Coordinator.Answer;
import io.lhstore.protocol.request.Crews;
import io.lhstore.protocol.request.Operation;
import io.lhstore.protocol.request.Refusal;
import io.lhstore.protocol.request.Refusal.Reason;
import io.lhstore.protocol.request.SweepStep;
import io.lhstore.protocol.table.Loops;
import io.lhstore.protocol.wire.Coordinate;
import io.lhstore.protocol.wire.Coordinated;
import io.lhstore.protocol.wire.Crew;
import io.lhstore.protocol.wire.Impairment;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.Response.Code;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs a {@link Coordinator} for thin clients. Its requests enter the router as a client's do, with a client's checks and
 * limits, so the router's sending is the first of their two forwards. Nothing of it is durable.
 */
public final class Coordination {
    /** Among more processes, the coordinators' requests share too few frames. See journal/coordinator.md. */
    private static final int MOST_NODES = 6;

    /** With fewer, a node has time for its clients' frames, and a coordinator only adds a hop. */
    private static final int LEAST_CLIENTS = 128;

    /** A later read of so many keys needs a permit too, or one snapshot could take any share. */
    private static final int MANY_KEYS = 64;

    private final Context context;
    private final Router router;

    private final Admission admission;

    private Coordinator.@Nullable Factory factory;
    private @Nullable Run run;
    private WaitingSteps waiting;
    private boolean inviting;
    private boolean isSmall;
    private long countedIn = -1;

    /** The work of one generation. What a recovery cuts short gets no answer, as if this node had died. */
    private final class Run {
        final long generation = context.generation();
        final Coordinator coordinator;
        List<Answer> answers = new ArrayList<>();
        /** Empty, except while the coordinator takes what were the answers. */
        List<Answer> spare = new ArrayList<>();

        final Consumer<Answer> listener = answer -> answers.add(answer);
        boolean served;

        Run(Coordinator.Factory factory) {
            long room = context.settings.get(Setting.BACKLOG_BYTES);
            Coordinator.General general = factory.open(context.random.nextLong(), room, this::send);
            coordinator = new ShortCoordinator(context, router, general, room, () -> served = true);
            coordinator.tick(context.now());
        }

        private void send(Request request) {
            router.fromCoordinator(request, listener);
        }
    }

    public Coordination(Context context, Router router, Admission admission) {
        this.context = context;
        this.router = router;

        this.admission = admission;
        waiting = new WaitingSteps(context, router.directory);
    }

    public void use(Coordinator.Factory factory) {
        this.factory = factory;
    }

    public void serve(long connection, Request request) {
        context.outbox.haste.asked(connection, request);
        serve(connection, request, false);
    }

    private void serve(long connection, Request request, boolean hasWaited) {
        forgetEarlierRun();
        Asker asker = new Asker(connection, request);
        Coordinate order = request.getCoordinate();
        Response.Builder answer = answerAtOnce(request);
        if (answer != null) {
            asker.answer(answer);
        } else if (factory == null) {
            asker.answer(Response.newBuilder().setCode(Code.UNSUPPORTED));
        } else if (!hasWaited && needsPermit(request) && admission.thin.mustAsk(request)) {
            awaitPermit(connection, request);
        } else {
            context.count(order.hasCommit() ? Counter.COORDINATED_COMMITS : Counter.COORDINATED_STEPS);
            Coordinator coordinator = engage(factory);
            if (order.hasRelease()) {
                waiting.release(connection, order.getTicket());
            }
            Refusal overload = admission.judge(order, coordinator);
            Response.Builder refusal = overload == null ? waiting.refusal(order) : context.refuse(overload);
            if (refusal == null) {
                coordinator.serve(request, asker);
            } else {
                asker.answer(refusal);
            }
        }
    }

    private final class Asker extends WaitingSteps.Step {
        private final long id;
        private final long start;
        private final long arrivedAt = context.now();

        /** The coordinator has its own form of a commit, and the parsed one would take as much again. */
        private final @Nullable Request again;

        Asker(long connection, Request request) {
            waiting.super(connection, request);
            id = request.getId();
            start = request.getTimestamp();
            again = request.getCoordinate().hasCommit() ? null : request;
        }

        @Override
        void send(Response.Builder response) {
            if (context.slowCalls.isSlow(arrivedAt)) {
                context.slowCalls.explain(start, again, arrivedAt, response);
            }
            if (id != 0) {
                reply(connection, response.setId(id).build(), again);
            }
        }
    }

    /** A rerun has waited already, and others may be waiting for its turns. */
    private static boolean needsPermit(Request request) {
        Coordinate order = request.getCoordinate();
        return order.hasRead()
                && !order.getWaited()
                && order.getTicket() == 0
                && (request.getTimestamp() == 0 || order.getRead().getKeysCount() > MANY_KEYS);
    }

    private void awaitPermit(long connection, Request request) {
        long generation = context.generation();
        Coordinate order = request.getCoordinate();
        int patience = order.getTimeoutMillis() > 0
                ? Math.min(order.getTimeoutMillis() / 2, Limits.PERMIT_WAIT_MILLIS)
                : Limits.PERMIT_WAIT_MILLIS;
        admission.thin.ask(request, patience, granted -> {
            if (generation != context.generation()) {
                return;
            }
            if (granted > 0) {
                serve(connection, request, true);
            } else {
                Response.Builder refusal = context.refuse(new Refusal(
                        Reason.PERMITS,
                        Loops.name(context.self(), context.layout) + " gets no permits for so many new transactions"));
                refusal.getCoordinatedBuilder().setStartDelayMillis(1);
                reply(connection, refusal.setId(request.getId()).build(), null);
            }
        });
    }

    private void reply(long connection, Response response, @Nullable Request again) {
        context.outbox.reply(
                connection,
                response,
                again == null ? response : again,
                again == null ? () -> reply(connection, response, null) : () -> serve(connection, again, true));
    }

    /** Null until it has had work in this generation. */
    public @Nullable Coordinator coordinator() {
        Run current = current();
        return current == null ? null : current.coordinator;
    }

    /** A step that a recovery cuts short never ends. */
    public void sweep(SweepStep step) {
        engage(Objects.requireNonNull(factory)).sweep(step);
    }

    private Coordinator engage(Coordinator.Factory factory) {
        forgetEarlierRun();
        run = run != null ? run : new Run(factory);
        run.served = true;
        return run.coordinator;
    }

    /** Its steps will never leave their places. */
    private void forgetEarlierRun() {
        if (run != null && current() == null) {
            run = null;
            waiting = new WaitingSteps(context, router.directory);
        }
    }

    private Response.@Nullable Builder answerAtOnce(Request request) {
        Operation operation = Operation.of(request);
        if (operation.featureLevel() > context.layout.featureLevel()) {
            return Screening.untilUpgraded(operation.featureLevel(), context.layout);
        }
        String problem = operation.problem(request);
        if (problem != null) {
            return Response.newBuilder().setCode(Code.INVALID).setDetail(problem);
        }
        if (!request.getCoordinate().hasNodes()) {
            return null;
        }
        Coordinate.Nodes asked = request.getCoordinate().getNodes();
        return Response.newBuilder().setCoordinated(asked.hasCrew() ? sources(asked.getCrew()) : nodes());
    }

    private Coordinated.Builder sources(Crew crew) {
        Coordinated.Builder share = Coordinated.newBuilder();
        for (Member member : Crews.sources(context.layout.members(), crew)) {
            share.addSourcesBuilder()
                    .setId(member.getId())
                    .setAddress(Loops.process(member))
                    .setDown(member.getState() == Member.State.DOWN);
        }
        return share;
    }

    private Coordinated.Builder nodes() {
        Set<String> processes = new LinkedHashSet<>();
        for (Member member : context.layout.members()) {
            if (member.getState() != Member.State.DOWN
                    && member.getState() != Member.State.REMOVED
                    && member.getRole() != Member.Role.CONTROL
                    && member.getRole() != Member.Role.RELAY
                    && member.getImpairment() == Impairment.UNIMPAIRED) {
                processes.add(Loops.process(member));
            }
        }
        return Coordinated.newBuilder().addAllNodes(processes);
    }

    /** Whether clients that could go either way should leave their small transactions to a coordinator. */
    public boolean invites() {
        return inviting;
    }

    public void tick() {
        if (countedIn != context.layout.version()) {
            countedIn = context.layout.version();
            isSmall = context.layout.members().stream()
                            .filter(member -> member.getState() != Member.State.REMOVED)
                            .filter(member -> Loops.index(member.getAddress()) == 0)
                            .limit(MOST_NODES + 1)
                            .count()
                    <= MOST_NODES;
        }
        inviting = isSmall && context.surroundings.clients() >= LEAST_CLIENTS;
        Run current = current();
        if (current != null) {
            current.coordinator.tick(context.now());
            waiting.tick();
        }
    }

    public boolean hasWork() {
        Run current = current();
        return current != null && (current.served || !current.answers.isEmpty());
    }

    public void flush() {

        Run current = current();
        if (current == null) {
            return;
        }
        current.served = false;
        do {
            List<Answer> answers = current.answers;
            current.answers = current.spare;
            current.spare = answers;
            current.coordinator.exchange(answers);
            answers.clear();
        } while (!current.answers.isEmpty());
    }

    private @Nullable Run current() {
        return run != null && run.generation == context.generation() ? run : null;
    }
}
