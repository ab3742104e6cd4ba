package io.lhstore.simulator.cluster;

import static io.lhstore.simulator.world.World.MILLI;
import static io.lhstore.simulator.world.World.SECOND;

import io.lhstore.client.standby.SourceClient;
import io.lhstore.core.io.RowChange;
import io.lhstore.core.io.Surroundings;
import io.lhstore.core.settings.Settings;
import io.lhstore.protocol.table.FeatureLevel;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.table.Loops;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.LogEntry;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.NodeInfo;
import io.lhstore.protocol.wire.Parameters;
import io.lhstore.protocol.wire.Placement;
import io.lhstore.protocol.wire.RaftMessage;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.StandbyPlan;
import io.lhstore.protocol.wire.Table;
import io.lhstore.simulator.world.Agent;
import io.lhstore.simulator.world.Dice;
import io.lhstore.simulator.world.FrameText;
import io.lhstore.simulator.world.Hardware;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.Violation;
import io.lhstore.simulator.world.Wires;
import io.lhstore.simulator.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** The machines of one run, as an operator sees them. */
public final class Cluster {
    /** How long a healed cluster may take over each thing that is demanded of it. */
    public static final long PATIENCE = 60 * World.SECOND;

    private static final int SEEDS = 8;
    private static final long POLL = 150 * MILLI;

    public final World world;
    public final Wires wires;
    public final Probe probe;
    /** The newest table that any node has shown the operator. */
    public final Layout layout = new Layout();

    private final Dice dice;
    private final Settings settings;
    private final Supplier<Hardware> hardware;
    private final List<Host> hosts = new ArrayList<>();
    private final Map<String, Host> byAddress = new HashMap<>();
    private final int nodesPerMachine;
    private final int zones;
    private final Durability durability = new Durability();
    private final List<Host> spared = new ArrayList<>();
    private int mostReplicas;
    private boolean unequal;
    private Consumer<RowChange> rowWitness = change -> {};
    private BiConsumer<Host, ClusterJob> carrier = (host, job) -> {};

    /** What answers the questions of a standby. */
    public BiConsumer<Request, Consumer<Response>> source = (request, answer) -> {};

    /** The hosts that can't reach it. */
    public Predicate<Host> cutOffFromSource = _ -> false;

    /** How many clients each node is told that it has. */
    public int crowd;

    /** Gives each new client its link agent. */
    public Supplier<Optional<Agent>> agents = Optional::empty;

    /** How long the nodes hear that frames wait in their sockets. */
    public long socketQueueMillis;

    public Predicate<Host> hasSocketQueue = _ -> true;

    /** How many loops each storage node has that is added from now on. */
    public int loops = 1;

    public Cluster(World world, Settings settings, Supplier<Hardware> hardware, int nodesPerMachine, int zones) {
        this.world = world;
        this.wires = new Wires(world);
        this.probe = new Probe(wires);
        this.dice = world.newDice();
        this.settings = settings;
        this.nodesPerMachine = nodesPerMachine;
        this.zones = zones;
        this.hardware = hardware;
        wires.tap(durability::sent);
        wires.tap((from, to, frame) -> loops == 1 ? frame : checkVoters(frame));
    }

    /** From now on, each storage node that is added draws its own number of loops. */
    public void drawLoopsUpTo(int most) {
        loops = most;
        unequal = true;
    }

    /** Starts a node, which joins by itself if the cluster exists. */
    public Host add(Member.Role role) {
        return add(role, FeatureLevel.SUPPORTED);
    }

    public Host add(Member.Role role, int featureLevel) {
        int number = processes().size() + 1;
        int most = role == Member.Role.ANY ? loops : 1;
        int count = unequal ? dice.between(1, most) : most;
        Member self = Member.newBuilder()
                .setAddress(address(number))
                .setMachine("machine-" + number / nodesPerMachine)
                .setZone("zone-" + number / nodesPerMachine % zones)
                .setRole(role)
                .setFeatureLevel(featureLevel)
                .setLoops(count == 1 ? 0 : count)
                .build();
        List<Host> process = IntStream.range(0, count)
                .mapToObj(loop -> addLoop(self.toBuilder()
                        .setAddress(Loops.address(self.getAddress(), loop))
                        .build()))
                .toList();
        Host.joinAsProcess(process);
        process.getFirst().start();
        return process.getFirst();
    }

    private Host addLoop(Member self) {
        Host host = new Host(world, wires, self, this::seeds, settings, hardware.get());
        hosts.add(host);
        byAddress.put(self.getAddress(), host);
        host.setRowWitness(change -> rowWitness.accept(change));
        host.setWitness(batch -> durability.synced(host.port(), batch));
        host.setSurroundings(new Surroundings() {
            @Override
            public long busyMicros() {
                return host.busyMicros();
            }

            @Override
            public long runningMicros() {
                return host.runningMicros();
            }

            @Override
            public int clients() {
                return crowd;
            }

            @Override
            public long socketQueueMillis() {
                return hasSocketQueue.test(host) ? socketQueueMillis : 0;
            }

            @Override
            public void askSource(StandbyPlan.Source wanted, Request request, Consumer<Response> answer) {
                Consumer<Runnable> thread = host.thread();
                Consumer<Response> onThread = response -> thread.accept(() -> answer.accept(response));
                if (cutOffFromSource.test(host)) {
                    Response none =
                            Response.newBuilder().setCode(Response.Code.RETRY).build();
                    world.after(SourceClient.TIMEOUT_MILLIS * World.MILLI, () -> onThread.accept(none));
                } else {
                    source.accept(request, onThread);
                }
            }

            @Override
            public void carry(ClusterJob job) {
                carrier.accept(host, job);
            }
        });
        return host;
    }

    /** Does what a node's process does for a job that the node is to carry on. */
    public void whenCarrying(BiConsumer<Host, ClusterJob> process) {
        carrier = process;
    }

    /** Starts a second process as that node, on an empty disk. The address leads to it, but it is none of the hosts. */
    public Host twin(Host older) {
        older.expectTwin();
        Host twin = new Host(world, wires, older.self(), this::seeds, settings, hardware.get());
        twin.setWitness(batch -> durability.synced(twin.port(), batch));
        twin.start();
        return twin;
    }

    public void watchRows(Consumer<RowChange> witness) {
        rowWitness = rowWitness.andThen(witness);
    }

    /** The operator keeps the list to join current. */
    private List<String> seeds() {
        return processes().stream()
                .filter(host -> !host.isDestroyed())
                .map(host -> host.self().getAddress())
                .limit(SEEDS)
                .toList();
    }

    private static String address(int number) {
        return "n" + number + ":7400";
    }

    /** Makes a cluster of the nodes so far, and returns once the first has agreed. */
    public void init(Parameters.Builder parameters) {
        expectReplicas(parameters.getReplicas());
        AdminRequest.Init.Builder init =
                AdminRequest.Init.newBuilder().setParameters(parameters.setCluster(dice.nextLong() | 1));
        for (Host host : hosts) {
            init.addMembers(host.self().toBuilder().setId(init.getMembersCount() + 1));
        }
        List<Response> answers = new ArrayList<>();
        for (int i = 0; i < 500 && answers.isEmpty(); i++) {
            probe.ask(
                    hosts.getFirst(),
                    Request.newBuilder().setAdmin(AdminRequest.newBuilder().setInit(init)),
                    answer -> {
                        if (answer.getCode() != Response.Code.RETRY) {
                            answers.add(answer);
                        }
                    });
            world.runUntil(() -> !answers.isEmpty(), 20 * MILLI);
        }
        Violation.unless(
                !answers.isEmpty() && answers.getFirst().getCode() == Response.Code.OK, () -> "init got " + answers);
        followTable();
        world.runUntil(() -> layout.version() > 0, 10 * SECOND);
    }

    private void followTable() {
        probe.ask(
                dice.pick(hosts),
                Request.newBuilder()
                        .setFetchTable(Request.FetchTable.newBuilder().setSince(layout.version())),
                response -> follow(response.getTable()));
        world.after(POLL, this::followTable);
    }

    private Frame checkVoters(Frame frame) {
        for (RaftMessage message : frame.getRaftList()) {
            for (LogEntry entry : message.getEntriesList()) {
                List<Integer> sharing = entry.getConfiguration().getSharedVotesList().stream()
                        .flatMap(vote -> vote.getVotersList().stream().skip(1))
                        .toList();
                List<Host> voters = entry.getConfiguration().getVotersList().stream()
                        .filter(voter -> !sharing.contains(voter))
                        .map(layout::member)
                        .filter(member -> member != null && member.getState() != Member.State.REMOVED)
                        .map(member -> host(member.getAddress()))
                        .distinct()
                        .toList();
                // A recovery may give an id out again.
                Violation.unless(
                        layout.recovery().hasLineage()
                                || frame.hasLineage()
                                || voters.stream().map(Host::loops).distinct().count() == voters.size(),
                        () -> "one process has two votes: " + FrameText.of(message));
            }
        }
        return frame;
    }

    private void follow(Table table) {
        if (!layout.apply(table)) {
            return;
        }
        for (Placement placement : table.getPlacementsList()) {
            if (placement.getVersion() > table.getVersion()) {
                // From a later page, so it may name a member that is yet to come. The next delta has it again.
                continue;
            }
            List<Integer> ordered =
                    placement.getVersion() == 1 ? placement.getReplicasList() : placement.getTargetList();
            Violation.unless(
                    ordered.stream().map(id -> host(id).loops()).distinct().count() == ordered.size(),
                    () -> "two replicas were ordered into one process: " + FrameText.of(placement));
        }
    }

    /** From now on, the cluster may at any time be ordered to have so many. */
    public void expectReplicas(int replicas) {
        mostReplicas = Math.max(mostReplicas, replicas);
        durability.expect(replicas);
    }

    /** A rebuilt group acknowledges writes while it has only one replica. */
    public void expectLoneReplicas() {
        durability.expectRebuiltGroups();
    }

    public void admin(Host host, AdminRequest.Builder request) {
        probe.ask(host, Request.newBuilder().setAdmin(request), response -> {});
    }

    /** Counts the host as gone, unless too few would then be left to hold every replica. */
    public boolean spare(Host host) {
        return stayingBeside(host.loops()) >= mostReplicas && spared.addAll(host.loops());
    }

    public boolean lacksNodes() {
        return stayingBeside(List.of()) < mostReplicas;
    }

    private long stayingBeside(List<Host> leaving) {
        return processes().stream()
                .filter(other -> other.self().getRole() == Member.Role.ANY
                        && !leaving.contains(other)
                        && !spared.contains(other))
                .count();
    }

    public boolean isSpared(Host host) {
        return spared.contains(host);
    }

    int size() {
        return hosts.size();
    }

    public List<Host> hosts() {
        return List.copyOf(hosts);
    }

    /** The first loop of each. */
    public List<Host> processes() {
        return hosts.stream().filter(Host::isFirstLoop).toList();
    }

    public List<Host> running() {
        return hosts.stream().filter(Host::isUp).toList();
    }

    public List<String> addresses() {
        return hosts.stream().map(host -> host.self().getAddress()).toList();
    }

    public Host host(int id) {
        return host(Objects.requireNonNull(layout.member(id)).getAddress());
    }

    public Host host(String address) {
        return Objects.requireNonNull(byAddress.get(address), address);
    }

    /** The table's entry for the host, once it has joined. */
    public Optional<Member> member(Host host) {
        return layout.members().stream()
                .filter(member -> member.getAddress().equals(host.self().getAddress()))
                .reduce((older, newer) -> newer);
    }

    /** The running node that leads the group in the highest term. */
    public Optional<Host> leader(int group) {
        Host leader = null;
        long term = 0;
        for (Host host : running()) {
            NodeInfo info = host.inspect();
            for (NodeInfo.Replica replica : info.getReplicasList()) {
                if (replica.getGroup() == group && info.getLeadsList().contains(group) && replica.getTerm() > term) {
                    leader = host;
                    term = replica.getTerm();
                }
            }
        }
        return Optional.ofNullable(leader);
    }
}
