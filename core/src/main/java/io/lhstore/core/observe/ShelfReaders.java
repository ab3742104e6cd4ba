package io.lhstore.core.observe;

import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.Queue;
import java.util.Set;

/** Lets a few of a node's buckets read their shelves at a time, which bounds the memory for what they find. */
final class ShelfReaders {
    private static final int PLACES = 8;

    private final Queue<Shelver> waiting = new ArrayDeque<>();
    private final Set<Shelver> reading = new LinkedHashSet<>();

    void await(Shelver reader) {
        waiting.add(reader);
    }

    void release(Shelver reader) {
        reading.remove(reader);
    }

    void admit() {
        reading.removeIf(Shelver::isOver);
        while (reading.size() < PLACES && !waiting.isEmpty()) {
            Shelver next = waiting.remove();
            if (!next.isOver()) {
                reading.add(next);
                next.step();
            }
        }
    }
}
