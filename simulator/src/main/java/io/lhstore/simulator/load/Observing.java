package io.lhstore.simulator.load;

import static io.lhstore.simulator.world.World.MILLI;
import static io.lhstore.simulator.world.World.SECOND;

import com.google.protobuf.ByteString;
import io.lhstore.checker.History;
import io.lhstore.client.engine.Txn;
import io.lhstore.client.engine.Writes;
import io.lhstore.client.engine.calls.Options;
import io.lhstore.client.engine.observe.Backlogs;
import io.lhstore.client.engine.observe.Feed;
import io.lhstore.core.io.RowChange;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.KeyKind;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Notices;
import io.lhstore.protocol.Parked;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.BucketBacklog;
import io.lhstore.protocol.wire.ObserverDefinition;
import io.lhstore.protocol.wire.RecoveryPlan;
import io.lhstore.protocol.wire.Request;
import io.lhstore.simulator.cluster.Client;
import io.lhstore.simulator.cluster.Cluster;
import io.lhstore.simulator.cluster.Scenario;
import io.lhstore.simulator.world.Dice;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.Violation;
import io.lhstore.simulator.world.World;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Two observers beside the workload: one of all its columns, whose runs trigger the other. Their workers come late, fail,
 * dawdle, pause and die. Runs write no key that the history would see, and {@link ObserverCheck} judges them.
 */
public final class Observing {
    static final String FAILURE = "the function fails";
    static final String WATCH = "watch";
    private static final String ECHO = "echo";

    static final List<ObserverDefinition> DEFINITIONS = List.of(
            ObserverDefinition.newBuilder().setName(ECHO).build(),
            ObserverDefinition.newBuilder()
                    .setName(WATCH)
                    .setColumnPrefix(ByteString.EMPTY)
                    .build());

    private final Cluster cluster;
    private final World world;
    private final Scenario scenario;
    private final Dice dice;
    private final Restorer restorer;
    private final SpilledNotices spilled = new SpilledNotices();
    private final ObserverCheck check = new ObserverCheck();
    private final List<Client> workers = new ArrayList<>();

    private final double mishapShare;

    /** Replaced after a failure, since all the nodes that it knows may be gone. */
    private Client operator;

    private int names;
    private boolean defined;
    private boolean calm;

    public Observing(Cluster cluster, Scenario scenario, Restorer restorer) {
        this.restorer = restorer;
        this.cluster = cluster;
        this.world = cluster.world;
        this.scenario = scenario;
        this.dice = world.newDice();
        this.operator = client();
        this.mishapShare = dice.oneOf(0, 5, 20) / 100.0;
        cluster.watchRows(scenario.disastrous() ? spilled::written : this::written);
    }

    public void start() {
        world.count("runs with observers", 1);
        world.after(dice.nextLong(scenario.duration() / 4), () -> persist(this::define, this::defined));
    }

    /** Ends the mishaps, and demands that the observers become idle. */
    public void awaitIdle() {
        calm = true;
        world.await(Cluster.PATIENCE, () -> defined ? null : "the observers are not defined");
        // The workers' time begins when the first has come.
        world.await(scenario.duration() + SECOND, () -> workers.isEmpty() ? "no worker has come" : null);
        List<Boolean> idle = new ArrayList<>();
        List<Long> backlogs = new ArrayList<>();
        persist(
                () -> Backlogs.ofAll(operator.engine)
                        .thenCompose(first -> Backlogs.ofAll(operator.engine).thenApply(second -> {
                            backlogs.add(pending(second));
                            return Backlogs.wasIdleBetween(first, second) && backlogs.getLast() == 0;
                        })),
                () -> idle.add(true));
        // A long run can leave slow workers thousands of keys. They get more time only for as long as they halve those.
        for (int from = 0; !world.runUntil(() -> !idle.isEmpty(), 2 * Cluster.PATIENCE); from = backlogs.size()) {
            Violation.unless(
                    from < backlogs.size() && 2 * backlogs.getLast() < backlogs.get(from),
                    () -> "no progress in 120 s: the observers still have work");
        }
    }

    private static long pending(List<BucketBacklog> survey) {
        return survey.stream()
                .flatMap(bucket -> bucket.getObserversList().stream())
                .mapToLong(part -> part.getPending() + part.getParked())
                .sum();
    }

    /** The rows lag behind the commits, and a lone replica has no other to be compared with. */
    private void awaitRows() {
        world.run(2 * scenario.settings().get(Setting.TICK_MILLIS) * World.MILLI);
        List<Host> writing = new ArrayList<>(cluster.running());
        cluster.running().forEach(host -> host.afterWrites(() -> writing.remove(host)));
        world.await(Cluster.PATIENCE, () -> writing.stream().anyMatch(Host::isUp) ? "rows are being written" : null);
    }

    /** Once they are idle. */
    public void check() {
        awaitRows();
        restorer.opened().forEach(opened -> check.restored(opened, _ -> true));
        world.count("observer runs checked", check.finish());
    }

    /** The same by the versions that recoveries have left. */
    public void checkAfter(LossCheck losses) {
        losses.versions().forEach(this::written);
        for (Restorer.Opened opened : restorer.opened()) {
            check.restored(opened, key -> losses.hasVersion(key, opened.timestamp()));
        }
        check.finishAfterLosses(
                losses::isLost,
                notice -> spilled.pagesOf(notice).stream()
                        .anyMatch(page -> losses.isLost(page) || losses.isLost(notice)));
        world.count("runs with observers across a recovery", 1);
    }

    /** What a restore loads notifies nobody. */
    private void written(RowChange change) {
        if (change instanceof RowChange.Version version && !restorer.hasSaved(version.key(), version.value())) {
            check.written(version);
        }
    }

    private CompletableFuture<Boolean> define() {
        return order(DEFINITIONS.getFirst())
                .thenCompose(done -> order(DEFINITIONS.getLast()))
                .thenCompose(done -> Backlogs.ofAll(operator.engine))
                .thenCompose(survey -> survey.stream()
                                .allMatch(bucket -> areAll(bucket.getObserversList().stream()
                                        .map(BucketBacklog.Observer::getDefinition)
                                        .toList()))
                        ? operator.engine
                                .timestamp()
                                .thenAccept(check::definedBy)
                                .thenApply(done -> true)
                        : CompletableFuture.completedFuture(false));
    }

    private static boolean areAll(List<ObserverDefinition> defined) {
        return defined.containsAll(DEFINITIONS);
    }

    private CompletableFuture<?> order(ObserverDefinition observer) {
        return operator.engine.call(
                null,
                Request.newBuilder()
                        .setAdmin(AdminRequest.newBuilder().setDefineObserver(observer))
                        .build(),
                5000);
    }

    private void defined() {
        defined = true;
        long delay = dice.nextBoolean() ? 0 : dice.nextLong(scenario.duration());
        for (int i = dice.between(1, 3); i > 0; i--) {
            world.after(delay, this::hire);
        }
        world.after(delay + 1, this::harass);
        backUp();
        if (scenario.disastrous()) {
            keepDefined();
        }
    }

    /** A lost control group takes the definitions with it that no survivor has heard of. The operator repeats them. */
    private void keepDefined() {
        RecoveryPlan last = cluster.layout.recovery();
        if (!areAll(cluster.layout.observers().getObserversList())
                && last.getGroupsList().stream().anyMatch(lost -> lost.getGroup() == Groups.CONTROL)) {
            world.note("operator", "observers defined again");
            defined = false;
            check.definedBy(Long.MAX_VALUE);
            persist(this::define, () -> {
                defined = true;
                world.after(SECOND, this::keepDefined);
            });
        } else {
            world.after(200 * MILLI, this::keepDefined);
        }
    }

    private void persist(Supplier<CompletableFuture<Boolean>> step, Runnable done) {
        operator.submit(() -> {
            var _ = step.get().whenComplete((succeeded, failure) -> {
                if (failure != null) {
                    operator = client();
                }
                world.after(100 * MILLI, failure == null && succeeded ? done : () -> persist(step, done));
            });
        });
    }

    private Client client() {
        return new Client(
                cluster, new History(), "observer" + ++names, new Options(5000, true, false, dice.nextBoolean(), 100));
    }

    public void hire() {
        Client worker = names % 3 == 0 ? client().ignoringLoops() : client();
        workers.add(worker);
        // The operator has all that a recovery parks run again.
        Stream<String> parked =
                cluster.layout.recovery().hasLineage() ? Stream.of(WATCH, ECHO).map(Parked::nameFor) : Stream.of();
        for (String observer : Stream.concat(Stream.of(WATCH, ECHO), parked).toList()) {
            worker.submit(() -> new Feed(
                            worker.engine,
                            observer,
                            dice.nextLong(),
                            dice.oneOf(1, 4, 16),
                            notice -> attempt(worker, worker.engine.beginRerunnable(), notice))
                    .start());
        }
    }

    private void harass() {
        if (calm || scenario.faults().isEmpty()) {
            return;
        }
        Client victim = dice.pick(workers);
        if (dice.nextBoolean()) {
            workers.remove(victim);
            victim.loop.end();
            hire();
        } else {
            victim.loop.pause();
            world.after(dice.scaled(100 * MILLI, 5 * SECOND), victim.loop::resume);
        }
        world.after(dice.scaled(300 * MILLI, 5 * SECOND), this::harass);
    }

    private CompletableFuture<Long> attempt(Client worker, Txn txn, ByteString notice) {
        ByteString read = KeyKind.of(notice) == KeyKind.PAGE ? notice : Notices.subject(notice);
        return txn.get(List.of(read))
                .thenCompose(values -> txn.start()
                        .thenApply(start -> writes(notice, values.getFirst().orElse(null), start)))
                .thenCompose(writes -> dawdle(worker).thenCompose(rested -> txn.commit(writes)))
                .exceptionallyCompose(failure -> txn.rerun(failure).thenCompose(next -> attempt(worker, next, notice)));
    }

    private Writes writes(ByteString notice, @Nullable ByteString value, long start) {
        Writes writes = new Writes();
        writes.delete(notice);
        String observer = Notices.observer(notice);
        if (KeyKind.of(notice) == KeyKind.PAGE) {
            for (ByteString spilled : value == null ? List.<ByteString>of() : noticesIn(value)) {
                writes.delete(Notices.trigger(observer, Notices.subject(spilled), start));
            }
        } else if (Parked.isName(observer)) {
            world.count("runs of parked notifications", 1);
            writes.delete(Notices.trigger(Parked.origin(observer), Notices.subject(notice), start));
        } else if (isMishap()) {
            throw new IllegalStateException(FAILURE);
        } else if (observer.equals(WATCH) && dice.chance(0.3)) {
            writes.delete(Notices.trigger(ECHO, Recorded.encode("hub" + dice.nextInt(3) + "/"), start));
        }
        return writes;
    }

    private CompletableFuture<Void> dawdle(Client worker) {
        return isMishap() ? worker.sleep(dice.scaled(MILLI, 4 * SECOND)) : CompletableFuture.completedFuture(null);
    }

    private boolean isMishap() {
        return !calm && dice.chance(mishapShare);
    }

    /** Lists what is pending in a snapshot that is a little old, as a backup does. */
    private void backUp() {
        if (calm) {
            return;
        }
        Client reader = operator;
        Txn snapshot = reader.engine.begin();
        Set<ByteString> notices = new HashSet<>();
        reader.submit(() -> {
            var _ = snapshot.start()
                    .thenCompose(timestamp -> reader.sleep(dice.scaled(MILLI, SECOND))
                            .thenCompose(rested -> list(reader, snapshot, timestamp, Keys.startOf(0), notices))
                            .thenRun(() -> check.pendingAt(timestamp, notices)))
                    .whenComplete((done, failure) -> {
                        snapshot.close();
                        world.count("backups of notifications", failure == null ? 1 : 0);
                        world.after(dice.nextLong(3 * SECOND), this::backUp);
                    });
        });
    }

    private static CompletableFuture<Void> list(
            Client reader, Txn snapshot, long timestamp, ByteString from, Set<ByteString> notices) {
        return Backlogs.page(reader.engine, from, timestamp).thenCompose(page -> {
            notices.addAll(page.getNoticesList());
            long last = page.getLastPosition();
            ByteString next = page.getResume().isEmpty() ? Keys.startOf(last + 1) : page.getResume();
            ByteString ledger = Notices.ledger(Keys.position(from));
            return readLedger(snapshot, ledger, ledger, notices)
                    .thenCompose(read -> page.getResume().isEmpty() && last == Range.ALL.last()
                            ? CompletableFuture.completedFuture(null)
                            : list(reader, snapshot, timestamp, next, notices));
        });
    }

    private static CompletableFuture<Void> readLedger(
            Txn snapshot, ByteString ledger, ByteString from, Set<ByteString> notices) {
        return snapshot.scan(ledger, from, 100).thenCompose(page -> {
            page.entries().forEach(entry -> notices.addAll(noticesIn(entry.getValue())));
            return page.resume().isEmpty()
                    ? CompletableFuture.completedFuture(null)
                    : readLedger(snapshot, ledger, page.resume(), notices);
        });
    }

    private static List<ByteString> noticesIn(ByteString storedPage) {
        return Backlogs.noticesIn(storedPage.substring(1).toByteArray());
    }
}
