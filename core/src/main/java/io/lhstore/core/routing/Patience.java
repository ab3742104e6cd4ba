package io.lhstore.core.routing;

import io.lhstore.core.runtime.Context;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.Groups;

/** How long a node holds a call, and how long it waits to hear from another. */
final class Patience {
    final long silenceMillis;

    private final Context context;
    private final long waitMillis;

    Patience(Context context) {
        this.context = context;
        waitMillis = context.settings.get(Setting.WAIT_MILLIS);
        silenceMillis = context.settings.get(Setting.ELECTION_MILLIS) / 2;
    }

    /**
     * A retry joins a bucket's write where it was. But a confirmation round begins anew, and so does an order, which waits
     * for one change of the table and then for its own. Those must have the time to end.
     */
    long holdMillis(RoutedCall call) {
        long writes = call.group == Groups.CONTROL ? 2 * context.pace.answerAllowance() : 0;
        return waitMillis + context.pace.linkAllowance() + writes;
    }

    boolean isOverdue(RoutedCall call) {
        return context.now() - call.arrivedAt > holdMillis(call);
    }

    /** Whether its sender has said that it would not wait so long. */
    boolean hasRunOut(RoutedCall call) {
        int asked = call.request().getTurn().getPatienceMillis();
        return asked > 0 && context.now() - call.arrivedAt >= asked;
    }

    boolean isSilent(int node) {
        return context.now() - context.peers.heardAt(node) > silenceMillis;
    }

    /** What piled up during a pause has been sent elsewhere since, and would only be done twice. */
    boolean mayBeAbandoned(RoutedCall call) {
        long resumedAt = context.clock.resumedAt();
        return (call.source == RoutedCall.Source.CLIENT || call.source == RoutedCall.Source.PEER)
                && resumedAt > 0
                && call.arrivedAt < resumedAt + silenceMillis;
    }
}
