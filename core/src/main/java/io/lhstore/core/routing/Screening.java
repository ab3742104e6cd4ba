package io.lhstore.core.routing;

import io.lhstore.core.routing.RoutedCall.Source;
import io.lhstore.core.runtime.Context;
import io.lhstore.protocol.request.Operation;
import io.lhstore.protocol.table.FeatureLevel;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.table.Loops;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.Response.Code;
import org.jspecify.annotations.Nullable;

/** Finds the requests that no node would serve. The first node that a request reaches does that for all. */
final class Screening {
    private Screening() {}

    /** Null if it may go on. */
    static Response.@Nullable Builder refusal(Request request, Source source, Context context) {
        Layout table = context.layout;
        Operation operation = Operation.of(request);
        // A node of an earlier release passes on any order that it does not know.
        boolean unchecked = source.actsForClient() || (source == Source.PEER && request.hasAdmin());
        if (operation.target() == Operation.Target.NODE) {
            return refusal(Code.UNSUPPORTED, Loops.name(context.self(), table) + " does not support this operation");
        } else if (unchecked && operation.featureLevel() > table.featureLevel()) {
            return untilUpgraded(operation.featureLevel(), table);
        } else if (source == Source.PEER && request.getAnnounces()) {
            // It looks like a get, but may stand for a commit or a sweep, which a dropped table still takes.
            return null;
        }
        String problem = source.actsForClient() ? operation.problem(request) : null;
        return problem == null ? context.tables.refusal(request) : refusal(Code.INVALID, problem);
    }

    /** If no member is in the way, the level is about to rise, or has risen and this node has yet to hear. */
    static Response.Builder untilUpgraded(int level, Layout table) {
        return refusal(
                FeatureLevel.isSupportedByAll(level, table) ? Code.RETRY : Code.UNSUPPORTED,
                FeatureLevel.advice(level));
    }

    private static Response.Builder refusal(Code code, String detail) {
        return Response.newBuilder().setCode(code).setDetail(detail);
    }
}
