package io.lhstore.client.feed;

import io.lhstore.protocol.table.ContinuousPlans;
import io.lhstore.protocol.table.FeedStates;
import io.lhstore.protocol.table.StandbyFeeds;
import io.lhstore.protocol.wire.FeedLag;
import io.lhstore.protocol.wire.FeedState;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * How far a feed's slowest part is.
 *
 * @param keptFrom the nodes keep a record of each deletion from this timestamp on, unless the feed has ended
 * @param limitMillis the lag at which it ends
 * @param leftMillis until it ends, unless it is acknowledged. Nearly full disks shorten it
 * @param ended why it is too old, or empty if it can be read
 * @param overlaps how often changes had to come again, since two readers had them at once
 */
public record FeedHealth(
        String name, long keptFrom, long lagMillis, long limitMillis, long leftMillis, String ended, long overlaps) {
    public static List<FeedHealth> of(List<FeedState> feeds, long nowMillis) {
        return feeds.stream()
                .map(feed -> {
                    FeedLag lag = FeedStates.lag(feed, nowMillis);
                    return new FeedHealth(
                            feed.getName(),
                            feed.getKeptFrom(),
                            lag.getLagMillis(),
                            feed.getLimitMillis(),
                            lag.getLeftMillis(),
                            feed.getEnded(),
                            feed.getOverlaps());
                })
                .toList();
    }

    /** For a feed that has ended, or has used up half of its time. */
    public Optional<String> warning() {
        if (!ended.isEmpty() && ContinuousPlans.isFeed(name)) {
            return Optional.of("feed %s is too old: %s. The continuous backup replaces it, and takes a full copy."
                    .formatted(name, ended));
        } else if (!ended.isEmpty() && StandbyFeeds.includes(name)) {
            return Optional.of("feed %s is too old: %s. Drop it. Its standby must be abandoned and started again."
                    .formatted(name, ended));
        } else if (!ended.isEmpty()) {
            return Optional.of(
                    "feed %s is too old: %s. Drop it, and create it again with `--from 0` if it is still wanted."
                            .formatted(name, ended));
        } else if (leftMillis >= lagMillis) {
            return Optional.empty();
        }
        String cause = lagMillis + leftMillis < limitMillis ? ", since the disks are nearly full" : "";
        return Optional.of("feed %s is %s behind, and ends in %s%s. Read it, or drop it."
                .formatted(name, roughly(lagMillis), roughly(leftMillis), cause));
    }

    /** A time in its largest unit, such as {@code 3.5d}. */
    public static String roughly(long millis) {
        TimeUnit unit = Stream.of(TimeUnit.DAYS, TimeUnit.HOURS, TimeUnit.MINUTES)
                .filter(large -> millis >= large.toMillis(1))
                .findFirst()
                .orElse(TimeUnit.SECONDS);
        return String.format(
                Locale.ROOT,
                "%.1f%c",
                (double) millis / unit.toMillis(1),
                Character.toLowerCase(unit.name().charAt(0)));
    }
}
