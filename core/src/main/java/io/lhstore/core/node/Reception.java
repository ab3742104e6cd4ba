package io.lhstore.core.node;

import io.lhstore.core.activity.Activities;
import io.lhstore.core.admission.Admission;
import io.lhstore.core.observe.Dispatcher;
import io.lhstore.core.recovery.HighWater;
import io.lhstore.core.recovery.RecoveryDuties;
import io.lhstore.core.replica.Replicas;
import io.lhstore.core.routing.Coordination;
import io.lhstore.core.routing.Router;
import io.lhstore.core.runtime.Context;
import io.lhstore.protocol.request.Operation;
import io.lhstore.protocol.table.Loops;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.Response.Code;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Takes clients' requests: answers those about this node itself, and hands each other one to the part that serves it. */
final class Reception {
    private final Context context;
    private final Dispatcher dispatcher;
    private final Replicas replicas;
    private final Admission admission;
    private final Router router;
    private final Coordination coordination;
    private final Membership membership;
    private final Succession succession;
    private final Starts starts;
    private final OldCopies oldCopies;
    private final HighWater highWater;
    private final RecoveryDuties recovery;
    private final Activities activities;
    private final Inspection inspection;

    Reception(
            Context context,
            Dispatcher dispatcher,
            Replicas replicas,
            Admission admission,
            Router router,
            Coordination coordination,
            Membership membership,
            Succession succession,
            Starts starts,
            OldCopies oldCopies,
            HighWater highWater,
            RecoveryDuties recovery,
            Activities activities,
            Inspection inspection) {
        this.context = context;
        this.dispatcher = dispatcher;
        this.replicas = replicas;
        this.admission = admission;
        this.router = router;
        this.coordination = coordination;
        this.membership = membership;
        this.succession = succession;
        this.starts = starts;
        this.oldCopies = oldCopies;
        this.highWater = highWater;
        this.recovery = recovery;
        this.activities = activities;
        this.inspection = inspection;
    }

    /** @param forAny the client takes this process for one node */
    void receive(long connection, Request request, boolean foreign, boolean forAny) {
        Response.Builder response = foreign && !request.getAdmin().hasAdopt()
                ? refusal(Code.WRONG_CLUSTER, "this node belongs to another cluster")
                : answerForThisNode(request, forAny);
        if (response == null && request.hasTakeWork()) {
            dispatcher.serve(connection, request, forAny);
        } else if (response == null && request.hasAskPermits()) {
            admission.givePermits(connection, request);
        } else if (response == null && request.hasCoordinate()) {
            highWater.note(request.getTimestamp());
            coordination.serve(connection, request);
        } else if (response == null) {
            if (request.getTimestamps().getOldestOpen() > 0) {
                activities.noteSnapshot(connection, request.getTimestamps().getOldestOpen());
            }
            highWater.note(request.getTimestamp());
            router.fromClient(connection, request);
        } else if (request.getId() != 0) {
            context.outbox.reply(
                    connection,
                    response.setId(request.getId()).build(),
                    request,
                    () -> receive(connection, request, foreign, forAny));
        }
    }

    /** Null if the request is for the router, which also refuses what nobody knows. */
    private Response.@Nullable Builder answerForThisNode(Request request, boolean forAny) {
        Operation operation = Operation.of(request);
        if (!membership.isMember() && operation != Operation.INSPECT && operation != Operation.INIT) {
            String objection = membership.objection();
            return refusal(
                    Code.NOT_INITIALIZED,
                    "the node is in no cluster yet: "
                            + (objection.isEmpty() ? "run `lhstore init`, or check --join" : objection));
        }
        // The dispatcher and the coordinator check their own, after the feature level.
        boolean servedHere =
                operation.target() == Operation.Target.NODE && !request.hasTakeWork() && !request.hasCoordinate();
        String problem = servedHere ? operation.problem(request) : null;
        if (problem != null) {
            return refusal(Code.INVALID, problem);
        }
        if (forAny && request.getInspect().getAllReplicas() && Loops.count(membership.self()) > 1) {
            // It would take all other loops for lost.
            return refusal(Code.UNSUPPORTED, "this node runs several loops, which only a newer lhstore can examine");
        }
        return switch (operation) {
            case PING -> Response.newBuilder();
            case INSPECT, FIND_TO_ABORT -> Response.newBuilder().setInfo(inspection.describe(request.getInspect()));
            case INIT -> init(request.getAdmin().getInit());
            case ADOPT -> succession.serve(request.getAdmin().getAdopt());
            case ERRAND -> context.surroundings.run(request.getAdmin().getErrand());
            case FETCH_TABLE ->
                Response.newBuilder().setTable(membership.tables.forClient(request.getFetchTable(), forAny));
            case REBUILD_CONTROL -> recovery.rebuildControl(request.getAdmin().getRebuildControl());
            case TRUST -> trust(request.getAdmin());
            default -> null;
        };
    }

    private Response.Builder init(AdminRequest.Init init) {
        try {
            List<String> missing = membership.init(init);
            return missing.isEmpty()
                    ? Response.newBuilder()
                    : refusal(Code.RETRY, "the first node has no answer from " + String.join(", ", missing));
        } catch (IllegalArgumentException e) {
            return refusal(Code.INVALID, String.valueOf(e.getMessage()));
        }
    }

    private Response.Builder trust(AdminRequest order) {
        if (order.hasAddressee() && !order.getAddressee().equals(starts.own())) {
            return refusal(
                    Code.INVALID,
                    "this is node " + context.self() + ", and not the process that the order was meant for");
        }
        order.getLostList().forEach(replicas::giveUp);
        order.getLostList().forEach(oldCopies::giveUp);
        return !order.getTrust() || trustDisk()
                ? Response.newBuilder()
                : refusal(
                        Code.INVALID,
                        "the node started with an empty or damaged disk, or an old copy, which can't be current");
    }

    /** The groups that an emptied disk has got back count: the others may be waiting for a recovery that needs them. */
    boolean trustDisk() {
        boolean helps = replicas.all().stream()
                .anyMatch(replica -> replica.machine() != null
                        && !replica.raft().isEmptied()
                        && (!replica.raft().isProven()
                                || replica.raft().configuration().hasBench()));
        if (membership.isRefilling() && !helps) {
            return false;
        }
        replicas.all().forEach(replicas::trust);
        oldCopies.vouchAlone();
        return true;
    }

    private static Response.Builder refusal(Code code, String detail) {
        return Response.newBuilder().setCode(code).setDetail(detail);
    }
}
