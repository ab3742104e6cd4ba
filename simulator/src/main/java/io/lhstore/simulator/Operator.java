package io.lhstore.simulator;

import io.lhstore.protocol.Timestamps;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.Member;
import io.lhstore.simulator.cluster.Cluster;
import io.lhstore.simulator.cluster.Scenario;
import io.lhstore.simulator.world.Dice;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.World;
import java.util.List;
import java.util.Optional;

/** Adds, drains and removes nodes under load, and moves the oracle on as a restore does. None of this is a fault. */
final class Operator {
    private static final int MOST_ADDED = 3;

    private final Cluster cluster;
    private final Scenario scenario;
    private final Dice dice;
    private final long end;

    Operator(Cluster cluster, Scenario scenario) {
        this.cluster = cluster;
        this.scenario = scenario;
        this.dice = cluster.world.newDice();
        this.end = cluster.world.now() + scenario.duration();
    }

    void start() {
        cluster.world.after(dice.nextLong(2 * scenario.operationGap()), () -> {
            if (cluster.world.now() < end) {
                act();
                start();
            }
        });
    }

    /** A group that has no other node to turn to keeps a dead member until it is given up. */
    void keepRemovingTheDead() {
        for (Member member : cluster.layout.members()) {
            if (member.getState() != Member.State.REMOVED
                    && cluster.host(member.getId()).isDestroyed()) {
                cluster.admin(
                        dice.pick(cluster.hosts()), AdminRequest.newBuilder().setRemove(member.getId()));
            }
        }
        cluster.world.after(3 * World.SECOND, this::keepRemovingTheDead);
    }

    private void act() {
        Host asked = dice.pick(cluster.hosts());
        List<Member> members = List.copyOf(cluster.layout.members());
        Member member = members.stream()
                .filter(any -> any.getState() != Member.State.REMOVED
                        && !any.getLeaving()
                        && (mayRemove(any) || any.getState() == Member.State.DOWN))
                .findFirst()
                .orElseGet(() -> dice.pick(members));
        Optional<Member> draining = members.stream()
                .filter(any -> any.getState() == Member.State.DRAINING)
                .findFirst();
        int choice = dice.between(1, 10);
        if (choice <= 4 && cluster.processes().size() < scenario.nodes().size() + MOST_ADDED) {
            cluster.world.note(cluster.add(Member.Role.ANY).name(), "nodes added");
        } else if (choice == 10) {
            long ahead = Timestamps.ofMillis(asked.clock().wallMillis() + dice.scaled(1, 100_000));
            cluster.admin(asked, AdminRequest.newBuilder().setAdvanceOracle(ahead));
        } else if (choice == 9 && draining.isPresent()) {
            cluster.world.note("operator", "drains cancelled");
            cluster.admin(
                    asked, AdminRequest.newBuilder().setUndrain(draining.get().getId()));
        } else if (mayRemove(member)) {
            cluster.world.note("operator", "removals asked for");
            cluster.admin(asked, AdminRequest.newBuilder().setRemove(member.getId()));
        } else if (cluster.spare(cluster.host(member.getId()))) {
            // A node that is only down for a while may be given up too hastily.
            boolean hasty = member.getState() == Member.State.DOWN;
            cluster.world.note("operator", hasty ? "hasty removals asked for" : "drains asked for");
            AdminRequest.Builder request = AdminRequest.newBuilder();
            cluster.admin(asked, hasty ? request.setRemove(member.getId()) : request.setDrain(member.getId()));
        }
    }

    private boolean mayRemove(Member member) {
        Host host = cluster.host(member.getId());
        return host.isDestroyed()
                || (member.getState() == Member.State.DRAINING
                        && host.isUp()
                        && host.loops().stream().allMatch(loop -> loop.inspect().getReplicasCount() == 0));
    }
}
