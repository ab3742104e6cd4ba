package io.lhstore.core.admission;

import io.lhstore.core.settings.Setting;
import io.lhstore.core.settings.Settings;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Charges each waiting request to what it waits for, so that waiters leave room for all other work, and for what ends
 * their wait. Each {@link Cause} has a part of the limit on requests. The line for one key or bucket may take as much as
 * is still free of that part: a half if it is alone, and a third if there are two. The first in a line counts as one
 * request however large it is, and a large one behind it never takes the last room. See journal/waiting.md.
 */
public final class WaitingRoom {
    public enum Cause {
        /** A key's turn. */
        TURN,
        /** The read of a key, which as a rule has met a lock. */
        KEY,
        /** A bucket that has no leader, or whose replicas are slow. */
        BUCKET
    }

    private static final Comparator<Place> BY_RANK =
            Comparator.<Place>comparingLong(place -> place.rank).thenComparingLong(place -> place.number);

    private final Map<Cause, Part> parts = new EnumMap<>(Cause.class);
    private final long capacity;
    private final double requestsPerByte;
    private long lastNumber;

    /** @param divisor each cause gets one part in so many of the limit */
    public WaitingRoom(Settings settings, int divisor) {
        long limit = settings.get(Setting.REQUEST_LIMIT);
        capacity = Math.max(2, limit / divisor);
        requestsPerByte = (double) limit / settings.get(Setting.BACKLOG_BYTES);
    }

    /**
     * Gives a request a place. If its line is then too long, those of the highest rank are turned away, and it may be
     * among them.
     *
     * @param awaited a key, or a bucket's number
     * @param requests as how many it counts, unless its bytes are a larger share of their limit
     * @param turnAway null if it has gone too far for that. It then only keeps newcomers out.
     */
    public Place enter(Cause cause, Object awaited, long rank, long requests, long bytes, @Nullable Runnable turnAway) {
        Part part = parts.computeIfAbsent(cause, _ -> new Part());
        Line line = part.lines.computeIfAbsent(awaited, _ -> new Line(part, awaited));
        // One large request must not empty all other lines. The limits on requests and bytes count the whole of it.
        long weight = Math.min(Math.max(requests, (long) (bytes * requestsPerByte)), capacity / 2);
        Place place = new Place(line, turnAway == null ? Long.MIN_VALUE : rank, ++lastNumber, weight, turnAway);
        line.add(place);
        while (!line.places.isEmpty()) {
            Place last = line.places.last();
            if (last.turnAway == null || !line.isTooLong()) {
                break;
            }
            last.leave();
            last.turnAway.run();
        }
        return place;
    }

    /** If not, no line of this cause is full. It looks at none. */
    public boolean isCrowded(Cause cause) {
        Part part = parts.get(cause);
        return part != null && 2 * part.weight >= capacity;
    }

    /** Whether others wait for the same, and their line has no place for a newcomer. */
    public boolean isFull(Cause cause, Object awaited) {
        Line line = lineOf(cause, awaited);
        return line != null && line.used >= line.free();
    }

    /** The same, with the first in each line counted in full. It is for a line that will not move soon. */
    public boolean isFullWithFirst(Cause cause, Object awaited) {
        Line line = lineOf(cause, awaited);
        return line != null && line.weight >= capacity - line.part.weight;
    }

    private @Nullable Line lineOf(Cause cause, Object awaited) {
        Part part = parts.get(cause);
        return part == null ? null : part.lines.get(awaited);
    }

    private static final class Part {
        final Map<Object, Line> lines = new HashMap<>();
        long weight;
        long used;
    }

    private final class Line {
        final Part part;
        final Object awaited;
        final NavigableSet<Place> places = new TreeSet<>(BY_RANK);

        /** Of all its places. */
        long weight;

        /** What it is charged. */
        long used;

        Line(Part part, Object awaited) {
            this.part = part;
            this.awaited = awaited;
        }

        void add(Place place) {
            places.add(place);
            charge(place.weight);
        }

        void remove(Place place) {
            if (places.remove(place)) {
                charge(-place.weight);
                if (places.isEmpty()) {
                    part.lines.remove(awaited);
                }
            }
        }

        private void charge(long change) {
            weight += change;
            part.weight += change;
            part.used -= used;
            used = places.isEmpty() ? 0 : weight - places.first().weight + 1;
            part.used += used;
        }

        long free() {
            return capacity - part.used;
        }

        boolean isTooLong() {
            return used > free() + 1;
        }
    }

    /** One request's place in a line. */
    public static final class Place {
        private final Line line;
        private final long rank;
        private final long number;
        private final long weight;
        private final @Nullable Runnable turnAway;

        private Place(Line line, long rank, long number, long weight, @Nullable Runnable turnAway) {
            this.line = line;
            this.rank = rank;
            this.number = number;
            this.weight = weight;
            this.turnAway = turnAway;
        }

        public boolean isFor(Object awaited) {
            return line.awaited.equals(awaited);
        }

        /** A second call does nothing. */
        public void leave() {
            line.remove(this);
        }
    }
}
