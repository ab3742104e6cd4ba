package io.lhstore.protocol.table;

import io.lhstore.protocol.Timestamps;
import io.lhstore.protocol.wire.FeedLag;
import io.lhstore.protocol.wire.FeedOrder;
import io.lhstore.protocol.wire.FeedPart;
import io.lhstore.protocol.wire.FeedReading;
import io.lhstore.protocol.wire.FeedState;
import java.time.Duration;
import java.util.Collection;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** What the table's feeds mean, for nodes and clients alike. Times are Unix times. */
public final class FeedStates {
    public static final Duration DEFAULT_LIMIT = Duration.ofDays(7);

    /** From this feature level on, readers lease their parts, and acknowledgements say whose they are. */
    public static final int READERS_LEVEL = 7;

    /** From this one on, what the control group knows of unclosed batches outlasts its leader. */
    public static final int OPEN_BATCHES_LEVEL = 8;

    /** Who acknowledges for a lost batch. The ids of clients' readers are odd. */
    public static final long NO_CLIENT = -2;

    /** How long a part stays a silent reader's. */
    public static final long LEASE_MILLIS = 10_000;

    private static final long LONGEST_LIMIT_MILLIS = TimeUnit.DAYS.toMillis(365);
    /** The limit while many disks are nearly full. */
    private static final long SQUEEZED_LIMIT_MILLIS = TimeUnit.HOURS.toMillis(1);
    /** That limit holds only after so long, so that there is a warning first. */
    private static final long NOTICE_MILLIS = TimeUnit.MINUTES.toMillis(10);

    private FeedStates() {}

    /** The oldest timestamp from which one of them needs the records of deletions. */
    public static long keptFrom(Collection<FeedState> feeds) {
        return feeds.stream()
                .filter(FeedStates::isLive)
                .mapToLong(FeedState::getKeptFrom)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    public static boolean isLive(FeedState feed) {
        return feed.getEnded().isEmpty();
    }

    /** When it ends, unless it is acknowledged. */
    public static long endMillis(FeedState feed) {
        long end = feed.getKeptMillis() + feed.getLimitMillis();
        long squeezed =
                Math.max(feed.getKeptMillis() + SQUEEZED_LIMIT_MILLIS, feed.getSqueezedMillis() + NOTICE_MILLIS);
        return feed.getSqueezedMillis() == 0 ? end : Math.min(end, squeezed);
    }

    public static FeedLag lag(FeedState feed, long nowMillis) {
        return FeedLag.newBuilder()
                .setName(feed.getName())
                .setLagMillis(Math.max(0, nowMillis - feed.getKeptMillis()))
                .setLeftMillis(isLive(feed) ? Math.max(0, endMillis(feed) - nowMillis) : 0)
                .build();
    }

    /** Whether another reader has acknowledged the part since that batch was opened. */
    public static boolean overtakes(FeedPart part, FeedReading reading) {
        return lastOfOthers(part, reading) > reading.getSeen();
    }

    /** Whether that was a client. Otherwise nobody has read the part meanwhile, though it may have gone back. */
    public static boolean hasRival(FeedPart part, FeedReading reading) {
        return part.getReader() == NO_CLIENT
                ? part.getOthersAcknowledgement() > reading.getSeen()
                : overtakes(part, reading);
    }

    /** How far an overtaken batch that is finished can still take the part, by what the part itself says. */
    public static long reachable(FeedPart part, FeedReading reading) {
        return Math.max(part.getTimestamp(), hasRival(part, reading) ? 0 : part.getLostSince());
    }

    public static long lastOfOthers(FeedPart part, FeedReading reading) {
        boolean own = reading.getReader() != 0 && part.getReader() == reading.getReader();
        return own ? part.getOthersAcknowledgement() : part.getAcknowledgement();
    }

    public static long lastAcknowledgement(Collection<FeedPart> parts) {
        return parts.stream().mapToLong(FeedPart::getAcknowledgement).max().orElse(0);
    }

    /** Whether it is an administrator's order, and not a reader's. */
    public static boolean defines(FeedOrder order) {
        return order.hasCreate() || order.hasDrop();
    }

    /** Whether it acknowledges the feed of a continuous backup or a standby. From another, that costs a full copy. */
    public static boolean movesJobsFeed(FeedOrder order) {
        return order.hasAcknowledge()
                && (ContinuousPlans.isFeed(order.getName()) || StandbyFeeds.includes(order.getName()));
    }

    /** What is wrong with the order, or null. */
    public static @Nullable String problem(FeedOrder order) {
        if (order.getActionCase() == FeedOrder.ActionCase.ACTION_NOT_SET) {
            return null;
        } else if (!order.getName().matches("[!-~]{1,100}")) {
            return "a feed's name is 1 to 100 printable ASCII characters, without spaces";
        } else if (order.hasCreate()) {
            long limit = order.getCreate().getLimitMillis();
            return limit < 1000 || limit > LONGEST_LIMIT_MILLIS
                    ? "a feed's limit is from a second to a year"
                    : problem(order.getCreate().getTimestamp());
        }
        if (order.getSerializedSize() > FeedFilters.MOST_BYTES) {
            return "the reader's prefixes are too long together";
        }
        FeedPart part = order.hasRead() ? order.getRead() : order.getAcknowledge();
        if (Long.compareUnsigned(part.getFirst(), part.getLast()) > 0) {
            return "the part has no positions";
        }
        return order.hasAcknowledge() ? problem(part.getTimestamp()) : null;
    }

    private static @Nullable String problem(long timestamp) {
        return Timestamps.isValid(timestamp) ? null : timestamp + " is no timestamp";
    }
}
