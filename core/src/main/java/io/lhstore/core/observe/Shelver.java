package io.lhstore.core.observe;

import com.google.protobuf.ByteString;
import io.lhstore.core.bucket.Bucket;
import io.lhstore.core.bucket.Pending;
import io.lhstore.core.bucket.Shelf;
import io.lhstore.core.io.RowChange;
import io.lhstore.core.io.Rows;
import io.lhstore.core.replica.Tenure;
import io.lhstore.protocol.KeyKind;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Notices;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.Shelved;
import io.lhstore.protocol.wire.NoticeList;
import io.lhstore.protocol.wire.ShelfOrder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads a bucket's {@link Shelf} for one tenure. It goes round it in <em>laps</em> to bring notifications back as workers
 * need them, and <em>surveys</em> it after a split, a restore or a drop. It takes one step at a time, and each reads rows
 * that show all earlier ones, so no row is taken twice.
 */
final class Shelver {
    /** Less than a notification takes in memory beyond its notice, twice over. */
    private static final int BYTES_PER_ROW = 256;

    private static final int SURVEY_ROWS = 10_000;

    /** One observer's way round the bucket. */
    private static final class Lap {
        ByteString from = ByteString.EMPTY;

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
    private final BiConsumer<ShelfOrder.Builder, Runnable> order;
    private final Map<String, Lap> laps = new HashMap<>();
    private @Nullable Survey survey;
    private String lastServed = "";
    private boolean busy;

    /** @param order proposes that, and says when it is applied */
    Shelver(Bucket bucket, Tenure tenure, Dispatcher dispatcher, BiConsumer<ShelfOrder.Builder, Runnable> order) {
        this.bucket = bucket;
        this.tenure = tenure;
        this.dispatcher = dispatcher;
        this.order = order;
        pending = bucket.pending();
        shelf = pending.shelf();
    }

    /** Takes the next step, if one is due. */
    void proceed() {
        if (!busy && mayRead() && (needsSurvey() || next() != null)) {
            busy = true;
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

    void failing(String observer) {
        lap(observer).failed = true;
    }

    boolean isOver() {
        return tenure.isOver();
    }

    /** It has one of the node's places for readers, until it is {@link #done}. */
    void step() {
        String observer = next();
        if (mayRead() && needsSurvey()) {
            survey();
        } else if (mayRead() && observer != null) {
            bringBack(observer);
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
        return !shelf.isEmpty()
                && !bucket.availability().isClosed()
                && shelf.history().unstamped() == 0;
    }

    private boolean needsSurvey() {
        return shelf.isEstimated() || shelf.history().hasLeftovers();
    }

    /** The observers that have room take turns. */
    private @Nullable String next() {
        List<String> due = shelf.observers().stream()
                .filter(observer -> room(observer) > 0)
                .toList();
        return due.stream()
                .filter(observer -> observer.compareTo(lastServed) > 0)
                .findFirst()
                .orElse(due.isEmpty() ? null : due.getFirst());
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
        return laps.computeIfAbsent(observer, _ -> new Lap());
    }

    private void bringBack(String observer) {
        lastServed = observer;
        Lap lap = lap(observer);
        long room = room(observer);
        read(
                lap.from,
                room / BYTES_PER_ROW,
                room / 2,
                key -> Notices.observer(key).equals(observer),
                page -> {
                    ByteString resume = page.resume();
                    lap.from = resume == null ? ByteString.EMPTY : resume;
                    ShelfOrder.Builder back = ShelfOrder.newBuilder().setTakeBack(keys(page.versions()));
                    if (resume == null) {
                        back.setLapEnded(observer);
                        lap.notBefore =
                                lap.failed ? tenure.context().now() + Dispatcher.restMillis(lap.failedBefore) : 0;
                        lap.failedBefore = lap.failed ? lap.failedBefore + 1 : 0;
                        lap.failed = false;
                    }
                    if (resume == null || !page.versions().isEmpty()) {
                        order.accept(back, this::done);
                    } else {
                        done();
                    }
                });
    }

    private void survey() {
        Survey known = survey;
        if (known == null || known.version != pending.observers().getVersion()) {
            survey = new Survey();
            laps.keySet().removeIf(observer -> !pending.isDefined(observer));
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
                order.accept(found, this::done);
            } else {
                done();
            }
        });
    }

    private void read(ByteString from, long limit, long bytes, Predicate<ByteString> wanted, Consumer<Rows.Page> then) {
        Range range = bucket.range();
        tenure.context()
                .rows
                .inBulk(
                        (Rows rows) -> rows.scan(
                                from.isEmpty() ? Keys.startOf(range.first()) : from,
                                ByteString.EMPTY,
                                range.last(),
                                Long.MAX_VALUE,
                                Math.clamp(limit, 1, SURVEY_ROWS),
                                Math.clamp(bytes, 1, Integer.MAX_VALUE),
                                key -> KeyKind.of(key) == KeyKind.SHELVED
                                        && wanted.test(key)
                                        && !Shelved.of(key).isHistory()),
                        tenure.whileLasting(then));
    }

    private static NoticeList.Builder keys(List<RowChange.Version> versions) {
        return NoticeList.newBuilder()
                .addAllNotices(versions.stream().map(RowChange.Version::key).toList());
    }
}
