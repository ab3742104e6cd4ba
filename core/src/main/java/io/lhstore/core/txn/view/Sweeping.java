package io.lhstore.core.txn.view;

import com.google.protobuf.ByteString;
import io.lhstore.core.bucket.Availability;
import io.lhstore.core.bucket.Bucket;
import io.lhstore.core.io.HoleException;
import io.lhstore.core.io.RowChange.Hole;
import io.lhstore.core.io.RowChange.Version;
import io.lhstore.core.io.Rows;
import io.lhstore.protocol.KeyKind;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Notices;
import io.lhstore.protocol.Plants;
import io.lhstore.protocol.SweepMarks;
import io.lhstore.protocol.table.Deletions;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.table.RecoveryPlans;
import io.lhstore.protocol.table.SweepPlans;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.SweepPlan;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.NullMarked;

/** What sweeps, running or over, mean for a bucket's reads. */
@NullMarked
public final class Sweeping {
    public static final Predicate<Version> NONE_HIDDEN = _ -> false;

    private Sweeping() {}

    /**
     * The versions that a deletion had ended before the bucket was rebuilt without that. It answers no snapshot from
     * before its rebuilding, so no reader may see them. Nor may any see the refilled keys that a running sweep was due to take.
     * Any thread may use the test.
     */
    static Predicate<Version> hidden(Bucket bucket, Layout table) {
        if (bucket.doubt() == 0 || Plants.isOn("recovery-shows-deleted-keys")) {
            return NONE_HIDDEN;
        }
        List<SweepPlan> deletions = RecoveryPlans.all(table.recovery())
                .flatMap(plan -> plan.getDeletionsList().stream()
                        .filter(deletion -> deletion.getTimestamp() == Deletions.ONLY_REFILLS
                                || (plan.getTimestamp() != 0 && plan.getTimestamp() <= bucket.doubt())))
                .toList();
        return deletions.isEmpty()
                ? NONE_HIDDEN
                : version -> version.value() != null
                        && deletions.stream()
                                .anyMatch(deletion -> Deletions.took(deletion, version.key(), version.commit()));
    }

    /** A sweep needs only a key and its commit. The hole of a lost value has both, so it stands in for that version. */
    public static Rows.Page changes(Rows rows, List<Hole> lostValues, Rows.Query query) {
        if (lostValues.isEmpty()) {
            return rows.changes(query);
        }
        NavigableMap<ByteString, Version> lost = new TreeMap<>(Keys.ORDER);
        for (Hole hole : lostValues) {
            ByteString key = hole.span().from();
            try {
                rows.read(key, query.before());
            } catch (HoleException notWrittenSince) {
                lost.put(key, new Version(key, 0, hole.through(), ByteString.EMPTY));
            }
        }
        Rows.Page page = rows.changes(query.without(lost::containsKey));
        ByteString resume = page.resume();
        Stream<Version> passed = lost.tailMap(query.from()).values().stream()
                .filter(version -> (resume == null || Keys.ORDER.compare(version.key(), resume) < 0)
                        && Long.compareUnsigned(Keys.position(version.key()), query.lastPosition()) <= 0
                        && query.wanted().test(version.key())
                        && query.takes(version.commit(), false));
        return new Rows.Page(
                Stream.concat(page.versions().stream(), passed)
                        .sorted(Comparator.comparing(Version::key, Keys.ORDER))
                        .toList(),
                resume);
    }

    /** Whether the lock of that key may yet change the ledger on which a sweep's page is based. */
    public static boolean concerns(Request page, ByteString key) {
        long job = page.getChanges().getFilter().getJob();
        return job != 0
                && SweepMarks.job(key) == job
                && (KeyKind.of(key) == KeyKind.TALLY || Keys.ORDER.compare(Notices.subject(key), page.getKey()) >= 0);
    }

    /**
     * Whether only a recovery has raised the horizon since a rewind began. Its rows then still have the old snapshot, less
     * the writes that are lost, since the safe point waits for a rewind.
     */
    public static boolean outlasts(Request.Scan rewind, Availability availability) {
        return availability.horizon() > rewind.getFilter().getPass()
                && availability.step().getRound() < rewind.getFilter().getJob()
                && availability.step().getTimestamp() < rewind.getSince();
    }

    /** Whether no step of it can commit any more. A table has the newest job, so one that is too old shows that. */
    static boolean isOver(long job, Layout table) {
        List<ClusterJob> jobs = table.jobs();
        return jobs.stream().anyMatch(any -> any.getRound() >= job)
                && jobs.stream()
                        .noneMatch(any -> any.getId() == job
                                && (SweepPlans.isRunning(any) || any.getSweep().getLease() >= table.fence()));
    }
}
