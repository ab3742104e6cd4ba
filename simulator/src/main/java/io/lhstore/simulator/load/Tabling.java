package io.lhstore.simulator.load;

import static io.lhstore.simulator.world.World.MILLI;
import static io.lhstore.simulator.world.World.SECOND;

import com.google.protobuf.ByteString;
import io.lhstore.checker.History;
import io.lhstore.client.RefusedException;
import io.lhstore.client.engine.Engine;
import io.lhstore.client.engine.Orders;
import io.lhstore.client.engine.calls.Options;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.request.ClientTag;
import io.lhstore.protocol.table.Catalog;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.TableEntry;
import io.lhstore.protocol.wire.TableOrder;
import io.lhstore.simulator.cluster.Client;
import io.lhstore.simulator.cluster.Cluster;
import io.lhstore.simulator.cluster.Scenario;
import io.lhstore.simulator.world.Dice;
import io.lhstore.simulator.world.FrameText;
import io.lhstore.simulator.world.Violation;
import io.lhstore.simulator.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tables that are created, dropped and created again beside the workload, with rows of the workload's names. So a key that
 * strays shows in the workload's history, or in that of the tables.
 */
public final class Tabling {
    private static final List<String> NAMES = List.of("pages", "links");
    private static final int MOST_ORDERS = 8;

    /** With ordered tables, this one comes first and is never dropped. */
    private static final String LASTING = "sites";

    /** With a longer retention time, the second sweep of a dropped table is not waited for. */
    private static final long SHORT_RETENTION_MILLIS = 10_000;

    private final Cluster cluster;
    private final World world;
    private final Scenario scenario;
    private final Dice dice;
    private final History history = new History();

    /** Present if the tables are ordered. */
    private final @Nullable OrderedUse ordered;

    /** Every table that a client has heard of, the oldest first. */
    private final Map<Long, String> known = new LinkedHashMap<>();

    /** The names for which a drop has been sent, and the ids of the tables whose drop was acknowledged. */
    private final Set<String> threatened = new HashSet<>();

    private final Set<Long> dropped = new HashSet<>();

    /** For each table, a snapshot at which its name is known to have meant it. */
    private final Map<Long, Long> meantAt = new HashMap<>();

    /** Replaced after a failure, since all the nodes that it knows may be gone. */
    private Worker worker;

    private int running;
    private int names;
    private int values;
    private boolean calm;

    public Tabling(Cluster cluster, Scenario scenario, boolean areOrdered) {
        this.cluster = cluster;
        this.scenario = scenario;
        world = cluster.world;
        dice = world.newDice();
        ordered = areOrdered ? new OrderedUse(world, dice) : null;
        worker = hire();
    }

    public void start() {
        administer(MOST_ORDERS);
        work(dice.scaled(20 * MILLI, 300 * MILLI) / (ordered == null ? 1 : 3));
    }

    public void calmDown() {
        calm = true;
    }

    /** Once the faults have ended, and only if no disk's writes were given up. */
    public void check() {
        world.await(Cluster.PATIENCE, () -> running == 0 ? null : "a client of the tables is still waiting");
        var violations = history.finish();
        Violation.unless(violations.isEmpty(), violations::toString);
        boolean sweepsTwice = scenario.retentionMillis() <= SHORT_RETENTION_MILLIS;
        world.await(
                3 * Cluster.PATIENCE,
                () -> cluster.layout.catalog().set().getEntriesList().stream()
                        .filter(table ->
                                !Catalog.exists(table) && (sweepsTwice ? !table.getCleared() : table.getSwept() == 0))
                        .map(table -> "a dropped table has not been swept: " + FrameText.of(table))
                        .findAny()
                        .orElse(null));
        if (sweepsTwice) {
            List<ByteString> left = allKeys().stream()
                    .filter(key -> !cluster.layout.catalog().exists(Keys.table(key)))
                    .toList();
            Violation.unless(
                    left.isEmpty(),
                    () -> "dropped tables have left "
                            + left.stream().map(FrameText::key).toList());
            world.count("dropped tables found empty", dropped.size());
        }
    }

    private List<ByteString> allKeys() {
        List<List<ByteString>> found = new ArrayList<>();
        world.await(Cluster.PATIENCE, () -> {
            if (running == 0 && found.isEmpty()) {
                launch(auditor -> auditor.transact((_, txn) -> txn.allKeys().thenAccept(found::add), false), () -> {});
            }
            return running == 0 ? null : "the keys of all tables can't be read";
        });
        return found.getFirst();
    }

    private void administer(int ordersLeft) {
        String name = ordered != null && ordersLeft == MOST_ORDERS ? LASTING : dice.pick(NAMES);
        launch(administrator -> createOrDrop(administrator.client.engine, name), () -> {
            if (ordersLeft > 1) {
                world.after(dice.nextLong(2 * scenario.duration() / MOST_ORDERS), () -> {
                    if (!calm) {
                        administer(ordersLeft - 1);
                    }
                });
            }
        });
    }

    private CompletableFuture<?> createOrDrop(Engine engine, String name) {
        Orders orders = new Orders(engine, 5000);
        return learn(orders)
                .thenCompose(catalog -> engine.timestamp().thenCompose(now -> {
                    Optional<TableEntry> existing = catalog.named(name);
                    existing.ifPresent(table -> meantAt.putIfAbsent(table.getId(), now));
                    TableOrder.Builder order =
                            TableOrder.newBuilder().setName(name).setNow(now);
                    existing.ifPresentOrElse(
                            _ -> threatened.add(order.setDrop(true).getName()),
                            () -> order.setCreate(true).setOrdered(ordered != null));
                    return orders.give(AdminRequest.newBuilder().setTable(order).build(), dice)
                            .thenAccept(_ -> {
                                existing.ifPresent(table -> dropped.add(table.getId()));
                                world.count(existing.isPresent() ? "tables dropped" : "tables created", 1);
                            })
                            .exceptionally(failure -> {
                                // An earlier order, whose outcome was unknown, has come first.
                                requireRefusal(failure, "table named " + name);
                                return null;
                            });
                }))
                .thenCompose(_ -> learn(orders));
    }

    private CompletableFuture<Catalog> learn(Orders orders) {
        return orders.header().thenApply(header -> {
            Catalog catalog = new Catalog(header.getTables());
            catalog.existing().forEach(table -> known.put(table.getId(), table.getName()));
            return catalog;
        });
    }

    private void work(long gap) {
        if (calm) {
            return;
        }
        boolean mayBeStale = dice.chance(0.15);
        List<Long> usable = known.keySet().stream()
                .filter(table -> mayBeStale || !dropped.contains(table))
                .toList();
        if (!usable.isEmpty() && worker.hasRoom()) {
            List<Long> tables =
                    Stream.generate(() -> dice.pick(usable)).limit(2).distinct().toList();
            launch(user -> judged(tables, use(user, tables)), () -> {});
        }
        if (!dropped.isEmpty() && worker.hasRoom() && dice.chance(0.2)) {
            long old =
                    dice.pick(known.keySet().stream().filter(dropped::contains).toList());
            launch(user -> dice.chance(0.5) ? addTo(user, old) : readSuccessor(user, old), () -> {});
        }
        world.after(dice.nextLong(2 * gap), () -> work(gap));
    }

    private CompletableFuture<?> addTo(Worker user, long old) {
        Recorded txn = Recorded.begin(user.client, false).addTo(Recorded.in(old) + "row/", ++values);
        return judged(List.of(old), txn.commit().whenComplete((_, _) -> txn.close()))
                .thenRun(() -> world.count("additions refused a dropped table", 1));
    }

    /** By the name, at a snapshot in which that meant the old table. */
    private CompletableFuture<?> readSuccessor(Worker user, long old) {
        long successor = known.keySet().stream()
                .filter(table -> Objects.equals(known.get(table), known.get(old)))
                .toList()
                .getLast();
        long snapshot = meantAt.getOrDefault(old, 0L);
        if (dropped.contains(successor)) {
            return CompletableFuture.completedFuture(null);
        }
        List<String> key = List.of(Recorded.in(successor) + "row/");
        return judged(
                        List.of(successor),
                        user.readAt(snapshot, (_, txn) -> txn.get(key))
                                .thenRun(() -> Violation.unless(
                                        false,
                                        () -> "the snapshot " + snapshot + " was shown the successor of " + old)))
                .whenComplete((_, failure) -> {
                    if (String.valueOf(failure).contains("created again")) {
                        world.count("snapshots refused a table that was made again", 1);
                    }
                });
    }

    /** It touches each of the tables. */
    private CompletableFuture<?> use(Worker user, List<Long> tables) {
        if (ordered != null && dice.chance(0.8)) {
            return ordered.use(user, tables);
        }
        String row = "row" + dice.nextInt(scenario.rows() / 4 + 1) + "/";
        List<String> keys = tables.stream()
                .map(table -> Recorded.in(table) + row + dice.pick(List.of("t1", "t2")))
                .toList();
        return switch (dice.between(0, 5)) {
            case 0 -> commitLate(user.client, tables);
            case 1 ->
                user.transact(
                        (_, txn) -> txn.scanTable(tables.getFirst(), dice.oneOf(1, 100))
                                .thenCompose(_ -> txn.get(keys)),
                        false);
            case 2 ->
                user.transact(
                        (_, txn) -> txn.list(Recorded.in(tables.getFirst()) + row, 100)
                                .thenCompose(_ -> txn.get(keys)),
                        false);
            default ->
                user.transact(
                        (_, txn) -> txn.get(keys.subList(1, keys.size()))
                                .thenRun(() ->
                                        keys.forEach(key -> txn.write(key, dice.chance(0.1) ? null : "t" + ++values))),
                        true);
        };
    }

    /** It holds its locks for a while, as the table may be dropped. */
    private CompletableFuture<?> commitLate(Client client, List<Long> tables) {
        String row = "late" + ++values + "/";
        Recorded txn = Recorded.begin(client, false);
        tables.forEach(table -> txn.write(Recorded.in(table) + row, "t" + values));
        return txn.commitAfter(() -> client.sleep(dice.scaled(100 * MILLI, 3 * SECOND)))
                .whenComplete((_, _) -> txn.close());
    }

    private CompletableFuture<?> judged(List<Long> tables, CompletableFuture<?> job) {
        boolean isStale = tables.stream().anyMatch(dropped::contains);
        return job.handle((_, failure) -> {
            if (failure == null) {
                Violation.unless(!isStale, () -> "a transaction has used a table after its drop: " + tables);
                world.count("transactions in tables", 1);
            } else {
                requireRefusal(failure, "has been dropped");
                Violation.unless(
                        tables.stream().map(known::get).anyMatch(threatened::contains),
                        () -> "nobody has dropped " + tables);
                world.count("transactions refused a dropped table", 1);
            }
            return null;
        });
    }

    /** Any other failure is left to the worker to judge. */
    private static void requireRefusal(Throwable failure, String text) {
        if (!(Engine.cause(failure) instanceof RefusedException refusal
                && String.valueOf(refusal.getMessage()).contains(text))) {
            throw new CompletionException(Engine.cause(failure));
        }
    }

    private void launch(Function<Worker, CompletableFuture<?>> job, Runnable next) {
        Worker chosen = worker;
        running++;
        chosen.launch(() -> job.apply(chosen), succeeded -> {
            running--;
            if (!succeeded && chosen.client.isStranded()) {
                worker = hire();
            }
            next.run();
        });
    }

    private Worker hire() {
        Options options = new Options(
                5000,
                true,
                false,
                true,
                100,
                dice.pick(List.of(Options.Path.values())),
                new ClientTag("tables", "", false),
                null);
        return new Worker(new Client(cluster, history, "tables" + ++names, options), true);
    }
}
