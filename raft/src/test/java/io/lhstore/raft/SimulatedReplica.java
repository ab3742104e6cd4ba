package io.lhstore.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.protocol.wire.Claim;
import io.lhstore.protocol.wire.LogEntry;
import io.lhstore.protocol.wire.LogPoint;
import io.lhstore.protocol.wire.RaftMessage;
import io.lhstore.protocol.wire.RaftState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** A replica with its host: a disk that syncs when the simulation says, and a state machine that is only an index. */
final class SimulatedReplica implements RaftHost {
    static final Tuning TUNING = new Tuning(10, 100, 40, () -> 16_000_000);

    record Disk(RaftState state, boolean hollow) {
        static final Disk NEW = new Disk(RaftState.getDefaultInstance(), true);
        static final Disk EMPTY =
                new Disk(RaftState.newBuilder().setEmptied(true).build(), true);
    }

    private record Unsynced(UnaryOperator<Disk> write, Runnable action) {}

    private record Read(Leader leader, long round, long appliedAnywhere) {}

    final int id;
    Disk disk;
    Raft raft;
    boolean hollow;
    boolean fit = true;
    long clock;

    /** Any nodes, whatever has become of them: safety must not rest on it. */
    List<Integer> away = List.of();

    List<Integer> unfit = List.of();

    int givenUp;
    long oldestConfiguration;
    int start;
    boolean isAwaited;
    int knownRegistrar = 1;

    /** For its claims that have no verdict yet. */
    final List<Consumer<Verdict>> claims = new ArrayList<>();

    private final RaftSimulation simulation;
    private final Deque<Unsynced> unsynced = new ArrayDeque<>();
    private final List<Read> reads = new ArrayList<>();
    private final Map<Integer, Long> transferEnds = new HashMap<>();
    private LogPoint installing;

    SimulatedReplica(int id, Disk disk, RaftSimulation simulation) {
        this.id = id;
        this.simulation = simulation;
        restart(disk);
    }

    void restart(Disk from) {
        start++;
        isAwaited = false;
        claims.clear();
        disk = from;
        hollow = from.hollow;
        unsynced.clear();
        reads.clear();
        installing = null;
        raft = new Raft(0, id, from.state, hollow, this, TUNING, simulation.random);
    }

    /** Some of the unsynced writes survive, but nobody hears of them. */
    void crash() {
        for (int kept = simulation.random.nextInt(unsynced.size() + 1); kept > 0; kept--) {
            disk = unsynced.remove().write.apply(disk);
        }
        restart(disk);
    }

    /** Makes up to this many writes durable. */
    void sync(int count) {
        for (int left = Math.min(count, unsynced.size()); left > 0; left--) {
            Unsynced next = unsynced.remove();
            disk = next.write.apply(disk);
            next.action.run();
        }
    }

    void checkpoint() {
        Disk now = new Disk(raft.state(), hollow);
        write(old -> {
            RaftState state = old.state;
            Invariant.DISK_MATCHES_MEMORY.check(
                    state.getTerm() == now.state.getTerm()
                            && state.getEmptied() == now.state.getEmptied()
                            && state.getVote() == now.state.getVote()
                            && entriesAfter(state, now.state.getBase().getIndex())
                                    .equals(now.state.getEntriesList()),
                    () -> "replica " + id + " logged " + old + " but holds " + now);
            return now;
        });
    }

    private static List<LogEntry> entriesAfter(RaftState state, long index) {
        return state.getEntriesList().subList((int) (index - state.getBase().getIndex()), state.getEntriesCount());
    }

    void discard() {
        raft.hollow();
        hollow = true;
        installing = null;
        write(old -> new Disk(old.state, true));
    }

    void beginInstall(int leader, long term, LogPoint point) {
        boolean wanted = raft.hearLeader(leader, term)
                && (hollow
                        ? point.getIndex() >= raft.applied()
                        : !raft.learnCommitted(point.getIndex(), point.getTerm()));
        if (wanted) {
            discard();
            installing = point;
        }
    }

    boolean finishInstall() {
        if (installing == null) {
            return false;
        }
        // The record goes first, so that the acknowledgement waits for it.
        Disk[] installed = new Disk[1];
        write(old -> installed[0]);
        raft.restore(installing);
        installed[0] = new Disk(raft.state(), false);
        hollow = false;
        installing = null;
        return true;
    }

    /** A read of spilled entries takes any time, and now and then finds them lost. */
    void spill() {
        raft.tail().spill(entries -> new SpilledEntries() {
            private boolean released;

            @Override
            public void read(int skip, int bytes, Consumer<List<LogEntry>> done) {
                assertThat(released).isFalse();
                unsynced.add(new Unsynced(UnaryOperator.identity(), () -> {
                    boolean lost = released || simulation.random.nextInt(20) == 0;
                    simulation.count(lost ? "spilled entries lost" : "spilled entries read");
                    done.accept(lost ? List.of() : entries.subList(skip, Math.min(skip + 2, entries.size())));
                }));
            }

            @Override
            public void release() {
                assertThat(released).isFalse();
                released = true;
            }
        });
    }

    void read() {
        Leader leader = raft.leading();
        reads.add(new Read(leader, leader.nextRound(), simulation.lastApplied()));
    }

    /** What an owner does after every call. */
    void settle() {
        for (LogEntry entry = raft.nextCommitted(); entry != null; entry = raft.nextCommitted()) {
            simulation.applied(this, entry);
        }
        reads.removeIf(read -> read.leader != raft.leading() || isAnswered(read));
    }

    private boolean isAnswered(Read read) {
        if (!read.leader.isCurrent() || read.leader.confirmedRound() < read.round) {
            return false;
        }
        Invariant.CONFIRMED_READS_ARE_FRESH.check(
                raft.applied() >= read.appliedAnywhere,
                () -> "replica " + id + " read at " + raft.applied() + " after " + read.appliedAnywhere);
        simulation.count("reads");
        return true;
    }

    @Override
    public long now() {
        return clock;
    }

    @Override
    public void send(int node, RaftMessage message) {
        simulation.send(id, node, receiver -> receiver.raft.receive(id, message));
    }

    @Override
    public void logVote(long term, int vote) {
        write(old -> new Disk(old.state.toBuilder().setTerm(term).setVote(vote).build(), old.hollow));
    }

    @Override
    public void logEntries(long first, List<LogEntry> entries) {
        write(old -> {
            List<LogEntry> kept = old.state.getEntriesList().subList(0, (int)
                    (first - 1 - old.state.getBase().getIndex()));
            RaftState.Builder state = old.state.toBuilder().clearEntries();
            return new Disk(state.addAllEntries(kept).addAllEntries(entries).build(), old.hollow);
        });
    }

    @Override
    public void logRefilled() {
        write(old -> new Disk(old.state.toBuilder().setEmptied(false).build(), old.hollow));
    }

    @Override
    public void afterSync(Runnable action) {
        unsynced.add(new Unsynced(UnaryOperator.identity(), action));
    }

    @Override
    public void snapshotNeeded(int node) {
        // Like a node, it has one transfer at a time under way to a replica.
        if (clock < transferEnds.getOrDefault(node, 0L)) {
            return;
        }
        transferEnds.put(node, clock + TUNING.electionMillis());
        simulation.later(this, () -> {
            if (raft.leading() != null) {
                long term = raft.term();
                LogPoint point = raft.appliedPoint();
                raft.leading().snapshotOffered(node);
                simulation.send(id, node, receiver -> receiver.beginInstall(id, term, point));
            }
        });
    }

    @Override
    public int groupsLaggingOn(int node) {
        return node;
    }

    @Override
    public int chooseHeir(List<Integer> followers) {
        return followers.isEmpty() ? 0 : followers.getFirst();
    }

    /** The beats of every other node seem to come, whatever has become of it: safety must not rest on them. */
    @Override
    public long beatHeardAt(int node) {
        return simulation.beatsAlways ? clock : Long.MIN_VALUE / 2;
    }

    @Override
    public boolean isBeating(int node) {
        return simulation.beatsAlways || (simulation.benches && !isAway(node));
    }

    @Override
    public long oldestConfiguration() {
        return oldestConfiguration;
    }

    @Override
    public boolean isAway(int node) {
        return away.contains(node);
    }

    @Override
    public int registrar() {
        return knownRegistrar;
    }

    @Override
    public void registerSoon() {
        isAwaited = true;
    }

    @Override
    public boolean hasRegistrar() {
        return simulation.namesRegistrar;
    }

    @Override
    public void claim(Claim claim, Consumer<Verdict> verdict) {
        claims.add(verdict);
        simulation.registrar.claim(this, claim, given -> {
            if (claims.remove(verdict)) {
                verdict.accept(given);
            }
        });
    }

    void giveUpClaims() {
        List<Consumer<Verdict>> open = List.copyOf(claims);
        claims.clear();
        open.forEach(verdict -> verdict.accept(Verdict.UNKNOWN));
    }

    @Override
    public boolean knowsAlone(int node, int partner) {
        return !simulation.hasTwin;
    }

    @Override
    public boolean isGivenUp(int node) {
        return node == givenUp;
    }

    /** The wider quorums must be safe, since no two processes run as one node here, and the narrower must heal. */
    @Override
    public boolean isCaught(int node) {
        return !simulation.healing;
    }

    @Override
    public boolean isFit(int node) {
        return !unfit.contains(node);
    }

    @Override
    public boolean fitToLead() {
        return fit;
    }

    private void write(UnaryOperator<Disk> write) {
        unsynced.add(new Unsynced(write, () -> {}));
    }
}
