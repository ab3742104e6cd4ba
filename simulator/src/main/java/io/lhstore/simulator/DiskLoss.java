package io.lhstore.simulator;

import static io.lhstore.simulator.world.World.MILLI;

import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.simulator.world.Dice;
import io.lhstore.simulator.world.Disk;
import io.lhstore.simulator.world.Host;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The faults in which a node forgets, kept within the guarantee: one node at a time, until it is proven again. */
final class DiskLoss {
    static final Set<Fault> FAULTS = EnumSet.of(Fault.EMPTY_DISK, Fault.OLD_DISK, Fault.BIT_FLIP, Fault.DESTRUCTION);

    private final Cluster cluster;
    private final Dice dice;
    private final Map<String, List<Disk>> copies = new HashMap<>();
    private final List<Host> suspects;
    private @Nullable Host forgetful;

    DiskLoss(Cluster cluster) {
        this.cluster = cluster;
        this.dice = cluster.world.newDice();
        this.suspects = new ArrayList<>(cluster.hosts());
    }

    void keepCopying() {
        copy(dice.pick(cluster.hosts()));
        cluster.world.after(dice.scaled(50 * MILLI, 1000 * MILLI), this::keepCopying);
    }

    void copy(Host host) {
        if (!host.isDamaged()) {
            copies.computeIfAbsent(host.name(), name -> new ArrayList<>())
                    .add(host.disk().copy());
        }
    }

    /** Returns false if the guarantee or the size of the cluster does not allow it now. */
    boolean strike(Fault fault, Host host) {
        if (!host.equals(forgetful) && !hasRecovered()) {
            return false;
        }
        List<Disk> old = copies.getOrDefault(host.name(), List.of());
        if ((fault == Fault.OLD_DISK && old.isEmpty()) || (fault == Fault.DESTRUCTION && !cluster.spare(host))) {
            return false;
        }
        forgetful = host;
        suspects.add(host);
        if (fault == Fault.BIT_FLIP) {
            host.damage(dice.nextBoolean());
            return true;
        }
        host.crash();
        if (fault == Fault.DESTRUCTION) {
            host.destroy();
        } else if (fault == Fault.EMPTY_DISK) {
            host.replaceDisk(Disk.empty());
        } else {
            host.replaceDisk((dice.nextBoolean() ? old.getLast() : dice.pick(old)).copy());
        }
        return true;
    }

    /** With a machine gone for good, a restart of another makes buckets wait until an operator vouches for disks. */
    void trustSurvivors() {
        if (forgetful != null && forgetful.isDestroyed()) {
            cluster.running()
                    .forEach(host ->
                            cluster.admin(host, AdminRequest.newBuilder().setTrust(true)));
        }
    }

    /** A new cluster's disks are all empty, so at first every node must be proven. */
    private boolean hasRecovered() {
        // A node that is down may hold the only record of a configuration.
        if (!suspects.isEmpty() && cluster.hosts().stream().allMatch(host -> host.isUp() || host.isDestroyed())) {
            Health health = new Health(cluster);
            suspects.removeIf(host -> !host.isDamaged()
                    && cluster.member(host)
                            .filter(member -> health.isProvenEverywhere(member.getId()))
                            .isPresent());
        }
        return suspects.isEmpty();
    }
}
