package io.lhstore.core.control.placement;

import io.lhstore.core.control.members.NodeLoad;
import io.lhstore.core.control.members.Roster;
import io.lhstore.core.pace.CopyPace;
import io.lhstore.core.settings.Setting;
import io.lhstore.core.settings.Settings;
import io.lhstore.protocol.wire.Placement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives every bucket a full set of replicas: off lost and retired nodes, and past moves that are stuck. */
public final class Repair {
    private static final Logger LOG = LoggerFactory.getLogger(Repair.class);

    private static final int EVACUATIONS_PER_PASS = 256;
    private static final int INSPECTIONS_PER_PASS = 256;
    /** A snapshot may share its sender's and its receiver's rate limits with this many others. */
    private static final int SNAPSHOT_SLOWDOWN = 32;

    private final Plan plan;
    private final Roster roster;
    private final Placer placer;
    private final Settings settings;

    private int inspected = -1;

    /** The hosts that would take buckets if they did not flap. */
    private List<NodeLoad> flapping = List.of();

    public Repair(Plan plan, Roster roster, Placer placer, Settings settings) {
        this.plan = plan;
        this.roster = roster;
        this.placer = placer;
        this.settings = settings;
    }

    public void order() {
        flapping = roster.all().stream()
                .filter(host -> host.canHoldMore() && !host.takesBuckets() && !host.shunned && host.seat >= 0)
                .toList();
        List.copyOf(plan.moves().keySet()).forEach(this::watch);
        for (NodeLoad host : roster.all()) {
            if (!host.keepsBuckets()) {
                placer.sample(host, EVACUATIONS_PER_PASS).forEach(this::replenish);
            }
        }
        for (int i = 0; i < INSPECTIONS_PER_PASS; i++) {
            inspected = plan.nextMiscounted(inspected + 1);
            if (inspected < 0) {
                break;
            }
            replenish(plan.get(inspected));
        }
    }

    private void replenish(Placement placement) {
        List<NodeLoad> holders = roster.get(placement.getReplicasList());
        // Only a bucket that is short of a replica may pass the view barrier, or a pending split.
        boolean urgent = !holders.stream().allMatch(host -> host.live);
        if (placement.getTargetCount() > 0 || !(urgent || plan.settled(placement)) || !NodeLoad.majorityLive(holders)) {
            return;
        }
        if (!placer.canSend(holders)) {
            if (urgent && plan.settled(placement)) {
                placer.changeSender(placement, holders);
            }
            return;
        }
        int replicas = plan.replicas();
        List<NodeLoad> kept = placer.narrow(NodeLoad.onePerProcess(
                holders.stream().filter(NodeLoad::keepsBuckets).sorted(Comparator.comparing(host -> !host.live))));
        List<NodeLoad> target = placer.complete(kept, _ -> true);
        if (target.size() > kept.size()) {
            NodeLoad last = target.removeLast();
            target.add(placer.orFlapping(last, target, flapping));
        }
        // With too few nodes for a full set, one more copy is still better than none.
        if ((target.size() == replicas || target.size() > holders.size())
                && target.subList(kept.size(), target.size()).stream().allMatch(placer::canReceiveIfNeeded)) {
            placer.move(placement, target);
        }
    }

    /** Gives a move another target if it cannot finish, or has stopped getting anywhere. */
    private void watch(int bucket) {
        Move move = Objects.requireNonNull(plan.moves().get(bucket));
        Placement placement = plan.get(bucket);
        List<NodeLoad> target = plan.hosts(placement);
        long patience = settings.get(Setting.MOVE_PATIENCE_MILLIS)
                + NodeLoad.moveAllowance(target, roster.get(placement.getReplicasList()))
                + plan.bytes(bucket) * SNAPSHOT_SLOWDOWN * 1000 / CopyPace.steadyBytesPerSecond(settings);
        boolean overdue = move.isOverdue(plan.now(), patience);
        Predicate<NodeLoad> sound =
                host -> move.newcomers().contains(host) ? host.takesBuckets() && !overdue : host.keepsBuckets();
        boolean isChangeOfSender = move.newcomers().isEmpty()
                && target.size() == placement.getReplicasCount()
                && !move.isOverdue(plan.now(), settings.get(Setting.DOWN_MILLIS));
        // A drain waits for the move to end: a second change of home without the barrier could cost a third forward.
        Predicate<NodeLoad> mayFinish =
                sound.or(host -> host.live ? host.retired() || host.canHoldMore() : isChangeOfSender);
        // For the same reason, a leader that is only slow gets the bucket first, and is relieved of it afterwards.
        boolean misled = !target.getFirst().health().obeysTable()
                && !Collections.min(target, NodeLoad.FITTEST_FIRST).equals(target.getFirst());
        if (!overdue && target.getFirst().live && !misled && target.stream().allMatch(mayFinish)) {
            return;
        }
        if (overdue && NodeLoad.majorityLive(roster.get(placement.getReplicasList()))) {
            move.newcomers().forEach(host -> host.shun(plan.now() + 2 * patience));
        }
        int replicas = plan.replicas();
        // The old holders may still have the data, so going back to them is the cheapest way out.
        List<NodeLoad> kept = NodeLoad.onePerProcess(Stream.concat(
                        target.stream().filter(sound),
                        roster.get(placement.getReplicasList()).stream().filter(NodeLoad::keepsBuckets)))
                .stream()
                .limit(replicas)
                .toList();
        List<NodeLoad> next = placer.complete(kept, host -> !target.contains(host));
        if (next.size() < replicas) {
            // A host that was only waiting for a lost one gets another try.
            next = placer.complete(next, _ -> true);
        }
        // A move that only added one more copy may go back to its holders.
        int least = target.size() < replicas ? Math.min(placement.getReplicasCount(), target.size()) : replicas;
        if (next.size() < least) {
            next = new ArrayList<>(target);
        }
        if (!next.containsAll(target)) {
            LOG.info(
                    "The move of bucket {} to nodes {} is stuck; trying {}",
                    bucket,
                    NodeLoad.ids(target),
                    NodeLoad.ids(next));
            placer.move(placement, next);
        } else if (overdue || misled) {
            // What may be missing is the handover.
            NodeLoad first = target.getFirst();
            target.stream()
                    .skip(1)
                    .filter(host -> host.live)
                    .min(NodeLoad.FITTEST_FIRST)
                    .ifPresent(leader -> {
                        List<NodeLoad> reordered = NodeLoad.without(NodeLoad.without(target, leader), first);
                        reordered.addFirst(leader);
                        reordered.addLast(first);
                        plan.move(placement, reordered);
                    });
        }
    }
}
