package io.lhstore.core.control;

import io.lhstore.protocol.table.Layout;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/** The dropped tables that some node may still serve, because it has yet to hear of the drop. */
final class SpreadingDrops {
    private final Layout layout;
    private final LongSupplier stored;

    /** An earlier leader's drops are all in this version. */
    private final long inherited;

    /** By name, the first version that has the drop, or the highest number until that is known. */
    private final Map<String, Long> versions = new HashMap<>();

    private long count;

    /** @param stored the version that the nodes have on their disks */
    SpreadingDrops(Layout layout, LongSupplier stored) {
        this.layout = layout;
        this.stored = stored;
        inherited = layout.version();
    }

    void add(String name) {
        count++;
        versions.put(name, Long.MAX_VALUE);
    }

    /** Of all that were added. */
    long count() {
        return count;
    }

    /** Call this after each change of the placement table. */
    void follow() {
        versions.replaceAll((name, version) ->
                layout.catalog().named(name).isEmpty() ? Math.min(version, layout.version()) : version);
        versions.values().removeIf(version -> version <= stored.getAsLong());
    }

    boolean has(String name) {
        boolean isListed = layout.catalog().set().getEntriesList().stream()
                .anyMatch(table -> table.getName().equals(name));
        return versions.getOrDefault(name, isListed ? inherited : 0) > stored.getAsLong();
    }
}
