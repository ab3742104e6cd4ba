package io.lhstore.core.oracle;

import io.lhstore.core.runtime.Basics;
import io.lhstore.core.settings.Setting;
import io.lhstore.core.time.SteadyClock;
import io.lhstore.protocol.Limits;
import io.lhstore.protocol.Timestamps;
import io.lhstore.protocol.table.StandbyPlans;
import io.lhstore.protocol.wire.Ceiling.Offer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * Reckons which versions must be kept, for the retention time and for open snapshots.
 *
 * <p>Clients don't say when they opened a snapshot. So its limit counts from the last moment at which it could have been
 * opened: within the retention time, or while the table kept it.
 */
final class Retention {
    /** A snapshot may outlast its limit by one such part. */
    private static final int PARTS_OF_LIMIT = 16;

    private final Basics context;
    private final Skips skips;
    private final Timeline timeline;
    private final SteadyClock clock;
    private final long limit;
    private final List<Offer> offers = new ArrayList<>();

    /** By then, clients have repeated what they told the last leader of their snapshots. */
    private final long informedAt;

    /** A standby's snapshot, which was the oldest that it showed in a span of time that ended then. */
    private record Shown(long snapshot, long until) {}

    private final Deque<Shown> shown = new ArrayDeque<>();

    private long periodEnd;

    /** The oldest snapshots reported open in this period, and in the one before. */
    private long held = Long.MAX_VALUE;

    private long heldBefore = Long.MAX_VALUE;

    Retention(Basics context, Oracle inherited, Skips skips, Timeline timeline, SteadyClock clock) {
        this.timeline = timeline;
        this.clock = clock;
        this.context = context;
        this.skips = skips;
        limit = Timestamps.ofMillis(context.settings.get(Setting.SNAPSHOT_LIMIT_MILLIS));
        informedAt = clock.millis() + (inherited.ceiling() == 0 ? 0 : Limits.SNAPSHOT_HOLD_MILLIS);
        // The last leader may have had a far longer limit.
        long latest = inherited.ceiling() + limit / PARTS_OF_LIMIT;
        inherited
                .offers()
                .forEach(offer -> offers.add(offer.toBuilder()
                        .setUntil(Math.min(offer.getUntil(), latest))
                        .build()));
    }

    void hearOpen(long snapshot) {
        if (snapshot > 0) {
            held = Math.min(held, snapshot);
        }
    }

    /** After a catch-up, a snapshot that readers got a moment ago may be far older than the retention time. */
    private void noteShown() {
        long snapshot = StandbyPlans.shown(context.layout.jobs());
        long millis = context.layout.parameters().getRetentionMillis();
        shown.removeIf(old -> old.until < clock.millis() - millis);
        if (snapshot != 0 && (shown.isEmpty() || shown.getLast().until < clock.millis())) {
            shown.add(new Shown(snapshot, clock.millis() + millis / PARTS_OF_LIMIT));
        }
    }

    void tick() {
        noteShown();
        if (clock.millis() >= periodEnd) {
            periodEnd = clock.millis() + Limits.SNAPSHOT_HOLD_MILLIS;
            heldBefore = held;
            held = Long.MAX_VALUE;
        }
    }

    /** Nothing below this need be kept, or 0 while clients may not yet have told this leader of their snapshots. */
    long collectable(long newest) {
        long longestHeld =
                offers(newest).stream().mapToLong(Offer::getOldest).reduce(skips.before(newest, limit), Math::min);
        long open = Math.max(Math.min(held, heldBefore), longestHeld);
        return clock.millis() < informedAt ? 0 : Math.max(1, Math.min(retained(newest), open));
    }

    /** Which snapshots could be opened within the limit, up to the present. */
    List<Offer> offers(long newest) {
        long oldest = Math.min(retained(newest), Pins.oldest(context.layout.holds(), context.layout.jobs()));
        if (offers.isEmpty() || offers.getLast().getUntil() < newest) {
            offers.add(Offer.newBuilder()
                    .setUntil(newest + limit / PARTS_OF_LIMIT)
                    .setOldest(oldest)
                    .build());
        } else if (oldest < offers.getLast().getOldest()) {
            offers.add(offers.removeLast().toBuilder().setOldest(oldest).build());
        }
        long over = skips.before(newest, limit);
        offers.removeIf(offer -> offer.getUntil() < over);
        return offers;
    }

    private long retained(long newest) {
        long millis = context.layout.parameters().getRetentionMillis();
        long oldest = skips.before(newest, Timestamps.ofMillis(millis));
        if (StandbyPlans.shown(context.layout.jobs()) != 0) {
            // Its snapshots have the source's timestamps, which may be far below its own.
            oldest = Math.min(
                    oldest, timeline.at(timeline.present().getMillis() - millis).getTimestamp());
        }
        return Math.max(0, shown.isEmpty() ? oldest : Math.min(oldest, shown.getFirst().snapshot));
    }
}
