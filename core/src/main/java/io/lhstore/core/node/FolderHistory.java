package io.lhstore.core.node;

import io.lhstore.protocol.wire.FolderWord;
import io.lhstore.protocol.wire.Folders;
import io.lhstore.protocol.wire.Footprint;
import io.lhstore.protocol.wire.Refill;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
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

    /** By group: the last start on another folder for which the replica here was emptied. */
    private final Map<Integer, Long> conceded = new TreeMap<>();

    /** 0 for a folder that joined before folders had ids, and so for all copies of it. */
    private int id;

    private int caughtBy;
    private long began;
    private long filled;

    FolderWord identity() {
        return FolderWord.newBuilder().setId(id).setBegan(began).build();
    }

    int id() {
        return id;
    }

    /** The start in which it was first proven in all its groups, or again after it had conceded some, or 0. */
    long filled() {
        return filled;
    }

    boolean isFilling() {
        return isNew() || hasConceded();
    }

    private boolean isNew() {
        return began != 0 && filled == 0;
    }

    /** Whether another folder has taken its place in some groups, and it has not been filled since. */
    boolean hasConceded() {
        return !conceded.isEmpty();
    }

    /** Returns the groups in which that is news. */
    List<Integer> concede(Refill refill) {
        if (refill.getFolder() == id || refill.getStart() <= Math.max(began, filled)) {
            return List.of();
        }
        List<Integer> groups = refill.getGroupsList().stream()
                .filter(group -> conceded.getOrDefault(group, 0L) < refill.getStart())
                .toList();
        groups.forEach(group -> conceded.put(group, refill.getStart()));
        return groups;
    }

    void noteFilled() {
        filled = starts.getLast().getStart();
        conceded.clear();
    }

    /** The node that showed this folder to be an old copy, or 0. */
    int caughtBy() {
        return caughtBy;
    }

    /** Nothing that was heard so far is of this folder, whose replicas all count as emptied. */
    void beginAnew(int newId, long start, int witness) {
        id = newId;
        began = start;
        filled = 0;
        caughtBy = witness;
        starts.clear();
        conceded.clear();
    }

    boolean endsWith(long start) {
        return !starts.isEmpty() && starts.getLast().getStart() == start;
    }

    void add(long start, long foundBatches) {
        // A start that was refused for its low number must not make a new folder look older than the last.
        if (isNew() && starts.stream().allMatch(Footprint::getUnproven)) {
            began = start;
        }
        starts.add(Footprint.newBuilder()
                .setStart(start)
                .setFound(foundBatches)
                .setUnproven(true)
                .build());
        if (starts.size() > STARTS_KEPT) {
            starts.removeFirst();
        }
    }

    boolean isUnproven() {
        return starts.getLast().getUnproven();
    }

    /** The last start has been proven in some group. */
    void noteProven() {
        starts.add(starts.removeLast().toBuilder().clearUnproven().build());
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
        long provenBatches = 0;
        boolean wasProven = true;
        for (Footprint next : starts) {
            provenBatches = wasProven ? next.getFound() : provenBatches;
            wasProven = !next.getUnproven();
            isOwn |= next.getStart() == heard.getStart();
            if (next.getStart() > heard.getStart()) {
                // A start elsewhere that found less than proven starts have left here ran on an old copy itself.
                return isOwn
                        ? next.getFound() < heard.getBatch()
                        : provenBatches < heard.getBatch() && provenBatches <= heard.getFound();
            }
        }
        return isOwn && durableBatches < heard.getBatch();
    }

    /** Whether the mark, which may be another folder's, shows this one to be old. */
    boolean isOutdatedBy(Footprint mark, long durableBatches) {
        return mark.getFolder() == id ? lacks(mark, durableBatches) : began < mark.getFilled();
    }

    Folders.Builder save() {
        return Folders.newBuilder()
                .setId(id)
                .setBegan(began)
                .setFilled(filled)
                .setCaughtBy(caughtBy)
                .putAllConceded(conceded)
                .addAllStarts(starts);
    }

    void restore(Folders saved) {
        if (saved.getStartsCount() > 0 || saved.getId() != 0) {
            beginAnew(saved.getId(), saved.getBegan(), saved.getCaughtBy());
            filled = saved.getFilled();
            conceded.putAll(saved.getConcededMap());
            starts.addAll(saved.getStartsList());
        }
    }
}
