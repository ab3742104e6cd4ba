package io.lhstore.backup;

import io.lhstore.backup.archive.Archive;
import io.lhstore.backup.archive.Durable;
import io.lhstore.backup.format.Backfill;
import io.lhstore.backup.format.Chain;
import io.lhstore.backup.format.Contents;
import io.lhstore.backup.format.ExpiryRule;
import io.lhstore.backup.format.Parent;
import io.lhstore.backup.format.PartFile;
import io.lhstore.backup.format.Plan;
import io.lhstore.backup.format.SavedTable;
import io.lhstore.backup.format.Tally;
import io.lhstore.client.Gap;
import io.lhstore.client.Gaps;
import io.lhstore.client.RefusedException;
import io.lhstore.client.Scan;
import io.lhstore.client.Snapshot;
import io.lhstore.client.SnapshotTooOldException;
import io.lhstore.client.Store;
import io.lhstore.client.UnavailableException;
import io.lhstore.protocol.Lh;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.TableIds;
import io.lhstore.protocol.table.ExpiryRules;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.table.RecoveryPlans;
import io.lhstore.protocol.table.Restorations;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.Errand;
import io.lhstore.protocol.wire.ErrandState;
import io.lhstore.protocol.wire.NamedHold;
import io.lhstore.protocol.wire.ObserverSet;
import io.lhstore.protocol.wire.PartLabel;
import io.lhstore.protocol.wire.RestorePlan;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Directs a backup. All that it knows is in the archive, so any node can take over, also after the command's death. */
final class BackupJob {

    private final Store store;
    private final Archive archive;
    private final Crew crew;
    private final Errand job;
    private final Tally tally;

    /** What an incremental backup follows. */
    private @Nullable Chain earlier;

    /** The control group has been waited for in vain, which is done only once. */
    private boolean uncontrolled;

    /** 0 unless it is an incremental point of a continuous backup. */
    private int pointParts;

    private long noticesFrom;

    BackupJob(Store store, Archive archive, Crew crew, Errand job, Tally tally) {
        this.store = store;
        this.archive = archive;
        this.crew = crew;
        this.job = job;
        this.tally = tally;
    }

    /**
     * Makes it the changes since that point of a continuous backup, in so many files. A feed keeps those changes.
     *
     * @param noticesFrom as in {@link Plan}
     */
    void follow(Chain point, int parts, long noticesFrom) {
        this.noticesFrom = noticesFrom;
        earlier = point;
        pointParts = parts;
    }

    private boolean isPoint() {
        return pointParts != 0;
    }

    void run() throws IOException {
        Layout layout = currentLayout();
        if (isBeingRestored(layout.jobs()) && isStillBeingRestored()) {
            throw new IllegalArgumentException(
                    "nothing was backed up, since the cluster has an unfinished restore: see `lhstore status`");
        }
        if (!job.getBackup().getSince().isEmpty()) {
            earlier = Chain.read(Archive.at(job.getBackup().getSince()), tally);
            earlier.requireToFollow(layout.parameters().getCluster(), RecoveryPlans.id(layout.recovery()));
        }
        archive.create();
        Set<String> files = archive.list();
        long asked = job.getBackup().getTimestamp();
        if (files.stream().allMatch(name -> name.startsWith(Plan.FILE) && name.endsWith(Durable.PARTIAL))) {
            if (earlier != null && !isPoint() && asked == 0) {
                // The check may take longer than a snapshot can stay open.
                try (Snapshot now = store.snapshot()) {
                    requireChanges(earlier, now);
                }
                requireSound(earlier);
                layout = currentLayout();
                earlier.requireToFollow(layout.parameters().getCluster(), RecoveryPlans.id(layout.recovery()));
            }
            try (Snapshot snapshot = asked == 0 ? store.snapshot() : store.snapshotAt(asked)) {
                Plan plan = plan(layout, snapshot);
                if (earlier != null && !isPoint() && asked != 0) {
                    requireSound(earlier);
                }
                if (archive.claim(Plan.FILE, Contents.JSON.writeValueAsBytes(plan))) {
                    copy(plan, snapshot, files);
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
        } else if (!plan.allTables() && layout.catalog().hasAnyAt(plan.timestamp())) {
            throw notEmpty("a command of an earlier release began a backup there, without the tables");
        } else if (plan.job() != job.getId() && !job.getResume()) {
            throw notEmpty("a backup was begun there; if that was interrupted, --resume finishes it");
        } else if (asked != 0 && asked != plan.timestamp()) {
            throw notEmpty("a backup of another timestamp was begun there");
        } else if (!isSameKind(plan)) {
            throw notEmpty(
                    plan.parent() == null
                            ? "a full backup was begun there"
                            : "a backup --since " + plan.parent().url(archive.url()) + " was begun there");
        } else if (files.contains(Contents.SUMS)) {
            // This job's earlier director got that far, and may have left its hold.
            finish(new BackupHolds(store.admin().holds(), plan, isPoint()), Contents.read(archive));
            return;
        }
        if (plan.generation() != RecoveryPlans.id(layout.recovery())) {
            // Its files may be from nodes that were given up, or from the other side of a cluster recovered twice.
            throw notEmpty("a backup was begun there before a recovery, and is too old to finish");
        }
        try (Snapshot snapshot = store.snapshotAt(plan.timestamp())) {
            copy(plan, snapshot, files);
        }
    }

    static boolean isBeingRestored(List<ClusterJob> jobs) {
        ClusterJob restore = Restorations.running(jobs);
        return restore != null
                && Restorations.isWhole(restore.getRestore())
                && restore.getRestore().getPhase() != RestorePlan.Phase.OPENING;
    }

    /** A node's table shows the end of a restore a moment after its command has heard of it. */
    private boolean isStillBeingRestored() {
        try {
            return isBeingRestored(store.admin().restores().newest().stream().toList());
        } catch (RefusedException e) {
            return true;
        }
    }

    /** With every backfill that has begun. A backup must also work without the control group, which then begins none. */
    private Layout currentLayout() {
        try {
            if (!uncontrolled) {
                return store.admin().copying().confirmedLayout();
            }
        } catch (UnavailableException e) {
            uncontrolled = true;
        }
        return store.admin().copying().newestLayout();
    }

    private Plan plan(Layout layout, Snapshot snapshot) throws IOException {
        if (earlier != null) {
            requireChanges(earlier, snapshot);
            requireTables(earlier, layout);
        }
        ObserverSet observers = observers(snapshot);
        return new Plan(
                job.getId(),
                layout.parameters().getCluster(),
                RecoveryPlans.id(layout.recovery()),
                snapshot.timestamp(),
                isPoint() ? pointParts : layout.buckets(),
                toRecord(observers),
                earlier == null ? null : Parent.of(earlier.links().getFirst(), archive),
                backfills(layout, snapshot),
                observers.getBirthsMap(),
                layout.parameters().getZstd(),
                layout.featureLevel() >= TableIds.LEVEL,
                noticesFrom);
    }

    private List<Backfill> backfills(Layout layout, Snapshot snapshot) {
        long timestamp = snapshot.timestamp();

        if (job.getBackup().getTimestamp() != 0) {
            return Backfill.of(store.admin().copying().jobsSince(timestamp, layout), timestamp, false);
        }
        // One may have begun between that table and the snapshot, while the place was read.
        List<ClusterJob> later = currentLayout().jobs().stream()
                .filter(now -> layout.jobs().stream().noneMatch(before -> before.getId() == now.getId()))
                .toList();
        return Stream.concat(
                        Backfill.of(layout.jobs(), timestamp, true).stream(),
                        Backfill.of(later, timestamp, false).stream())
                .toList();
    }

    private static void requireTables(Chain chain, Layout layout) {
        if (chain.newest().tables() == null
                && layout.catalog().hasAnyAt(chain.newest().timestamp())) {
            throw chain.cannotFollow("lacks the tables, since a command of an earlier release took it");
        }
    }

    /** Each bucket answers for its own history. Asking one first leaves the place empty if the chain has ended. */
    private void requireChanges(Chain chain, Snapshot snapshot) {
        long since = chain.newest().timestamp();
        if (since > snapshot.timestamp()) {
            throw chain.cannotFollow("is of a later snapshot than this one");
        }
        Scan first = Scan.all().allTables().positions(0, 0);
        // If it is the snapshot that is too old, this says so.
        store.admin().copying().pages(snapshot.timestamp(), first).next();
        try {
            store.admin()
                    .copying()
                    .changes(since, snapshot.timestamp(), first, true)
                    .next();
        } catch (SnapshotTooOldException e) {
            throw chain.cannotFollow("is from before the changes that the cluster knows (its hold has ended, another"
                    + " backup has followed it, or a restore came since)");
        }
    }

    /** The new backup can be restored only with every file of those before it. A continuous backup has its own scrub. */
    private void requireSound(Chain chain) throws IOException {
        try {
            BackupCheck.run(chain, List.of(Range.ALL), crew, job, tally);
        } catch (IllegalArgumentException | RefusedException e) {
            throw chain.cannotFollow("fails its check (" + e.getMessage() + ")");
        }
        tally.update(state -> state.clearChecking().clearKeys().clearBytes().clearPartsDone());
    }

    private boolean isSameKind(Plan plan) {
        Parent parent = plan.parent();
        return earlier == null ? parent == null : parent != null && parent.is(earlier.newest());
    }

    private IllegalArgumentException notEmpty(String reason) {
        return new IllegalArgumentException(archive + " is not empty: " + reason);
    }

    private void copy(Plan plan, Snapshot snapshot, Set<String> files) throws IOException {
        tally.update(state -> state.setTimestamp(plan.timestamp()));
        Map<Range, List<String>> attempts = files.stream()
                .filter(name -> PartFile.backup(name).equals(OptionalLong.of(plan.job())))
                .collect(Collectors.groupingBy(PartFile::range));
        List<Dispatcher.Part> parts = IntStream.range(0, plan.buckets())
                .mapToObj(bucket -> Range.of(bucket, Lh.bucketLevel(bucket, plan.buckets())))
                .map(range -> new Dispatcher.Part(
                        range.first(), () -> errand(range, plan, attempts.getOrDefault(range, List.of()))))
                .toList();
        BackupHolds holds = new BackupHolds(store.admin().holds(), plan, isPoint());
        if (!isPoint() || files.contains(Plan.FILE)) {
            holds.take(snapshot);
        }
        long millis = store.admin().times().toRecord(plan.timestamp());
        Dispatcher dispatcher = new Dispatcher(crew, job, tally, parts);
        List<Dispatcher.Result> results =
                (isPoint() ? dispatcher.gently(2) : dispatcher).run(_ -> holds.renewIfDue(snapshot));

        Set<String> present = archive.list();
        // A claim can fail to exclude on a server that lists late. Of two backups that both write and then look, one
        // sees the other.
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
        Layout layout = currentLayout();
        if (earlier != null) {
            earlier.requireToFollow(plan.cluster(), RecoveryPlans.id(layout.recovery()));
        }
        if (gaps.list().isEmpty() && !endsChain()) {
            try {
                holds.openChain(Duration.ofMillis(job.getBackup().getChainMillis()));
            } catch (RefusedException | UnavailableException e) {
                tally.update(
                        state -> state.addWarnings("no hold keeps this backup open to --since: " + e.getMessage()));
            }
        }
        Contents own = Contents.of(
                plan,
                millis,
                gaps.list().stream().map(Gap::encoded).toList(),
                layout.parameters().getRevokedList(),
                ExpiryRules.at(plan.timestamp(), layout).stream()
                        .map(ExpiryRule::of)
                        .toList(),
                layout.catalog().at(plan.timestamp()).stream()
                        .filter(table -> !table.getCleared())
                        .map(SavedTable::of)
                        .toList(),
                results.stream()
                        .mapToLong(result -> result.state().getNotices())
                        .sum(),
                written);
        finish(holds, own.seal(archive));
    }

    private boolean endsChain() {
        return job.getBackup().getChainMillis() == 0;
    }

    /** @param contents what the place holds in the end, which is another director's work if that one finished first */
    private void finish(BackupHolds holds, Contents contents) {
        holds.finish(endsChain())
                .ifPresent(chain -> tally.update(state -> state.setChain(NamedHold.newBuilder()
                        .setName(chain.name())
                        .setTimestamp(chain.timestamp())
                        .setUntilMillis(chain.until().toEpochMilli()))));
        int links = earlier == null ? 1 : earlier.links().size() + 1;
        tally.update(state -> state.setLinks(links));
        if (!contents.gaps().isEmpty() && !job.getSkipUnavailable()) {
            throw new IllegalArgumentException(
                    "the backup in " + archive + " is partial: another command finished it with --skip-unavailable");
        }
        contents.report(tally);
    }

    private ObserverSet observers(Snapshot snapshot) {
        try {
            return store.admin().copying().observersAt(snapshot.timestamp(), job.getSkipUnavailable());
        } catch (UnavailableException e) {
            if (!job.getSkipUnavailable()) {
                throw e;
            }
            return store.admin().copying().newestLayout().observers();
        }
    }

    private static List<Contents.Observer> toRecord(ObserverSet defined) {
        return defined.getObserversList().stream().map(Contents.Observer::of).toList();
    }

    private Errand.Builder errand(Range range, Plan plan, List<String> attempts) {
        PartLabel label = PartFile.label(plan.cluster(), plan.job(), plan.since(), plan.timestamp(), range);
        Errand.Save.Builder save = Errand.Save.newBuilder();
        if (earlier != null && plan.noticesFrom() != 0) {
            Contents last = earlier.newest();
            Contents.Part part = last.partsIn(List.of(range)).getFirst();
            if (part.range().equals(range)) {
                save.setPrevious(last.reading(part)).setNoticesFrom(plan.noticesFrom());
            }
        }
        return Errand.newBuilder()
                .setSave(save.setFile(
                                PartFile.name(label, ThreadLocalRandom.current().nextInt()))
                        .setLabel(label)
                        .addAllEarlier(attempts)
                        .setTimestamp(plan.timestamp())
                        .addAllBackfills(Objects.requireNonNullElse(plan.backfills(), List.<Backfill>of()).stream()
                                .filter(backfill -> backfill.reaches(range))
                                .map(backfill -> backfill.order(range))
                                .toList())
                        .putAllBirths(Objects.requireNonNullElse(plan.births(), Map.of()))
                        .setZstd(plan.zstd())
                        .setObserved(!plan.observers().isEmpty())
                        .setFirst(range.first())
                        .setLast(range.last()));
    }
}
