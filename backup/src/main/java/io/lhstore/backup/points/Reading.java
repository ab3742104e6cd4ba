package io.lhstore.backup.points;

import io.lhstore.backup.archive.Archive;
import io.lhstore.backup.format.Chain;
import io.lhstore.backup.format.Contents;
import io.lhstore.backup.format.Tally;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** One restore point of any backup, open for reading. A continuous backup keeps the point and its files meanwhile. */
public final class Reading implements AutoCloseable {
    /** As a time: whatever is newest. */
    public static final long NEWEST = Long.MAX_VALUE;

    private static final Duration RENEWAL = Mark.LASTS.dividedBy(6);

    /** Its keys are those that it has copied, deletions among them. */
    public record Point(long timestamp, Instant time, boolean full, long keys) {}

    private final Archive archive;
    private final PointArchive points;
    private final List<String> marks = new CopyOnWriteArrayList<>();
    private final boolean continuous;
    private final Chain chain;
    private @Nullable Thread renewer;

    /** Opens the last point at or before that timestamp. */
    public Reading(Archive archive, long timestamp, Tally tally) throws IOException {
        this.archive = archive;
        points = new PointArchive(archive);
        tally.use(archive.url());
        continuous = points.exists();
        chain = continuous ? marked(timestamp, tally) : cut(Chain.read(archive, tally), timestamp);
        if (renewer != null) {
            renewer.start();
        }
    }

    /** The oldest first. Those of an ordinary backup are the links of its chain. */
    public static List<Point> list(Archive archive) throws IOException {
        PointArchive points = new PointArchive(archive);
        return points.exists()
                ? points.read().points().stream()
                        .map(link -> new Point(link.timestamp(), link.time(), link.since() == 0, link.keys()))
                        .toList()
                : Chain.read(archive, new Tally()).links().reversed().stream()
                        .map(Chain.Link::contents)
                        .map(link -> new Point(link.timestamp(), link.time(), link.since() == 0, link.keys()))
                        .toList();
    }

    /** That of the last point which was taken at or before that time. It refuses a time that came twice. */
    public static long timestampAt(Archive archive, Instant time) throws IOException {
        List<Point> all = list(archive);
        if (all.isEmpty()) {
            throw unfinished(archive);
        }
        Point found = all.reversed().stream()
                .filter(point -> !point.time.isAfter(time))
                .findFirst()
                .orElseThrow(() -> tooEarly(archive, all.getFirst().timestamp, all.getFirst().time));
        // The clocks of two leaders may differ a little.
        Instant clearlyLater = found.time.plusSeconds(1);
        List<Point> before = all.subList(0, all.indexOf(found));
        for (Point earlier : before) {
            if ((earlier.time.isAfter(time) || earlier.equals(before.getLast()))
                    && earlier.time.isAfter(clearlyLater)) {
                throw new IllegalArgumentException(
                        "a clock was wrong around " + time + ", since the point " + earlier.timestamp
                                + " is dated after the later point " + found.timestamp + ": give a point's timestamp");
            }
        }
        return found.timestamp;
    }

    public Chain chain() {
        return chain;
    }

    public interface LinkReader {
        void read(Chain link) throws IOException;
    }

    /** Gives each link that only other points need, one at a time, since a week's manifests would fill the heap. */
    public void readOthers(LinkReader reader) throws IOException {
        for (Catalog.Link link : continuous ? points.read().links() : List.<Catalog.Link>of()) {
            if (chain.links().stream().noneMatch(own -> own.contents().backup() == link.id())) {
                reader.read(points.open(List.of(link)));
            }
        }
    }

    /** The certificates that the newest point refuses. One is often revoked only after the harm that a restore undoes. */
    public List<String> revoked(Tally tally) throws IOException {
        if (!continuous) {
            return Contents.read(archive).revoked();
        }
        for (Catalog.Link later : points.read().points().reversed()) {
            if (later.timestamp() <= chain.newest().timestamp()) {
                break;
            }
            try {
                return Contents.read(points.folder(later.id())).revoked();
            } catch (IOException | IllegalArgumentException e) {
                tally.update(state -> state.addWarnings("the newest revocations may be missing: " + e.getMessage()));
            }
        }
        return chain.newest().revoked();
    }

    /** Tells the point from any other, for people too. No merge changes it. */
    public String identity() {
        Contents newest = chain.newest();
        return continuous
                ? "the point at timestamp %d, id %016x".formatted(newest.timestamp(), newest.backup())
                : newest.identity();
    }

    private Chain cut(Chain whole, long timestamp) {
        List<Chain.Link> links = whole.links().stream()
                .dropWhile(link -> link.contents().timestamp() > timestamp)
                .toList();
        if (links.isEmpty()) {
            Contents oldest = whole.links().getLast().contents();
            throw tooEarly(archive, oldest.timestamp(), oldest.time());
        }
        return new Chain(links);
    }

    /** The catalog is read again after the mark is there: a director that missed the mark had changed it by then. */
    private Chain marked(long timestamp, Tally tally) throws IOException {
        Catalog seen = points.read();
        Mark mark = new Mark(pointAt(seen, timestamp).timestamp(), seen.version());
        if (!leave(mark)) {
            tally.update(state -> state.addWarnings(
                    archive + " can't be written to, so a backup that still runs there does not wait for this reader"));
        }
        renewer = Thread.ofVirtual().unstarted(() -> renew(mark));
        Catalog catalog = points.read();
        String warning = points.warning();
        if (!warning.isEmpty()) {
            tally.update(state -> state.addWarnings(warning));
        }
        return points.open(catalog.chainOf(pointAt(catalog, timestamp)));
    }

    private Catalog.Link pointAt(Catalog catalog, long timestamp) {
        if (catalog.points().isEmpty()) {
            throw unfinished(archive);
        }
        Catalog.Link oldest = catalog.points().getFirst();
        return catalog.pointAt(timestamp).orElseThrow(() -> tooEarly(archive, oldest.timestamp(), oldest.time()));
    }

    private static IllegalArgumentException unfinished(Archive archive) {
        return new IllegalArgumentException(archive + " has no restore point yet: its first copy is unfinished");
    }

    private static IllegalArgumentException tooEarly(Archive archive, long oldest, Instant time) {
        return new IllegalArgumentException("%s has no restore point that early: its oldest is of %s (timestamp %d)"
                .formatted(archive, time, oldest));
    }

    private boolean leave(Mark mark) {
        String name = mark.newName();
        try {
            points.index().write(name, _ -> {});
            return marks.add(name);
        } catch (IOException | IllegalArgumentException e) {
            return false;
        }
    }

    private void renew(Mark mark) {
        try {
            while (true) {
                Thread.sleep(RENEWAL);
                var _ = leave(mark);
            }
        } catch (InterruptedException e) {
            // It is closed.
        }
    }

    /** Says that nobody will take this reader's work over. Otherwise its marks stay for a while. */
    public void release() {
        try {
            for (String name : marks) {
                points.index().delete(name);
            }
        } catch (IOException | IllegalArgumentException e) {
            // They run out.
        }
    }

    @Override
    public void close() {
        if (renewer != null) {
            renewer.interrupt();
        }
    }
}
