package io.lhstore.client.engine.observe;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.lhstore.client.RefusedException;
import io.lhstore.client.StoreException;
import io.lhstore.client.engine.Engine;
import io.lhstore.client.engine.Orders;
import io.lhstore.client.engine.calls.Batch;
import io.lhstore.client.engine.calls.Calls;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Lh;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.wire.AskBacklog;
import io.lhstore.protocol.wire.BucketBacklog;
import io.lhstore.protocol.wire.Coordinate;
import io.lhstore.protocol.wire.NoticeList;
import io.lhstore.protocol.wire.ObserverDefinition;
import io.lhstore.protocol.wire.ObserverSet;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Asks buckets what they have pending for observers. All rounds of one call share the store's timeout. */
public final class Backlogs {
    private static final int WITNESSES = 16;
    private static final int CONFIRMING_MILLIS = 5000;

    private Backlogs() {}

    /**
     * The answers of buckets that together cover the whole file once, whatever splits meanwhile. Each has applied the
     * earlier commits that notify an observer, or one that it has dropped.
     */
    public static CompletableFuture<List<BucketBacklog>> ofAll(Engine engine) {
        return ofAll(engine, 0, engine.deadline());
    }

    /** The same, but it gives up after that time if the store's timeout is longer. */
    public static CompletableFuture<List<BucketBacklog>> ofAllWithin(Engine engine, long millis) {
        return ofAll(engine, 0, within(engine, millis, engine.deadline()));
    }

    private static long within(Engine engine, long millis, long end) {
        return engine.timers.now() + Math.min(millis, end - engine.timers.now());
    }

    private static CompletableFuture<List<BucketBacklog>> ofAll(Engine engine, long snapshot, long end) {
        return ask(engine, ranges(engine), snapshot, end, new ArrayList<>());
    }

    private static List<Range> ranges(Engine engine) {
        int image = engine.layout().buckets();
        return ranges(image, 0, image);
    }

    private static List<Range> ranges(int image, int first, int count) {
        return IntStream.range(first, first + count)
                .mapToObj(bucket -> Range.of(bucket, Lh.bucketLevel(bucket, image)))
                .toList();
    }

    /** Hands over the answers of those buckets, and of all that have been split off them, as they come. */
    public static CompletableFuture<Void> ofEach(
            Engine engine, Coordinate.Survey survey, long end, Consumer<BucketBacklog> answers) {
        return askEach(engine, ranges(survey.getImage(), survey.getFirst(), survey.getCount()), 0, end, answers);
    }

    /** A page of the notices that were pending in the snapshot, from that key or a position's start on. */
    public static CompletableFuture<BucketBacklog> page(Engine engine, ByteString from, long snapshot) {
        return call(
                engine,
                Calls.request(from, snapshot)
                        .setAskBacklog(AskBacklog.newBuilder().setList(true).setPaged(true)));
    }

    /** One bucket's answer. If the snapshot is not 0, it has the observers that a backup of that needs. */
    public static CompletableFuture<BucketBacklog> of(Engine engine, long position, long snapshot) {
        return call(engine, request(position, snapshot));
    }

    /**
     * Those whose whole backlog is in the snapshot. Any bucket knows them, and several are asked, since some may have no
     * leader. But each follows a drop at a time of its own, and one may never have had the dropped observer. So all must
     * vouch for each.
     */
    public static CompletableFuture<List<ObserverDefinition>> observersAt(Engine engine, long snapshot) {
        long end = engine.deadline();
        return vouchedFor(engine, snapshot, () -> ofAll(engine, snapshot, end))
                .thenApply(ObserverSet::getObserversList);
    }

    /** The same for a partial backup, by the buckets that answer soon. The others may have {@link #namesakes}. */
    public static CompletableFuture<ObserverSet> observersOfAvailable(Engine engine, long snapshot) {
        List<BucketBacklog> answers = new ArrayList<>();
        long end = engine.deadline();
        return vouchedFor(
                engine,
                snapshot,
                () -> ask(engine, ranges(engine), snapshot, within(engine, CONFIRMING_MILLIS, end), answers)
                        .exceptionally(failure -> answers));
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    private static CompletableFuture<ObserverSet> vouchedFor(
            Engine engine, long snapshot, Supplier<CompletableFuture<List<BucketBacklog>>> survey) {
        CompletableFuture<BucketBacklog> first = new CompletableFuture<>();
        CompletableFuture.allOf(IntStream.range(
                                0,
                                Math.max(1, Math.min(WITNESSES, engine.layout().buckets())))
                        .mapToObj(bucket ->
                                of(engine, Long.reverse(bucket), snapshot).thenAccept(first::complete))
                        .toArray(CompletableFuture[]::new))
                .exceptionally(failure -> {
                    first.completeExceptionally(Engine.cause(failure));
                    return null;
                });
        return first.thenCompose(witness -> inSnapshot(witness).isEmpty()
                ? CompletableFuture.completedFuture(ObserverSet.getDefaultInstance())
                : survey.get().thenApply(Backlogs::torn).thenApply(torn -> without(torn, witness)));
    }

    private static ObserverSet without(Set<String> torn, BucketBacklog witness) {
        ObserverSet.Builder whole = ObserverSet.newBuilder();
        for (ObserverDefinition observer : inSnapshot(witness)) {
            if (!torn.contains(observer.getName())) {
                whole.addObservers(observer).putBirths(observer.getName(), birth(witness, observer.getName()));
            }
        }
        return whole.build();
    }

    /** The names under which the bucket had, in the snapshot, other observers than those with these births. */
    public static List<String> namesakes(BucketBacklog bucket, Map<String, Long> births) {
        return inSnapshot(bucket).stream()
                .map(ObserverDefinition::getName)
                .filter(name -> births.getOrDefault(name, birth(bucket, name)) != birth(bucket, name))
                .toList();
    }

    /** Gives that name, or refuses if what that range has in the snapshot is only a part of that observer's backlog. */
    public static CompletableFuture<String> requireWhole(Engine engine, long snapshot, Range range, String observer) {
        long end = engine.deadline();
        return ask(engine, List.of(range), snapshot, end, new ArrayList<>())
                .thenCompose(buckets -> tornIn(engine, snapshot, end, buckets))
                .thenApply(torn -> {
                    if (torn.contains(observer)) {
                        throw new RefusedException("the observer " + observer + " was being dropped at timestamp "
                                + snapshot + ", so only a part of its backlog is known: take another snapshot");
                    }
                    return observer;
                });
    }

    /** At least those of these buckets' observers that were being dropped at the snapshot. Only in doubt are all asked. */
    private static CompletableFuture<Set<String>> tornIn(
            Engine engine, long snapshot, long end, List<BucketBacklog> buckets) {
        return mayBeTorn(engine, end, buckets)
                .thenCompose(doubt -> doubt
                        ? ofAll(engine, snapshot, end).thenApply(Backlogs::torn)
                        : CompletableFuture.completedFuture(Set.of()));
    }

    /** A bucket follows a drop only once the control group has confirmed it. */
    private static CompletableFuture<Boolean> mayBeTorn(Engine engine, long end, List<BucketBacklog> buckets) {
        List<BucketBacklog> witnesses =
                buckets.stream().filter(bucket -> !inSnapshot(bucket).isEmpty()).toList();
        if (witnesses.isEmpty() || witnesses.stream().anyMatch(Backlogs::remembersChanges)) {
            return CompletableFuture.completedFuture(!witnesses.isEmpty());
        }
        return new Orders(engine, Math.min(CONFIRMING_MILLIS, (end - engine.timers.now()) / 2))
                .header()
                .handle((table, failure) -> failure != null
                        || !witnesses.stream().allMatch(witness -> areStillIn(table.getObservers(), witness)));
    }

    private static boolean remembersChanges(BucketBacklog bucket) {
        return bucket.getDroppedSinceCount() + bucket.getDefinedSinceCount() + bucket.getRedefinedCount() > 0;
    }

    private static boolean areStillIn(ObserverSet now, BucketBacklog witness) {
        return inSnapshot(witness).stream()
                .allMatch(observer -> now.getObserversList().contains(observer)
                        && now.getBirthsOrDefault(observer.getName(), 0) == birth(witness, observer.getName()));
    }

    private static long birth(BucketBacklog bucket, String observer) {
        return bucket.getInSnapshot().getBirthsOrDefault(observer, 0);
    }

    /** The observers that one bucket had in the snapshot, and another did not share. */
    private static Set<String> torn(List<BucketBacklog> all) {
        Map<String, Long> births = new TreeMap<>();
        all.forEach(bucket -> namesAt(bucket).forEach(name -> births.putIfAbsent(name, birth(bucket, name))));
        births.entrySet()
                .removeIf(had -> all.stream().allMatch(bucket -> shares(bucket, had.getKey(), had.getValue())));
        return births.keySet();
    }

    /** Whether it had that very observer too, or was only late to learn of it: it has it now, or has yet to hear of it. */
    private static boolean shares(BucketBacklog bucket, String name, long birth) {
        return inSnapshot(bucket).stream()
                        .anyMatch(observer -> observer.getName().equals(name))
                ? birth(bucket, name) == birth
                : bucket.getVersion() < birth;
    }

    private static List<String> namesAt(BucketBacklog bucket) {
        return inSnapshot(bucket).stream()
                .map(ObserverDefinition::getName)
                .filter(name -> !bucket.getDefinedSinceList().contains(name))
                .toList();
    }

    private static List<ObserverDefinition> inSnapshot(BucketBacklog bucket) {
        return bucket.hasInSnapshot()
                ? bucket.getInSnapshot().getObserversList()
                : bucket.getObserversList().stream()
                        .map(BucketBacklog.Observer::getDefinition)
                        .toList();
    }

    private static CompletableFuture<BucketBacklog> call(Engine engine, Request.Builder request) {
        return engine.call(request, engine.deadline()).thenApply(response -> {
            StoreException failure = failure(response);
            if (failure != null) {
                throw failure;
            }
            return response.getBacklog();
        });
    }

    /** The notices in a page of a ledger, from its value as a user would read it. */
    public static List<ByteString> noticesIn(byte[] page) {
        try {
            return NoticeList.parseFrom(page).getNoticesList();
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("a page of notifications does not decode", e);
        }
    }

    /**
     * Whether nothing was pending anywhere between two surveys. One alone can't tell, since a run may pass its work on to
     * a bucket that has answered already. That would raise a count of runs.
     */
    public static boolean wasIdleBetween(List<BucketBacklog> earlier, List<BucketBacklog> later) {
        return isEmpty(earlier) && isEmpty(later) && runs(earlier) == runs(later);
    }

    public static boolean isEmpty(List<BucketBacklog> survey) {
        return survey.stream()
                .allMatch(bucket -> bucket.getLocks() == 0
                        && bucket.getObserversList().stream().allMatch(observer -> observer.getPending() == 0));
    }

    private static long runs(List<BucketBacklog> survey) {
        return survey.stream()
                .flatMap(bucket -> bucket.getObserversList().stream())
                .mapToLong(BucketBacklog.Observer::getRuns)
                .sum();
    }

    private static CompletableFuture<List<BucketBacklog>> ask(
            Engine engine, List<Range> ranges, long snapshot, long end, List<BucketBacklog> answers) {
        return askEach(engine, ranges, snapshot, end, answers::add).thenApply(all -> answers);
    }

    private static CompletableFuture<Void> askEach(
            Engine engine, List<Range> ranges, long snapshot, long end, Consumer<BucketBacklog> answers) {
        List<Range> splitOff = new ArrayList<>();
        Batch.Judge judge = (index, response) -> {
            StoreException failure = failure(response);
            if (failure == null) {
                answers.accept(response.getBacklog());
                for (long last = response.getBacklog().getLastPosition();
                        Long.compareUnsigned(last, ranges.get(index).last()) < 0;
                        last = upperHalf(last).last()) {
                    splitOff.add(upperHalf(last));
                }
            }
            return failure;
        };
        return Batch.run(
                        engine.calls,
                        ranges.size(),
                        end,
                        i -> request(ranges.get(i).first(), snapshot)
                                .setAskBacklog(AskBacklog.newBuilder().setSettle(snapshot == 0)),
                        judge)
                .thenCompose(done -> splitOff.isEmpty()
                        ? CompletableFuture.completedFuture(null)
                        : askEach(engine, splitOff, snapshot, end, answers));
    }

    /** What a bucket gave away in the split after which it ended there. */
    private static Range upperHalf(long last) {
        return new Range(last + 1, last + Long.lowestOneBit(last + 1));
    }

    private static Request.Builder request(long position, long snapshot) {
        return Calls.request(Keys.startOf(position), snapshot).setAskBacklog(AskBacklog.getDefaultInstance());
    }

    private static @Nullable StoreException failure(Response response) {
        return response.getCode() == Response.Code.OK ? null : Engine.failure(response);
    }
}
