package io.lhstore.core.node;

import io.lhstore.core.runtime.Context;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.Owner;
import io.lhstore.protocol.wire.PeerMessage;
import io.lhstore.protocol.wire.Pledge;
import java.util.function.BiConsumer;

/**
 * Whether an empty folder may be part of a new cluster. It is pledged to one at a time, and of rivals the one with the
 * lowest id holds out. A pledge lapses, but a binding one ends only at its {@linkplain Founding founder's} word, since
 * the cluster may exist by then.
 */
final class Pledging {
    /** A pledge that does not bind may go to another if it is not asked for again in this time. */
    static final int LAPSE_MILLIS = 3000;

    /** A node listens for so long before its first pledge. A cluster calls a silent member several times a second. */
    private static final int LISTEN_MILLIS = 1000;

    /** A cluster that has not called for so long is taken to be gone. */
    private static final int GONE_MILLIS = 5000;

    private final String address;
    private final Context context;
    private final Ownership ownership;
    private final Seeds seeds;
    private final BiConsumer<String, PeerMessage.Builder> sender;
    private long lapsesAt = LAPSE_MILLIS;
    private long listensUntil = Long.MAX_VALUE;
    private long calledUntil;
    private int caller;

    Pledging(
            String address,
            Context context,
            Ownership ownership,
            Seeds seeds,
            BiConsumer<String, PeerMessage.Builder> sender) {
        this.address = address;
        this.context = context;
        this.ownership = ownership;
        this.seeds = seeds;
        this.sender = sender;
    }

    /** Any frame that reaches a node in no cluster. */
    void notice(Frame frame) {
        if (frame.getFrom() != 0
                && frame.getPeerList().stream().noneMatch(peer -> peer.hasPledge() || peer.hasPledgeRequest())) {
            caller = frame.getFrom();
            calledUntil = context.now() + GONE_MILLIS;
        }
    }

    /** Why no new cluster may have this node, for people. Empty if one may. */
    String objection() {
        if (context.self() != 0) {
            return address + " already belongs to a cluster";
        } else if (seeds.cluster() != 0) {
            return "the --join of " + address + " leads to a cluster that exists already";
        } else if (context.now() < calledUntil) {
            return "node " + caller + " of a running cluster expects a member at " + address
                    + ": to bring it back, start it with a --join that names a live node of that cluster. To use it for"
                    + " a new one, first remove it from that cluster, or stop that cluster's nodes";
        }
        return "";
    }

    /** Whether a founder may still be counting on this node for a cluster other than that one. */
    boolean isPledgedAgainst(long cluster) {
        long pledged = ownership.owner().getCluster();
        return pledged != 0 && pledged != cluster && (isBound() || context.now() < lapsesAt);
    }

    private boolean isBound() {
        return !ownership.owner().getFounder().isEmpty();
    }

    /** Call each period while in no cluster. A binding pledge is repeated, so that a founder that gave up releases it. */
    void tick() {
        listensUntil = Math.min(listensUntil, context.clock.monotonic() + LISTEN_MILLIS);
        Owner owner = ownership.owner();
        if (isBound()) {
            answer(
                    owner.getFounder(),
                    Pledge.newBuilder()
                            .setCluster(owner.getCluster())
                            .setRound(owner.getRound())
                            .setBinding(true));
        }
    }

    void onRequest(Pledge request) {
        Owner owner = ownership.owner();
        boolean boundToIt = isBound() && owner.getRound() == request.getRound();
        if (request.getReleased()) {
            if (boundToIt) {
                ownership.record(owner.toBuilder().clearFounder().clearRound());
                lapsesAt = 0;
            }
        } else if (!objection().isEmpty()) {
            refuse(request, objection());
        } else if (isBound() && !boundToIt) {
            // A founder with a new round will release the old one.
            if (!owner.getFounder().equals(request.getFrom())) {
                refuse(
                        request,
                        address + " is promised to an init at " + owner.getFounder() + ", which may have created its"
                                + " cluster: let the two reach each other, or empty the folder if that node is gone");
            }
        } else if (!isPledgedAgainst(request.getCluster())) {
            pledge(request);
        } else if (owner.getCluster() < request.getCluster()) {
            refuse(request, "another init is making " + address + " part of a cluster");
        }
    }

    private void pledge(Pledge request) {
        if (context.clock.monotonic() < listensUntil && !context.surroundings.hasNewAddress()) {
            return;
        }
        lapsesAt = context.now() + LAPSE_MILLIS;
        Owner.Builder owner = Owner.newBuilder().setCluster(request.getCluster());
        if (!isBound()) {
            ownership.record(
                    request.getBinding() ? owner.setFounder(request.getFrom()).setRound(request.getRound()) : owner);
        }
        answer(request.getFrom(), request.toBuilder());
    }

    private void refuse(Pledge request, String reason) {
        answer(request.getFrom(), request.toBuilder().setRefusal(reason));
    }

    private void answer(String founder, Pledge.Builder answer) {
        ownership.onceDurable(
                () -> sender.accept(founder, PeerMessage.newBuilder().setPledge(answer.setFrom(address))));
    }
}
