package io.lhstore.storage.rows;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.RowSpan;
import io.lhstore.storage.record.FlatKey;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Stretches of a row that hold nothing but deletions below the floor, which a hold may keep for weeks. Listings jump over
 * them. They are kept in memory only, and any may be forgotten.
 *
 * <p>A span is first claimed, then checked, and then confirmed. A write that the check missed has ended the claim.
 */
final class DeadSpans {
    private static final int MOST_ROWS = 256;
    private static final int MOST_PER_ROW = 8;

    /**
     * It includes {@code from}, but not {@code to}. Only a claim has a claimant.
     *
     * @param keys how many it was seen to hold. The parts of a split span begin at 0, since either may be empty.
     */
    record Span(
            ByteString from,
            ByteString to,
            long keys,
            @Nullable Thread claimant) {
        boolean has(ByteString key) {
            return Keys.ORDER.compare(from, key) <= 0 && Keys.ORDER.compare(key, to) < 0;
        }

        boolean touches(Span other) {
            return Keys.ORDER.compare(from, other.to) <= 0 && Keys.ORDER.compare(other.from, to) <= 0;
        }

        Span joined(Span other) {
            return new Span(
                    Keys.ORDER.compare(from, other.from) < 0 ? from : other.from,
                    Keys.ORDER.compare(to, other.to) > 0 ? to : other.to,
                    keys + other.keys,
                    null);
        }
    }

    private final Map<Long, List<Span>> byPosition = new ConcurrentHashMap<>();

    /** The confirmed span that has this key, or null. */
    @Nullable
    Span around(ByteString key) {
        if (byPosition.isEmpty()) {
            return null;
        }
        for (Span span : byPosition.getOrDefault(Keys.position(key), List.of())) {
            if (span.claimant == null && span.has(key)) {
                return span;
            }
        }
        return null;
    }

    /** To be called once the version is staged. */
    void written(FlatKey flat) {
        if (byPosition.isEmpty() || !byPosition.containsKey(flat.position)) {
            return;
        }
        ByteString key = ByteString.copyFrom(flat.bytes);
        byPosition.computeIfPresent(flat.position, (_, spans) -> {
            List<Span> left = new ArrayList<>();
            for (Span span : spans) {
                if (!span.has(key)) {
                    left.add(span);
                } else if (span.claimant == null) {
                    left.add(new Span(span.from, key, 0, null));
                    left.add(new Span(RowSpan.after(key), span.to, 0, null));
                }
            }
            return bounded(left);
        });
    }

    /** Null if the span would not be kept, and so is not worth a check. */
    @Nullable
    Span claim(ByteString from, ByteString to, int keys) {
        Span claim = new Span(from, to, keys, Thread.currentThread());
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

    void settle(Span claim, boolean isDead) {
        byPosition.computeIfPresent(Keys.position(claim.from), (_, spans) -> {
            List<Span> others = new ArrayList<>(spans);
            return bounded(others.remove(claim) && isDead ? withConfirmed(others, claim) : others);
        });
    }

    private static List<Span> withConfirmed(List<Span> spans, Span claim) {
        List<Span> touching = spans.stream()
                .filter(span -> span.claimant == null && span.touches(claim))
                .toList();
        List<Span> all = new ArrayList<>(spans);
        all.removeAll(touching);
        all.add(touching.stream().reduce(new Span(claim.from, claim.to, claim.keys, null), Span::joined));
        return all;
    }

    private boolean wouldKeep(Span claim) {
        List<Span> kept = bounded(withConfirmed(byPosition.getOrDefault(Keys.position(claim.from), List.of()), claim));
        return kept != null && kept.stream().anyMatch(span -> span.claimant == null && span.has(claim.from));
    }

    /**
     * Those with the most keys stay. So does the last, which in a queue grows without bound, but is found a page at a
     * time. Claims take no place: a thread has one at most.
     */
    private static @Nullable List<Span> bounded(List<Span> spans) {
        List<Span> confirmed = spans.stream()
                .filter(span -> span.claimant == null)
                .sorted(Comparator.comparing(Span::from, Keys.ORDER))
                .toList();
        List<Span> kept = new ArrayList<>(spans);
        if (confirmed.size() > MOST_PER_ROW) {
            confirmed.subList(0, confirmed.size() - 1).stream()
                    .sorted(Comparator.comparingLong(Span::keys).reversed())
                    .skip(MOST_PER_ROW - 1)
                    .forEach(kept::remove);
        }
        return kept.isEmpty() ? null : kept;
    }
}
