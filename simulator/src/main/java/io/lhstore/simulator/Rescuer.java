package io.lhstore.simulator;

import static io.lhstore.simulator.world.World.MILLI;

import io.lhstore.checker.History;
import io.lhstore.client.admin.Casualty;
import io.lhstore.client.admin.Loss;
import io.lhstore.client.admin.Recovery;
import io.lhstore.client.engine.Options;
import io.lhstore.protocol.Layout;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.NodeInfo;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.Violation;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** An operator who runs the production {@link Recovery}. Its calls run the world until they are done. */
final class Rescuer implements Recovery.Link {
    private static final long TIMEOUT_MILLIS = 30_000;
    private static final int KEYS_AFTERWARDS = 40;

    final List<Loss> rebuilt = new ArrayList<>();
    final List<Casualty> casualties = new ArrayList<>();

    private final Cluster cluster;
    private final History history = new History();
    private final Client client;

    Rescuer(Cluster cluster) {
        this.cluster = cluster;
        client = new Client(cluster, history, "rescuer" + cluster.world.now(), Options.DEFAULT);
    }

    void recover() {
        cluster.expectLoneReplicas();
        Recovery recovery = new Recovery(this);
        Runnable command = () -> {
            recovery.rebuild(rebuilt::add);
            recovery.settle(casualties::add);
        };
        int running = cluster.running().size();
        try {
            command.run();
        } catch (CompletionException e) {
            // With the control group back, a removal can finish, and the node stop under a question.
            Violation.unless(cluster.running().size() < running, e::toString);
            command.run();
        }
        cluster.world.count("groups rebuilt", rebuilt.size());
        casualties.forEach(casualty -> cluster.world.count("recovered transactions " + casualty.fate(), 1));
    }

    /** Older commits may have been lost, but new ones must keep every promise. */
    void writeEverywhere() {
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
    public Recovery.View look(Request.Inspect what) {
        List<NodeInfo> nodes = new ArrayList<>();
        Layout layout = new Layout();
        for (Host host : cluster.running()) {
            String address = host.self().getAddress();
            Request.Builder request = Request.newBuilder();
            NodeInfo node =
                    await(ask(address, request.setInspect(what).build())).getInfo();
            nodes.add(node);
            if (node.getTableVersion() > layout.version()) {
                request.setFetchTable(Request.FetchTable.getDefaultInstance());
                layout.apply(await(ask(address, request.build())).getTable());
            }
        }
        nodes.removeIf(node -> {
            Member member = layout.member(node.getMember().getId());
            return member == null || member.getState() == Member.State.REMOVED;
        });
        return new Recovery.View(layout, nodes);
    }

    @Override
    public CompletableFuture<Response> ask(@Nullable String address, Request request) {
        return on(() -> client.engine.call(address, request, TIMEOUT_MILLIS));
    }

    @Override
    public Response await(CompletableFuture<Response> answer) {
        return finish(answer);
    }

    @Override
    public void pause(long millis) {
        cluster.world.run(millis * MILLI);
    }

    private <T> CompletableFuture<T> on(Supplier<CompletableFuture<T>> action) {
        CompletableFuture<Void> running = new CompletableFuture<>();
        client.submit(() -> running.complete(null));
        return running.thenCompose(started -> action.get());
    }

    private <T> T finish(CompletableFuture<T> future) {
        Violation.unless(
                cluster.world.runUntil(future::isDone, Simulation.PATIENCE), () -> "the rescuer got no answer");
        return future.join();
    }
}
