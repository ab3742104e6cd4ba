package io.lhstore.raft;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.wire.Configuration;
import io.lhstore.protocol.wire.Grant;
import io.lhstore.protocol.wire.LogEntry;
import io.lhstore.protocol.wire.LogPoint;
import io.lhstore.protocol.wire.RaftState;
import io.lhstore.raft.SimulatedReplica.Disk;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * One group under a scheduler with no notion of time: each step picks any enabled action, with weights drawn from the
 * seed. That reaches orders which a network with plausible delays almost never produces.
 */
final class RaftSimulation {
    private static final int STEPS = 4000;
    private static final int EXCHANGE_ROUNDS = 12;
    private static final int HEALING_ROUNDS = 1000;

    record Packet(int from, int to, Consumer<SimulatedReplica> delivery) {}

    final SplittableRandom random;
    final Map<String, Integer> counts = new TreeMap<>();

    boolean beatsAlways;
    boolean benches;
    boolean healing;
    boolean namesRegistrar;
    boolean hasTwin;
    final SimulatedRegistrar registrar = new SimulatedRegistrar(this);
    private final boolean trustEveryDisk;
    final List<SimulatedReplica> replicas = new ArrayList<>();
    private final List<Consumer<SimulatedReplica>> actions = new ArrayList<>();
    final List<Packet> network = new ArrayList<>();
    private final List<Packet> delayed = new ArrayList<>();
    private final Map<Integer, Disk> copies = new HashMap<>();
    private final Map<Long, Leader> leaders = new HashMap<>();
    private final List<LogEntry> committed = new ArrayList<>();
    private Configuration configuration;
    private long configurationIndex;
    private final boolean losesMajorities;
    private final int fewestVoters;
    private final Set<SimulatedReplica> forgetful = new HashSet<>();
    private SimulatedReplica oldCopy;
    private boolean majorityLost;
    private Straggler straggler;
    private int cutOff;
    private int proposals;

    /** With {@code trustEveryDisk} this is plain Raft. */
    RaftSimulation(long seed, boolean trustEveryDisk) {
        this.random = new SplittableRandom(seed);
        this.trustEveryDisk = trustEveryDisk;
        int voters = random.nextInt(3) == 0 ? random.nextInt(4, 8) : 3;
        losesMajorities = random.nextInt(4) == 0 && !trustEveryDisk;
        fewestVoters = random.nextBoolean() ? voters : 3;
        found(voters, voters + random.nextInt(3));
        drawActions();
    }

    /** For a script, which takes each step itself. */
    RaftSimulation(int voters, int nodes) {
        random = new SplittableRandom(0);
        trustEveryDisk = false;
        losesMajorities = false;
        fewestVoters = voters;
        found(voters, nodes);
    }

    private void found(int voters, int nodes) {
        Configuration.Builder first = Configuration.newBuilder();
        for (int id = 1; id <= voters; id++) {
            first.addVoters(id);
        }
        configuration = first.build();
        RaftState born = RaftState.newBuilder()
                .setBase(LogPoint.newBuilder().setConfiguration(configuration))
                .build();
        for (int id = 1; id <= nodes; id++) {
            replicas.add(new SimulatedReplica(id, id <= voters ? new Disk(born, false) : Disk.NEW, this));
            copies.put(id, replicas.getLast().disk);
        }
    }

    private void drawActions() {
        often(400, replica -> deliver(network, random.nextInt(8) == 0 ? network.size() : 3));
        often(200, replica -> replica.sync(random.nextBoolean() ? Integer.MAX_VALUE : 1));
        often(100, replica -> replica.raft.flush());
        often(60, this::tick);
        often(40, this::finishInstall);
        often(40, leading((replica, leader) -> propose(leader)));
        often(40, leading((replica, leader) -> replica.read()));
        sometimes(40, leading(this::reconfigure));
        sometimes(6, leading(this::handOver));
        sometimes(10, SimulatedReplica::checkpoint);
        sometimes(10, replica -> replica.raft.tail().halve());
        sometimes(40, SimulatedReplica::spill);
        sometimes(1, replica -> beatsAlways = random.nextInt(4) == 0);
        sometimes(6, replica -> replica.raft.lose(random.nextInt(replicas.size()) + 1));
        sometimes(10, this::discardIfRemoved);
        sometimes(20, replica -> take(network, network.size()));
        sometimes(20, replica -> delay(random.nextBoolean()));
        sometimes(10, replica -> deliver(delayed, delayed.size()));
        sometimes(3, replica -> cutOff = random.nextInt(3) == 0 ? 0 : cutOff ^ 1 << replica.id);
        sometimes(4, replica -> replica.clock += 2 * SimulatedReplica.TUNING.electionMillis());
        sometimes(2, replica -> replica.fit = random.nextInt(4) > 0);
        sometimes(3, SimulatedReplica::crash);
        sometimes(3, replica -> copies.put(replica.id, replica.disk));
        sometimes(3, replica -> rollBack(replica, copies.get(replica.id)));
        sometimes(3, this::empty);
        sometimes(10, RaftSimulation::trustIfEmptied);
        if (random.nextInt(4) == 0) {
            often(20, this::strand);
            often(40, this::meetStraggler);
        }
        benches = !trustEveryDisk && random.nextBoolean();
        if (benches) {
            often(20, leading(this::missAllThatCanBeSpared));
            often(10, replica -> replica.away = List.of());
        }
    }

    /** Benches name a registrar, and those of a pair often miss each other. */
    RaftSimulation withReleases() {
        benches = true;
        namesRegistrar = true;
        often(40, leading(this::missAllThatCanBeSpared));
        often(30, this::missPartner);
        often(10, replica -> replica.away = List.of());
        often(60, this::registerIfDue);
        often(6, SimulatedReplica::giveUpClaims);
        sometimes(20, this::makeHeadway);
        if (random.nextInt(3) == 0) {
            often(1, _ -> registrar.rebuild());
        }
        return this;
    }

    private void registerIfDue(SimulatedReplica replica) {
        replica.knownRegistrar = registrar.number;
        if (replica.isAwaited && replica.raft.registration().registrar() < registrar.number) {
            registrar.register(replica);
        }
    }

    /** It may get some way with the others, or all the way. */
    private void missPartner(SimulatedReplica replica) {
        List<Integer> pair = replica.raft.configuration().getBench().getPairList();
        int partner = pair.isEmpty() ? replica.id : pair.get(random.nextInt(pair.size()));
        if (partner != replica.id) {
            replica.away = List.of(partner);
            replica.clock += 3 * SimulatedReplica.TUNING.electionMillis();
            tick(replica);
            List<Integer> others = replicas.stream()
                    .map(other -> other.id)
                    .filter(id -> id != partner)
                    .toList();
            exchange(network, others, random.nextInt(EXCHANGE_ROUNDS));
        }
    }

    void run() {
        for (int step = 0; step < STEPS; step++) {
            Consumer<SimulatedReplica> action = actions.get(random.nextInt(actions.size()));
            SimulatedReplica replica = replicas.get(random.nextInt(replicas.size()));
            if (straggler == null || straggler.replica != replica) {
                action.accept(replica);
            }
            settle();
        }
        heal();
    }

    private void heal() {
        healing = true;
        beatsAlways = false;
        straggler = null;
        cutOff = 0;
        replicas.forEach(replica -> replica.fit = true);
        replicas.forEach(replica -> replica.away = List.of());
        long before = lastApplied();
        for (int round = 0; round < HEALING_ROUNDS; round++) {
            if (round == HEALING_ROUNDS / 2) {
                trustBesideEmptied();
            }
            for (SimulatedReplica replica : replicas) {
                if (namesRegistrar && round % 100 == 0) {
                    replica.giveUpClaims();
                    registerIfDue(replica);
                }
                tick(replica);
                finishInstall(replica);
                replica.sync(Integer.MAX_VALUE);
                discardIfRemoved(replica);
                if (lastApplied() == before && replica.raft.leading() != null) {
                    propose(replica.raft.leading());
                }
            }
            for (int left = network.size(); left > 0; left--) {
                deliver(network, 1);
                settle();
            }
            if (members().stream()
                    .map(id -> replicas.get(id - 1).raft)
                    .allMatch(raft -> raft.isProven() && raft.applied() > before)) {
                return;
            }
        }
        Invariant.PROGRESS_AFTER_HEALING.check(majorityLost || awaitsEmptiedHolders(), this::describe);
        count(majorityLost ? "lost majorities that waited" : "unused grants that waited");
    }

    /** No log has the last grant's term, and several disks that could have shown that it was used are bad. */
    private boolean awaitsEmptiedHolders() {
        Grant grant = registrar.lastGrant();
        return replicas.stream().allMatch(replica -> replica.raft.lastTerm() < grant.getTerm())
                && replicas.stream()
                                .filter(forgetful::contains)
                                .filter(holder -> grant.getHoldersList().contains(holder.id))
                                .count()
                        > 1;
    }

    void settle() {
        for (SimulatedReplica replica : replicas) {
            if (trustEveryDisk && !replica.raft.isProven()) {
                replica.raft.trust();
            }
            replica.settle();
            Leader leader = replica.raft.leading();
            if (leader != null) {
                Leader first = leaders.putIfAbsent(replica.raft.term(), leader);
                Invariant.ONE_LEADER_PER_TERM.check(first == null || first == leader, this::describe);
            }
        }
        if (forgetful.removeIf(replica -> replica.raft.isProven())) {
            count("old disks proven again");
            oldCopy = forgetful.contains(oldCopy) ? oldCopy : null;
        }
    }

    void applied(SimulatedReplica replica, LogEntry entry) {
        long index = replica.raft.applied();
        if (index > committed.size()) {
            committed.add(entry);
            count(entry.getPayloadCase().toString());
            if (entry.hasConfiguration()) {
                if (configuration.hasBench()) {
                    boolean same = configuration
                            .getVotersList()
                            .equals(entry.getConfiguration().getVotersList());
                    count(
                            same
                                    ? configuration.getBench().getPhase() + " to "
                                            + entry.getConfiguration()
                                                    .getBench()
                                                    .getPhase()
                                    : "benches left with other voters");
                }
                configuration = entry.getConfiguration();
                configurationIndex = index;
            }
        }
        LogEntry first = committed.get((int) index - 1);
        Invariant.ONE_ENTRY_PER_INDEX.check(
                first.equals(entry), () -> "replica " + replica.id + " at " + index + ": " + entry + "after " + first);
    }

    long lastApplied() {
        return committed.size();
    }

    void send(int from, int to, Consumer<SimulatedReplica> delivery) {
        boolean held = straggler != null && (from == straggler.replica.id || to == straggler.replica.id);
        (held ? straggler.held : network).add(new Packet(from, to, delivery));
    }

    void later(SimulatedReplica replica, Runnable action) {
        send(replica.id, replica.id, self -> action.run());
    }

    void count(String event) {
        counts.merge(event, 1, Integer::sum);
    }

    private void deliver(List<Packet> packets, int amongOldest) {
        Packet packet = take(packets, amongOldest);
        if (packet != null && (cutOff >> packet.from & 1) == (cutOff >> packet.to & 1)) {
            packet.delivery.accept(replicas.get(packet.to - 1));
        }
    }

    private Packet take(List<Packet> packets, int amongOldest) {
        return packets.isEmpty() ? null : packets.remove(random.nextInt(Math.min(amongOldest, packets.size())));
    }

    private void delay(boolean alsoOnTime) {
        Packet packet = take(network, network.size());
        if (packet != null) {
            delayed.add(packet);
            if (alsoOnTime) {
                network.add(packet);
            }
        }
    }

    private void tick(SimulatedReplica replica) {
        replica.clock += SimulatedReplica.TUNING.heartbeatMillis();
        if (benches || replica.clock % SimulatedReplica.TUNING.restMillis() == 0) {
            replica.raft.repeatHeartbeat();
        }
        replica.raft.tick();
        if (replica.raft.leading() != null) {
            replica.raft.leading().nudgeRound();
        }
    }

    /** The leader hears only a bare majority for a while. The steps that follow its first are left to chance. */
    private void missAllThatCanBeSpared(SimulatedReplica replica, Leader leader) {
        List<Integer> pair = new ArrayList<>(replica.raft.configuration().getVotersList());
        List<Integer> away = new ArrayList<>();
        for (int spare = (pair.size() - 1) / 2; spare > 0; spare--) {
            away.add(pair.remove(/* index */ random.nextInt(pair.size())));
        }
        replica.away = away;
        if (pair.contains(replica.id) && !replica.raft.configuration().hasBench()) {
            hearOnly(replica, pair);
        }
    }

    /** Ends with the leader's tick, whose entries nobody has been given yet. */
    void hearOnly(SimulatedReplica leader, List<Integer> nodes) {
        leader.clock += 3 * SimulatedReplica.TUNING.electionMillis();
        leader.raft.repeatHeartbeat();
        leader.raft.leading().heartbeat();
        exchange(network, nodes);
        tick(leader);
    }

    private void propose(Leader leader) {
        if (!leader.isHandingOver()) {
            leader.propose(ByteString.copyFromUtf8("command " + proposals++));
        }
    }

    private void handOver(SimulatedReplica replica, Leader leader) {
        List<Integer> voters = replica.raft.configuration().getVotersList();
        int successor = voters.get(random.nextInt(voters.size()));
        if (successor != replica.id) {
            count("hand-overs");
            leader.handOver(successor, SimulatedReplica.TUNING.electionMillis() / 2);
        }
    }

    /** Any node takes its next step on the round from stranger to learner to voter to stranger. */
    private void reconfigure(SimulatedReplica replica, Leader leader) {
        int node = random.nextInt(replicas.size()) + 1;
        List<Integer> voters = new ArrayList<>(replica.raft.configuration().getVotersList());
        List<Integer> learners = new ArrayList<>(replica.raft.configuration().getLearnersList());
        if (learners.removeIf(id -> id == node)) {
            voters.add(node);
            voters.stream()
                    .filter(id -> leader.isBenched(id) && random.nextBoolean())
                    .findFirst()
                    .ifPresent(voters::remove);
        } else if (!voters.removeIf(id -> id == node)) {
            learners.add(node);
        }
        if (leader.mayReconfigure() && voters.size() >= fewestVoters) {
            leader.reconfigure(Configuration.newBuilder()
                    .addAllVoters(voters)
                    .addAllLearners(learners)
                    .build());
        }
    }

    private void finishInstall(SimulatedReplica replica) {
        if (replica.finishInstall()) {
            count("snapshots");
        }
    }

    private void discardIfRemoved(SimulatedReplica replica) {
        if (!replica.hollow
                && !members().contains(replica.id)
                && replica.raft.configurationIndex() <= configurationIndex) {
            count("replicas discarded");
            replica.discard();
        }
    }

    /** Nothing here shows that a disk is an old copy, so the guarantee covers one, beside any number of emptied ones. */
    private boolean rollBack(SimulatedReplica replica, Disk copy) {
        boolean covered = (oldCopy == null || oldCopy == replica) && (isMinority(replica) || losesMajorities);
        if (covered) {
            oldCopy = replica;
            forget(replica, copy);
        }
        return covered;
    }

    /** A leader or a new candidate is cut off and paused with a question open, and the others go on without it. */
    private void strand(SimulatedReplica replica) {
        Leader leader = replica.raft.leading();
        if (straggler != null || (leader == null && random.nextInt(4) > 0)) {
            return;
        }
        straggler = new Straggler(replica, this);
        if (leader == null) {
            replica.raft.takeOver();
        } else {
            propose(leader);
        }
        if (random.nextBoolean()) {
            straggler.meet(replicas.get(random.nextInt(replicas.size())));
        }
    }

    /** One disk after another goes back to the straggler's time, and answers it. Now and then it is let back. */
    private void meetStraggler(SimulatedReplica replica) {
        if (straggler == null) {
            return;
        }
        if (random.nextInt(20) == 0) {
            delayed.addAll(straggler.held);
            straggler = null;
        } else if (oldCopy != null || !straggler.isLeftBehindBy(replica)) {
            makeHeadway(replica);
        } else if (rollBack(replica, straggler.diskOf(replica))) {
            count(straggler.meet(replica) ? "successive old disks met a straggler" : "old disks met a straggler");
        }
    }

    /** Random steps seldom prove two disks within one run, so the others get a calm spell with a leader. */
    private void makeHeadway(SimulatedReplica candidate) {
        List<SimulatedReplica> others = replicas.stream()
                .filter(other -> straggler == null || other != straggler.replica)
                .toList();
        if (others.stream().allMatch(other -> other.raft.leading() == null)) {
            candidate.raft.takeOver();
        }
        for (int beat = 0; beat < 3; beat++) {
            others.forEach(this::tick);
            exchange(network, others.stream().map(other -> other.id).toList());
        }
    }

    /** Delivers what these replicas send each other, and syncs their disks, for some round trips. */
    void exchange(List<Packet> packets, List<Integer> nodes) {
        exchange(packets, nodes, EXCHANGE_ROUNDS);
    }

    void exchange(List<Packet> packets, List<Integer> nodes, int rounds) {
        Predicate<Packet> among = packet -> nodes.contains(packet.from) && nodes.contains(packet.to);
        for (int round = 0; round < rounds; round++) {
            for (int node : nodes) {
                SimulatedReplica replica = replicas.get(node - 1);
                replica.finishInstall();
                replica.raft.flush();
                replica.sync(Integer.MAX_VALUE);
                settle();
            }
            List<Packet> due = packets.stream().filter(among).toList();
            if (due.isEmpty()) {
                return;
            }
            packets.removeIf(among);
            for (Packet packet : due) {
                packet.delivery.accept(replicas.get(packet.to - 1));
                settle();
            }
        }
    }

    /** However many disks are emptied, the group may only wait. */
    private void empty(SimulatedReplica replica) {
        if (isMinority(replica) || losesMajorities) {
            forget(replica, Disk.EMPTY);
        }
    }

    /** An operator's mistake, which must change nothing. */
    private static void trustIfEmptied(SimulatedReplica replica) {
        if (replica.raft.isEmptied()) {
            replica.raft.trust();
        }
    }

    private boolean isMinority(SimulatedReplica next) {
        return 2 * (forgetful.size() + (forgetful.contains(next) ? 0 : 1)) < fewestVoters;
    }

    /** Beside an emptied voter, restarted ones wait for an operator, who vouches only for disks that are current. */
    private void trustBesideEmptied() {
        if (forgetful.stream().anyMatch(replica -> replica.raft.isEmptied())) {
            replicas.stream().filter(replica -> !forgetful.contains(replica)).forEach(replica -> replica.raft.trust());
        }
    }

    private void forget(SimulatedReplica replica, Disk disk) {
        majorityLost |= !isMinority(replica);
        forgetful.add(replica);
        replica.restart(disk);
        if (forgetful.size() > 1) {
            count(oldCopy == null ? "several disks lost at once" : "old disks beside emptied ones");
        }
    }

    private List<Integer> members() {
        List<Integer> members = new ArrayList<>(configuration.getVotersList());
        members.addAll(configuration.getLearnersList());
        return members;
    }

    private void often(int weight, Consumer<SimulatedReplica> action) {
        for (int i = random.nextInt(weight / 2, weight); i >= 0; i--) {
            actions.add(action);
        }
    }

    /** Left out of a third of the runs, since one kind of fault can hide what another would show. */
    private void sometimes(int weight, Consumer<SimulatedReplica> action) {
        if (random.nextInt(3) > 0) {
            often(weight, action);
        }
    }

    private static Consumer<SimulatedReplica> leading(BiConsumer<SimulatedReplica, Leader> action) {
        return replica -> {
            if (replica.raft.leading() != null) {
                action.accept(replica, replica.raft.leading());
            }
        };
    }

    private String describe() {
        StringBuilder text = new StringBuilder("committed through " + lastApplied() + ", members " + members());
        for (SimulatedReplica replica : replicas) {
            Raft raft = replica.raft;
            text.append("%n%d: term %d, leader %d, applied %d of %d, voters %s, learners %s%s%s"
                    .formatted(
                            replica.id,
                            raft.term(),
                            raft.leaderId(),
                            raft.applied(),
                            raft.lastIndex(),
                            raft.configuration().getVotersList(),
                            raft.configuration().getLearnersList(),
                            ", " + raft.standing(),
                            replica.hollow ? ", hollow" : ""));
            text.append(", last term %d, %s, %s"
                    .formatted(raft.lastTerm(), raft.configuration().getBench(), raft.registration())
                    .replace('\n', ' '));
        }
        return text.toString();
    }
}
