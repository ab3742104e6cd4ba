package io.lhstore.simulator.script;

import static io.lhstore.simulator.world.World.MILLI;
import static io.lhstore.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.lhstore.checker.History;
import io.lhstore.client.engine.Engine;
import io.lhstore.client.engine.calls.Options;
import io.lhstore.core.runtime.Messages;
import io.lhstore.core.settings.Setting;
import io.lhstore.core.settings.Settings;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Lh;
import io.lhstore.protocol.table.FeatureLevel;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.Command;
import io.lhstore.protocol.wire.Commands;
import io.lhstore.protocol.wire.LogEntry;
import io.lhstore.protocol.wire.Member.Role;
import io.lhstore.protocol.wire.NodeInfo;
import io.lhstore.protocol.wire.Parameters;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.simulator.cluster.Advice;
import io.lhstore.simulator.cluster.Client;
import io.lhstore.simulator.cluster.Cluster;
import io.lhstore.simulator.cluster.Health;
import io.lhstore.simulator.cluster.Probe;
import io.lhstore.simulator.load.Recorded;
import io.lhstore.simulator.load.Worker;
import io.lhstore.simulator.world.Disk;
import io.lhstore.simulator.world.Hardware;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.Wires;
import io.lhstore.simulator.world.Wires.Port;
import io.lhstore.simulator.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;

/**
 * The words in which fault tests are written. Calls that return a value run the world until it is there. Every test
 * must leave a cluster that comes to rest, and a history that keeps every promise. -Dtrace prints all that happens.
 */
public abstract class Script {
    private static final int BUCKET_BYTES = 100_000;

    public final World world =
            new World(Long.getLong("seed", 1), System.getProperty("trace") == null ? null : System.out::println);
    public final History history = new History();
    public Settings settings = Settings.DEFAULTS.with(Setting.RECENT_WRITE_SLOTS, 1024);
    public int replicas = 3;
    public int zones = 1;
    public int loopsEach = 1;
    public long retentionMillis = 600_000;
    /** Nodes of their own for the control group and the oracle, which come first. */
    public int controlNodes;
    /** They come last. */
    public int relays;

    public int featureLevel = FeatureLevel.SUPPORTED;

    public Cluster cluster;
    public Client someone;

    private int clients;
    private int fillers;

    public void start(int nodes, int buckets) {
        cluster = new Cluster(world, settings, () -> Hardware.STEADY, 1, zones);
        cluster.loops = loopsEach;
        IntStream.range(0, controlNodes + nodes)
                .forEach(i -> cluster.add(i < controlNodes ? Role.CONTROL : Role.ANY, featureLevel));
        IntStream.range(0, relays).forEach(i -> cluster.add(Role.RELAY));
        cluster.init(Parameters.newBuilder()
                .setReplicas(replicas)
                .setInitialBuckets(buckets)
                .setBucketBytes(BUCKET_BYTES)
                .setRetentionMillis(retentionMillis));
        awaitRest();
        someone = client();
    }

    @AfterEach
    public void everyPromiseHolds() {
        awaitRest();
        assertThat(history.finish()).isEmpty();
    }

    public void awaitRest() {
        world.await(Cluster.PATIENCE, () -> new Health(cluster).unrest());
    }

    public void until(String what, BooleanSupplier condition) {
        assertThat(world.runUntil(condition, Cluster.PATIENCE)).as(what).isTrue();
    }

    /** For conditions that look inside the nodes, which is too slow to do after every event. */
    public void eventually(String what, BooleanSupplier condition) {
        for (long end = world.now() + Cluster.PATIENCE; !condition.getAsBoolean(); world.run(10 * MILLI)) {
            assertThat(world.now()).as(what).isLessThan(end);
        }
    }

    public Client client() {
        return client(Options.DEFAULT);
    }

    public Client client(Options options) {
        return new Client(cluster, history, "client" + ++clients, options);
    }

    public static Options impatient(long timeoutMillis) {
        return new Options(timeoutMillis, true, false, true, 4096);
    }

    public <T> CompletableFuture<T> on(Client client, Supplier<CompletableFuture<T>> action) {
        CompletableFuture<Void> running = new CompletableFuture<>();
        client.submit(() -> running.complete(null));
        return running.thenCompose(started -> action.get());
    }

    public <T> T await(CompletableFuture<T> future) {
        until("an answer comes", future::isDone);
        try {
            return future.join();
        } catch (CompletionException e) {
            throw (RuntimeException) Engine.cause(e);
        }
    }

    /** A transaction that has its start. */
    public Recorded begin(Client client) {
        Recorded txn = Recorded.begin(client, false);
        await(on(client, txn::start));
        return txn;
    }

    /** Begins to commit the value to all the keys. Of equally long keys, the first in key order is the primary. */
    public CompletableFuture<Long> write(Client client, String value, String... keys) {
        return on(
                client,
                () -> new Worker(client, true)
                        .transact(
                                (self, txn) -> {
                                    List.of(keys).forEach(key -> txn.write(key, value));
                                    return txn.start();
                                },
                                false));
    }

    public void put(String key, String value) {
        await(write(someone, value, key));
    }

    public CompletableFuture<String> read(Client client, String key) {
        Recorded snapshot = Recorded.begin(client, false);
        return on(
                client,
                () -> snapshot.get(List.of(key))
                        .whenComplete((values, failure) -> snapshot.close())
                        .thenApply(values -> values.get(key)));
    }

    public String get(String key) {
        return await(read(someone, key));
    }

    public long timestamp() {
        return await(on(someone, someone.engine::timestamp));
    }

    /** One request, routed and retried by a client. The history does not hear of it. */
    public Response send(Request.Builder request) {
        return await(on(someone, () -> someone.engine.call(null, request.build(), 30_000)));
    }

    /** One request to one node, once. */
    public CompletableFuture<Response> ask(Host host, Request.Builder request) {
        CompletableFuture<Response> answer = new CompletableFuture<>();
        cluster.probe.ask(host, request, answer::complete);
        return answer;
    }

    public static Request.Builder request(String key, long timestamp) {
        return Request.newBuilder().setKey(Recorded.encode(key)).setTimestamp(timestamp);
    }

    public static Request.Builder getAt(String key, long timestamp) {
        return request(key, timestamp).setGet(Request.Get.getDefaultInstance());
    }

    public static Request.Builder prewrite(String key, long start, String primary, String value) {
        return request(key, start)
                .setPrewrite(Request.Prewrite.newBuilder()
                        .setPrimary(Recorded.encode(primary))
                        .setValue(ByteString.copyFromUtf8(value)));
    }

    public static Request.Builder commit(String key, long start, long commit) {
        return request(key, start).setCommit(Request.Commit.newBuilder().setCommit(commit));
    }

    public static Request.Builder rollback(String key, long start) {
        return request(key, start).setRollback(Request.Rollback.getDefaultInstance());
    }

    public static boolean isPrimaryCommit(Request request) {
        return request.hasCommit() && !request.getCommit().getSecondary();
    }

    public static Predicate<Request> prewriteOf(String key) {
        return request -> request.hasPrewrite() && request.getKey().equals(Recorded.encode(key));
    }

    /** A node may make a reader try again, but must not give it anything but this. */
    public static void assertValueOrRetry(Response response, String value) {
        if (response.getCode() != Response.Code.RETRY) {
            assertThat(response.getCode()).isEqualTo(Response.Code.OK);
            assertThat(response.getValue().toStringUtf8()).isEqualTo(value);
        }
    }

    /** A key in that bucket of a file of that size. A transaction's shortest key is its primary. */
    public static String keyIn(int bucket, int buckets, String name) {
        return IntStream.iterate(100, i -> i + 1)
                .mapToObj(i -> name + i + "/")
                .filter(key -> Lh.address(Keys.hash(Recorded.encode(key)), buckets) == bucket)
                .findFirst()
                .orElseThrow();
    }

    /** Writes until the operator sees a file of this size. */
    public void growTo(int buckets) {
        while (cluster.layout.buckets() < buckets) {
            assertThat(fillers).as("the file grows").isLessThan(40 * buckets);
            put("filler" + fillers++ + "/", ".".repeat(BUCKET_BYTES / 10));
            world.run(300 * MILLI);
        }
    }

    public void drain(Host host) {
        Request.Builder drain =
                Request.newBuilder().setAdmin(AdminRequest.newBuilder().setDrain(id(host)));
        assertThat(send(drain).getCode()).isEqualTo(Response.Code.OK);
    }

    public static void restartEmpty(Host host) {
        host.crash();
        host.replaceDisk(Disk.empty());
        host.start();
    }

    public int id(Host host) {
        return cluster.member(host).orElseThrow().getId();
    }

    public Host leader(int group) {
        eventually("a leader is elected", () -> cluster.leader(group).isPresent());
        return cluster.leader(group).orElseThrow();
    }

    public List<Host> followers(int group) {
        List<Host> followers = new ArrayList<>();
        cluster.layout.replicas(group).forEach(id -> followers.add(cluster.host(id)));
        followers.remove(leader(group));
        return followers;
    }

    public static Optional<NodeInfo.Replica> replica(Host host, int group) {
        return host.inspect().getReplicasList().stream()
                .filter(replica -> replica.getGroup() == group)
                .findFirst();
    }

    public long locks() {
        return cluster.running().stream()
                .mapToLong(host -> host.inspect().getLockCount())
                .sum();
    }

    public long counter(String name) {
        return cluster.running().stream()
                .mapToLong(host -> host.inspect().getCountersOrThrow(name))
                .sum();
    }

    public <M extends Message> Hold<M> hold(Class<M> type, Predicate<M> test) {
        return new Hold<>(cluster.wires, type, test);
    }

    /** Cuts it off from all nodes and from the clients so far, but not from {@link #ask}. Returns the repair. */
    public Runnable isolate(Port port) {
        List<Port> others = new ArrayList<>(cluster.wires.ports());
        others.removeIf(other -> other.endpoint() instanceof Probe);
        Wires.Cut in = cluster.wires.cut(others, List.of(port), false);
        Wires.Cut out = cluster.wires.cut(List.of(port), others, false);
        return () -> {
            in.repair();
            out.repair();
        };
    }

    public static Wires.Tap narrowTo(Host deaf) {
        return (from, to, frame) -> to.equals(deaf.port()) && frame.getSerializedSize() > 1500
                ? frame.toBuilder()
                        .clearRaft()
                        .clearPeer()
                        .clearRequests()
                        .clearResponses()
                        .build()
                : frame;
    }

    public static boolean isSplit(LogEntry entry) {
        return Messages.parse(Commands.parser(), entry.getCommand()).getCommandsList().stream()
                .anyMatch(command -> command.getKind() == Command.Kind.SPLIT);
    }

    public void seconds(int seconds) {
        world.run(seconds * SECOND);
    }

    /** Vouches for those of these disks that {@code status} asks about in a while. */
    public void trustBesideEmptied(Predicate<Host> current) {
        seconds(5);
        Advice.trustBesideEmptied(cluster, current);
    }
}
