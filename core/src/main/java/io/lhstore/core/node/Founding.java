package io.lhstore.core.node;

import io.lhstore.core.runtime.Context;
import io.lhstore.core.settings.Setting;
import io.lhstore.core.time.Period;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.PeerMessage;
import io.lhstore.protocol.wire.Pledge;
import io.lhstore.protocol.wire.Table;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * The first node's side of {@code init}. It collects a {@linkplain Pledging pledge} from every listed node, then has
 * them all bind themselves, and only then founds the cluster. It releases the nodes of a round that is over, and never
 * goes back to that round.
 */
final class Founding {
    private final Context context;
    private final BiConsumer<String, PeerMessage.Builder> sender;
    private final Period asking;

    /** Of the last round, if there was one. */
    private final Pledge.Builder request;

    private List<String> members = List.of();
    private final Map<String, Long> pledgedAt = new HashMap<>();
    private final Set<String> bound = new HashSet<>();
    private String defeat = "";
    private long calledAt;

    Founding(String address, Context context, BiConsumer<String, PeerMessage.Builder> sender) {
        this.context = context;
        this.sender = sender;
        request = Pledge.newBuilder().setFrom(address);
        asking = context.every(Setting.REPORT_MILLIS);
    }

    /**
     * Asks for pledges, as long as {@code init} keeps calling.
     *
     * @return who has yet to agree
     * @throws IllegalArgumentException if one of them never will
     */
    List<String> canvass(Table first) {
        boolean same = request.getCluster() == first.getParameters().getCluster();
        if (same && !defeat.isEmpty()) {
            throw new IllegalArgumentException(defeat);
        }
        if (!isUnderWay()) {
            begin(first);
        } else if (!same) {
            return List.of("the nodes of another init, which came first");
        }
        calledAt = context.now();
        if (asking.isDue()) {
            ask();
        }
        return missing();
    }

    private boolean isUnderWay() {
        return !members.isEmpty() && defeat.isEmpty() && context.now() - calledAt < Pledging.LAPSE_MILLIS;
    }

    private void begin(Table first) {
        request.setCluster(first.getParameters().getCluster())
                .setRound(context.random.nextLong())
                .clearBinding();
        members = first.getMembersList().stream().map(Member::getAddress).toList();
        pledgedAt.clear();
        bound.clear();
        defeat = "";
        asking.makeDue();
    }

    private List<String> missing() {
        return members.stream()
                .filter(member -> request.getBinding() ? !bound.contains(member) : !hasFreshPledge(member))
                .toList();
    }

    private boolean hasFreshPledge(String member) {
        Long at = pledgedAt.get(member);
        return at != null && context.now() - at <= Pledging.LAPSE_MILLIS / 2;
    }

    private void ask() {
        members.stream()
                .filter(member -> !bound.contains(member))
                .forEach(
                        member -> sender.accept(member, PeerMessage.newBuilder().setPledgeRequest(request)));
    }

    void onAnswer(Pledge answer) {
        if (context.self() != 0 && context.layout.parameters().getCluster() == answer.getCluster()) {
            return;
        }
        if (!isUnderWay() || answer.getRound() != request.getRound()) {
            release(answer);
        } else if (!answer.getRefusal().isEmpty()) {
            defeat = answer.getRefusal();
        } else if (answer.getBinding()) {
            bound.add(answer.getFrom());
        } else if (!request.getBinding()) {
            pledgedAt.put(answer.getFrom(), context.now());
            if (missing().isEmpty()) {
                request.setBinding(true);
                ask();
            }
        }
    }

    private void release(Pledge answer) {
        if (answer.getBinding() && answer.getRefusal().isEmpty()) {
            Pledge.Builder release =
                    answer.toBuilder().setFrom(request.getFrom()).clearBinding().setReleased(true);
            sender.accept(answer.getFrom(), PeerMessage.newBuilder().setPledgeRequest(release));
        }
    }
}
