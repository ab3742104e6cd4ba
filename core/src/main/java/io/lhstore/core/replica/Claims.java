package io.lhstore.core.replica;

import io.lhstore.protocol.Groups;
import io.lhstore.protocol.Range;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.NullMarked;
import org.jspecify.annotations.Nullable;

/** The ranges in which this node's replicas may have rows. Every request looks here, and they seldom change. */
@NullMarked
final class Claims {
    /** Ascending, as unsigned numbers. No two of the ranges overlap. */
    private final LongArrayList firsts = new LongArrayList();

    private final List<Replica> replicas = new ArrayList<>();

    /** A replica other than {@code except} whose claim overlaps the range. */
    @Nullable
    Replica overlapping(Range range, @Nullable Replica except) {
        int nearest = floor(range.last());
        if (nearest >= 0 && replicas.get(nearest) == except) {
            nearest--;
        }
        Range claimed = nearest < 0 ? null : replicas.get(nearest).range();
        return claimed != null && claimed.overlaps(range) ? replicas.get(nearest) : null;
    }

    void changed(Replica replica, @Nullable Range before) {
        if (before != null) {
            int index = floor(before.first());
            firsts.removeLong(index);
            replicas.remove(index);
        }
        Range range = replica.range();
        if (range != null) {
            if (overlapping(range, null) != null) {
                throw new IllegalStateException(Groups.name(replica.group()) + " overlaps another replica");
            }
            int index = floor(range.first()) + 1;
            firsts.add(index, range.first());
            replicas.add(index, replica);
        }
    }

    /** The index of the last range that begins at or before the position, or -1. */
    private int floor(long position) {
        int found = LongArrays.binarySearch(firsts.elements(), 0, firsts.size(), position, Long::compareUnsigned);
        return found >= 0 ? found : -found - 2;
    }
}
