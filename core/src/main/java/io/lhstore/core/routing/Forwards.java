package io.lhstore.core.routing;

import io.lhstore.core.replica.LastForwards;
import io.lhstore.core.routing.RoutedCall.Source;
import io.lhstore.core.routing.Whereabouts.Announced;
import io.lhstore.core.routing.Whereabouts.Away;
import io.lhstore.core.routing.Whereabouts.Forwarded;
import io.lhstore.core.routing.Whereabouts.Here;
import io.lhstore.core.routing.Whereabouts.Passed;
import io.lhstore.core.routing.Whereabouts.Trip;
import io.lhstore.core.runtime.Context;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.Plants;
import io.lhstore.protocol.table.Loops;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.Response.Code;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.function.Consumer;

/**
 * Sends requests on to other nodes, and waits for their answers. An answer goes back the way that the request came, so the
 * first forwarder knows for how long its view of the table is still in use.
 *
 * <p>To pass a request to a sibling is no forward. A second pass in a row counts as one, so that none goes in circles.
 *
 * <p>The first forward goes by what this node knows. The last goes only to a leader that has agreed to wait for it.
 */
final class Forwards {
    static final int MOST = Plants.isOn("third-forward") ? 3 : 2;

    /** Nodes that have no leader may point at each other. */
    private static final int MOST_ANNOUNCEMENTS = 6;

    private final Context context;
    private final Directory directory;
    private final LastForwards expected;
    private final Patience patience;
    private final Consumer<RoutedCall> routeAgain;
    private final Long2ObjectMap<RoutedCall> byId = new Long2ObjectOpenHashMap<>();
    private long lastId;

    Forwards(
            Context context,
            Directory directory,
            LastForwards expected,
            Patience patience,
            Consumer<RoutedCall> routeAgain) {
        this.context = context;
        this.directory = directory;
        this.expected = expected;
        this.patience = patience;
        this.routeAgain = routeAgain;
        // An answer to an earlier boot must match no request of this one.
        lastId = context.random.nextLong() >>> 2;
    }

    void forward(RoutedCall call, int node, Request request) {
        boolean passes = !call.fromSibling
                && !call.isAnnouncement()
                && context.siblings.contains(node)
                && !Plants.isOn("pass-is-a-forward");
        if ((request.getForwards() >= MOST && !passes) || call.where == Here.TAKEN_BACK) {
            Response.Builder refusal =
                    Response.newBuilder().setCode(Code.RETRY).setDetail("the layout changed under the request");
            refusal.getRouteBuilder().setGroup(call.group).setLeader(node).setRefusedThird(true);
            call.reply(refusal);
        } else if (call.source == Source.COORDINATOR && request.getId() == 0) {
            // A secondary commit. Asking for an answer would hurry its entry, and if it is lost the resolver makes up
            // for it.
            call.reply(Code.OK);
            context.outbox.send(node, onward(call, request.toBuilder(), passes).build());
        } else if (passes) {
            send(call, new Passed(newTrip(node)), request.toBuilder());
        } else if (request.getForwards() == MOST - 1 && Groups.isBucket(call.group)) {
            call.announcements++;
            Request.Builder word = Request.newBuilder()
                    .setKey(request.getKey())
                    .setUrgent(request.getUrgent())
                    .setGet(Request.Get.getDefaultInstance());
            send(call, new Announced(newTrip(node)), word);
        } else {
            send(call, new Forwarded(newTrip(node)), request.toBuilder());
        }
    }

    private Trip newTrip(int node) {
        return trip(node, newId());
    }

    long newId() {
        // The id after an announcement's is for its request.
        lastId += 2;
        return lastId;
    }

    /** The call has made that trip as a step, and its answer is now waited for here. */
    void adopt(RoutedCall call, Trip trip) {
        call.where = context.siblings.contains(trip.node()) ? new Passed(trip) : new Forwarded(trip);
        byId.put(trip.id(), call);
    }

    private Trip trip(int node, long id) {
        return new Trip(node, id, context.now(), context.layout.version());
    }

    private void send(RoutedCall call, Away away, Request.Builder request) {
        call.where = away;
        byId.put(away.trip().id(), call);
        context.outbox.send(
                away.trip().node(),
                onward(call, request, away instanceof Passed)
                        .setId(away.trip().id())
                        .setAnnounces(away instanceof Announced)
                        .build());
    }

    private static Request.Builder onward(RoutedCall call, Request.Builder request, boolean passes) {
        return request.setBucket(Math.max(0, call.group)).setForwards(forwardsOnArrival(call, passes));
    }

    private static int forwardsOnArrival(RoutedCall call, boolean passes) {
        return call.request().getForwards() + (passes ? 0 : 1);
    }

    /** For the leader that hears an announcement. It holds that, if the bucket is about to change. */
    void agreeToWait(RoutedCall call) {
        if (!expected.areClosed(call.group)) {
            long until = context.now() + patience.holdMillis(call) + patience.silenceMillis;
            expected.expect(call.group, call.sender, call.request().getId() + 1, until);
            call.reply(Code.OK);
        }
    }

    void answered(Response response) {
        RoutedCall call = byId.get(response.getId());
        if (call == null) {
            directory.links.answered(response.getId());
            return;
        }
        Away away = (Away) call.where;
        directory.learn(call.group, response.getRoute().getLeader());
        if (wasNoHelp(call, away, response)) {
            directory.miss(call.group, away.trip().node());
        }
        if (away instanceof Announced) {
            comeBack(call, away, Here.ARRIVED);
            followAnnouncement(call, away.trip(), response);
        } else if (response.getRoute().getRefusedThird() && directory.leaderOf(call.group) == context.self()) {
            // The group was handed to this node while the request was on its way to the old leader. Handing a group
            // back to its preferred leader changes no table, so no view barrier prevents that.
            comeBack(call, away, Here.TAKEN_BACK);
            routeAgain.accept(call);
        } else {
            call.passBack(response);
        }
    }

    private void comeBack(RoutedCall call, Away from, Here here) {
        byId.remove(from.trip().id());
        call.where = here;
    }

    private void followAnnouncement(RoutedCall call, Trip announcement, Response response) {
        Response.Route route = response.getRoute();
        if (response.getCode() == Code.OK) {
            call.group = route.getGroup();
            send(call, new Forwarded(trip(announcement.node(), announcement.id() + 1)), call.request().toBuilder());
        } else if (!route.getRefusedThird() || call.announcements >= MOST_ANNOUNCEMENTS) {
            call.reply(response.toBuilder().setCode(Code.RETRY));
        } else if (route.getLeader() == context.self() || directory.leaderOf(call.group) == context.self()) {
            routeAgain.accept(call);
        } else if (directory.isUsable(route.getLeader())) {
            call.group = route.getGroup();
            forward(call, route.getLeader(), call.request());
        } else {
            call.passBack(response);
        }
    }

    /** Whether the node that it went to neither leads nor got it to the leader. */
    private static boolean wasNoHelp(RoutedCall call, Away away, Response response) {
        int leader = response.getRoute().getLeader();
        boolean wentOn = response.getForwards() > forwardsOnArrival(call, away instanceof Passed);
        return response.getCode() == Code.RETRY && leader != away.trip().node() && (leader == 0 || !wentOn);
    }

    /**
     * Gives up if the answer is overdue. A live node answers within the wait limit. One that shares a group with this one is
     * never silent for long, and a node's own questions wait for no lock. A renewal waits for nothing, and is of no use late.
     */
    void review(RoutedCall call, Trip trip) {
        int node = trip.node();
        boolean promptlyExpected = call.via != null || !Groups.isBucket(call.group) || call.source == Source.SELF;
        boolean late = call.request().hasRenew() || (promptlyExpected && patience.isSilent(node));
        long overdue = context.now() - trip.beganAt() - patience.silenceMillis - context.pace.linkAllowance(node);
        if (!context.peers.fellSilentAfter(node, trip.beganAt())) {
            if (overdue <= (late ? 0 : patience.holdMillis(call))) {
                return;
            }
            directory.links.unanswered(node);
            directory.miss(call.group, node);
            if (patience.isSilent(node)) {
                context.peers.suspect(node, context.now());
            }
        }
        call.reply(Code.RETRY, Loops.name(node, context.layout) + " does not answer for " + Groups.name(call.group));
    }

    /** The call has ended. */
    void forget(RoutedCall call) {
        if (call.where instanceof Away away) {
            byId.remove(away.trip().id());
        }
        if (call.source == Source.PEER && call.request().getForwards() == MOST) {
            expected.answered(
                    call.request().getBucket(), call.sender, call.request().getId());
        }
    }

    /** The oldest table version that this node holds or has a forward in flight under. */
    long oldestView() {
        long oldest = context.layout.version();
        for (RoutedCall call : byId.values()) {
            oldest = Math.min(oldest, ((Away) call.where).trip().view());
        }
        return oldest;
    }
}
