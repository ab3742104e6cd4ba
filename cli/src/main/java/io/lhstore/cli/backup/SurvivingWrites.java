package io.lhstore.cli.backup;

import io.lhstore.client.Key;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import io.lhstore.client.StoreException;
import io.lhstore.client.admin.Loss;
import io.lhstore.client.admin.Recovery;
import io.lhstore.client.driver.Pager;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.Timestamps;
import io.lhstore.protocol.table.Restorations;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.RestorePlan;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.NullMarked;

/**
 * Prints the keys whose last write or deletion is from a recovery's time in doubt. A version does not name its transaction's other
 * keys, so any of them may be what is left of a transaction that also wrote in a lost bucket.
 */
@NullMarked
final class SurvivingWrites {
    private static final int MOST_LISTED = 100;
    /** The command must not take hours on a large cluster. */
    private static final int MOST_READ = 1_000_000;
    /** The time in doubt is by clocks, which timestamps follow in steps. */
    private static final long MARGIN_MILLIS = 1000;

    private final Map<Long, List<Key>> byCommit = new TreeMap<>();
    private final long since;
    private final long until;

    private SurvivingWrites(long since, long until) {
        this.since = since;
        this.until = until;
    }

    /** All buckets should serve. The recovery is done whether or not this list can be made. */
    static void print(Store store, Recovery.Plan done) {
        try {
            List<ClusterJob> jobs = store.admin().copying().confirmedLayout().jobs();
            ClusterJob restore = Restorations.running(jobs);
            if (restore != null
                    && Restorations.isWhole(restore.getRestore())
                    && !Restorations.hasOpenedWhole(restore)) {
                // No transaction has written here, and a read would wait for the restore.
                return;
            }
            doubtBegins(done.losses(), refilledAsOf(done, jobs))
                    .ifPresent(since -> new SurvivingWrites(since, done.timestamp()).print(store));
        } catch (StoreException e) {
            System.out.println("the writes that survive from the time in doubt were not listed, so run `lhstore recover"
                    + " --accept-loss` again: " + e.getMessage());
        }
    }

    /** A refill counts whatever the losses are, since it may be of what an earlier recovery left waiting. */
    static OptionalLong doubtBegins(List<Loss> losses, OptionalLong refilled) {
        LongStream lost = losses.stream()
                .filter(loss -> Groups.isBucket(loss.group()))
                .mapToLong(loss -> loss.survivor() == 0
                        ? refilled.orElse(0)
                        : Timestamps.ofMillis(Math.max(0, loss.sinceMillis() - MARGIN_MILLIS)));
        return LongStream.concat(lost, refilled.stream()).min();
    }

    /** The timestamp of the oldest backup that has filled a range since, or 0 if one was opened empty. */
    private static OptionalLong refilledAsOf(Recovery.Plan done, List<ClusterJob> jobs) {
        return jobs.stream()
                .filter(job -> job.getState() == ClusterJob.State.DONE)
                .map(ClusterJob::getRestore)
                .filter(refill -> refill.getTimestamp() > done.timestamp())
                .mapToLong(RestorePlan::getBackupTimestamp)
                .min();
    }

    private void print(Store store) {
        boolean isWhole;
        try (Snapshot now = store.snapshot()) {
            isWhole = read(store.admin().copying().storedSince(since - 1, now.timestamp()));
        }
        System.out.printf(
                "any transaction that committed between the timestamps %d and %d may have lost its writes in a rebuilt"
                        + " bucket, and kept the others%n",
                since, until);
        byCommit.forEach((commit, keys) -> System.out.printf(
                "in doubt: the commit at %d, of %s%n",
                commit, keys.stream().map(RecoveryReports::text).collect(Collectors.joining(" "))));
        if (!isWhole) {
            System.out.println("this list was cut short: the manual's page on recovery shows how to get all of it");
        }
    }

    /** Returns whether it got to the end. */
    private boolean read(Pager pages) {
        int listed = 0;
        for (int read = 0; read < MOST_READ; ) {
            List<Response.Entry> entries = pages.next();
            if (entries == null) {
                return true;
            }
            read += entries.size();
            for (Response.Entry entry : entries) {
                if (entry.getCommit() >= since && entry.getCommit() < until) {
                    if (listed++ == MOST_LISTED) {
                        return false;
                    }
                    byCommit.computeIfAbsent(entry.getCommit(), _ -> new ArrayList<>())
                            .add(Key.decode(entry.getKey()));
                }
            }
        }
        return false;
    }
}
