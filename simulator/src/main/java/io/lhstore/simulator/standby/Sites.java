package io.lhstore.simulator.standby;

import com.google.protobuf.ByteString;
import io.lhstore.client.UnavailableException;
import io.lhstore.client.standby.SourceClient;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Notices;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.Timestamps;
import io.lhstore.protocol.table.Catalog;
import io.lhstore.protocol.table.Restorations;
import io.lhstore.protocol.table.StandbyPlans;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.BucketBacklog;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.JobOrder;
import io.lhstore.protocol.wire.ObserverDefinition;
import io.lhstore.protocol.wire.ObserverSet;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.RestorePlan;
import io.lhstore.protocol.wire.ScanFilter;
import io.lhstore.simulator.cluster.Cluster;
import io.lhstore.simulator.world.Dice;
import io.lhstore.simulator.world.FrameText;
import io.lhstore.simulator.world.Violation;
import io.lhstore.simulator.world.World;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A source and its standby: the link between them, their operator, and a reader who checks what the standby shows. */
public final class Sites {
    private record Reading(long timestamp, Map<ByteString, ByteString> keys) {}

    /** Whether the link is cut for this request. */
    public Predicate<Request> cut = _ -> false;

    private final World world;
    private final Dice dice;
    private final Caller link;
    private final Caller user;
    private final SourceHistory history = new SourceHistory();
    /** The snapshots that the standby has asked for, with the notifications that the source listed for each. */
    private final NavigableMap<Long, Set<ByteString>> snapshots = new TreeMap<>();

    /** The source's observers when the standby asked for each timestamp. */
    private final Map<Long, ObserverSet> observersBefore = new TreeMap<>();

    private final List<Reading> readings = new ArrayList<>();
    private final Cluster source;
    private boolean promoting;

    public Sites(Cluster source, Cluster standby, long oneWay) {
        this.source = source;
        world = source.world;
        dice = world.newDice();
        link = new Caller(source, "standby");
        user = new Caller(standby, "user");
        source.watchRows(history::written);
        standby.source = (request, answer) -> world.after(
                oneWay, () -> pass(request, response -> world.after(oneWay, () -> answer.accept(response))));
    }

    private void pass(Request request, Consumer<Response> answer) {
        if (cut.test(request)) {
            Response none = SourceClient.answer(null, new UnavailableException("the link is cut"), 0);
            world.after(dice.scaled(World.MILLI, SourceClient.TIMEOUT_MILLIS * World.MILLI), () -> answer.accept(none));
            return;
        }
        ObserverSet before = source.layout.observers();
        link.ask(request, response -> {
            if (request.hasTimestamps()) {
                observersBefore.put(response.getTimestamp(), before);
            }
            if (request.hasChanges() || request.hasAskBacklog()) {
                snapshots
                        .computeIfAbsent(request.getTimestamp(), _ -> new TreeSet<>(Keys.ORDER))
                        .addAll(response.getBacklog().getNoticesList());
            }
            answer.accept(response);
        });
    }

    public void start() {
        ClusterJob.Builder wanted = ClusterJob.newBuilder().setRestore(StandbyPlans.of("source:7400", ""));
        long before = job().getRound();
        persist(
                "it starts",
                () -> order(JobOrder.newBuilder().setRound(before).setSubmit(wanted))
                                .getRound()
                        > before);
        persist("its buckets close", () -> job().getRestore().getPhase() != RestorePlan.Phase.CLOSING);
    }

    /** As the control group has it. */
    public ClusterJob job() {
        return order(JobOrder.newBuilder());
    }

    public ClusterJob order(JobOrder.Builder order) {
        Response answer =
                insist(Request.newBuilder().setAdmin(AdminRequest.newBuilder().setJob(order)));
        return Objects.requireNonNullElse(Restorations.newest(answer.getJobsList()), ClusterJob.getDefaultInstance());
    }

    /** Returns once the standby has all that the source has now. */
    public void awaitCaughtUp() {
        long[] now = {0};
        persist("the source answers", () -> (now[0] = link.await(timestamp()).getTimestamp()) != 0);
        persist("it catches up", () -> StandbyPlans.whole(job()) > now[0]);
    }

    /** Scans the standby again and again, at the snapshots that it offers and at earlier timestamps. */
    public void keepReading() {
        Runnable again = () -> world.after(dice.scaled(10 * World.MILLI, World.SECOND), this::keepReading);
        user.ask(timestamp().build(), answer -> {
            if (promoting) {
                return;
            } else if (answer.getTimestamp() == 0) {
                again.run();
                return;
            }
            long back = dice.chance(0.6) ? 0 : Timestamps.ofMillis(dice.scaled(1, 10_000));
            long at = answer.getTimestamp() - back;
            Long copied = snapshots.floorKey(at);
            read(at, copied == null || copied == at ? again : () -> read(copied, again));
        });
    }

    private void read(long timestamp, Runnable ended) {
        read(new Reading(timestamp, new TreeMap<>(Keys.ORDER)), Keys.startOf(0), ended);
    }

    private void read(Reading reading, ByteString from, Runnable ended) {
        user.ask(scan(from, reading.timestamp).build(), page -> {
            page.getEntriesList().forEach(entry -> reading.keys.put(entry.getKey(), entry.getValue()));
            if (!page.getResume().isEmpty()) {
                read(reading, page.getResume(), ended);
                return;
            } else if (page.getCode() == Response.Code.OK) {
                readings.add(reading);
            }
            ended.run();
        });
    }

    public void beginPromotion() {
        promoting = true;
        JobOrder.Builder promote =
                JobOrder.newBuilder().setRound(job().getRound()).setPromote(true);
        persist("it opens", () -> order(promote).getRestore().getPhase() == RestorePlan.Phase.OPENING);
    }

    /** Promotes the standby, checks all that it has shown and has now, and returns the snapshot that it kept. */
    public long promote() {
        long shown = StandbyPlans.whole(job());
        beginPromotion();
        long kept = StandbyPlans.whole(job());
        readWhileItSettles(kept);
        persist("it is promoted", () -> job().getState() == ClusterJob.State.DONE);
        Violation.unless(kept >= shown, () -> "the promotion went back from " + shown + " to " + kept);
        world.count("standby snapshots", snapshots.size());
        world.count("promotions in the middle of a snapshot", snapshots.lastKey() > kept ? 1 : 0);
        long opened = job().getRestore().getTimestamp();
        LongPredicate swept = checkTables(kept);
        // A read that has waited for the promotion sees what was kept.
        for (Reading reading : readings) {
            compare(
                    reading,
                    reading.timestamp > opened ? kept : reading.timestamp,
                    reading.timestamp > opened ? swept : _ -> false);
        }
        Request.Builder keepAll = Request.newBuilder();
        keepAll.getAdminBuilder().getConfigureBuilder().setRetentionMillis(TimeUnit.DAYS.toMillis(1));
        insist(keepAll);
        long[] now = {0};
        persist(
                "it issues later timestamps",
                () -> (now[0] = insist(timestamp()).getTimestamp()) > Math.max(kept, opened));
        Reading after = new Reading(now[0], new TreeMap<>(Keys.ORDER));
        for (ByteString from = Keys.startOf(0); !from.isEmpty(); ) {
            Response page = insist(scan(from, after.timestamp));
            page.getEntriesList().forEach(entry -> after.keys.put(entry.getKey(), entry.getValue()));
            from = page.getResume();
        }
        compare(after, kept, swept);
        compareNotices(after.timestamp, kept);
        return kept;
    }

    private void readWhileItSettles(long kept) {
        long horizon = job().getRestore().getTimestamp();
        long[] now = {0};
        persist("it issues a timestamp", () -> (now[0] = insist(timestamp()).getTimestamp()) > horizon);
        Map<ByteString, ByteString> wanted = history.keysAt(kept);
        Set<ByteString> keys = new TreeSet<>(Keys.ORDER);
        keys.addAll(wanted.keySet());
        keys.addAll(history.keysAt(snapshots.lastKey()).keySet());
        for (ByteString key : keys) {
            Request.Builder get = Request.newBuilder().setKey(key).setTimestamp(now[0]);
            get.getGetBuilder();
            user.ask(
                    get.build(),
                    answer -> Violation.unless(
                            answer.getCode() != Response.Code.OK
                                    || answer.getValue().equals(wanted.getOrDefault(key, ByteString.EMPTY)),
                            () -> "while the promotion settles, " + FrameText.key(key) + " is not as of " + kept));
        }
    }

    /** Gives the tables that the promoted standby goes on to delete. */
    private LongPredicate checkTables(long kept) {
        Catalog original = source.layout.catalog();
        if (original.set().getLastSerial() == 0) {
            return _ -> false;
        }
        Request.FetchTable.Builder header = Request.FetchTable.newBuilder()
                .setSince(Long.MAX_VALUE)
                .setPage(0)
                .setConfirmed(true);
        Catalog copied = new Catalog(
                insist(Request.newBuilder().setFetchTable(header)).getTable().getTables());
        for (ByteString key : history.keysAt(kept).keySet()) {
            long table = Keys.table(key);
            Violation.unless(
                    copied.exists(table) || !original.exists(table),
                    () -> "the promoted standby lacks the table of " + FrameText.key(key));
        }
        world.count("tables that came with a promotion", copied.existing().size());
        return table -> !copied.exists(table);
    }

    private void compare(Reading reading, long snapshot, LongPredicate swept) {
        Map<ByteString, ByteString> wanted = new TreeMap<>(Keys.ORDER);
        wanted.putAll(history.keysAt(snapshot));
        wanted.keySet().removeIf(key -> swept.test(Keys.table(key)) && !reading.keys.containsKey(key));
        Violation.unless(
                reading.keys.equals(wanted),
                () -> "the standby at " + reading.timestamp + " differs from the source at " + snapshot + " in "
                        + Stream.concat(wanted.keySet().stream(), reading.keys.keySet().stream())
                                .filter(key -> !Objects.equals(wanted.get(key), reading.keys.get(key)))
                                .map(FrameText::key)
                                .distinct()
                                .toList());
        world.count("standby scans checked", 1);
    }

    private void compareNotices(long now, long kept) {
        Set<ByteString> pending = new TreeSet<>(Keys.ORDER);
        Request.Builder list = Request.newBuilder().setKey(Keys.startOf(0)).setTimestamp(now);
        list.getAskBacklogBuilder().setList(true).setPaged(true);
        BucketBacklog page;
        do {
            page = insist(list).getBacklog();
            pending.addAll(page.getNoticesList());
            list.setKey(page.getResume().isEmpty() ? Keys.startOf(page.getLastPosition() + 1) : page.getResume());
        } while (!page.getResume().isEmpty() || page.getLastPosition() != Range.ALL.last());
        // A lock that is rolled forward late notifies, as of its commit, an observer that came after the snapshot.
        Set<String> observers = Stream.of(
                        Objects.requireNonNull(observersBefore.get(kept)).getObserversList(),
                        job().getRestore().getStandby().getWhole().getObserversList())
                .flatMap(List::stream)
                .map(ObserverDefinition::getName)
                .collect(Collectors.toSet());
        Violation.unless(snapshots.containsKey(kept), () -> "the standby never asked for the snapshot " + kept);
        Set<ByteString> listed = new HashSet<>(snapshots.getOrDefault(kept, Set.of()));
        listed.removeIf(notice -> !observers.contains(Notices.observer(notice)));
        Violation.unless(
                pending.equals(listed) && pending.containsAll(history.triggeredAt(kept)),
                () -> "the notifications after the promotion are not those of " + kept);
        world.count("notifications that came with a promotion", pending.size());
    }

    private Response insist(Request.Builder request) {
        long end = world.now() + Cluster.PATIENCE;
        while (true) {
            Response answer = user.await(request);
            if (answer.getCode() == Response.Code.OK) {
                return answer;
            }
            Violation.unless(world.now() < end, () -> "the standby keeps answering: " + answer.getDetail());
            world.run(100 * World.MILLI);
        }
    }

    private void persist(String what, BooleanSupplier attempt) {
        for (long end = world.now() + 3 * Cluster.PATIENCE; !attempt.getAsBoolean(); world.run(100 * World.MILLI)) {
            Violation.unless(world.now() < end, () -> "waited in vain until " + what + ": " + FrameText.of(job()));
        }
    }

    private static Request.Builder timestamp() {
        return Request.newBuilder()
                .setTimestamps(Request.Timestamps.newBuilder().setCount(1));
    }

    private static Request.Builder scan(ByteString from, long timestamp) {
        return Request.newBuilder()
                .setKey(from)
                .setTimestamp(timestamp)
                .setScan(Request.Scan.newBuilder()
                        .setFilter(ScanFilter.newBuilder().setAllTables(true)));
    }
}
