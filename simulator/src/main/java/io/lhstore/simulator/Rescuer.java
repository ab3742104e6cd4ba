package io.lhstore.simulator;

import static io.lhstore.simulator.world.World.MILLI;

import io.lhstore.checker.History;
import io.lhstore.client.SnapshotTooOldException;
import io.lhstore.client.StoreException;
import io.lhstore.client.UnavailableException;
import io.lhstore.client.admin.Casualty;
import io.lhstore.client.admin.KeyInDoubt;
import io.lhstore.client.admin.Loss;
import io.lhstore.client.admin.Recovery;
import io.lhstore.client.admin.survey.ClusterView;
import io.lhstore.client.admin.survey.NodeLink;
import io.lhstore.client.engine.Engine;
import io.lhstore.client.engine.Txn;
import io.lhstore.client.engine.calls.Options;
import io.lhstore.protocol.RangeSet;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.NodeInfo;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.simulator.cluster.Client;
import io.lhstore.simulator.cluster.Cluster;
import io.lhstore.simulator.load.Restorer;
import io.lhstore.simulator.load.Worker;
import io.lhstore.simulator.world.Clock;
import io.lhstore.simulator.world.Violation;
import io.lhstore.simulator.world.Wires;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** An operator who runs the production {@link Recovery}. Its calls run the world until they are done. */
public final class Rescuer implements NodeLink {
    private static final long TIMEOUT_MILLIS = 30_000;
    private static final long LOOK_MILLIS = 3000;
    private static final int KEYS_AFTERWARDS = 40;

    public final List<Loss> rebuilt = new ArrayList<>();
    public final List<Casualty> casualties = new ArrayList<>();

    /** The ranges that any list of doubts has named. */
    public final RangeSet stale = new RangeSet();

    public final Recovery recovery;

    private final Cluster cluster;
    private final History history = new History();
    private final Client client;
    private long killedAt = Long.MAX_VALUE;

    public Rescuer(Cluster cluster) {
        this.cluster = cluster;
        recovery = new Recovery(this, cluster.world.newDice());
        client = new Client(cluster, history, "rescuer" + cluster.world.now(), Options.DEFAULT);
    }

    /** Gives up the nodes that are down or emptied. */
    public void recover() {
        recover(recovery.suspects());
    }

    public void recover(List<Integer> lost) {
        recovery.plan(lost).ifPresent(plan -> {
            begin(plan);
            await(plan);
        });
    }

    public void begin(Recovery.Plan plan) {
        cluster.expectLoneReplicas();
        recovery.begin(plan);
    }

    public void await(Recovery.Plan plan) {
        Recovery.Plan done = recovery.await(plan, stage -> {});
        rebuilt.addAll(done.losses());
        casualties.addAll(done.casualties());
        cluster.world.count("groups rebuilt", rebuilt.size());
        casualties.forEach(casualty -> cluster.world.count("recovered transactions " + casualty.fate(), 1));
    }

    /** The command ends at its first wait after that time. */
    public void killAt(long time) {
        killedAt = time;
    }

    public boolean isAt(Wires.Port port) {
        return client.port.equals(port);
    }

    /** As {@code recover --open-empty}. */
    public void openEmpty() {
        new Restorer(cluster, new History()).openEmpty();
        awaitReview();
    }

    private void awaitReview() {
        recovery.last().ifPresent(last -> recovery.await(last, stage -> {}));
    }

    /** As {@code doubts}. */
    public List<KeyInDoubt> doubts(long snapshot) {
        List<KeyInDoubt> keys = new ArrayList<>();
        recovery.doubts().list(snapshot, keys::add, stale::add);
        return keys;
    }

    /** The same once the cluster has found them all, with the snapshot kept open meanwhile. */
    public void showDoubts(BiConsumer<Long, List<KeyInDoubt>> judge) {
        awaitReview();
        try {
            showDoubtsOnce(judge);
        } catch (SnapshotTooOldException e) {
            // Only the retention time keeps a snapshot until its client first reports it.
            if (cluster.layout.parameters().getRetentionMillis() >= 1000) {
                throw e;
            }
            showDoubtsOnce(judge);
        }
    }

    private void showDoubtsOnce(BiConsumer<Long, List<KeyInDoubt>> judge) {
        Txn snapshot = client.engine.begin();
        try {
            long timestamp = finish(on(snapshot::start));
            judge.accept(timestamp, doubts(timestamp));
        } finally {
            client.submit(snapshot::close);
        }
    }

    /** As {@code doubts keep --all}. */
    public void keepAll() {
        recovery.doubts().keepAll(recovery.doubts().newest());
    }

    /** Older commits may have been lost, but new ones must keep every promise. */
    public void writeEverywhere() {
        List<String> keys = IntStream.range(0, KEYS_AFTERWARDS)
                .mapToObj(i -> "recovered" + i + "/")
                .toList();
        Worker worker = new Worker(client, false);
        for (String key : keys) {
            finish(on(() -> worker.transact((self, txn) -> txn.write(key, key).start(), true)));
        }
        finish(on(() -> worker.transact((self, txn) -> txn.get(keys), false)));
        var violations = history.finish();
        Violation.unless(violations.isEmpty(), violations::toString);
    }

    @Override
    public ClusterView look(Request.Inspect what) {
        List<NodeInfo> nodes = new ArrayList<>();
        Layout layout = new Layout();
        Request.Builder request = Request.newBuilder().setInspect(what);
        Map<String, CompletableFuture<Response>> answers = new TreeMap<>();
        cluster.addresses().forEach(address -> answers.put(address, askBriefly(address, request.build())));
        answers.forEach((address, answer) -> {
            NodeInfo node = finish(answer).getInfo();
            if (node.getTableVersion() > layout.version()) {
                request.setFetchTable(Request.FetchTable.getDefaultInstance());
                layout.apply(finish(askBriefly(address, request.build())).getTable());
            }
            nodes.add(node);
        });
        if (layout.version() == 0) {
            throw new UnavailableException("no node answers");
        }
        nodes.removeIf(node -> {
            Member member = layout.member(node.getMember().getId());
            return member == null || member.getState() == Member.State.REMOVED;
        });
        return new ClusterView(layout, nodes);
    }

    /** Silence is an empty answer. */
    private CompletableFuture<Response> askBriefly(String address, Request request) {
        return cluster.host(address).isUp()
                ? on(() -> client.engine.call(address, request, LOOK_MILLIS))
                        .exceptionally(_ -> Response.getDefaultInstance())
                : CompletableFuture.completedFuture(Response.getDefaultInstance());
    }

    @Override
    public Response ask(@Nullable String address, Request request) {
        try {
            return finish(on(() -> client.engine.call(address, request, TIMEOUT_MILLIS)));
        } catch (CompletionException e) {
            throw Engine.cause(e) instanceof StoreException failure ? failure : e;
        }
    }

    @Override
    public void pause(long millis) {
        cluster.world.run(millis * MILLI);
        if (cluster.world.now() > killedAt) {
            cluster.world.count("recover commands killed", 1);
            throw new UnavailableException("killed");
        }
    }

    @Override
    public long wallMillis() {
        return Clock.trueMillis(cluster.world);
    }

    private <T> CompletableFuture<T> on(Supplier<CompletableFuture<T>> action) {
        CompletableFuture<Void> running = new CompletableFuture<>();
        client.submit(() -> running.complete(null));
        return running.thenCompose(started -> action.get());
    }

    private <T> T finish(CompletableFuture<T> future) {
        Violation.unless(cluster.world.runUntil(future::isDone, Cluster.PATIENCE), () -> "the rescuer got no answer");
        return future.join();
    }
}
