package io.lhstore.simulator.cluster;

import static io.lhstore.simulator.world.World.MILLI;

import io.lhstore.protocol.Groups;
import io.lhstore.protocol.wire.FolderWord;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.simulator.world.Dice;
import io.lhstore.simulator.world.Disk;
import io.lhstore.simulator.world.Host;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The faults in which nodes forget, kept within the guarantee: one strike at a time, until they are proven again. */
public final class DiskLoss {
    static final Set<Fault> FAULTS = EnumSet.of(
            Fault.EMPTY_DISK, Fault.EMPTY_DISKS, Fault.OLD_DISK, Fault.BIT_FLIP, Fault.ROT, Fault.DESTRUCTION);

    private final Cluster cluster;
    private final Dice dice;
    private final Rotting rotting;
    private final OutdatedMarks marks;
    private final Map<String, List<List<Disk>>> copies = new HashMap<>();
    private final List<Host> suspects;
    private @Nullable Host forgetful;
    private @Nullable Host oldBesideEmptied;
    private boolean severalEmptied;

    public DiskLoss(Cluster cluster) {
        this.cluster = cluster;
        this.dice = cluster.world.newDice();
        this.rotting = new Rotting(cluster);
        this.marks = new OutdatedMarks(cluster);
        this.suspects = new ArrayList<>(cluster.hosts());
    }

    /** In half of the runs no node can tell a copy's age, so that the restart rule alone must hold. */
    public void beginCopying() {
        cluster.wires.tap((from, _, frame) -> marks.hear(from, frame));
        if (dice.nextBoolean()) {
            cluster.wires.tap((_, to, frame) -> to.equals(cluster.probe.port()) ? frame : withoutEvidence(frame));
        }
        keepCopying();
    }

    private static Frame withoutEvidence(Frame frame) {
        Frame.Builder bare = frame.toBuilder();
        if (frame.hasFolder()) {
            bare.setFolder(FolderWord.newBuilder()
                    .setId(-1)
                    .setBegan(Long.MAX_VALUE)
                    .setAloneFor(frame.getFolder().getAloneFor())
                    .addAllKnownAlone(frame.getFolder().getKnownAloneList()));
        }
        for (int i = 0; i < frame.getResponsesCount(); i++) {
            if (frame.getResponses(i).getTable().hasMarks()) {
                bare.getResponsesBuilder(i).getTableBuilder().getMarksBuilder().clearMarks();
            }
        }
        return bare.build();
    }

    private void keepCopying() {
        copy(dice.pick(cluster.hosts()));
        marks.review();
        cluster.world.after(dice.scaled(50 * MILLI, 1000 * MILLI), this::keepCopying);
    }

    void copy(Host host) {
        if (host.loops().stream().noneMatch(loop -> loop.isDamaged() || rotting.isLeftOn(loop))) {
            copies.computeIfAbsent(host.loops().getFirst().name(), name -> new ArrayList<>())
                    .add(host.loops().stream().map(loop -> loop.disk().copy()).toList());
        }
    }

    /** Returns false if the guarantee or the size of the cluster does not allow it now. */
    public boolean strike(Fault fault, Host host) {
        if (fault == Fault.ROT) {
            return ((forgetful != null && forgetful.isDestroyed()) || isOver()) && rotting.strike(host);
        } else if (rotting.isAnyLeft() || ((forgetful == null || !host.loops().contains(forgetful)) && !isOver())) {
            return false;
        }
        if ((fault == Fault.OLD_DISK && copiesOf(host).isEmpty())
                || (fault == Fault.DESTRUCTION && !cluster.spare(host))) {
            return false;
        }
        forgetful = host;
        if (oldBesideEmptied != null && !host.loops().contains(oldBesideEmptied)) {
            oldBesideEmptied = null;
        }
        suspects.addAll(host.loops());
        if (fault == Fault.BIT_FLIP) {
            host.damageLog();
            return true;
        }
        host.crash();
        if (fault == Fault.DESTRUCTION) {
            host.destroy();
        } else if (fault == Fault.EMPTY_DISK) {
            // Damage empties one loop's folder, and a new disk those of all.
            (host.isFirstLoop() ? host.loops() : List.of(host)).forEach(loop -> loop.replaceDisk(Disk.empty()));
        } else {
            rollBack(host);
        }
        return true;
    }

    private List<List<Disk>> copiesOf(Host host) {
        return copies.getOrDefault(host.loops().getFirst().name(), List.of());
    }

    private void rollBack(Host host) {
        host.loops().forEach(loop -> loop.accusations().expectOne());
        host.loops().forEach(marks::add);
        List<List<Disk>> old = copiesOf(host);
        Iterator<Disk> disks = (dice.nextBoolean() ? old.getLast() : dice.pick(old)).iterator();
        host.loops().forEach(loop -> loop.replaceDisk(disks.next().copy()));
    }

    /**
     * One of them may get an old copy instead. Returns the nodes, which are stopped. There are none if another loss is
     * still being made good.
     */
    public List<Host> emptySeveral() {
        if (rotting.isAnyLeft() || !isOver() || cluster.hosts().stream().anyMatch(Host::isDestroyed)) {
            return List.of();
        }
        int group = dice.between(Groups.ORACLE, cluster.layout.buckets() - 1);
        List<Host> holders = new ArrayList<>(
                cluster.layout.replicas(group).stream().map(cluster::host).toList());
        List<Host> emptied = new ArrayList<>();
        // Some node must be left to know of the cluster.
        long members = cluster.running().stream()
                .filter(host -> host.inspect().getTableVersion() > 0)
                .count();
        int most = (int) Math.min(holders.size(), members - 1);
        for (int left = Math.min(most, dice.oneOf(2, 2, 2, 3, 5)); left > 0; left--) {
            emptied.add(holders.remove(dice.nextInt(holders.size())));
        }
        for (Host host : emptied) {
            host.crash();
            host.replaceDisk(Disk.empty());
        }
        suspects.addAll(emptied);
        forgetful = null;
        if (emptied.size() > 1 && !copiesOf(emptied.getFirst()).isEmpty() && dice.nextBoolean()) {
            cluster.world.count("old disks beside emptied ones", 1);
            forgetful = emptied.getFirst();
            oldBesideEmptied = forgetful;
            suspects.addAll(forgetful.loops());
            rollBack(forgetful);
        }
        severalEmptied = true;
        return emptied;
    }

    /** Groups may wait for a word on an old copy that the operator can't give, who then empties that disk too. */
    public void giveUpOldCopy() {
        Host old = oldBesideEmptied;
        if (old != null && !hasRecovered() && !old.isDestroyed()) {
            old.crash();
            old.loops().forEach(loop -> loop.replaceDisk(Disk.empty()));
            old.start();
            cluster.world.run(5000 * MILLI);
        }
    }

    public boolean hasEmptiedSeveral() {
        return severalEmptied;
    }

    /** With a machine gone or emptied, a restart of another can make groups wait until an operator vouches for disks. */
    public void trustSurvivors() {
        if (forgetful != null && forgetful.isDestroyed()) {
            Advice.trust(cluster, cluster.running());
        } else if (!suspects.isEmpty() && (forgetful != null || severalEmptied)) {
            Advice.trustBesideEmptied(
                    cluster, host -> forgetful == null || !forgetful.loops().contains(host));
        }
    }

    private boolean isOver() {
        return hasRecovered() && marks.areGone();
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
