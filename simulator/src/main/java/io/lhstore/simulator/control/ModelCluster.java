package io.lhstore.simulator.control;

import io.lhstore.core.control.Controller;
import io.lhstore.core.control.Genesis;
import io.lhstore.core.settings.Setting;
import io.lhstore.core.settings.Settings;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.table.FeatureLevel;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.Parameters;
import io.lhstore.protocol.wire.Placement;
import io.lhstore.protocol.wire.Report;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.Table;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The real controller, between modelled nodes that report to it and follow its table. */
final class ModelCluster {
    static final long TICK_MILLIS = 10;
    private static final long COMMIT_MILLIS = 20;
    private static final long REST_MILLIS = 10_000;
    private static final int FACTS_IN_ROTATION = 16;

    /** Wraps every call into the code under test. */
    interface Meter {
        void measure(Runnable work);
    }

    private record Late(long dueAt, Report report) {}

    final Layout layout = new Layout();
    final List<ModelNode> nodes = new ArrayList<>();
    final ModelFile file;
    Meter meter = Runnable::run;
    /** The chance that a report or its answer is lost, and that a report comes again seconds later. */
    double noise;

    long now;
    long reports;
    long deltaBytes;

    private final Settings settings;
    private final RandomGenerator random;
    private final TableRules rules;
    private final Deque<ModelNode> joining = new ArrayDeque<>();
    private final PriorityQueue<Late> late = new PriorityQueue<>(Comparator.comparingLong(Late::dueAt));
    private final NavigableMap<Long, Long> fenceByVersion = new TreeMap<>();
    private Controller controller;
    private @Nullable Table inFlight;
    private long commitAt;
    private long placedAt;

    ModelCluster(AdminRequest.Init init, Settings settings, long seed) {
        this.settings = settings.following(layout);
        random = new Random(seed);
        file = new ModelFile(nodes, random);
        rules = new TableRules(layout, file, nodes);
        init.getMembersList().forEach(member -> nodes.add(new ModelNode(member)));
        Table genesis = Genesis.table(init);
        for (Placement entry : genesis.getPlacementsList()) {
            file.create(
                    new ModelGroup(entry.getGroup(), entry.getLevel(), entry.getReplicasList()), entry.getReplicas(0));
        }
        apply(genesis);
        controller = new Controller(layout, this.settings, random, now);
    }

    static Member member(int id, int nodesPerMachine, int zones) {
        int machine = (id - 1) / nodesPerMachine;
        return Member.newBuilder()
                .setId(id)
                .setAddress("host-" + machine + ".example:" + (7400 + (id - 1) % nodesPerMachine))
                .setFeatureLevel(FeatureLevel.SUPPORTED)
                .setMachine("host-" + machine + ".example")
                .setZone("zone-" + machine % zones)
                .build();
    }

    static AdminRequest.Init init(List<Member> members, int buckets, long bucketBytes, long retentionMillis) {
        return AdminRequest.Init.newBuilder()
                .addAllMembers(members)
                .setParameters(Parameters.newBuilder()
                        .setReplicas(3)
                        .setInitialBuckets(buckets)
                        .setBucketBytes(bucketBytes)
                        .setRetentionMillis(retentionMillis))
                .build();
    }

    /** Members must be added in the order of the ids that they will get. */
    void add(Member member) {
        ModelNode node = new ModelNode(member);
        node.changedAt = now;
        nodes.add(node);
        joining.add(node);
    }

    void setAlive(int id, boolean alive) {
        ModelNode node = file.node(id);
        node.alive = alive;
        node.changedAt = now;
        file.slots.stream()
                .filter(group -> group != null && group.voters.contains(id))
                .forEach(file::wake);
    }

    /** A change in flight is committed by the new leader, or lost. */
    void failOver() {
        if (inFlight != null && random.nextBoolean()) {
            commit(inFlight);
        }
        inFlight = null;
        meter.measure(() -> controller = new Controller(layout, settings, random, now));
    }

    Response admin(AdminRequest.Builder request) {
        return controller.onAdmin(request.build()).build();
    }

    void run(long millis) {
        runUntil(() -> false, millis);
    }

    /** Returns how long it took, or -1 if the time ran out. */
    long runUntil(BooleanSupplier done, long limitMillis) {
        long start = now;
        while (!done.getAsBoolean()) {
            if (now - start >= limitMillis) {
                return -1;
            }
            for (int i = 0; i < 10; i++) {
                tick();
            }
        }
        return now - start;
    }

    /** Runs until no placement has changed for a while. Returns when the last one did, or -1 if they never rest. */
    long settle(long limitMillis) {
        long start = now;
        placedAt = now;
        return runUntil(() -> now - placedAt > REST_MILLIS && file.atRest(), limitMillis) < 0 ? -1 : placedAt - start;
    }

    private void tick() {
        now += TICK_MILLIS;
        file.step(now);
        while (!joining.isEmpty() && layout.member(joining.getFirst().id()) != null) {
            joining.removeFirst();
        }
        for (ModelNode node : joining) {
            deliver(Report.newBuilder()
                    .setMember(node.member.toBuilder().clearId())
                    .build());
        }
        int period = (int) (settings.get(Setting.REPORT_MILLIS) / TICK_MILLIS);
        for (int i = (int) (now / TICK_MILLIS % period); i < layout.members().size(); i += period) {
            if (nodes.get(i).alive) {
                report(nodes.get(i));
            }
        }
        while (!late.isEmpty() && late.element().dueAt() <= now) {
            deliver(late.remove().report());
        }
        if (inFlight == null) {
            meter.measure(() -> inFlight = controller.nextChange(now));
            commitAt = now + COMMIT_MILLIS;
        } else if (now >= commitAt) {
            commit(inFlight);
            inFlight = null;
        }
    }

    private void report(ModelNode node) {
        Report.Builder report = Report.newBuilder()
                .setMember(node.member)
                .setTableVersion(node.view)
                .setOldestView(node.view)
                .setDiskFull(node.diskFull);
        if (file.group(Groups.ORACLE).leader == node.id()) {
            report.setCollectable(now);
        }
        for (int i = Math.min(FACTS_IN_ROTATION, node.led.size()); i > 0; i--) {
            node.news.add(node.led.getInt(node.nextInRotation++ % node.led.size()));
        }
        Map.Entry<Long, Long> fence = fenceByVersion.floorEntry(node.view);
        for (int number : node.news) {
            ModelGroup group = file.group(number);
            if (fence != null && !group.locked) {
                group.clean = Math.max(group.clean, fence.getValue());
            }
            report.addGroups(group.fact(file.bytes(group)));
        }
        node.news.clear();
        if (happens()) {
            late.add(new Late(now + random.nextLong(2000), report.build()));
        }
        if (!happens()) {
            deliver(report.build());
        }
        if (!node.deaf && !happens() && node.view < layout.version()) {
            if (node.view > 0) {
                meter.measure(
                        () -> deltaBytes += layout.page(node.view, 0, 1 << 17).getSerializedSize());
            }
            node.view = layout.version();
        }
    }

    private boolean happens() {
        return noise > 0 && random.nextDouble() < noise;
    }

    private void deliver(Report report) {
        reports++;
        meter.measure(() -> controller.onReport(report, now));
    }

    private void commit(Table change) {
        rules.check(change, now);
        apply(change);
    }

    private void apply(Table change) {
        meter.measure(() -> layout.apply(change));
        fenceByVersion.put(change.getVersion(), change.getFence());
        long oldest = nodes.stream().mapToLong(node -> node.view).min().orElse(0);
        for (Placement entry : change.getPlacementsList()) {
            ModelGroup group = file.group(entry.getGroup());
            group.entries.add(entry);
            while (group.entries.size() > 1 && group.entries.get(1).getVersion() <= oldest) {
                group.entries.removeFirst();
            }
            file.wake(group);
            placedAt = now;
        }
    }
}
