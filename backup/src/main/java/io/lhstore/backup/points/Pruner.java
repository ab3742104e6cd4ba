package io.lhstore.backup.points;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;

/** Drops the points that are too old, and removes the folders that neither a point nor a reader needs. */
public final class Pruner {
    private final PointArchive archive;
    private final LongSupplier nanos;

    /** When each reader's mark was first seen. */
    private final Map<String, Long> seen;

    public Pruner(PointArchive archive, LongSupplier nanos, Map<String, Long> seen) {
        this.seen = seen;
        this.archive = archive;
        this.nanos = nanos;
    }

    /** The time counts back from the newest point at the latest, so a backup that stands still loses none. */
    public Catalog prune(long keepMillis, long nowMillis) throws IOException {
        Catalog catalog;
        try {
            catalog = drop(keepMillis, nowMillis);
        } catch (IOException | IllegalArgumentException e) {
            // A full place takes no new catalog until something is erased.
            var _ = erase(archive.read(), nowMillis);
            throw e;
        }
        return erase(catalog, nowMillis);
    }

    private Catalog drop(long keepMillis, long nowMillis) throws IOException {
        return archive.change(now -> {
            long read = marks().stream().mapToLong(Mark::point).min().orElse(Long.MAX_VALUE);
            long newest = now.newest().map(point -> point.time().toEpochMilli()).orElse(0L);
            long from = Math.min(nowMillis, newest) - keepMillis;
            long first = now.points().stream()
                    .takeWhile(point -> point.time().toEpochMilli() <= from)
                    .mapToLong(Catalog.Link::timestamp)
                    .max()
                    .orElse(0);
            return now.dropBefore(Math.min(read, first), nowMillis);
        });
    }

    private Catalog erase(Catalog catalog, long nowMillis) throws IOException {
        // A reader whose mark comes after this look reads that catalog or a later one.
        long version = marks().stream().mapToLong(Mark::version).min().orElse(Long.MAX_VALUE);
        Set<Catalog.Retired> erased = new HashSet<>();
        for (Catalog.Retired old : catalog.retired()) {
            if (old.version() <= version && old.untilMillis() <= nowMillis) {
                archive.folder(old.id()).erase();
                erased.add(old);
            }
        }
        return erased.isEmpty() ? catalog : archive.change(now -> now.forget(erased));
    }

    private List<Mark> marks() throws IOException {
        Set<String> names = archive.index().list();
        seen.keySet().retainAll(names);
        long now = nanos.getAsLong();
        List<Mark> live = new ArrayList<>();
        for (String name : names) {
            Optional<Mark> mark = Mark.of(name);
            if (mark.isPresent() && now - seen.computeIfAbsent(name, _ -> now) > Mark.LASTS.toNanos()) {
                archive.index().delete(name);
            } else {
                mark.ifPresent(live::add);
            }
        }
        return live;
    }
}
