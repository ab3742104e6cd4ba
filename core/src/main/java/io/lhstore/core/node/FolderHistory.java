package io.lhstore.core.node;

import io.lhstore.protocol.wire.Folders;
import io.lhstore.protocol.wire.Footprint;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.NullMarked;

/**
 * The last starts on this node's folder, each with the batch at which it found the log. The log's present length would
 * not do: an old copy that runs unheard for a while makes up any number of batches.
 */
@NullMarked
final class FolderHistory {
    /** Forgetting a start can only let an old copy pass, since later ones found longer logs. */
    private static final int STARTS_KEPT = 32;

    private final List<Footprint> starts = new ArrayList<>();

    /** 0 for a folder that joined before folders had ids, and so for all copies of it. */
    private int id;

    private int caughtBy;

    int id() {
        return id;
    }

    /** The node that showed this folder to be an old copy, or 0. */
    int caughtBy() {
        return caughtBy;
    }

    /** Nothing that was heard so far is of this folder, whose replicas all count as emptied. */
    void beginAnew(int newId, int witness) {
        id = newId;
        caughtBy = witness;
        starts.clear();
    }

    boolean endsWith(long start) {
        return !starts.isEmpty() && starts.getLast().getStart() == start;
    }

    void add(long start, long foundBatches) {
        starts.add(Footprint.newBuilder().setStart(start).setFound(foundBatches).build());
        if (starts.size() > STARTS_KEPT) {
            starts.removeFirst();
        }
    }

    /** The start before the last, and how far it got on this folder. */
    Footprint previous() {
        long start = starts.size() < 2 ? 0 : starts.get(starts.size() - 2).getStart();
        return Footprint.newBuilder()
                .setStart(start)
                .setBatch(starts.getLast().getFound())
                .build();
    }

    /** Whether that batch was synced to this folder, and yet is not in this copy of it. */
    boolean lacks(Footprint heard, long durableBatches) {
        if (heard.getFolder() != id) {
            return false;
        }
        if (heard.getBatch() == Witness.GIVEN_UP) {
            return true;
        }
        boolean isOwn = false;
        for (Footprint next : starts) {
            isOwn |= next.getStart() == heard.getStart();
            if (next.getStart() > heard.getStart()) {
                // A start elsewhere that found less than there is here ran on an old copy itself.
                return next.getFound() < heard.getBatch() && (isOwn || next.getFound() <= heard.getFound());
            }
        }
        return isOwn && durableBatches < heard.getBatch();
    }

    Folders.Builder save() {
        return Folders.newBuilder().setId(id).setCaughtBy(caughtBy).addAllStarts(starts);
    }

    void restore(Folders saved) {
        if (saved.getStartsCount() > 0 || saved.getId() != 0) {
            beginAnew(saved.getId(), saved.getCaughtBy());
            starts.addAll(saved.getStartsList());
        }
    }
}
