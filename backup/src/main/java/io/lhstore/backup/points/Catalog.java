package io.lhstore.backup.points;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.lhstore.backup.format.DamagedBackupException;
import io.lhstore.protocol.Timestamps;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * One version of what a continuous backup's place holds. Every folder there is a draft, then a link, and then retired.
 * Each change leaves every point with a whole chain, whoever asks for it and however late, and may be made twice.
 *
 * @param keepMillis what the operator last asked for, so that a new job does not drop what the last one kept
 * @param oldest the points below this timestamp are dropped
 * @param links those of level 0 are in the order of their timestamps
 */
public record Catalog(
        int format,
        long version,
        long cluster,
        long keepMillis,
        long oldest,
        List<Link> links,
        List<Draft> drafts,
        List<Retired> retired) {
    /** Until a link has a time, since nodes of feature level 5 read no other. */
    static final int UNDATED_FORMAT = 4;

    static final int FORMAT = 5;

    /** For readers that can't leave a mark. */
    private static final long LINK_GRACE_MILLIS = TimeUnit.HOURS.toMillis(6);

    /** For writers that have yet to hear of the end. */
    private static final long DRAFT_GRACE_MILLIS = TimeUnit.SECONDS.toMillis(30);

    /**
     * The changes from one snapshot to another.
     *
     * @param since 0 for a full copy
     * @param millis the Unix time of that timestamp; 0 before feature level 6
     * @param level 0 if it was read from the cluster, and otherwise above that of the links that it was merged from
     * @param noticesFrom as a point, it may need the links of the points from this timestamp on for its notifications, or 0
     */
    public record Link(
            long id,
            long since,
            long timestamp,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) long millis,
            int level,
            long keys,
            long bytes,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) long noticesFrom) {
        public Link(long id, long since, long timestamp, long millis, int level, long keys, long bytes) {
            this(id, since, timestamp, millis, level, keys, bytes, 0);
        }

        public Instant time() {
            return Instant.ofEpochMilli(Timestamps.timeOf(timestamp, millis));
        }
    }

    /** A folder that is being written. A point can be resumed, and a merge can't. */
    public record Draft(long id, boolean resumable) {}

    /** A folder that no reader of that version or a later one needs. It stays at least until that Unix time. */
    public record Retired(long id, long version, long untilMillis) {}

    static Catalog empty(long cluster, long keepMillis) {
        return new Catalog(UNDATED_FORMAT, 1, cluster, keepMillis, 0, List.of(), List.of(), List.of());
    }

    /** The oldest first. */
    public List<Link> points() {
        return links.stream()
                .filter(link -> link.level == 0 && link.timestamp >= oldest)
                .toList();
    }

    public Optional<Link> newest() {
        return pointAt(Long.MAX_VALUE);
    }

    /** The last one at or before that timestamp. */
    Optional<Link> pointAt(long timestamp) {
        return points().reversed().stream()
                .filter(point -> point.timestamp <= timestamp)
                .findFirst();
    }

    /** The newest first. That is always the point's own link, since only it has the point's notifications. */
    List<Link> chainOf(Link point) {
        List<Link> chain = new Ends(links).from(point).toList();
        if (chain.getLast().since != 0) {
            throw new DamagedBackupException("its catalog has no full copy for the point at " + point.timestamp);
        }
        return chain;
    }

    /** The links that the next point will follow, the newest first. */
    List<Link> trunk() {
        Ends ends = new Ends(links);
        return newest().flatMap(point -> ends.longest(point.timestamp)).stream()
                .flatMap(ends::from)
                .toList();
    }

    /** Finds links by the timestamp at which they end. A map would take more of the heap than the links do. */
    private static final class Ends {
        private static final Comparator<Link> ORDER =
                Comparator.comparingLong(Link::timestamp).thenComparingLong(Link::since);

        private final List<Link> sorted;

        Ends(List<Link> links) {
            sorted = new ArrayList<>(links);
            sorted.sort(ORDER);
        }

        Optional<Link> longest(long timestamp) {
            int first = -1 - Collections.binarySearch(sorted, new Link(0, -1, timestamp, 0, 0, 0, 0), ORDER);
            return first < sorted.size() && sorted.get(first).timestamp == timestamp
                    ? Optional.of(sorted.get(first))
                    : Optional.empty();
        }

        Stream<Link> from(Link first) {
            return Stream.iterate(
                            Optional.of(first),
                            Optional::isPresent,
                            later -> later.flatMap(link -> longest(link.since)))
                    .map(Optional::orElseThrow);
        }
    }

    public Catalog keeping(long millis) {
        return new Catalog(format, version, cluster, millis, oldest, links, drafts, retired);
    }

    Catalog next() {
        return as(version + 1);
    }

    Catalog as(long number) {
        boolean dated = links.stream().anyMatch(link -> link.millis != 0);
        return new Catalog(dated ? FORMAT : format, number, cluster, keepMillis, oldest, links, drafts, retired);
    }

    /** Comes before the folder, so that no crash leaves one that nobody knows of. */
    public Catalog begin(Draft draft) {
        return drafts.contains(draft) ? this : with(links, plus(drafts, List.of(draft)), retired);
    }

    /** Makes a sealed draft a link, or retires it if another writer has come between. */
    public Catalog add(Link link, long nowMillis) {
        return drafts.stream().anyMatch(draft -> draft.id == link.id) && fits(link)
                ? with(plus(links, List.of(link)), draftsBut(link.id), retired)
                : giveUp(link.id, nowMillis);
    }

    private boolean fits(Link link) {
        if (link.level == 0) {
            long last = newest().map(Link::timestamp).orElse(0L);
            return link.timestamp > last && (link.since == 0 || link.since == last);
        }
        List<Link> trunk = trunk();
        return trunk.stream().anyMatch(other -> other.since == link.since)
                && trunk.stream().anyMatch(other -> other.timestamp == link.timestamp);
    }

    /** Retires a draft, unless it has become a link. */
    public Catalog giveUp(long id, long nowMillis) {
        if (links.stream().anyMatch(link -> link.id == id) || retired.stream().anyMatch(old -> old.id == id)) {
            return this;
        }
        Retired draft = new Retired(id, 0, nowMillis + Math.min(keepMillis, DRAFT_GRACE_MILLIS));
        return with(links, draftsBut(id), plus(retired, List.of(draft)));
    }

    /** Drops the points before the one that serves that timestamp, and retires the links that no other needs. */
    Catalog dropBefore(long timestamp, long nowMillis) {
        long first = pointAt(timestamp).map(Link::timestamp).orElse(oldest);
        Ends ends = new Ends(links);
        Set<Link> below = new HashSet<>(trunk());
        Predicate<Link> needed = link -> (link.level == 0 && link.timestamp >= first) || below.contains(link);
        for (Link point : points()) {
            if (point.timestamp >= first) {
                ends.from(point).skip(1).takeWhile(needed.negate()).forEach(below::add);
            }
        }
        long lent = points().stream()
                .filter(point -> point.timestamp >= first && point.noticesFrom != 0)
                .mapToLong(Link::noticesFrom)
                .min()
                .orElse(Long.MAX_VALUE);
        // A lender stays without the links that it follows.
        Predicate<Link> kept = needed.or(link -> link.level == 0 && link.since != 0 && link.timestamp >= lent);
        List<Retired> spare = links.stream()
                .filter(kept.negate())
                .map(link -> new Retired(link.id, version + 1, nowMillis + Math.min(keepMillis, LINK_GRACE_MILLIS)))
                .toList();
        return new Catalog(
                format,
                version,
                cluster,
                keepMillis,
                first,
                links.stream().filter(kept).toList(),
                drafts,
                plus(retired, spare));
    }

    /** Their folders are gone. */
    Catalog forget(Set<Retired> erased) {
        return with(
                links,
                drafts,
                retired.stream().filter(old -> !erased.contains(old)).toList());
    }

    private List<Draft> draftsBut(long id) {
        return drafts.stream().filter(draft -> draft.id != id).toList();
    }

    private Catalog with(List<Link> links, List<Draft> drafts, List<Retired> retired) {
        return new Catalog(format, version, cluster, keepMillis, oldest, links, drafts, retired);
    }

    private static <T> List<T> plus(List<T> some, List<T> more) {
        return Stream.concat(some.stream(), more.stream()).toList();
    }
}
