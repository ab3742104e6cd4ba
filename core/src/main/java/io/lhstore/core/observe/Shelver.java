package io.lhstore.core.observe;

import com.google.protobuf.ByteString;
import io.lhstore.core.bucket.Bucket;
import io.lhstore.core.bucket.BucketCommand;
import io.lhstore.core.bucket.Notification;
import io.lhstore.core.bucket.Pending;
import io.lhstore.core.bucket.Shelf;
import io.lhstore.core.io.LostSpans;
import io.lhstore.core.io.RowChange;
import io.lhstore.core.io.Rows;
import io.lhstore.core.io.Span;
import io.lhstore.core.replica.Tenure;
import io.lhstore.protocol.KeyKind;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Notices;
import io.lhstore.protocol.Parked;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.Shelved;
import io.lhstore.protocol.rights.Rights;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.table.RecoveryPlans;
import io.lhstore.protocol.wire.NoticeList;
import io.lhstore.protocol.wire.ParkOrder;
import io.lhstore.protocol.wire.ShelfOrder;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads a bucket's {@link Shelf} for one tenure. It goes round it in <em>laps</em> to bring notifications back as workers
 * need them, and <em>surveys</em> it after a split, a restore or a drop. After a recovery it parks what may be a repeat. It takes one step at a time, and each reads rows
 * that show all earlier ones, so no row is taken twice.
 *
 * <p>The memory may be full of notifications that a waiting worker has no right to. Its team then has laps of its own.
 */
final class Shelver {
    /** Less than a notification takes in memory beyond its notice, twice over. */
    private static final int BYTES_PER_ROW = 256;

    private static final int SURVEY_ROWS = 10_000;

    /** A hole may have been mended by then, or have turned out to be lost. */
    private static final long HOLE_REST_MICROS = 100_000;

    /** A team's lap may read the whole shelf and find nothing. It rests for this, and for as long as it took. */
    private static final long TEAM_REST_MILLIS = 500;

    /** @param rows the prefixes of a team's, or none for all of the observer's notifications */
    private record Takers(String observer, List<ByteString> rows) {
        boolean isTeam() {
            return !rows.isEmpty();
        }

        boolean cover(ByteString notice) {
            return !isTeam() || Rights.covers(rows, notice);
        }
    }

    /** One way round the bucket. */
    private static final class Lap {
        ByteString from = ByteString.EMPTY;

        /** The number of the step that it took last. */
        long turn;

        long readMillis;

        /** The shelf's serial when it began, and when the last whole one did. While that stays, no row has come. */
        long serial;

        long exhaustedAt = -1;

        /** Keys that fail went back to the shelf, where only the pause between laps gives them their rest. */
        boolean failed;

        int failedBefore;
        long notBefore;
    }

    /** Counts the rows that were there when it began, and discards those of dropped observers. */
    private final class Survey {
        final long version = pending.observers().getVersion();
        final long serial = shelf.serial();
        final Map<String, Long> corrections = new TreeMap<>();
        ByteString from = ByteString.EMPTY;

        Survey() {
            shelf.observers().forEach(observer -> corrections.put(observer, -shelf.count(observer)));
        }
    }

    private final Bucket bucket;
    private final Pending pending;
    private final Shelf shelf;
    private final Tenure tenure;
    private final Dispatcher dispatcher;
    private final BiConsumer<BucketCommand, Runnable> order;
    private final Consumer<ByteString> putFirst;
    private final Runnable parked;
    private final Map<Takers, Lap> laps = new HashMap<>();
    private @Nullable Survey survey;
    private long steps;

    /** Where the parking goes on. Null until the memory has been parked, which could be spilled behind it. */
    private @Nullable ByteString parkFrom;

    /** The rows that the present step reads show all that have a lower serial. */
    private long writtenSerial;

    private boolean busy;

    /**
     * @param order proposes that, and says when it is applied
     * @param putFirst is given each notice that has come back for a team
     * @param parked hears that runs may begin again
     */
    Shelver(
            Bucket bucket,
            Tenure tenure,
            Dispatcher dispatcher,
            BiConsumer<BucketCommand, Runnable> order,
            Consumer<ByteString> putFirst,
            Runnable parked) {
        this.parked = parked;
        this.putFirst = putFirst;
        this.bucket = bucket;
        this.tenure = tenure;
        this.dispatcher = dispatcher;
        this.order = order;
        pending = bucket.pending();
        shelf = pending.shelf();
    }

    /** Takes the next step, if one is due. */
    void proceed() {
        if (!busy && (mayPark() || (mayRead() && (needsSurvey() || next() != null)))) {
            busy = true;
            writtenSerial = shelf.serial();
            tenure.afterWritten(() -> dispatcher.readers.await(this));
            tenure.context().rows.writeSoon();
        }
    }

    /** The same for one observer, whose memory has shrunk. */
    void proceed(String observer) {
        if (!busy && shelf.has(observer) && room(observer) > 0) {
            proceed();
        }
    }

    void failing(ByteString notice) {
        String observer = Notices.observer(notice);
        lap(observer).failed = true;
        laps.forEach((takers, lap) -> lap.failed |= takers.observer.equals(observer) && takers.cover(notice));
    }

    boolean isOver() {
        return tenure.isOver();
    }

    /** It has one of the node's places for readers, until it is {@link #done}. */
    void step() {
        Takers takers = next();
        if (mayPark()) {
            park();
        } else if (mayRead() && needsSurvey()) {
            survey();
        } else if (mayRead() && takers != null) {
            bringBack(takers);
        } else {
            done();
        }
    }

    private void done() {
        busy = false;
        dispatcher.readers.release(this);
        proceed();
    }

    private boolean mayRead() {
        return !shelf.isEmpty() && !pending.isParking() && isSteady();
    }

    private boolean isSteady() {
        return !bucket.availability().isClosed() && shelf.history().unstamped() == 0;
    }

    /**
     * Only once the recovery has settled the old locks, which notify and end runs, and has defined where to park. A
     * promotion must have made all its notifications pending.
     */
    private boolean mayPark() {
        Layout table = tenure.context().layout;
        return pending.isParking()
                && isSteady()
                && !bucket.availability().isSettling()
                && table.version() >= bucket.doubts().tableVersion()
                && !RecoveryPlans.isRunning(table.recovery())
                && pending.observers().getVersion() >= table.observers().getVersion();
    }

    private void park() {
        if (parkFrom == null) {
            parkFrom = ByteString.EMPTY;
            order.accept(new BucketCommand.Park(ParkOrder.getDefaultInstance()), this::done);
            return;
        }
        read(parkFrom, SURVEY_ROWS, dispatcher.pageBytes(), key -> !Parked.isName(Notices.observer(key)), page -> {
            parkFrom = page.resume();
            ParkOrder.Builder step = ParkOrder.newBuilder()
                    .addAllRows(keys(page.versions()).getNoticesList())
                    .setLast(parkFrom == null);
            order.accept(new BucketCommand.Park(step.build()), () -> {
                if (step.getLast()) {
                    parked.run();
                }
                done();
            });
        });
    }

    private boolean needsSurvey() {
        return shelf.isEstimated() || shelf.history().hasLeftovers();
    }

    /** Those that have room take turns. */
    private @Nullable Takers next() {
        return shelf.observers().stream()
                .flatMap(observer ->
                        room(observer) > 0 ? Stream.of(new Takers(observer, List.of())) : starvedTeams(observer))
                .min(Comparator.comparingLong(takers -> lap(takers).turn))
                .orElse(null);
    }

    /**
     * Each may have a little memory whatever the others have, since a job that a worker holds is never spilled. That is
     * more than its failing keys can keep.
     */
    private Stream<Takers> starvedTeams(String observer) {
        return dispatcher.waitingTeams(observer).stream()
                .map(rows -> new Takers(observer, rows))
                .filter(team ->
                        tenure.context().now() >= lap(team).notBefore && lap(team).exhaustedAt != shelf.serial())
                .filter(team -> bytesOf(team) < dispatcher.spareBytes() + pending.share() / 4);
    }

    private long bytesOf(Takers team) {
        return pending.all().stream()
                .filter(held -> held.observer().equals(team.observer) && team.cover(held.notice()))
                .mapToLong(Notification::bytes)
                .sum();
    }

    /** A share may be less than one notification, so workers that have nothing to do get a little beyond it. */
    private long room(String observer) {
        if (!dispatcher.hasWorkers(observer) || tenure.context().now() < lap(observer).notBefore) {
            return 0;
        }
        long share = pending.share();
        long used = pending.bytes(observer);
        long spare = dispatcher.spareBytes();
        if (share < spare && used < spare && dispatcher.isStarved(observer)) {
            return spare;
        }
        return used <= share / 2 && (share >= spare || !dispatcher.isOverBudget()) ? Math.max(1, share - used) : 0;
    }

    private Lap lap(String observer) {
        return lap(new Takers(observer, List.of()));
    }

    private Lap lap(Takers takers) {
        return laps.computeIfAbsent(takers, _ -> new Lap());
    }

    private void bringBack(Takers takers) {
        Lap lap = lap(takers);
        lap.turn = ++steps;
        if (lap.from.isEmpty()) {
            lap.serial = writtenSerial;
        }
        long room = takers.isTeam() ? dispatcher.spareBytes() : room(takers.observer);
        long began = tenure.context().now();
        read(
                lap.from,
                room / BYTES_PER_ROW,
                room / 2,
                key -> Notices.observer(key).equals(takers.observer)
                        && takers.cover(Shelved.of(key).notice()),
                page -> {
                    lap.readMillis += tenure.context().now() - began;
                    takeBack(takers, lap, page);
                });
    }

    private void takeBack(Takers takers, Lap lap, Rows.Page page) {
        ByteString resume = page.resume();
        lap.from = resume == null ? ByteString.EMPTY : resume;
        ShelfOrder.Builder back = ShelfOrder.newBuilder().setTakeBack(keys(page.versions()));
        if (resume == null) {
            long rest = lap.failed ? Dispatcher.restMillis(lap.failedBefore) : 0;
            if (takers.isTeam()) {
                rest += TEAM_REST_MILLIS + lap.readMillis;
            } else {
                back.setLapEnded(takers.observer);
            }
            lap.notBefore = tenure.context().now() + rest;
            lap.failedBefore = lap.failed ? lap.failedBefore + 1 : 0;
            lap.failed = false;
            lap.readMillis = 0;
            lap.exhaustedAt = lap.serial;
        }
        if (back.getLapEnded().isEmpty() && page.versions().isEmpty()) {
            done();
            return;
        }
        order.accept(new BucketCommand.Shelve(back.build()), () -> {
            if (takers.isTeam()) {
                page.versions()
                        .reversed()
                        .forEach(row -> putFirst.accept(Shelved.of(row.key()).notice()));
            }
            done();
        });
    }

    private void survey() {
        Survey known = survey;
        if (known == null || known.version != pending.observers().getVersion()) {
            survey = new Survey();
            laps.keySet().removeIf(takers -> !pending.isDefined(takers.observer));
            // The next step reads rows that show all that it has to count.
            done();
            return;
        }
        read(known.from, SURVEY_ROWS, dispatcher.pageBytes(), _ -> true, page -> {
            if (known.version != pending.observers().getVersion()) {
                done();
                return;
            }
            NoticeList.Builder leftovers = NoticeList.newBuilder();
            for (RowChange.Version version : page.versions()) {
                Shelved row = Shelved.of(version.key());
                if (shelf.history().droppedAt(row) != 0) {
                    leftovers.addNotices(version.key());
                } else if (row.serial() < known.serial) {
                    known.corrections.merge(row.observer(), 1L, Long::sum);
                }
            }
            ShelfOrder.Builder found = ShelfOrder.newBuilder().setDiscard(leftovers);
            ByteString resume = page.resume();
            if (resume == null) {
                found.getSurveyBuilder().setVersion(known.version).putAllCorrections(known.corrections);
                survey = null;
            } else {
                known.from = resume;
            }
            if (resume == null || leftovers.getNoticesCount() > 0) {
                order.accept(new BucketCommand.Shelve(found.build()), this::done);
            } else {
                done();
            }
        });
    }

    private void read(ByteString from, long limit, long bytes, Predicate<ByteString> wanted, Consumer<Rows.Page> then) {
        Range range = bucket.range();
        Rows.Query query = new Rows.Query(
                0,
                0,
                Long.MAX_VALUE,
                from.isEmpty() ? Keys.startOf(range.first()) : from,
                ByteString.EMPTY,
                range.last(),
                Math.clamp(limit, 1, SURVEY_ROWS),
                Math.clamp(bytes, 1, Integer.MAX_VALUE),
                false,
                key -> KeyKind.of(key) == KeyKind.SHELVED
                        && wanted.test(key)
                        && !Shelved.of(key).isHistory());
        LostSpans lost = new LostSpans(tenure.context().rows.mending().lostIn(Span.of(range)));
        tenure.context()
                .rows
                .inBulk(
                        (Rows rows) -> lost.readAround(query, rows::changes, _ -> {}),
                        tenure.whileLasting(then),
                        _ -> tenure.context().disk.after(HOLE_REST_MICROS, () -> {
                            if (!tenure.isOver()) {
                                read(from, limit, bytes, wanted, then);
                            }
                        }));
    }

    private static NoticeList.Builder keys(List<RowChange.Version> versions) {
        return NoticeList.newBuilder()
                .addAllNotices(versions.stream().map(RowChange.Version::key).toList());
    }
}
