package io.lhstore.client.admin;

import io.lhstore.client.Key;
import io.lhstore.client.Outcome;
import io.lhstore.client.RefusedException;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Times;
import io.lhstore.client.UnavailableException;
import io.lhstore.client.admin.survey.Cluster;
import io.lhstore.client.admin.survey.ClusterView;
import io.lhstore.client.admin.survey.NodeLink;
import io.lhstore.client.admin.survey.Outages;
import io.lhstore.client.admin.survey.Survey;
import io.lhstore.client.admin.survey.Voters;
import io.lhstore.client.backup.ContinuousBackup;
import io.lhstore.client.driver.BlockingTransaction;
import io.lhstore.client.driver.Driver;
import io.lhstore.client.feed.Feeds;
import io.lhstore.client.standby.Standby;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Lh;
import io.lhstore.protocol.table.FeatureLevel;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.table.Loops;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.NodeInfo;
import io.lhstore.protocol.wire.Parameters;
import io.lhstore.protocol.wire.Placement;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.Start;
import io.lhstore.protocol.wire.Table;
import io.lhstore.transport.Address;
import java.math.BigInteger;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Administration, from {@link io.lhstore.client.Store#admin}. Under TLS, changes need an admin certificate. */
public final class Admin {
    /** How long old versions stay readable, unless a snapshot is open on them. */
    public static final Duration DEFAULT_RETENTION = Duration.ofSeconds(60);

    /** An observer with an older change pending is behind, and the cluster not healthy. */
    public static final Duration DEFAULT_OBSERVER_LAG = Duration.ofMinutes(2);

    private static final int SECOND_LOOK_MILLIS = 100;
    private static final int SPREAD_MILLIS = 1000;

    private final Driver driver;
    private final Cluster cluster;

    public Admin(Driver driver) {
        this.driver = driver;
        this.cluster = new Cluster(driver);
    }

    /**
     * Creates a cluster from the store's addresses, and returns once it is healthy. Nodes are numbered from 1 in that
     * order, except that dedicated control nodes come first.
     *
     * @param buckets how many to start with, or 0 for enough to spread over the nodes
     * @throws RefusedException if a node already belongs to a cluster, or the settings are unworkable
     */
    public void init(int replicas, int buckets, long bucketBytes, Duration retention) {
        List<Map.Entry<String, NodeInfo>> nodes =
                new ArrayList<>(cluster.patiently(this::blankNodes).entrySet());
        nodes.sort(Comparator.comparingInt(
                node -> switch (node.getValue().getMember().getRole()) {
                    case CONTROL -> 0;
                    case RELAY -> 2;
                    default -> 1;
                }));
        // Users know a node by its first loop's id.
        nodes.sort(Comparator.comparingInt(node -> Loops.index(node.getKey())));
        AdminRequest.Init.Builder init = AdminRequest.Init.newBuilder()
                .setParameters(Parameters.newBuilder()
                        .setCluster(new SecureRandom().nextLong(1, Long.MAX_VALUE))
                        .setReplicas(replicas)
                        .setInitialBuckets(buckets)
                        .setBucketBytes(bucketBytes)
                        .setRetentionMillis(retention.toMillis())
                        .setZstd(nodes.stream()
                                .allMatch(node -> node.getValue().getMember().getFeatureLevel() >= FeatureLevel.ZSTD)));
        for (Map.Entry<String, NodeInfo> node : nodes) {
            init.addMembers(node.getValue().getMember().toBuilder().setId(init.getMembersCount() + 1));
        }
        order(nodes.get(0).getKey(), AdminRequest.newBuilder().setInit(init));
        awaitHealthy();
    }

    /**
     * As {@link #init}, unless one of the nodes belongs to a cluster. It then changes nothing, and waits until that one starts
     * transactions. It creates none while a node does not answer.
     *
     * @return whether this call created it
     */
    public boolean initIfNeeded(int replicas, int buckets, long bucketBytes, Duration retention) {
        try {
            init(replicas, buckets, bucketBytes, retention);
            return true;
        } catch (RefusedException e) {
            long clusters = cluster.inspect(cluster.seeds(), Cluster.BRIEF).infos().values().stream()
                    .mapToLong(NodeInfo::getCluster)
                    .filter(id -> id != 0)
                    .distinct()
                    .count();
            if (clusters != 1) {
                throw clusters == 0 ? e : new RefusedException("those nodes belong to different clusters");
            }
            cluster.timestamp();
            return false;
        }
    }

    private Map<String, NodeInfo> blankNodes() {
        Map<String, NodeInfo> nodes = new LinkedHashMap<>(blank(cluster.seeds()));
        List<String> laterLoops = new ArrayList<>();
        nodes.forEach((address, info) -> {
            for (int loop = 1; loop < Loops.count(info.getMember()); loop++) {
                laterLoops.add(Loops.address(address, loop));
            }
        });
        nodes.putAll(blank(laterLoops));
        return nodes;
    }

    private Map<String, NodeInfo> blank(List<String> addresses) {
        Cluster.Answers answers = cluster.inspect(addresses, Cluster.BRIEF);
        answers.infos().forEach((address, info) -> {
            if (info.getCluster() != 0) {
                throw new RefusedException(address + " already belongs to a cluster");
            }
        });
        if (!answers.failures().isEmpty()) {
            throw new UnavailableException(String.join("; ", answers.failures().values()));
        }
        return answers.infos();
    }

    /**
     * Waits until the timeout at most, and then throws an {@link UnavailableException} that says what is wrong. It does
     * not wait for observers, whose workers may start only afterwards.
     */
    public Status awaitHealthy() {
        return cluster.patiently(() -> {
            Status status = status(ChronoUnit.FOREVER.getDuration());
            if (!status.healthy()) {
                throw new UnavailableException("not healthy: " + String.join(" ", status.problems()));
            }
            return status;
        });
    }

    /** Asks every node, so it works without any quorum. */
    public Status status() {
        return status(DEFAULT_OBSERVER_LAG);
    }

    /** The same, with how old a pending change may be before its observer counts as behind */
    public Status status(Duration observerLag) {
        return status(observerLag, 0);
    }

    /** The same, but waits up to the store's timeout for nodes that are late and that the cluster does not call down. */
    public Status patientStatus(Duration observerLag) {
        return status(observerLag, cluster.timeoutMillis());
    }

    private Status status(Duration observerLag, long patienceMillis) {
        long began = System.nanoTime();
        Status status = Diagnosis.of(cluster.awaitLate(cluster.survey(Cluster.BRIEF), patienceMillis / 2), observerLag);
        if (status.leaderless() == 0) {
            return status;
        }
        // A leader that is handing over can be missed by both nodes. And only a full list shows a missing replica.
        Cluster.pause(SECOND_LOOK_MILLIS);
        Survey full = cluster.survey(Cluster.FULL);
        long left = patienceMillis - Duration.ofNanos(System.nanoTime() - began).toMillis();
        return Diagnosis.of(cluster.awaitLate(full, left), observerLag);
    }

    public Holds holds() {
        return new Holds(driver, cluster);
    }

    public Times times() {
        return times(Duration.ofMillis(driver.timeoutMillis()));
    }

    /** With another timeout than the store's. */
    public Times times(Duration timeout) {
        return new Times(request -> Driver.join(cluster.ask(null, request.build(), timeout.toMillis())));
    }

    public Feeds feeds() {
        return new Feeds(driver);
    }

    public Standby standby() {
        return new Standby(cluster, restores()::submit, () -> status().leaderless());
    }

    public Backups backups() {
        return new Backups(copying()::direct);
    }

    public ContinuousBackup continuousBackup() {
        return new ContinuousBackup(cluster, errand -> copying().direct(errand, state -> {}));
    }

    public Tables tables() {
        return new Tables(cluster, copying());
    }

    public Sweeps sweeps() {
        return new Sweeps(cluster, holds());
    }

    public Restores restores() {
        return new Restores(cluster);
    }

    /** For the code of backup and restore. */
    public Copying copying() {
        return new Copying(driver, cluster);
    }

    /** The whole placement table, as one node has it. */
    public Table table() {
        return cluster.layout().since(0);
    }

    public Location locate(byte[] row) {
        long hash = Keys.hash(Key.of(row).encoded());
        Layout layout = cluster.layout();
        int bucket = layout.owner(hash);
        List<Member> members =
                layout.replicas(bucket).stream().map(id -> member(layout, id)).toList();
        int leader = cluster.inspect(Cluster.addresses(members), Cluster.BRIEF).infos().values().stream()
                .filter(info -> info.getLeadsList().contains(bucket))
                .mapToInt(info -> info.getMember().getId())
                .findFirst()
                .orElse(0);
        Placement placement = layout.placement(bucket);
        return new Location(
                hash,
                bucket,
                placement != null ? placement.getLevel() : Lh.bucketLevel(bucket, layout.buckets()),
                Loops.nodeOf(leader, layout),
                members.stream()
                        .map(member ->
                                new Location.Replica(Loops.nodeOf(member.getId(), layout), Loops.process(member)))
                        .toList());
    }

    /** The oldest locks first, from the nodes that answer. */
    public List<Lock> locks(int limit) {
        return new Locks(cluster, driver).oldest(limit);
    }

    /**
     * Rolls back, for good, the transaction that began at {@code start} and holds locks, unless it has committed.
     *
     * @return empty if it holds no lock
     */
    public Optional<Outcome> abort(long start) {
        return new Locks(cluster, driver).abort(start);
    }

    /** The latest of the last ten minutes, from the nodes that answer. */
    public List<Slow> slow(int limit) {
        return Slow.of(
                cluster.survey(Request.Inspect.newBuilder().setSlowCalls(true).build())
                        .infos(),
                limit);
    }

    /** The last three minutes, oldest first, from the nodes that answer. */
    public List<Top.Period> history() {
        return Top.history(
                cluster.survey(Request.Inspect.newBuilder().setHistory(true).build()));
    }

    /** From the nodes that answer, with at most this many items in each list but that of the nodes. */
    public Top top(int limit) {
        Request.Inspect inspect =
                Request.Inspect.newBuilder().setActivity(limit).build();
        return Top.of(cluster.survey(inspect), limit);
    }

    /** Compares every replica with its leader at one snapshot, and checks that each key is in its bucket. */
    public Verification verify() {
        try (Snapshot snapshot = BlockingTransaction.begin(driver)) {
            return new Verifier(cluster, snapshot.timestamp()).run();
        }
    }

    /**
     * Why these nodes should not be stopped now: the groups that would then have no quorum, with whatever else is
     * down or catching up. Empty if they may be.
     */
    public List<String> reasonsNotToStop(Collection<Integer> ids) {
        Survey survey = cluster.survey(Cluster.FULL);
        List<Integer> loops =
                loops(survey.layout(), ids).stream().map(Member::getId).toList();
        if (Diagnosis.reasonsNotToStop(survey, loops).isEmpty()) {
            return List.of();
        }
        Cluster.pause(SECOND_LOOK_MILLIS);
        return Diagnosis.reasonsNotToStop(cluster.survey(Cluster.FULL), loops);
    }

    /** The same, but it asks again until there are none or that time has passed. */
    public List<String> reasonsNotToStop(Collection<Integer> ids, Duration wait) {
        return awaitNone(wait, () -> reasonsNotToStop(ids));
    }

    /**
     * Waits that long at most for these nodes to be up, with all their replicas caught up, whatever else is down.
     *
     * @return why they are not, or nothing if they are
     */
    public List<String> awaitReturn(Collection<Integer> ids, Duration wait) {
        return awaitNone(wait, () -> {
            Survey survey = cluster.survey(Cluster.BRIEF);
            return loops(survey.layout(), ids).stream()
                    .flatMap(loop -> whyNotBack(survey, loop).stream())
                    .distinct()
                    .toList();
        });
    }

    private static Optional<String> whyNotBack(Survey survey, Member member) {
        NodeInfo info = survey.info(member.getId());
        String name = "node " + Loops.nodeOf(member.getId(), survey.layout()) + " (" + Loops.process(member) + ") ";
        if (info == null) {
            return Optional.of(name + "does not answer as a member: see its log.");
        } else if (member.getState() == Member.State.DOWN) {
            return Optional.of(name + "answers, but the control group does not hear from it.");
        } else if (new Voters(survey).isBenchedAnywhere(member.getId())) {
            return Optional.of(name + "is still benched.");
        }
        boolean behind = info.getRefilling()
                || info.getCondition().getCopyingCount() > 0
                || info.getReplicasList().stream().anyMatch(replica -> !replica.getProven() || replica.getLeader() == 0)
                || survey.infos().stream()
                        .flatMap(other -> other.getReplicasList().stream())
                        .anyMatch(replica -> replica.getAilingList().contains(member.getId()));
        return behind ? Optional.of(name + "has not caught up: see `lhstore status`.") : Optional.empty();
    }

    private List<String> awaitNone(Duration wait, Supplier<List<String>> reasons) {
        List<String> last = new ArrayList<>();
        try {
            return cluster.patiently(TimeUnit.MILLISECONDS.convert(wait), () -> {
                last.clear();
                if (last.addAll(reasons.get())) {
                    throw new UnavailableException(last.get(0));
                }
                return List.of();
            });
        } catch (UnavailableException e) {
            if (last.isEmpty()) {
                throw e;
            }
            return last;
        }
    }

    /** The ids of the zone's nodes. Throws an {@link IllegalArgumentException} if it has none. */
    public List<Integer> nodesIn(String zone) {
        return nodes(member -> member.getZone().equals(zone), "in zone " + zone);
    }

    /** The ids of the machine's nodes. Throws an {@link IllegalArgumentException} if it has none. */
    public List<Integer> nodesOn(String machine) {
        return nodes(member -> member.getMachine().equals(machine), "on machine " + machine);
    }

    /** The id of the node that advertises that address. Throws an {@link IllegalArgumentException} if none does. */
    public int nodeAt(String address) {
        String wanted = Address.parse(address).toString();
        return nodes(member -> Loops.process(member).equalsIgnoreCase(wanted), "at " + wanted)
                .get(0);
    }

    private List<Integer> nodes(Predicate<Member> wanted, String where) {
        List<Integer> ids = Survey.members(cluster.survey(Cluster.BRIEF).layout()).stream()
                .filter(wanted.and(member -> Loops.index(member.getAddress()) == 0))
                .map(Member::getId)
                .toList();
        if (ids.isEmpty()) {
            throw new IllegalArgumentException("no node is " + where);
        }
        return ids;
    }

    public Configuration configuration() {
        return Configuration.of(cluster.confirmedLayout().parameters());
    }

    /** Changes those that are not null, and returns once the cluster has recorded them. */
    public Configuration configure(@Nullable Duration retention, @Nullable Long bucketBytes) {
        return configure(retention, bucketBytes, null, Map.of(), List.of());
    }

    /**
     * The same with more. If any part is refused, nothing changes.
     *
     * @param replicas the groups then grow or shrink by themselves, which {@link Status#resizing} shows
     * @param set settings for all nodes, which go before their own
     * @param unset settings that are each node's own again
     */
    public Configuration configure(
            @Nullable Duration retention,
            @Nullable Long bucketBytes,
            @Nullable Integer replicas,
            Map<String, Long> set,
            Collection<String> unset) {
        return configure(retention, bucketBytes, replicas, set, unset, null);
    }

    /** Changes how large values are written from now on. Those that are stored stay as they are. */
    public Configuration configure(Compression compression) {
        return configure(null, null, null, Map.of(), List.of(), compression);
    }

    /** All of those in one step. */
    public Configuration configure(
            @Nullable Duration retention,
            @Nullable Long bucketBytes,
            @Nullable Integer replicas,
            Map<String, Long> set,
            Collection<String> unset,
            @Nullable Compression compression) {
        AdminRequest.Configure.Builder change =
                AdminRequest.Configure.newBuilder().putAllSet(set).addAllUnset(unset);
        if (compression != null) {
            change.setZstd(compression == Compression.ZSTD);
        }
        if (replicas != null) {
            change.setReplicas(replicas);
        }
        if (retention != null) {
            change.setRetentionMillis(retention.toMillis());
        }
        if (bucketBytes != null) {
            change.setBucketBytes(bucketBytes);
        }
        return configure(change);
    }

    /**
     * Returns once every node has ended the connections of that client's or administrator's certificate and refuses it for
     * good, and every standby has recorded that.
     *
     * @throws UnavailableException naming those that have not confirmed it by the timeout. They will hear of it later
     */
    public void revoke(BigInteger serialNumber) {
        configure(AdminRequest.Configure.newBuilder().addRevoke(serialNumber.toString(16)));
        RevocationSpread.await(cluster);
    }

    private Configuration configure(AdminRequest.Configure.Builder change) {
        record(AdminRequest.newBuilder().setConfigure(change));
        return configuration();
    }

    /** Puts off repair and balancing for this long from now. Zero ends that. Drains and removals go on. */
    public void maintenance(Duration time) {
        record(AdminRequest.newBuilder()
                .setConfigure(AdminRequest.Configure.newBuilder().setMaintenanceMillis(time.toMillis())));
    }

    /** Returns once the order is durable. */
    private void record(AdminRequest.Builder order) {
        cluster.order(order);
        awaitSpread(cluster.confirmedLayout().version());
    }

    /** {@link #status} asks the nodes, whose tables follow the control group's a moment later. */
    private void awaitSpread(long version) {
        long began = System.nanoTime();
        cluster.patiently(() -> {
            // The first node to answer may be cut off, but to ask all is to wait for any that is silent.
            boolean askAll = Duration.ofNanos(System.nanoTime() - began).toMillis() >= SPREAD_MILLIS;
            Layout layout = askAll ? cluster.survey(Cluster.BRIEF).layout() : cluster.layout();
            if (layout.version() < version) {
                throw new UnavailableException("the change is recorded, but no node shows it yet");
            }
            return layout;
        });
    }

    /** Starts to move everything off a live node. {@link #status} shows the progress. */
    public void drain(int id) {
        change(id, AdminRequest.newBuilder().setDrain(id));
    }

    /**
     * Waits that long at most until a draining node has no part in any group, and the live nodes know it.
     *
     * @return why it still has, or nothing
     * @throws RefusedException if it is not being drained, as after {@link #undrain}
     */
    public List<String> awaitDrained(int id, Duration wait) {
        AtomicLong emptyIn = new AtomicLong(Long.MAX_VALUE);
        List<String> left = awaitNone(wait, () -> {
            Layout layout = cluster.confirmedLayout();
            List<Member> loops = loops(layout, List.of(id));
            if (!loops.stream()
                    .allMatch(loop -> loop.getLeaving()
                            || loop.getState() == Member.State.DRAINING
                            || loop.getState() == Member.State.REMOVED)) {
                throw new RefusedException("node " + id + " is not being drained");
            }
            long groups = Survey.placements(layout).stream()
                    .filter(group -> loops.stream().anyMatch(loop -> Layout.names(group, loop.getId())))
                    .count();
            if (groups > 0) {
                return List.of("node " + id + " still has " + groups + " replicas.");
            }
            // The first such version, since a busy table is always ahead of some node.
            return cluster.survey(Cluster.BRIEF).behind(emptyIn.accumulateAndGet(layout.version(), Math::min)).stream()
                    .map(member -> member.getAddress() + " does not know yet that node " + id + " is empty.")
                    .toList();
        });
        return left.isEmpty()
                ? left
                : Stream.concat(left.stream(), status().holdups().stream()).toList();
    }

    /**
     * Cancels a drain. Moves that have begun finish, and the balancer then refills the node.
     *
     * @throws RefusedException if the node has been removed
     */
    public void undrain(int id) {
        change(id, AdminRequest.newBuilder().setUndrain(id));
    }

    /**
     * Gives a node up. Its replicas are rebuilt elsewhere at once, and only then is it gone for good.
     *
     * @return false if they are still being rebuilt at the deadline; the removal then finishes by itself
     */
    public boolean remove(int id) {
        beginRemoval(id);
        try {
            return cluster.patiently(() -> {
                Layout layout = cluster.confirmedLayout();
                if (member(layout, id).getState() != Member.State.REMOVED) {
                    throw new UnavailableException("node " + id + " still holds replicas");
                }
                awaitSpread(layout.version());
                return true;
            });
        } catch (UnavailableException e) {
            return false;
        }
    }

    /** As {@link #remove}, without waiting for the replicas to be rebuilt. */
    public void beginRemoval(int id) {
        change(id, AdminRequest.newBuilder().setRemove(id));
    }

    /** For groups that have lost a majority of their replicas for good. */
    public Recovery recovery() {
        return new Recovery(
                new NodeLink() {
                    @Override
                    public ClusterView look(Request.Inspect what) {
                        Survey survey = cluster.survey(what);
                        return new ClusterView(survey.layout(), survey.infos());
                    }

                    @Override
                    public Response ask(@Nullable String address, Request request) {
                        return Driver.join(driver.call(address, request, driver.timeoutMillis()));
                    }

                    @Override
                    public void pause(long millis) {
                        Cluster.pause(millis);
                    }

                    @Override
                    public long wallMillis() {
                        return System.currentTimeMillis();
                    }
                },
                new SecureRandom());
    }

    private void change(int id, AdminRequest.Builder request) {
        Member member = node(cluster.confirmedLayout(), id);
        long began = System.nanoTime();
        while (true) {
            try {
                record(request);
                return;
            } catch (RefusedException e) {
                // A node that has just stopped counts as alive for a few seconds more.
                if (!isNewlySilent(member)) {
                    throw e;
                } else if (Duration.ofNanos(System.nanoTime() - began).toMillis() >= cluster.timeoutMillis()) {
                    throw new UnavailableException(String.valueOf(e.getMessage()));
                }
            }
            Cluster.pause(SECOND_LOOK_MILLIS);
            member = member(cluster.confirmedLayout(), id);
        }
    }

    private boolean isNewlySilent(Member member) {
        return (member.getState() == Member.State.UP || member.getState() == Member.State.DRAINING)
                && cluster.inspect(List.of(member.getAddress()), Cluster.BRIEF)
                        .infos()
                        .isEmpty();
    }

    /** Declares that the node's disk is current. If it is in fact an old copy, commits may be lost. Needs no quorum. */
    public void trust(int id) {
        List<RefusedException> refusals = new ArrayList<>();
        List<Member> loops = loops(cluster.survey(Cluster.BRIEF).layout(), List.of(id));
        for (Member loop : loops) {
            try {
                trustLoop(loop.getId());
            } catch (RefusedException e) {
                // One loop's data may have been set aside, and the others' be current.
                refusals.add(e);
            }
        }
        if (refusals.size() == loops.size()) {
            throw refusals.get(0);
        }
    }

    private void trustLoop(int id) {
        NodeInfo info = cluster.patiently(() -> {
            Survey survey = cluster.survey(Cluster.BRIEF);
            Member member = member(survey.layout(), id);
            if (member.getState() == Member.State.REMOVED) {
                throw new RefusedException(Loops.name(id, survey.layout()) + " has been removed");
            }
            NodeInfo found = survey.info(id);
            if (found == null) {
                throw new UnavailableException(
                        Loops.name(id, survey.layout()) + " does not answer at " + Loops.process(member));
            }
            return found;
        });
        orderProcess(info, AdminRequest.newBuilder().setTrust(true));
    }

    /**
     * As {@link #trust}, for every restarted node for which a group waits. Needs no quorum.
     *
     * @param lost nodes that benched groups wait for, and that will never return with their disks. If one does, commits may be lost
     * @param announce is given the nodes before any of them is trusted
     */
    public void trustAll(Collection<Integer> lost, Consumer<List<Integer>> announce) {
        Survey survey = cluster.awaitLate(cluster.survey(Cluster.FULL), cluster.timeoutMillis());
        Layout layout = survey.layout();
        List<Integer> gone = loops(layout, lost).stream().map(Member::getId).toList();
        Outages outages = Diagnosis.outages(survey, gone);
        for (int node : lost) {
            if (loops(layout, List.of(node)).stream()
                    .noneMatch(loop -> outages.needed().contains(loop.getId()))) {
                throw new RefusedException(
                        survey.info(node) != null
                                ? "node " + node + " answers, so it is not lost"
                                : "giving up node " + node + " would end no bench: see `lhstore status`");
            }
        }
        announce.accept(outages.restarted().stream()
                .map(id -> Loops.nodeOf(id, layout))
                .distinct()
                .toList());
        for (NodeInfo info : survey.infos()) {
            boolean doubted = outages.restarted().contains(info.getMember().getId());
            if (doubted || !gone.isEmpty()) {
                orderProcess(info, AdminRequest.newBuilder().setTrust(doubted).addAllLost(gone));
            }
        }
    }

    private void orderProcess(NodeInfo info, AdminRequest.Builder request) {
        Start.Builder process =
                Start.newBuilder().setNode(info.getMember().getId()).setNumber(info.getStart());
        order(info.getMember().getAddress(), request.setAddressee(process));
    }

    /** Afterwards, every new timestamp is above this one. */
    public void advanceOracle(long timestamp) {
        order(null, AdminRequest.newBuilder().setAdvanceOracle(timestamp));
    }

    private void order(@Nullable String address, AdminRequest.Builder request) {
        Driver.join(cluster.ask(address, Request.newBuilder().setAdmin(request)));
    }

    private static List<Member> loops(Layout layout, Collection<Integer> nodes) {
        return nodes.stream()
                .flatMap(id -> Loops.of(node(layout, id), layout).stream())
                .toList();
    }

    /** For an id that a user gave. That of a later loop is in no status, and so is a slip. */
    private static Member node(Layout layout, int id) {
        if (Loops.nodeOf(id, layout) != id) {
            throw new IllegalArgumentException(
                    "there is no node " + id + ": that is a loop of " + Loops.name(id, layout));
        }
        return member(layout, id);
    }

    private static Member member(Layout layout, int id) {
        Member member = layout.member(id);
        if (member == null) {
            throw new IllegalArgumentException("there is no node " + id);
        }
        return member;
    }
}
