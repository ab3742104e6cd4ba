package io.lhstore.storage.lookup;

import io.lhstore.storage.lookup.IndexedTable.Place;
import io.lhstore.storage.record.FlatKey;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The blocks in which a key may be, the newest first. */
public final class Places {
    static final Places UNKNOWN = new Places(null, List.of(), 0, false);

    final @Nullable Levels levels;

    private final List<Place> list;
    private final int likely;
    private final boolean areAll;

    /**
     * @param likely how many are worth reading ahead
     * @param areAll if not, a key that is in none may still exist
     */
    Places(@Nullable Levels levels, List<Place> list, int likely, boolean areAll) {
        this.levels = levels;
        this.list = list;
        this.likely = likely;
        this.areAll = areAll;
    }

    void willRead() {
        for (Place place : list.subList(0, likely)) {
            place.file().willRead(place.extent());
        }
    }

    /** See {@link TableLookups#find}. */
    byte @Nullable [] find(FlatKey key) {
        try {
            for (Place place : list) {
                byte[] found = place.find(key);
                if (found != null) {
                    return found;
                }
            }
            return areAll ? IndexedTable.NO_VERSION : null;
        } catch (Doubt _) {
            return null;
        }
    }
}
