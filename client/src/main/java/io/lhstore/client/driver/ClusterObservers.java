package io.lhstore.client.driver;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.lhstore.client.Isolation;
import io.lhstore.client.Key;
import io.lhstore.client.LimitExceededException;
import io.lhstore.client.Observers;
import io.lhstore.client.RefusedException;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Table;
import io.lhstore.client.Times;
import io.lhstore.client.Transaction;
import io.lhstore.client.UnavailableException;
import io.lhstore.client.engine.Engine;
import io.lhstore.client.engine.Orders;
import io.lhstore.client.engine.observe.Backlogs;
import io.lhstore.client.engine.observe.Headcount;
import io.lhstore.client.process.Threads;
import io.lhstore.protocol.Limits;
import io.lhstore.protocol.Notices;
import io.lhstore.protocol.ObserverDefinitions;
import io.lhstore.protocol.Parked;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.table.Deletions;
import io.lhstore.protocol.table.SweepPlans;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.BucketBacklog;
import io.lhstore.protocol.wire.Enlist;
import io.lhstore.protocol.wire.ObserverDefinition;
import io.lhstore.protocol.wire.ObserverSet;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.SweepTask;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/** {@link Observers} over a store's connections. */
public final class ClusterObservers implements Observers {
    private static final int SHORTEST_PAUSE_MILLIS = 20;
    private static final int FAILURES_NAMED = 20;

    /** So that even a timeout of zero finds that a cluster is idle. */
    private static final int SHORTEST_SURVEY_MILLIS = 1000;

    private final Lanes lanes;
    private final Driver driver;
    private final @Nullable Executor executor;

    public ClusterObservers(Lanes lanes, @Nullable Executor executor) {
        this.lanes = lanes;
        this.driver = lanes.first();
        this.executor = executor;
    }

    static String checked(String name) {
        if (!Notices.isName(Parked.origin(name))) {
            throw new IllegalArgumentException("an observer's name is 1 to " + Notices.LONGEST_NAME
                    + " ASCII letters, digits or signs, not '" + name + "'");
        }
        return name;
    }

    @Override
    public void define(String name, byte[] columnPrefix) {
        define(name, Table.DEFAULT, columnPrefix);
    }

    @Override
    public void define(String name, Table table, byte[] columnPrefix) {
        define(named(name, table), columnPrefix);
    }

    @Override
    public void defineWithRecipes(String name, byte[] columnPrefix) {
        define(named(name, Table.DEFAULT).setWithRecipes(true), columnPrefix);
    }

    @Override
    public void defineWithRecipes(String name, String columnPrefix) {
        defineWithRecipes(name, columnPrefix.getBytes(UTF_8));
    }

    private static ObserverDefinition.Builder named(String name, Table table) {
        ObserverDefinition.Builder observer = ObserverDefinition.newBuilder().setName(checked(name));
        table.wire().ifPresent(observer::setTable);
        return observer;
    }

    private void define(ObserverDefinition.Builder observer, byte[] columnPrefix) {
        LimitExceededException.check("a column prefix", columnPrefix.length, Limits.OBSERVED_PREFIX_BYTES, "bytes");
        define(observer.setColumnPrefix(ByteString.copyFrom(columnPrefix)).build());
    }

    @Override
    public void define(String name, String columnPrefix) {
        define(name, columnPrefix.getBytes(UTF_8));
    }

    @Override
    public void define(String name) {
        define(name, Table.DEFAULT);
    }

    @Override
    public void define(String name, Table table) {
        define(named(name, table).build());
    }

    private void define(ObserverDefinition wanted) {
        AdminRequest order = AdminRequest.newBuilder().setDefineObserver(wanted).build();
        Predicate<List<BucketBacklog>> known = survey -> parts(survey, wanted.getName())
                        .filter(part ->
                                ObserverDefinitions.covers(part.getDefinition(), wanted) && !part.getSearching())
                        .count()
                == survey.size();
        String complaint = "not every bucket has learned of the observer " + wanted.getName();
        try {
            // Even if it is defined: a drop whose outcome is unknown may still be on its way.
            change(
                    order,
                    defined -> defined.stream().anyMatch(one -> ObserverDefinitions.covers(one, wanted)),
                    known,
                    complaint);
        } catch (RefusedException e) {
            // To repeat a definition takes no admin certificate.
            ObserverSet defined = confirmed();
            if (!ObserverDefinitions.isIn(defined, wanted)) {
                throw e;
            }
            await(driver.timeoutMillis(), complaint, () -> allFollow(defined, known));
        }
    }

    @Override
    public void drop(String name) {
        change(
                AdminRequest.newBuilder().setDropObserver(checked(name)).build(),
                defined -> defined.stream()
                        .noneMatch(observer -> observer.getName().equals(name)),
                survey -> parts(survey, name).findAny().isEmpty(),
                "not every bucket has dropped the observer " + name);
    }

    /** Returns once every bucket follows the order, or another client's that has undone it. */
    private void change(
            AdminRequest order,
            Predicate<List<ObserverDefinition>> stands,
            Predicate<List<BucketBacklog>> followed,
            String complaint) {
        driver.awaitInTime(engine -> new Orders(engine, driver.timeoutMillis()).give(order, new SecureRandom()));
        ObserverSet ordered = confirmed();
        await(
                driver.timeoutMillis(),
                complaint,
                () -> allFollow(ordered, followed)
                        || (!stands.test(confirmed().getObserversList()) && allFollow(ordered, survey -> true)));
    }

    /** A bucket with older definitions may look right, and still have the opposite order before it. */
    private boolean allFollow(ObserverSet ordered, Predicate<List<BucketBacklog>> followed) {

        List<BucketBacklog> survey = survey();
        return survey.stream().allMatch(bucket -> bucket.getVersion() >= ordered.getVersion()) && followed.test(survey);
    }

    private ObserverSet confirmed() {
        return driver.awaitInTime(engine -> new Orders(engine, driver.timeoutMillis()).header())
                .getObservers();
    }

    @Override
    public Worker run(
            String name,
            int concurrency,
            Duration deadline,
            Isolation isolation,
            BiConsumer<Transaction, Key> function) {
        if (TimeUnit.MILLISECONDS.convert(deadline) < 1) {
            throw new IllegalArgumentException("the deadline of a run must be at least a millisecond");
        }
        if (concurrency < 1) {
            throw new IllegalArgumentException("the concurrency must be at least 1");
        }
        if (definitions().stream().noneMatch(definition -> definition.name().equals(name))) {
            throw new IllegalArgumentException("no observer is named " + name + ": define it first");
        }
        return new ObserverWorker(lanes, executor, name, concurrency, deadline, isolation, function);
    }

    @Override
    public long backlog(String name) {
        return parts(counted(), name).mapToLong(ClusterObservers::backlogOf).sum();
    }

    private static long backlogOf(BucketBacklog.Observer part) {
        return part.getPending() + part.getParked();
    }

    @Override
    public SortedMap<String, Long> parked() {
        return new ParkedNotifications(this, driver).count();
    }

    @Override
    public void unpark(String name, Predicate<Key> wanted) {
        new ParkedNotifications(this, driver).unpark(checked(name), wanted);
    }

    @Override
    public void dropParked(String name) {
        if (parked().containsKey(checked(name))) {
            drop(Parked.nameFor(name));
        }
    }

    @Override
    public void awaitIdle(Duration timeout) {
        long millis = Math.max(0, TimeUnit.MILLISECONDS.convert(timeout));
        long began = System.nanoTime();
        LongSupplier left = () ->
                Math.max(millis - TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - began), SHORTEST_SURVEY_MILLIS);
        Supplier<List<BucketBacklog>> survey =
                () -> driver.awaitInTime(engine -> Backlogs.ofAllWithin(engine, left.getAsLong()));
        await(millis, "observers still have work: see `lhstore observers` and `lhstore sweeps`", () -> {
            List<BucketBacklog> first = survey.get();
            return Backlogs.isEmpty(first)
                    && !isBackfilling(left.getAsLong())
                    && Backlogs.wasIdleBetween(first, survey.get());
        });
    }

    private boolean isBackfilling(long timeoutMillis) {
        return driver.awaitInTime(engine -> new Orders(engine, timeoutMillis).header()).getJobsList().stream()
                .anyMatch(job -> SweepPlans.isRunning(job) && Deletions.does(job, SweepTask.Action.BACKFILL));
    }

    @Override
    public List<Status> status() {
        Map<String, List<BucketBacklog.Observer>> byName = new TreeMap<>();
        for (BucketBacklog bucket : counted()) {
            bucket.getObserversList()
                    .forEach(part -> byName.computeIfAbsent(part.getDefinition().getName(), name -> new ArrayList<>())
                            .add(part));
        }
        // A standby has no observers, and in its first copy no snapshot either.
        long now = byName.isEmpty() ? 0 : driver.awaitInTime(Engine::timestamp);
        return byName.values().stream().map(parts -> status(parts, now)).toList();
    }

    @Override
    public int workers(String name) {
        String observer = checked(name);
        return driver.awaitInTime(engine -> Headcount.of(engine, observer));
    }

    @Override
    public List<Definition> definitions() {
        return driver.awaitInTime(engine -> Backlogs.of(engine, 0, 0)).getObserversList().stream()
                .map(observer -> definition(observer.getDefinition()))
                .toList();
    }

    @Override
    public Stream<Notification> pending(Snapshot snapshot, Range bucket) {
        long timestamp = snapshot.timestamp();
        Set<String> checked = new HashSet<>();
        return Gapless.map(listed(driver, snapshot, bucket), notification -> {
            if (!checked.contains(notification.observer())) {
                checked.add(driver.awaitInTime(
                        engine -> Backlogs.requireWhole(engine, timestamp, bucket, notification.observer())));
            }
            return notification;
        });
    }

    /** What each bucket had in the snapshot, also of an observer that others had dropped by then. */
    public static Stream<Notification> listed(Driver driver, Snapshot snapshot, Range bucket) {
        return StreamSupport.stream(new PendingNotices(driver, (BlockingTransaction) snapshot, bucket), false)
                .map(notice -> new Notification(Notices.observer(notice), Key.decode(Notices.subject(notice))));
    }

    private Status status(List<BucketBacklog.Observer> parts, long now) {
        Definition definition = definition(parts.get(0).getDefinition());
        long oldest = parts.stream()
                .mapToLong(BucketBacklog.Observer::getOldest)
                .filter(since -> since > 0)
                .min()
                .orElse(now);
        Times times = new Times(this::ask);
        Response crew = ask(Request.newBuilder().setEnlist(Enlist.newBuilder().setObserver(definition.name())));
        return new Status(
                definition,
                parts.stream().mapToLong(ClusterObservers::backlogOf).sum(),
                oldest >= now ? Duration.ZERO : Duration.between(times.of(oldest), times.of(now)),
                parts.stream().mapToLong(BucketBacklog.Observer::getRuns).sum(),
                crew.getCrew().getSize(),
                parts.stream().mapToLong(BucketBacklog.Observer::getFailing).sum(),
                parts.stream()
                        .flatMap(part -> part.getExamplesList().stream())
                        .map(failing -> new Failure(
                                Key.decode(Notices.subject(failing.getNotice())),
                                failing.getFailures(),
                                failing.getMessage()))
                        .sorted(Comparator.comparingInt(Failure::count).reversed())
                        .limit(FAILURES_NAMED)
                        .toList());
    }

    private static Definition definition(ObserverDefinition defined) {
        return new Definition(
                defined.getName(),
                defined.hasColumnPrefix()
                        ? Optional.of(defined.getColumnPrefix().toByteArray())
                        : Optional.empty(),
                defined.getWithRecipes(),
                Table.of(defined.getTable()));
    }

    private List<BucketBacklog> survey() {
        return driver.awaitInTime(Backlogs::ofAll);
    }

    /** Buckets count their shelves anew after a split or a restore. In a file that keeps splitting, some always do. */
    private List<BucketBacklog> counted() {
        long began = System.nanoTime();
        List<BucketBacklog> survey = survey();
        while (survey.stream().anyMatch(BucketBacklog::getEstimated)
                && System.nanoTime() - began < TimeUnit.MILLISECONDS.toNanos(driver.timeoutMillis() / 2)) {
            Threads.pause(5 * SHORTEST_PAUSE_MILLIS);
            survey = survey();
        }
        if (survey.stream().anyMatch(BucketBacklog::getPromoting)) {
            throw new UnavailableException(
                    "the promotion has yet to count the notifications: see `lhstore standby status`");
        }
        return survey;
    }

    private static Stream<BucketBacklog.Observer> parts(List<BucketBacklog> survey, String name) {
        return survey.stream()
                .flatMap(bucket -> bucket.getObserversList().stream())
                .filter(part -> part.getDefinition().getName().equals(name));
    }

    private Response ask(Request.Builder request) {
        return Driver.join(driver.call(null, request.build(), driver.timeoutMillis()));
    }

    /** It asks for at most a fifth of the time, since each asking may involve every bucket. */
    private static void await(long millis, String complaint, BooleanSupplier done) {
        long began = System.nanoTime();
        while (true) {
            long asked = System.nanoTime();
            UnavailableException trouble = new UnavailableException("timed out: " + complaint);
            try {
                if (done.getAsBoolean()) {
                    return;
                }
            } catch (UnavailableException e) {
                trouble = e;
            }
            long left = millis - TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - began);
            if (left <= 0) {
                throw trouble;
            }
            long pause = Math.max(
                    SHORTEST_PAUSE_MILLIS,
                    Math.min(4 * TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - asked), 2000));
            Threads.pause(Math.min(pause, left));
        }
    }
}
