package io.lhstore.storage.rows;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.RowSpan;
import io.lhstore.protocol.Timestamps;
import io.lhstore.storage.record.FlatKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Stretches of a row that hold nothing but deletions, as the head of a queue or the top of a stack does. The retention time keeps those for
 * minutes, and a hold for weeks. Listings jump over them. They are kept in memory only, and any may be forgotten.
 *
 * <p>A span is first claimed, then checked, and then confirmed. A write that the check missed has ended the claim.
 */
final class DeadSpans {
    private static final int MOST_ROWS = 2048;
    private static final int MOST_PER_ROW = 9;
    /** A span keeps the state from which it last grew, and a few that are this much older each. */
    private static final long BETWEEN_STATES = Timestamps.ofMillis(2000);

    private static final int MOST_STATES = 4;

    /** How many deletions listings have passed in a span, and the outermost. It only decides which spans are kept. */
    record Seen(long keys, ByteString lowest, ByteString highest) {
        static final Seen NONE = new Seen(0, ByteString.EMPTY, ByteString.EMPTY);

        Seen plus(Seen other) {
            if (keys == 0 || other.keys == 0) {
                return keys == 0 ? other : this;
            }
            return new Seen(keys + other.keys, Span.lower(lowest, other.lowest), Span.higher(highest, other.highest));
        }

        /** A push onto a stack leaves all on one side. Of any other split, either part may be empty. */
        Seen within(ByteString first, ByteString end) {
            return Keys.ORDER.compare(first, lowest) <= 0 && Keys.ORDER.compare(highest, end) < 0 ? this : NONE;
        }
    }

    /**
     * It includes {@code from}, but not {@code to}. Only a claim has a claimant.
     *
     * @param deleted the commit of its last deletion. Only later snapshots may jump over it.
     * @param earlier a part of it that was dead sooner, so that a snapshot which is a moment too old need not pass all
     */
    record Span(
            ByteString from,
            ByteString to,
            Seen seen,
            long deleted,
            @Nullable Span earlier,
            @Nullable Thread claimant) {
        boolean has(ByteString key) {
            return Keys.ORDER.compare(from, key) <= 0 && Keys.ORDER.compare(key, to) < 0;
        }

        boolean touches(Span other) {
            return Keys.ORDER.compare(from, other.to) <= 0 && Keys.ORDER.compare(other.from, to) <= 0;
        }

        /** Takes in a span that was confirmed before. */
        Span joined(Span old) {
            return new Span(
                    lower(from, old.from),
                    higher(to, old.to),
                    seen.plus(old.seen),
                    Math.max(deleted, old.deleted),
                    earlier != null && earlier.seen.keys > old.seen.keys ? earlier : old.thinned(MOST_STATES),
                    null);
        }

        private Span thinned(int states) {
            Span next = earlier;
            if (next != null && next.earlier != null && next.deleted - next.earlier.deleted < BETWEEN_STATES) {
                next = next.earlier;
            }
            return new Span(
                    from, to, seen, deleted, next == null || states == 1 ? null : next.thinned(states - 1), null);
        }

        /** It may be left with no key. */
        Span within(ByteString first, ByteString end) {
            return new Span(
                    higher(from, first),
                    lower(to, end),
                    seen.within(first, end),
                    deleted,
                    earlier == null ? null : earlier.within(first, end),
                    null);
        }

        private static ByteString lower(ByteString key, ByteString other) {
            return Keys.ORDER.compare(key, other) < 0 ? key : other;
        }

        private static ByteString higher(ByteString key, ByteString other) {
            return Keys.ORDER.compare(key, other) > 0 ? key : other;
        }
    }

    /** What one pass over a row, at one snapshot, may jump over. */
    static final class Jumps {
        private final List<Span> spans = new ArrayList<>(0);
        /** Both of each span, as arrays, which compare several times as fast. */
        private final List<byte[]> bounds = new ArrayList<>(0);

        private long deleted;

        boolean isEmpty() {
            return spans.isEmpty();
        }

        /** The span that has this key, or null. */
        @Nullable
        Span around(byte[] key) {
            for (int i = 0; i < spans.size(); i++) {
                if (Arrays.compareUnsigned(bounds.get(2 * i), key) <= 0
                        && Arrays.compareUnsigned(key, bounds.get(2 * i + 1)) < 0) {
                    deleted = Math.max(deleted, spans.get(i).deleted);
                    return spans.get(i);
                }
            }
            return null;
        }

        /** Where the first span above that key begins, or else the limit, if that is lower. */
        ByteString firstAbove(ByteString key, ByteString limit) {
            return spans.stream()
                    .filter(span -> span.has(span.from) && Keys.ORDER.compare(span.from, key) > 0)
                    .map(Span::from)
                    .reduce(limit, Span::lower);
        }

        /** The last span that has keys below this one, or null. */
        @Nullable
        Span lastBelow(ByteString key) {
            return spans.stream()
                    .filter(span -> span.has(span.from) && Keys.ORDER.compare(span.from, key) < 0)
                    .max(Comparator.comparing(Span::from, Keys.ORDER))
                    .orElse(null);
        }

        /** The commit of the last deletion that it has jumped over. */
        long deleted() {
            return deleted;
        }

        /** How many begin or end between the keys. */
        long between(ByteString from, ByteString to) {
            Span stretch = new Span(from, to, Seen.NONE, 0, null, null);
            return spans.stream().filter(stretch::touches).count();
        }
    }

    private final Map<Long, List<Span>> byPosition = new ConcurrentHashMap<>();

    Jumps jumps(long position, long snapshot) {
        Jumps jumps = new Jumps();
        for (Span newest : byPosition.getOrDefault(position, List.of())) {
            Span span = newest;
            while (span != null && span.deleted >= snapshot) {
                span = span.earlier;
            }
            if (span != null && span.claimant == null) {
                jumps.spans.add(span);
                jumps.bounds.add(span.from.toByteArray());
                jumps.bounds.add(span.to.toByteArray());
            }
        }
        return jumps;
    }

    /** To be called once the version is staged. */
    void written(FlatKey flat) {
        if (byPosition.isEmpty() || !byPosition.containsKey(flat.position)) {
            return;
        }
        ByteString key = ByteString.copyFrom(flat.bytes);
        byPosition.computeIfPresent(flat.position, (_, spans) -> {
            if (spans.stream().noneMatch(span -> span.has(key))) {
                return spans;
            }
            List<Span> left = new ArrayList<>();
            for (Span span : spans) {
                if (!span.has(key)) {
                    left.add(span);
                } else if (span.claimant == null) {
                    left.add(span.within(span.from, key));
                    left.add(span.within(RowSpan.after(key), span.to));
                }
            }
            return bounded(left);
        });
    }

    /** Null if the span would not be kept, and so is not worth a check. */
    @Nullable
    Span claim(ByteString from, ByteString to, Seen seen) {
        Span claim = new Span(from, to, seen, 0, null, Thread.currentThread());
        if (!wouldKeep(claim)) {
            return null;
        }
        if (byPosition.size() >= MOST_ROWS && !byPosition.containsKey(Keys.position(from))) {
            byPosition.keySet().stream().findAny().ifPresent(byPosition::remove);
        }
        byPosition.compute(Keys.position(from), (_, spans) -> {
            List<Span> more = new ArrayList<>(spans == null ? List.of() : spans);
            more.add(claim);
            return more;
        });
        return claim;
    }

    /** Takes the commit of the last deletion in the claim, or nothing if that is not dead after all. */
    void settle(Span claim, OptionalLong deleted) {
        Span checked = new Span(claim.from, claim.to, claim.seen, deleted.orElse(0), null, null);
        byPosition.computeIfPresent(Keys.position(claim.from), (_, spans) -> {
            List<Span> others = new ArrayList<>(spans);
            return bounded(others.remove(claim) && deleted.isPresent() ? withConfirmed(others, checked) : others);
        });
    }

    private static List<Span> withConfirmed(List<Span> spans, Span claim) {
        List<Span> touching = spans.stream()
                .filter(span -> span.claimant == null && span.touches(claim))
                .toList();
        List<Span> all = new ArrayList<>(spans);
        all.removeAll(touching);
        all.add(touching.stream()
                .reduce(new Span(claim.from, claim.to, claim.seen, claim.deleted, null, null), Span::joined));
        return all;
    }

    private boolean wouldKeep(Span claim) {
        List<Span> kept = bounded(withConfirmed(byPosition.getOrDefault(Keys.position(claim.from), List.of()), claim));
        return kept != null && kept.stream().anyMatch(span -> span.claimant == null && span.has(claim.from));
    }

    /**
     * Those with the most keys stay. So do the first and the last: in a queue one of them grows without bound, but is
     * found a page at a time. Claims take no place: a thread has one at most.
     */
    private static @Nullable List<Span> bounded(List<Span> spans) {
        List<Span> confirmed = spans.stream()
                .filter(span -> span.claimant == null)
                .sorted(Comparator.comparing(Span::from, Keys.ORDER))
                .toList();
        List<Span> kept = new ArrayList<>(spans);
        if (confirmed.size() > MOST_PER_ROW) {
            confirmed.subList(1, confirmed.size() - 1).stream()
                    .sorted(Comparator.comparingLong((Span span) -> span.seen.keys)
                            .reversed())
                    .skip(MOST_PER_ROW - 2)
                    .forEach(kept::remove);
        }
        return kept.isEmpty() ? null : kept;
    }
}
