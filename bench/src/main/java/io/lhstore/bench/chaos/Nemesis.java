package io.lhstore.bench.chaos;

import io.lhstore.bench.Folders;
import io.lhstore.client.admin.Admin;
import io.lhstore.client.admin.Status;
import io.lhstore.server.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Does harm in rounds: a few faults that overlap, and then their end. Faults of any kind pile up on a cluster that is
 * still recovering, but a disk is lost only from a healthy one, since the promises cover one bad disk at a time.
 */
final class Nemesis {
    enum Fault {
        KILL,
        KILL_ALL,
        PAUSE,
        ISOLATE,
        SPLIT_BRAIN,
        CUT_LINKS,
        DEAFEN,
        MUTE,
        FLAKY,
        WIPE,
        OLD_DISK,
        FLIP_ROWS,
        FLIP_ROWS_OF_TWO,
        FLIP_LOGS,
        REPLACE_NODE,
        DRAIN_NODE,
        RESTART_BESIDE_DEAD
    }

    private static final List<Fault> ON_TOP =
            List.of(Fault.KILL, Fault.KILL, Fault.PAUSE, Fault.ISOLATE, Fault.SPLIT_BRAIN, Fault.CUT_LINKS, Fault.MUTE);

    private static final List<Fault> FLIPS = List.of(Fault.FLIP_ROWS, Fault.FLIP_ROWS_OF_TWO, Fault.FLIP_LOGS);
    private static final List<Fault> ON_ALL = List.of(Fault.KILL_ALL, Fault.FLAKY, Fault.FLIP_LOGS);

    /** Each takes another port. */
    private static final int MOST_NODES_ADDED = 90;

    private static final int FRAMES_PER_LOSS = 300;
    private static final Duration FAILOVER = Duration.ofMillis(2500);

    /** The promised 3 s, and a second for the groups to agree. */
    private static final Duration UNTIL_BENCHED = Duration.ofSeconds(4);

    /** With the time until it is benched, the promised 33 s and a failover. */
    private static final Duration UNTIL_UNSEATED = Duration.ofSeconds(35);

    /** A paused process still ends the system calls that it is in. */
    private static final Duration LAST_WRITES = Duration.ofSeconds(1);

    private final LocalCluster cluster;
    private final Switchboard network;
    private final Admin admin;
    private final Journal journal;
    private final Random random;
    private final int firstSize;
    private final List<Integer> members;
    private final FlippedBits flippedBits;
    private final List<Fault> deck = new ArrayList<>();
    private final List<Fault> faults;
    private final Map<Integer, Integer> ids = new HashMap<>();
    private final Set<Integer> killed = new TreeSet<>();
    private final Set<Integer> paused = new TreeSet<>();
    private boolean isUnscrubbed;

    Nemesis(LocalCluster cluster, Switchboard network, Admin admin, Journal journal, List<Fault> faults, long seed) {
        this.cluster = cluster;
        this.network = network;
        this.admin = admin;
        this.journal = journal;
        this.faults = faults;
        random = new Random(seed);
        flippedBits = new FlippedBits(random, journal);
        firstSize = cluster.size();
        members =
                new ArrayList<>(IntStream.rangeClosed(1, cluster.size()).boxed().toList());
    }

    /** Every fault has its turn before any has a second one. */
    void round() {
        if (deck.isEmpty()) {
            deck.addAll(faults);
            Collections.shuffle(deck, random);
        }
        Fault first = deck.removeLast();
        int node = anyMember();
        inflict(first, node);
        List<Fault> onTop = ON_TOP.stream().filter(faults::contains).toList();
        while (!onTop.isEmpty() && random.nextBoolean()) {
            rest(2000);
            inflict(onTop.get(random.nextInt(onTop.size())), anyMember());
        }
        rest(random.nextInt(4) == 0 ? 12_000 : 4000);
        heal();
        if (first == Fault.WIPE || first == Fault.OLD_DISK) {
            awaitRefill(node);
        }
        isUnscrubbed |= FLIPS.contains(first);
        if (first == Fault.DRAIN_NODE && members.size() > firstSize) {
            retire(node);
        }
        rest(5000);
        requireNoCrash();
    }

    private void inflict(Fault fault, int node) {
        requireNoCrash();
        switch (fault) {
            case WIPE, OLD_DISK, FLIP_ROWS, FLIP_ROWS_OF_TWO, REPLACE_NODE -> {
                awaitScrub();
                Patience.awaitHealth(admin);
            }
            case FLIP_LOGS -> awaitScrub();
            case DRAIN_NODE, RESTART_BESIDE_DEAD -> Patience.awaitHealth(admin);
            default -> {}
        }
        journal.count(fault.name());
        journal.say(fault + (ON_ALL.contains(fault) ? "" : " node " + node));
        switch (fault) {
            case KILL -> {
                kill(node);
                if (random.nextBoolean()) {
                    Folders.copy(cluster.data(node), oldCopy(node));
                }
            }
            case KILL_ALL -> {
                cluster.down();
                members.forEach(this::kill);
            }
            case PAUSE -> {
                if (!killed.contains(node) && paused.add(node)) {
                    cluster.pause(node);
                }
            }
            // Clients still reach an isolated node, which is when a deposed leader could answer wrongly.
            case ISOLATE -> separate(List.of(node));
            case SPLIT_BRAIN -> separate(List.of(node, anyMember()));
            case CUT_LINKS -> {
                for (int other : List.of(anyMember(), anyMember(), anyMember())) {
                    journal.say("  no frames from " + node + " to " + other);
                    network.cut((from, to) -> from == node && to == other);
                }
            }
            case DEAFEN -> network.cut((from, to) -> to == node);
            case MUTE -> network.cut((from, to) -> from == node);
            case FLAKY -> network.cut((from, to) -> ThreadLocalRandom.current().nextInt(FRAMES_PER_LOSS) == 0);
            case WIPE -> loseDisk(node, () -> {}, () -> Folders.delete(cluster.data(node)));
            case OLD_DISK -> restoreOldDisk(node);
            case FLIP_ROWS -> flippedBits.inRows(cluster.data(node));
            case FLIP_ROWS_OF_TWO ->
                Stream.of(node, anyMember()).distinct().map(cluster::data).forEach(flippedBits::inRows);
            case FLIP_LOGS -> {
                members.forEach(this::kill);
                members.forEach(member -> flippedBits.inLogs(cluster.data(member)));
            }
            case RESTART_BESIDE_DEAD -> restartBeside(node);
            case REPLACE_NODE -> replace(node);
            case DRAIN_NODE -> {
                add();
                if (members.size() > firstSize) {
                    admin.drain(id(node));
                }
            }
        }
    }

    /**
     * The node stays dead, and every group must serve again with no operator. Only buckets of five replicas may wait for
     * one, if several restart together.
     */
    private void restartBeside(int dead) {
        kill(dead);
        // One clean stop sees to the bench itself.
        boolean atOnce = random.nextBoolean();
        if (!atOnce) {
            Patience.sleep(UNTIL_BENCHED);
        }
        List<Integer> restarted = !atOnce && random.nextInt(3) == 0
                ? members.stream().filter(node -> node != dead).toList()
                : List.of(anyMemberBut(dead));
        boolean hasFiveSeats = restarted.size() >= 4;
        if (hasFiveSeats) {
            // Its buckets must stay benched, and not be repaired, while the control group gives up its seat.
            admin.maintenance(UNTIL_UNSEATED.multipliedBy(10));
            Patience.sleep(UNTIL_UNSEATED);
        }
        journal.say("  " + restarted + " restarted beside it" + (atOnce ? " at once" : ""));
        restarted.forEach(atOnce || random.nextBoolean() ? cluster::stop : cluster::kill);
        restarted.parallelStream().forEach(cluster::start);
        Patience.await("a leader for every group", () -> {
            Status status = admin.status();
            if (hasFiveSeats && status.replicas() > 3) {
                trustAsAdvised(problemsThat("[^:]*bucket.*", status), dead);
            }
            return status.leaderless() + status.exposed() == 0
                    ? null
                    : status.problems().toString();
        });
        if (hasFiveSeats) {
            admin.maintenance(Duration.ZERO);
        }
    }

    private static String problemsThat(String pattern, Status status) {
        return status.problems().stream()
                .filter(problem -> problem.matches(pattern))
                .collect(Collectors.joining(" "));
    }

    private void separate(List<Integer> side) {
        journal.say("  " + side + " apart from the other nodes");
        network.cut((from, to) ->
                from != Switchboard.CLIENT && to != Switchboard.CLIENT && side.contains(from) != side.contains(to));
    }

    private void restoreOldDisk(int node) {
        loseDisk(node, () -> copyIfNeeded(node), () -> Folders.copy(oldCopy(node), cluster.data(node)));
        Folders.delete(oldCopy(node));
    }

    /** The node that lags is cut off by now, so it can't tell the age of this copy. */
    private void copyIfNeeded(int node) {
        if (!Files.exists(oldCopy(node))) {
            cluster.pause(node);
            Patience.sleep(LAST_WRITES);
            Folders.copy(cluster.data(node), oldCopy(node));
            cluster.resume(node);
            Patience.sleep(FAILOVER);
        }
    }

    /** The case that plain Raft gets wrong: the node forgets commits, and then meets only one that missed them. */
    private void loseDisk(int node, Runnable preparation, Runnable loss) {
        int lagging = anyMemberBut(node);
        separate(List.of(lagging));
        preparation.run();
        Patience.sleep(FAILOVER);
        kill(node);
        loss.run();
        network.heal();
        separate(List.of(node, lagging));
        restart(node);
        journal.say("  node " + node + " is back with another disk");
        Patience.sleep(FAILOVER);
    }

    /** Of three voters, one emptied and one restarted wait for the trust that {@code status} advises. */
    private void awaitRefill(int forgetful) {
        Patience.await("node " + forgetful + " being refilled", () -> {
            Status status = admin.status();
            String problems = problemsThat(".*empty.*", status);
            trustAsAdvised(problems, forgetful);
            // A node that has only just started may not have said yet what it lacks.
            boolean filled = problems.isEmpty() && status.leaderless() + status.underReplicated() == 0;
            return filled ? null : status.problems().toString();
        });
    }

    private void trustAsAdvised(String problems, int except) {
        for (int node : members) {
            if (node != except && problems.contains("`lhstore node trust " + id(node) + "`")) {
                journal.say("  node " + node + " is trusted, as advised");
                admin.trust(id(node));
            }
        }
    }

    /** Damage that nobody has read yet stays through other faults, but must not add up with more harm to disks. */
    void awaitScrub() {
        if (!isUnscrubbed) {
            return;
        }
        isUnscrubbed = false;
        long began = System.nanoTime();
        Patience.await("a whole scrub", () -> {
            requireNoCrash();
            long waited = Duration.ofNanos(System.nanoTime() - began).toMillis();
            return admin.status().nodes().stream()
                    .filter(member -> members.stream().anyMatch(node -> is(node, member)))
                    .filter(member -> !member.up() || member.scrub().ageMillis() >= waited)
                    .map(member -> "node " + member.id() + ": " + member.scrub())
                    .findAny()
                    .orElse(null);
        });
        Patience.awaitHealth(admin);
        journal.say("scrubbed");
    }

    /** No fault may come on top: with one node gone for good, a restart of another within seconds needs an operator's trust. */
    private void replace(int node) {
        add();
        if (members.size() > firstSize) {
            Patience.awaitHealth(admin);
            forget(node);
            remove(node);
            Patience.awaitHealth(admin);
        }
    }

    private void retire(int node) {
        awaitMember(node, "empty", member -> member.up() && member.replicas() == 0);
        Patience.awaitHealth(admin);
        remove(node);
        forget(node);
        Patience.awaitHealth(admin);
    }

    private void remove(int node) {
        if (!admin.remove(id(node))) {
            throw new IllegalStateException(
                    "stuck removing node " + node + ": " + admin.status().problems());
        }
    }

    private void add() {
        if (cluster.size() < firstSize + MOST_NODES_ADDED) {
            int node = cluster.add();
            members.add(node);
            journal.say("  node " + node + " added");
            awaitMember(node, "up", Status.Node::up);
        }
    }

    private void awaitMember(int node, String state, Predicate<Status.Node> reached) {
        Patience.await("node " + node + " being " + state, () -> {
            List<Status.Node> found = admin.status().nodes().stream()
                    .filter(member -> is(node, member))
                    .toList();
            found.forEach(member -> ids.put(node, member.id()));
            return found.stream().anyMatch(reached) ? null : found.toString();
        });
    }

    /** Every loop takes an id, so that of an added node is not its number. */
    private int id(int node) {
        return ids.getOrDefault(node, node);
    }

    private boolean is(int node, Status.Node member) {
        return member.address().equals(cluster.address(node));
    }

    private void forget(int node) {
        cluster.kill(node);
        members.remove(Integer.valueOf(node));
        Folders.delete(cluster.data(node));
        Folders.delete(oldCopy(node));
        journal.say("  node " + node + " is gone");
    }

    private void heal() {
        requireNoCrash();
        network.heal();
        paused.forEach(cluster::resume);
        paused.clear();
        List.copyOf(killed).parallelStream().forEach(cluster::start);
        killed.clear();
        journal.say("healed");
    }

    private void requireNoCrash() {
        for (int node : members) {
            if (!killed.contains(node) && cluster.running(node).isEmpty()) {
                throw new IllegalStateException("node " + node + " stopped by itself: see " + cluster.log(node));
            }
            if (Files.exists(cluster.data(node).resolve("damaged"))) {
                throw new IllegalStateException("node " + node + " set a sound disk aside: see " + cluster.log(node));
            }
        }
    }

    private void kill(int node) {
        cluster.kill(node);
        killed.add(node);
        paused.remove(node);
    }

    private void restart(int node) {
        cluster.start(node);
        killed.remove(node);
    }

    private int anyMember() {
        return members.get(random.nextInt(members.size()));
    }

    private int anyMemberBut(int node) {
        return Stream.generate(this::anyMember)
                .filter(other -> other != node)
                .findFirst()
                .orElseThrow();
    }

    private void rest(int mostMillis) {
        Patience.sleep(Duration.ofMillis(random.nextInt(mostMillis)));
    }

    private Path oldCopy(int node) {
        return cluster.data(node).resolveSibling("old-copy");
    }
}
