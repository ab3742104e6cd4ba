package io.lhstore.core.io;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.RowChange.Hole;
import io.lhstore.protocol.Keys;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * What is damaged in a node's rows, and which answers can be trusted all the same. It never changes.
 *
 * @param list in order, and no two overlap
 */
public record Holes(List<Hole> list) {
    public static final Holes NONE = new Holes(List.of());

    public boolean isEmpty() {
        return list.isEmpty();
    }

    /** Where two overlap, what either lacks is missing. */
    public Holes with(Hole added) {
        List<Hole> pieces = new ArrayList<>();
        Span rest = added.span();
        for (Hole known : within(added.span())) {
            if (known.through() >= added.through() || known.since() < added.since()) {
                pieces.add(added.in(rest.endingAt(known.span().from())));
                pieces.add(known.and(added));
                rest = rest.startingAt(known.span().to());
            }
        }
        pieces.add(added.in(rest));
        return replace(added.span(), pieces);
    }

    public Holes without(Span span) {
        return replace(span, List.of());
    }

    private Holes replace(Span span, List<Hole> pieces) {
        List<Hole> all = new ArrayList<>();
        list.forEach(hole -> all.add(hole.in(hole.span().endingAt(span.from()))));
        all.addAll(pieces);
        list.forEach(hole -> all.add(hole.in(hole.span().startingAt(span.to()))));
        return new Holes(all.stream().filter(hole -> !hole.span().isEmpty()).toList());
    }

    /** Cut to the span. */
    public List<Hole> within(Span span) {
        List<Hole> found = new ArrayList<>();
        for (int i = firstEndingAfter(span.from()); i < list.size(); i++) {
            Span common = list.get(i).span().within(span);
            if (common.isEmpty()) {
                break;
            }
            found.add(list.get(i).in(common));
        }
        return found;
    }

    public @Nullable Hole at(ByteString key) {
        int index = firstEndingAfter(key);
        return index < list.size() && list.get(index).span().contains(key) ? list.get(index) : null;
    }

    /**
     * Whether the rows have all that happened to the key from this timestamp on. So a read is right if this holds for the
     * commit that it found, or for 0 if it found none.
     */
    public boolean isWholeFrom(ByteString key, long timestamp) {
        Hole hole = at(key);
        return hole == null || timestamp > hole.through();
    }

    /** Throws a {@link HoleException} unless {@link #isWholeFrom} holds. */
    public void check(ByteString key, long timestamp) {
        if (!isWholeFrom(key, timestamp)) {
            throw new HoleException(key);
        }
    }

    /** Throws a {@link HoleException} if a read before that time may have missed a later version than it has found. */
    public void checkRead(ByteString key, long before, RowChange.@Nullable Version found) {
        Hole hole = at(key);
        if (hole != null && before > hole.since()) {
            check(key, found == null ? 0 : found.commit());
        }
    }

    /** Whether that version may be missing. */
    public boolean cover(ByteString key, long commit) {
        Hole hole = at(key);
        return hole != null && hole.since() <= commit && commit <= hole.through();
    }

    /**
     * Throws a {@link HoleException} if the page may lack a key, or have a wrong version of one.
     *
     * @param commits gives the commit of a key's version in the query's snapshot, or 0
     */
    public void check(Rows.Query query, Rows.Page page, ToLongFunction<ByteString> commits) {
        ByteString start = query.lowest(page);
        ByteString resume = query.beyond(page);
        for (Hole hole : list.subList(firstEndingAfter(start), list.size())) {
            ByteString key = hole.span().startingAt(start).from();
            if (!key.startsWith(query.prefix())
                    || Long.compareUnsigned(Keys.position(hole.span().from()), query.lastPosition()) > 0
                    || (resume != null && Keys.ORDER.compare(key, resume) >= 0)) {
                return;
            }
            boolean isHarmless = query.since() > hole.through()
                    || query.before() <= hole.since()
                    || (hole.span().isOneKey()
                            && (!query.wanted().test(key) || commits.applyAsLong(key) > hole.through()));
            if (!isHarmless) {
                throw new HoleException(
                        key.size() < Keys.POSITION_BYTES ? hole.span().from() : key);
            }
        }
    }

    private int firstEndingAfter(ByteString key) {
        int low = 0;
        for (int high = list.size(); low < high; ) {
            int middle = (low + high) >>> 1;
            if (Keys.ORDER.compare(list.get(middle).span().to(), key) <= 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
