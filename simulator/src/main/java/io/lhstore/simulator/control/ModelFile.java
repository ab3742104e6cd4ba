package io.lhstore.simulator.control;

import io.lhstore.protocol.Groups;
import io.lhstore.protocol.Lh;
import io.lhstore.protocol.wire.Placement;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What really happens to the groups: elections, splits and moves, each under its leader's view of the table. */
final class ModelFile {
    private static final long STEP_MILLIS = 20;
    private static final long SNAPSHOT_BYTES_PER_MILLI = 16 << 10;

    final List<@Nullable ModelGroup> slots = new ArrayList<>();
    /** The size of the data, before replication. */
    long bytes;

    /** One more row, in bucket 0. */
    long hugeRowBytes;

    long snapshots;
    long handovers;
    private final List<ModelNode> nodes;
    private final RandomGenerator random;
    private final Set<Integer> active = new TreeSet<>();

    ModelFile(List<ModelNode> nodes, RandomGenerator random) {
        this.nodes = nodes;
        this.random = random;
    }

    ModelNode node(int id) {
        return nodes.get(id - 1);
    }

    @Nullable
    ModelGroup find(int number) {
        return number - Groups.ORACLE < slots.size() ? slots.get(number - Groups.ORACLE) : null;
    }

    ModelGroup group(int number) {
        return Objects.requireNonNull(find(number), () -> Groups.name(number) + " does not exist");
    }

    Stream<ModelGroup> buckets() {
        return slots.stream().skip(-Groups.ORACLE).filter(Objects::nonNull);
    }

    /** Buckets of one level differ by up to a tenth either way. */
    long bytes(ModelGroup group) {
        double luck = 0.9 + 0.2 * (((group.number * 0x9E3779B9) >>> 22) / 1024.0);
        long row = group.number == 0 ? hugeRowBytes : 0;
        return Groups.isBucket(group.number) ? row + (long) Math.scalb((double) bytes * luck, -group.level) : 0;
    }

    void create(ModelGroup group, int leader) {
        while (slots.size() <= group.number - Groups.ORACLE) {
            slots.add(null);
        }
        slots.set(group.number - Groups.ORACLE, group);
        lead(group, leader);
        wake(group);
    }

    void wake(ModelGroup group) {
        active.add(group.number);
    }

    boolean atRest() {
        return active.isEmpty();
    }

    void step(long now) {
        for (int number : List.copyOf(active)) {
            ModelGroup group = group(number);
            if (now >= group.busyUntil && step(group, now)) {
                active.remove(number);
            }
        }
    }

    /** Returns whether the group is at rest. */
    private boolean step(ModelGroup group, long now) {
        group.busyUntil = now + STEP_MILLIS;
        int[] alive = group.voters.intStream().filter(id -> node(id).alive).toArray();
        if (2 * alive.length <= group.voters.size()) {
            lead(group, 0);
            return false;
        }
        if (group.leader == 0 || !node(group.leader).alive) {
            lead(group, alive[random.nextInt(alive.length)]);
        }
        node(group.leader).news.add(group.number);
        Placement entry = group.entryAt(node(group.leader).view);
        if (entry == null || entry.getVersion() < group.epoch || act(group, entry, now)) {
            return false;
        }
        return entry.equals(group.entries.getLast()) && group.matches(entry);
    }

    private boolean act(ModelGroup group, Placement entry, long now) {
        List<Integer> wanted = ModelGroup.wanted(entry);
        int missing = wanted.stream()
                .filter(id -> !group.voters.contains((int) id))
                .findFirst()
                .orElse(0);
        int first = wanted.getFirst();
        // When both are ordered, either may come first.
        if (entry.getSplit() && entry.getLevel() == group.level && group.learner == 0 && random.nextBoolean()) {
            int child = Lh.child(group.number, group.level++);
            ModelGroup born = new ModelGroup(child, group.level, group.voters);
            born.clean = group.clean;
            born.locked = group.locked;
            group.locked = false;
            create(born, group.leader);
        } else if (group.learner != missing) {
            group.learner = group.learner == 0 ? missing : 0;
            group.reconfigured(entry);
            group.busyUntil = now + STEP_MILLIS + (group.learner == 0 ? 0 : bytes(group) / SNAPSHOT_BYTES_PER_MILLI);
        } else if (missing != 0) {
            ModelNode learner = node(missing);
            if (learner.alive && !learner.diskFull && !learner.refusesSnapshots) {
                group.voters.add(missing);
                group.learner = 0;
                group.reconfigured(entry);
                snapshots++;
                node(group.leader).sentBytes += bytes(group);
                learner.takenBytes += bytes(group);
            }
        } else if (group.leader != first && node(first).alive) {
            lead(group, first);
            handovers++;
        } else if (group.voters.size() > wanted.size() && wanted.contains(group.leader)) {
            group.voters.rem(group.voters
                    .intStream()
                    .filter(id -> !wanted.contains(id))
                    .findFirst()
                    .orElseThrow());
            group.reconfigured(entry);
        } else {
            return false;
        }
        return true;
    }

    private void lead(ModelGroup group, int leader) {
        if (group.leader != 0) {
            node(group.leader).led.rem(group.number);
            node(group.leader).news.remove(group.number);
        }
        group.leader = leader;
        if (leader != 0) {
            node(leader).led.add(group.number);
            node(leader).news.add(group.number);
        }
    }
}
