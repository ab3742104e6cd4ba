package io.lhstore.backup.points;

import io.lhstore.backup.points.Catalog.Link;
import java.time.Duration;
import java.util.List;

/**
 * Which links to merge, the newest first. They carry over like the digits of a counter, so a chain's length and the times
 * that a change is written both grow with the logarithm of the number of points. See journal/continuous-backup.md.
 */
public final class MergePolicy {
    static final int FAN_IN = 16;

    /** Deleted keys leave the full copy after this time, however little has changed. */
    private static final Duration STALE = Duration.ofDays(30);

    /** A restore reads a file once for each part of the full copy that it covers. */
    private static final long FILE_BYTES = 16 << 20;

    private MergePolicy() {}

    /** Of links that were read from the cluster. It shares none with {@link #large}, so the two can run at once. */
    public static List<Link> small(Catalog catalog) {
        return run(catalog.trunk(), 0);
    }

    /** Of merged links, and of the full copy once the changes of dropped points are half of its size. */
    public static List<Link> large(Catalog catalog) {
        List<Link> trunk = catalog.trunk();
        List<Link> dropped = trunk.stream()
                .filter(link -> link.timestamp() < catalog.oldest() && (link.level() > 0 || link.since() == 0))
                .toList();
        if (dropped.size() > 1) {
            Link full = dropped.getLast();
            if (2 * (bytes(dropped) - full.bytes()) > full.bytes()
                    || dropped.getFirst().time().isAfter(full.time().plus(STALE))) {
                return dropped;
            }
        }
        return trunk.stream()
                .map(Link::level)
                .distinct()
                .filter(level -> level > 0)
                .map(level -> run(trunk, level))
                .filter(run -> !run.isEmpty())
                .findFirst()
                .orElse(List.of());
    }

    private static List<Link> run(List<Link> trunk, int level) {
        List<Link> alike = trunk.stream()
                .filter(link -> link.level() == level && link.since() != 0)
                .toList();
        return alike.size() < FAN_IN ? List.of() : alike.subList(alike.size() - FAN_IN, alike.size());
    }

    static long bytes(List<Link> links) {
        return links.stream().mapToLong(Link::bytes).sum();
    }

    /** How many a link of that size should have. One for each bucket would be millions an hour. */
    public static int files(long bytes, int buckets) {
        return Math.clamp(bytes / FILE_BYTES, 1, buckets);
    }
}
