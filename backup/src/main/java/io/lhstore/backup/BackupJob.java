package io.lhstore.backup;

import io.lhstore.client.Gap;
import io.lhstore.client.Gaps;
import io.lhstore.client.RefusedException;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import io.lhstore.client.UnavailableException;
import io.lhstore.protocol.Layout;
import io.lhstore.protocol.Lh;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.RecoveryPlans;
import io.lhstore.protocol.Restorations;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.Errand;
import io.lhstore.protocol.wire.ErrandState;
import io.lhstore.protocol.wire.PartLabel;
import io.lhstore.protocol.wire.RestorePlan;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Directs a backup. All that it knows is in the archive, so any node can take over, also after the command's death. */
final class BackupJob {
    /** How long an interrupted backup can be resumed. Meanwhile nothing is cleaned up. */
    private static final Duration HOLD = Duration.ofMinutes(30);

    private static final long RENEWAL_NANOS = Duration.ofMinutes(1).toNanos();

    private final Store store;
    private final Archive archive;
    private final Crew crew;
    private final Errand job;
    private final Tally tally;
    private boolean held;
    private long renewedAt;

    BackupJob(Store store, Archive archive, Crew crew, Errand job, Tally tally) {
        this.store = store;
        this.archive = archive;
        this.crew = crew;
        this.job = job;
        this.tally = tally;
    }

    void run() throws IOException {
        Layout layout = store.admin().copying().layout();
        ClusterJob restore = Restorations.running(layout.jobs());
        if (restore != null
                && Restorations.isWhole(restore.getRestore())
                && restore.getRestore().getPhase() != RestorePlan.Phase.OPENING) {
            throw new IllegalArgumentException(
                    "nothing was backed up, since the cluster has an unfinished restore: see `lhstore status`");
        }
        archive.create();
        Set<String> files = archive.list();
        long asked = job.getBackup().getTimestamp();
        if (files.stream().allMatch(name -> name.startsWith(Plan.FILE) && name.endsWith(Durable.PARTIAL))) {
            try (Snapshot snapshot = asked == 0 ? store.snapshot() : store.snapshotAt(asked)) {
                Plan plan = new Plan(
                        job.getId(),
                        layout.parameters().getCluster(),
                        RecoveryPlans.id(layout.recovery()),
                        snapshot.timestamp(),
                        layout.buckets(),
                        observers(store.admin().copying().layout()));
                if (archive.claim(Plan.FILE, Contents.JSON.writeValueAsBytes(plan))) {
                    finish(plan, copy(plan, snapshot, files));
                    return;
                }
            }
            files = archive.list();
        }
        if (!files.contains(Plan.FILE)) {
            throw notEmpty("a backup needs a new or empty place");
        }
        Plan plan = Plan.read(archive);
        if (plan.job() != job.getId() && files.contains(Contents.SUMS)) {
            throw notEmpty("it has a finished backup, and another needs a new or empty place");
        } else if (plan.cluster() != layout.parameters().getCluster()) {
            throw notEmpty("a backup of another cluster was begun there");
        } else if (plan.job() != job.getId() && !job.getResume()) {
            throw notEmpty("a backup was begun there; if that was interrupted, --resume finishes it");
        } else if (asked != 0 && asked != plan.timestamp()) {
            throw notEmpty("a backup of another timestamp was begun there");
        } else if (files.contains(Contents.SUMS)) {
            // This job's earlier director got that far, and may have left its hold.
            held = true;
            finish(plan, Contents.read(archive));
            return;
        }
        if (plan.generation() != RecoveryPlans.id(layout.recovery())) {
            // Its files may be from nodes that were given up, or from the other side of a cluster recovered twice.
            throw notEmpty("a backup was begun there before a recovery, and is too old to finish");
        }
        try (Snapshot snapshot = store.snapshotAt(plan.timestamp())) {
            finish(plan, copy(plan, snapshot, files));
        }
    }

    private IllegalArgumentException notEmpty(String reason) {
        return new IllegalArgumentException(archive + " is not empty: " + reason);
    }

    /** Returns what the place holds in the end, which is another director's work if that one finished first. */
    private Contents copy(Plan plan, Snapshot snapshot, Set<String> files) throws IOException {
        tally.update(state -> state.setTimestamp(plan.timestamp()));
        Map<Range, List<String>> earlier = files.stream()
                .filter(name -> PartFile.backup(name).equals(OptionalLong.of(plan.job())))
                .collect(Collectors.groupingBy(PartFile::range));
        List<Dispatcher.Part> parts = IntStream.range(0, plan.buckets())
                .mapToObj(bucket -> Range.of(bucket, Lh.bucketLevel(bucket, plan.buckets())))
                .map(range -> new Dispatcher.Part(
                        range.first(), () -> errand(range, plan, earlier.getOrDefault(range, List.of()))))
                .toList();
        hold(snapshot);
        List<Dispatcher.Result> results = new Dispatcher(crew, job, tally, parts).run(_ -> {
            if (held && System.nanoTime() - renewedAt > RENEWAL_NANOS) {
                hold(snapshot);
            }
        });

        Set<String> present = archive.list();
        // Some servers ignore a claim's condition. Of two backups that both write and then look, one sees the other.
        if (present.stream().anyMatch(name -> PartFile.backup(name).orElse(plan.job()) != plan.job())) {
            throw notEmpty("another backup has written there too");
        }
        List<Contents.Part> written = new ArrayList<>();
        Gaps gaps = new Gaps();
        for (Dispatcher.Result result : results) {
            ErrandState part = result.state();
            if (!present.contains(part.getFile())) {
                throw new IllegalArgumentException(
                        archive + " is not the same place for every node: " + part.getFile() + " is missing here");
            }
            written.add(new Contents.Part(part.getFile(), part.getSha256(), part.getKeys()));
            part.getGapsList().forEach(gap -> gaps.add(Gap.decode(gap)));
        }
        return Contents.of(plan, gaps.list().stream().map(Gap::encoded).toList(), written)
                .seal(archive);
    }

    private void finish(Plan plan, Contents contents) {
        try {
            if (held) {
                store.admin().holds().release(holdName(plan.timestamp()));
            }
        } catch (RefusedException | UnavailableException e) {
            // The backup is done, and the hold runs out.
        }
        if (!contents.gaps().isEmpty() && !job.getSkipUnavailable()) {
            throw new IllegalArgumentException(
                    "the backup in " + archive + " is partial: another command finished it with --skip-unavailable");
        }
        contents.report(tally);
    }

    private static List<Contents.Observer> observers(Layout layout) {
        return layout.observers().getObserversList().stream()
                .map(observer -> new Contents.Observer(
                        observer.getName(),
                        observer.hasColumnPrefix()
                                ? HexFormat.of()
                                        .formatHex(observer.getColumnPrefix().toByteArray())
                                : null))
                .toList();
    }

    private static Errand.Builder errand(Range range, Plan plan, List<String> earlier) {
        PartLabel label = PartFile.label(plan.cluster(), plan.job(), plan.timestamp(), range);
        return Errand.newBuilder()
                .setSave(Errand.Save.newBuilder()
                        .setFile(
                                PartFile.name(label, ThreadLocalRandom.current().nextInt()))
                        .setLabel(label)
                        .addAllEarlier(earlier)
                        .setTimestamp(plan.timestamp())
                        .setObserved(!plan.observers().isEmpty())
                        .setFirst(range.first())
                        .setLast(range.last()));
    }

    /**
     * With a client's certificate, in a cluster that is being upgraded, or with no control group, the open snapshot must
     * do. The backup is as good, and only can't outlive its director.
     */
    private void hold(Snapshot snapshot) {
        try {
            store.admin().holds().create(holdName(snapshot.timestamp()), snapshot, HOLD);
            held = true;
            renewedAt = System.nanoTime();
        } catch (RefusedException | UnavailableException e) {
            // As above.
        }
    }

    private static String holdName(long timestamp) {
        return "backup-" + timestamp;
    }
}
