package io.lhstore.core.node;

import io.lhstore.core.runtime.Context;
import io.lhstore.core.runtime.Period;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.PeerMessage;
import io.lhstore.protocol.wire.Pledge;
import io.lhstore.protocol.wire.Table;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Both sides of {@code init}. A cluster is founded only once every listed node has pledged its folder to it, and a
 * folder is pledged to one at a time. Of rivals, the one with the lowest cluster id holds out, and the others give up.
 */
final class Founding {
    /** A pledge that is not asked for again in this time may go to another. The founder counts on half of it. */
    private static final int PLEDGE_MILLIS = 3000;

    private final String address;
    private final Context context;
    private final Ownership ownership;
    private final Seeds seeds;
    private final Period asking;
    private long pledgedAt;

    /** The cluster that this node is trying to found. */
    private long attempt;

    private final Map<String, Long> pledges = new HashMap<>();
    private String defeat = "";

    Founding(String address, Context context, Ownership ownership, Seeds seeds) {
        this.address = address;
        this.context = context;
        this.ownership = ownership;
        this.seeds = seeds;
        asking = context.every(Setting.REPORT_MILLIS);
    }

    /**
     * Asks for pledges, as long as {@code init} keeps calling.
     *
     * @return the addresses that have not pledged yet
     * @throws IllegalArgumentException if one of them never will
     */
    List<String> canvass(Table first) {
        if (attempt != first.getParameters().getCluster()) {
            attempt = first.getParameters().getCluster();
            pledges.clear();
            defeat = "";
            asking.makeDue();
        }
        if (!defeat.isEmpty()) {
            throw new IllegalArgumentException(defeat);
        }
        List<String> members =
                first.getMembersList().stream().map(Member::getAddress).toList();
        List<String> missing = members.stream()
                .filter(member ->
                        !pledges.containsKey(member) || context.now() - pledges.get(member) > PLEDGE_MILLIS / 2)
                .toList();
        if (!missing.isEmpty() && asking.isDue()) {
            Pledge.Builder request = Pledge.newBuilder().setCluster(attempt).setFrom(address);
            members.forEach(member -> send(member, PeerMessage.newBuilder().setPledgeRequest(request)));
        }
        return missing;
    }

    /** Whether a founder may still be counting on this node for a cluster other than that one. */
    boolean isPledgedAgainst(long cluster) {
        long pledged = ownership.owner().getCluster();
        return pledged != 0 && pledged != cluster && context.now() - pledgedAt < PLEDGE_MILLIS;
    }

    void onRequest(Pledge request) {
        Pledge.Builder answer = request.toBuilder().setFrom(address);
        if (context.self() != 0) {
            answer.setRefusal(address + " already belongs to a cluster");
        } else if (seeds.cluster() != 0) {
            answer.setRefusal("the --join of " + address + " leads to a cluster that exists already");
        } else if (!isPledgedAgainst(request.getCluster())) {
            pledgedAt = context.now();
            if (ownership.owner().getCluster() != request.getCluster()) {
                ownership.record(request.getCluster(), 0);
            }
        } else if (ownership.owner().getCluster() < request.getCluster()) {
            answer.setRefusal("another init is making " + address + " part of a cluster");
        } else {
            return;
        }
        context.log.afterSync(
                () -> send(request.getFrom(), PeerMessage.newBuilder().setPledge(answer)));
    }

    void onAnswer(Pledge answer) {
        if (answer.getCluster() != attempt) {
            return;
        }
        if (answer.getRefusal().isEmpty()) {
            pledges.put(answer.getFrom(), context.now());
        } else {
            defeat = answer.getRefusal();
        }
    }

    private void send(String to, PeerMessage.Builder message) {
        if (!to.equals(address)) {
            context.outbox.send(to, message.build());
        } else if (message.hasPledge()) {
            onAnswer(message.getPledge());
        } else {
            onRequest(message.getPledgeRequest());
        }
    }
}
