package io.lhstore.core.bucket;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.Limits;
import io.lhstore.protocol.Parked;
import io.lhstore.protocol.Shelved;
import io.lhstore.protocol.wire.ObserverDefinition;
import io.lhstore.protocol.wire.ShelfState;
import io.lhstore.protocol.wire.ShelfState.Change;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * When a bucket's observers came and went, so that an earlier snapshot has them and their notifications. A change is
 * applied first, and <em>stamped</em> with a timestamp that its leader takes afterwards. Until then it is later than any.
 */
public final class ObserverHistory {
    public static final long UNSTAMPED = Long.MAX_VALUE;

    private static final int MOST_CHANGES = 4 * Limits.OBSERVERS;

    /** Oldest first. */
    private final List<Change> changes;

    private long forgotten;
    private long lastDrop;

    ObserverHistory(ShelfState state) {
        changes = new ArrayList<>(state.getChangesList());
        forgotten = state.getForgotten();
        review();
    }

    /** The serial of the newest change that lacks its timestamp, or 0. */
    public long unstamped() {
        return changes.isEmpty() || changes.getLast().getTimestamp() != UNSTAMPED
                ? 0
                : changes.getLast().getSerial();
    }

    /** Whether a dropped observer may still have rows on the shelf. */
    public boolean hasLeftovers() {
        return changes.stream().anyMatch(Change::getLeftovers);
    }

    public boolean hasDropAfter(long timestamp) {
        return lastDrop > timestamp;
    }

    /** When the observer that this row was written for was dropped, or 0. */
    public long droppedAt(Shelved row) {
        for (Change change : changes) {
            if (change.getDropped()
                    && row.serial() < change.getSerial()
                    && change.getDefinition().getName().equals(row.observer())) {
                return change.getTimestamp();
            }
        }
        return 0;
    }

    /**
     * Those of that snapshot, and as far as there is room those that were defined since, or null if that is forgotten.
     * A rebuilt bucket learns its definitions late, so a late one is no proof that the snapshot lacked it.
     */
    public @Nullable List<ObserverDefinition> definitionsAt(long snapshot, List<ObserverDefinition> now) {
        if (snapshot <= forgotten) {
            return null;
        }
        Map<String, ObserverDefinition> then = new LinkedHashMap<>();
        now.forEach(observer -> then.put(observer.getName(), observer));
        for (Change change : changes.reversed()) {
            if (change.getTimestamp() >= snapshot && change.getDropped()) {
                then.put(change.getDefinition().getName(), change.getDefinition());
            } else if (change.getTimestamp() >= snapshot) {
                then.remove(change.getDefinition().getName());
            }
        }
        now.forEach(observer -> then.putIfAbsent(observer.getName(), observer));
        return Stream.of(false, true)
                .flatMap(parked -> then.values().stream()
                        .filter(observer -> Parked.isName(observer.getName()) == parked)
                        .limit(Limits.OBSERVERS))
                .toList();
    }

    /** For each name, the first change that the snapshot lacks. */
    public Collection<Change> firstChangesSince(long snapshot) {
        Map<String, Change> first = new LinkedHashMap<>();
        changes.stream()
                .filter(change -> change.getTimestamp() >= snapshot)
                .forEach(change -> first.putIfAbsent(change.getDefinition().getName(), change));
        return first.values();
    }

    public boolean hasDropBefore(long snapshot, String observer) {
        return changes.stream()
                .anyMatch(change -> change.getDropped()
                        && change.getTimestamp() < snapshot
                        && change.getDefinition().getName().equals(observer));
    }

    List<Change> dropsAfter(long timestamp) {
        return changes.stream()
                .filter(change -> change.getDropped() && change.getTimestamp() > timestamp)
                .toList();
    }

    /** @param serial above those of all rows so far, and below those of all later ones */
    void add(Change.Builder change, long serial) {
        changes.add(change.setSerial(serial).setTimestamp(UNSTAMPED).build());
        review();
    }

    /** Returns the pages of the ledger that end then. */
    List<ByteString> stamp(long throughSerial, long timestamp) {
        List<ByteString> pages = new ArrayList<>();
        changes.replaceAll(change -> {
            if (change.getTimestamp() != UNSTAMPED || change.getSerial() > throughSerial) {
                return change;
            }
            pages.addAll(change.getPagesList());
            return change.toBuilder().setTimestamp(timestamp).clearPages().build();
        });
        review();
        return pages;
    }

    /** Each drop that is not yet stamped may have rows from now on. */
    void expectLeftovers() {
        changes.replaceAll(change -> change.getDropped() && change.getTimestamp() == UNSTAMPED && !change.getLeftovers()
                ? change.toBuilder().setLeftovers(true).build()
                : change);
    }

    void swept() {
        changes.replaceAll(change -> change.toBuilder().clearLeftovers().build());
        review();
    }

    /** No snapshot below it is read any more. */
    void forgetBelow(long safePoint) {
        changes.removeIf(change -> change.getTimestamp() < safePoint && !change.getLeftovers());
        review();
    }

    void save(ShelfState.Builder state) {
        state.addAllChanges(changes).setForgotten(forgotten);
    }

    private void review() {
        while (changes.size() > MOST_CHANGES
                && !changes.getFirst().getLeftovers()
                && changes.getFirst().getTimestamp() != UNSTAMPED) {
            forgotten = changes.removeFirst().getTimestamp();
        }
        lastDrop = dropsAfter(0).stream().mapToLong(Change::getTimestamp).max().orElse(0);
    }
}
