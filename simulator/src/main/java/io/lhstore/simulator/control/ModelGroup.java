package io.lhstore.simulator.control;

import io.lhstore.protocol.Groups;
import io.lhstore.protocol.wire.Configuration;
import io.lhstore.protocol.wire.GroupFact;
import io.lhstore.protocol.wire.Placement;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A Raft group reduced to its configuration, and to the steps by which its leader carries out a placement. */
final class ModelGroup {
    final int number;
    final IntArrayList voters;
    int level;
    int learner;
    int leader;
    long configIndex = 1;
    long epoch;
    long busyUntil;
    /** A lock keeps it from being clean. */
    boolean locked;

    long clean;
    /** The table version at which the table last showed it with another level or preferred leader. */
    long homeVersion;

    long homeAt;
    /** Its entries in the table, oldest first, as far as some node may still act on them. */
    final List<Placement> entries = new ArrayList<>(1);

    ModelGroup(int number, int level, List<Integer> voters) {
        this.number = number;
        this.level = level;
        this.voters = new IntArrayList(voters);
    }

    static List<Integer> wanted(Placement placement) {
        return placement.getTargetCount() > 0 ? placement.getTargetList() : placement.getReplicasList();
    }

    @Nullable
    Placement entryAt(long view) {
        for (Placement entry : entries.reversed()) {
            if (entry.getVersion() <= view) {
                return entry;
            }
        }
        return null;
    }

    boolean matches(Placement placement) {
        return placement.getLevel() == level
                && placement.getConfigIndex() == configIndex
                && placement.getTargetCount() == 0
                && !placement.getSplit()
                && learner == 0;
    }

    void reconfigured(Placement placement) {
        configIndex++;
        epoch = placement.getVersion();
    }

    GroupFact fact(long bytes) {
        Configuration.Builder configuration = Configuration.newBuilder().addAllVoters(voters);
        if (learner != 0) {
            configuration.addLearners(learner);
        }
        return GroupFact.newBuilder()
                .setGroup(number)
                .setLevel(level)
                .setConfiguration(configuration)
                .setConfigIndex(configIndex)
                .setBytes(bytes)
                .setClean(clean)
                .build();
    }

    @Override
    public String toString() {
        return "%s at level %d on %s, led by %d".formatted(Groups.name(number), level, voters, leader);
    }
}
