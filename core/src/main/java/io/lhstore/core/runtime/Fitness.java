package io.lhstore.core.runtime;

import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.wire.Member;

/** The {@link Health} of each node, this one included, as far as this node knows. */
public final class Fitness {
    /** Even an idle node always has a few records on their way. */
    private static final long IDLE_BACKLOG_BYTES = 64 << 10;

    public final WarmUp warmUp;

    private final Context context;
    private final long afterPauseMillis;
    private final long calmBacklogBytes;

    Fitness(Context context) {
        this.context = context;
        warmUp = new WarmUp(context.settings.get(Setting.ELECTION_MILLIS));
        afterPauseMillis = 3 * context.settings.get(Setting.ELECTION_MILLIS);
        calmBacklogBytes = Math.max(context.settings.get(Setting.BACKLOG_BYTES) / 16, IDLE_BACKLOG_BYTES);
    }

    public Health of(int node) {
        Health trouble = trouble(node);
        return trouble == Health.SOUND && isStrained(node) ? Health.SETTLING : trouble;
    }

    /** As {@link Health#isFit}, for less work. */
    public boolean isFit(int node) {
        return trouble(node).isFit();
    }

    public boolean isFull(int node) {
        return node == context.self() ? context.disk.isFull() : context.peers.isFull(node, context.now());
    }

    private Health trouble(int node) {
        if (context.peers.isGone(node)) {
            return Health.DOWN;
        } else if (isFull(node) || (node == context.self() && context.disk.isStuck())) {
            return Health.UNFIT;
        }
        Member member = context.layout.member(node);
        return member == null ? Health.SOUND : Health.of(member.getImpairment());
    }

    /** A new leader serves only once its rows are written, and slowly while its code is cold or old frames fill its sockets. */
    private boolean isStrained(int node) {
        return node != context.self()
                ? context.peers.isStrained(node, context.now())
                : warmUp.isSettling(context.now())
                        || context.now() < context.clock.resumedAt() + afterPauseMillis
                        || context.backlogBytes() > calmBacklogBytes;
    }
}
