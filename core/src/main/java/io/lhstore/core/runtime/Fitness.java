package io.lhstore.core.runtime;

import io.lhstore.protocol.wire.Impairment;
import io.lhstore.protocol.wire.Member;

/**
 * Which nodes their groups should do without, as far as this node knows. An unfit node still votes, and leads a group
 * that has no better leader, so a wrong answer here costs only time.
 */
public final class Fitness {
    private final Context context;

    Fitness(Context context) {
        this.context = context;
    }

    /** Whether the node, which may be this one, should lead. */
    public boolean isFit(int node) {
        return impairment(node) == Impairment.UNIMPAIRED && isAble(node);
    }

    /** Whether slowness is all that is wrong with it. Then the control group moves its buckets' leaders. */
    public boolean isOnlySlow(int node) {
        return switch (impairment(node)) {
            case SLOW_CPU, SLOW_DISK, SLOW_NETWORK -> isAble(node);
            default -> false;
        };
    }

    private Impairment impairment(int node) {
        Member member = context.layout.member(node);
        return member == null ? Impairment.UNIMPAIRED : member.getImpairment();
    }

    private boolean isAble(int node) {
        return !isFull(node) && !context.peers.isGone(node) && !(node == context.self() && context.disk.isStuck());
    }

    public boolean isFull(int node) {
        return node == context.self() ? context.disk.isFull() : context.peers.isFull(node, context.now());
    }
}
