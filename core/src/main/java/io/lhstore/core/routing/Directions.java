package io.lhstore.core.routing;

import io.lhstore.core.replica.Replica;
import io.lhstore.core.routing.RoutedCall.Source;
import io.lhstore.core.routing.Whereabouts.Here;
import io.lhstore.core.routing.Whereabouts.Passed;
import io.lhstore.core.runtime.Context;
import io.lhstore.core.settings.Counter;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.Lh;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.Response.Code;

/** Adds to an answer what its sender needs to find its way next time, and counts the forwards that it took. */
final class Directions {
    private final Context context;
    private final Directory directory;

    Directions(Context context, Directory directory) {
        this.context = context;
        this.directory = directory;
    }

    void add(RoutedCall call, Response.Builder response) {
        Request request = call.request();
        if (call.where == Here.TAKEN_BACK) {
            response.setForwards(Forwards.MOST);
        } else if (call.where == Here.ARRIVED && request.getForwards() > 0) {
            response.setForwards(request.getForwards());
        }
        boolean misdirected = response.getForwards() > 0
                || response.getCode() == Code.RETRY
                || call.fromSibling
                || call.where instanceof Passed;
        if (!response.hasRoute() && (misdirected || call.group == Groups.ORACLE)) {
            Replica replica = directory.replica(call.group);
            response.setRoute(Response.Route.newBuilder()
                    .setGroup(call.group)
                    .setLeader(replica == null ? 0 : replica.raft().leaderId()));
        }
        if (call.source == Source.CLIENT && misdirected && Groups.isBucket(call.group)) {
            int image = context.layout.buckets();
            int addressed = request.getBucket();
            response.getRouteBuilder()
                    .setAdjustedImage(Math.min(image, Lh.adjustedImage(addressed, Lh.bucketLevel(addressed, image))));
            countForwards(response);
        } else if (call.source == Source.COORDINATOR && response.getRoute().getRefusedThird()) {
            context.count(Counter.FORWARDS_REFUSED_THIRD);
        }
    }

    private void countForwards(Response.Builder response) {
        if (response.getRoute().getRefusedThird()) {
            context.count(Counter.FORWARDS_REFUSED_THIRD);
        } else if (response.getForwards() > 0) {
            context.count(response.getForwards() == 1 ? Counter.FORWARDS_ONE : Counter.FORWARDS_TWO);
        }
    }
}
