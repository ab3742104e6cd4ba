package io.lhstore.simulator.load;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.RowChange;
import io.lhstore.core.io.RowChange.Version;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** Remembers every version that any replica stored, to tell those that clean-up may take from those that are lost. */
final class CleanedVersions {
    private final Map<ByteString, NavigableMap<Long, Version>> stored = new LinkedHashMap<>();

    void written(RowChange change) {
        if (change instanceof Version version) {
            stored.computeIfAbsent(version.key(), _ -> new TreeMap<>()).put(version.commit(), version);
        }
    }

    Set<ByteString> keys() {
        return stored.keySet();
    }

    /** The versions before those that are left which no snapshot from the safe point on needs. */
    List<Version> of(ByteString key, NavigableMap<Long, Version> left, long safePoint) {
        long oldestLeft = left.isEmpty() ? Long.MAX_VALUE : left.firstKey();
        return stored
                .getOrDefault(key, new TreeMap<>())
                .headMap(Math.min(oldestLeft, safePoint), false)
                .descendingMap()
                .values()
                .stream()
                .dropWhile(version -> oldestLeft >= safePoint && version.value() != null)
                .toList();
    }
}
