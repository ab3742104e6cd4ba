package io.lhstore.backup;

import io.lhstore.backup.format.Parent;
import io.lhstore.backup.format.Plan;
import io.lhstore.client.RefusedException;
import io.lhstore.client.Snapshot;
import io.lhstore.client.UnavailableException;
import io.lhstore.client.admin.Holds;
import io.lhstore.client.admin.Holds.Hold;
import io.lhstore.protocol.table.Doubts;
import java.time.Duration;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;

/**
 * The holds of one backup. While it runs, they keep its snapshot and the deletions since its parent. After it, one keeps
 * the records of deletions for the next link of its chain. A backup is as good without them, as it is with a client's
 * certificate or with no control group: then it can't outlive its director, and no link may be able to follow it.
 */
final class BackupHolds {
    /** How long an interrupted backup can be resumed. Meanwhile nothing is cleaned up. */
    private static final Duration RESUMABLE = Duration.ofMinutes(30);

    /** The same for a restore point. Another node goes on with that by itself, or gives it up. */
    private static final Duration POINT_RESUMABLE = Duration.ofMinutes(2);

    /** Most points end sooner, and need no hold, which would be two changes of the table. */
    private static final long QUICK_POINT_NANOS = Duration.ofSeconds(10).toNanos();

    private static final long RENEWAL_NANOS = Duration.ofMinutes(1).toNanos();

    /** Each full backup starts a chain, and frequent ones must leave room for other holds. */
    private static final int MOST_CHAINS = 32;

    private static final String CHAIN = "chain-";

    private final Holds holds;
    private final Plan plan;
    private final boolean isPoint;
    private boolean refused;
    private boolean isHeld;
    private long dueAt = System.nanoTime() + QUICK_POINT_NANOS;

    /** @param isPoint whether it is the changes of a continuous backup, which a feed keeps */
    BackupHolds(Holds holds, Plan plan, boolean isPoint) {
        this.isPoint = isPoint;
        this.holds = holds;
        this.plan = plan;
    }

    void take(Snapshot snapshot) {
        if (refused) {
            return;
        }
        try {
            holds.create(snapshotName(), snapshot, isPoint ? POINT_RESUMABLE : RESUMABLE);
            isHeld = true;
            dueAt = System.nanoTime() + RENEWAL_NANOS;
        } catch (RefusedException | UnavailableException e) {
            refused = !isHeld;
            return;
        }
        Parent parent = plan.parent();
        try {
            if (parent != null && !isPoint) {
                // Another link may take the chain's hold over meanwhile.
                holds.keepDeletions(sinceName(), parent.timestamp(), RESUMABLE);
            }
        } catch (RefusedException | UnavailableException e) {
            // If the records are gone, the buckets say so.
        }
    }

    void renewIfDue(Snapshot snapshot) {
        if (!refused && System.nanoTime() - dueAt > 0) {
            take(snapshot);
        }
    }

    /** Before the backup is sealed, so that no finished one lacks it. Throws if the hold can't be had. */
    void openChain(Duration duration) {
        List<Hold> others = holds.list().stream()
                .filter(hold -> hold.deletionsOnly() && hold.name().matches(CHAIN + "\\p{XDigit}{16}"))
                .filter(hold -> !hold.name().equals(chainName()))
                .sorted(Comparator.comparing(Hold::until))
                .toList();
        if (plan.parent() == null && others.size() >= MOST_CHAINS) {
            holds.release(others.getFirst().name());
        }
        holds.keepDeletions(chainName(), plan.timestamp(), duration);
    }

    /**
     * After the backup is sealed.
     *
     * @param endsChain the user wants no link after this one
     * @return the hold that lets a link follow it
     */
    Optional<Hold> finish(boolean endsChain) {
        if (refused || (isPoint && !isHeld)) {
            return Optional.empty();
        }
        try {
            Optional<Hold> chain = find(chainName());
            holds.release(snapshotName());
            Parent parent = isPoint ? null : plan.parent();
            if (parent != null) {
                holds.release(sinceName());
            }
            // The parent's hold covers this backup too, so it stays if that has none.
            if (parent != null && (endsChain || chain.isPresent())) {
                holds.release(CHAIN + parent.backup());
            }
            return chain;
        } catch (RefusedException | UnavailableException e) {
            // The backup is done, and the holds run out.
            return Optional.empty();
        }
    }

    private Optional<Hold> find(String name) {
        return holds.list().stream().filter(hold -> hold.name().equals(name)).findFirst();
    }

    private String snapshotName() {
        return snapshotName(plan.job());
    }

    static String snapshotName(long backup) {
        return Doubts.BACKUP_HOLD + HexFormat.of().toHexDigits(backup);
    }

    private String sinceName() {
        return snapshotName() + "-since";
    }

    private String chainName() {
        return CHAIN + HexFormat.of().toHexDigits(plan.job());
    }
}
