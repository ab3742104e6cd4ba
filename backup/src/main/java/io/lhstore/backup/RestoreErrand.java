package io.lhstore.backup;

import io.lhstore.backup.archive.Archive;
import io.lhstore.backup.format.Chain;
import io.lhstore.backup.format.Contents;
import io.lhstore.backup.format.Tally;
import io.lhstore.backup.points.BackupKeys;
import io.lhstore.backup.points.Reading;
import io.lhstore.client.Entry;
import io.lhstore.client.RefusedException;
import io.lhstore.client.Scan;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import io.lhstore.client.UnavailableException;
import io.lhstore.client.admin.Compression;
import io.lhstore.client.admin.Restores;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.table.Restorations;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.ClusterJob.State;
import io.lhstore.protocol.wire.Errand;
import io.lhstore.protocol.wire.JobOrder;
import io.lhstore.protocol.wire.JobProgress;
import io.lhstore.protocol.wire.KeyGap;
import io.lhstore.protocol.wire.RestorePlan;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A command's side of a restore: it has the cluster record the job, or joins it, and waits for its end. */
final class RestoreErrand {
    /** After so many failed tries the command gives up. The cluster does not. */
    private static final int TRIES = 3;

    private static final String USE_ZSTD = "`lhstore configure --compression zstd`";

    private final Store store;
    private final Restores restores;
    private final Crew crew;
    private final boolean attended;
    private final Errand errand;
    private final Tally tally;
    private final Reading point;
    private final Chain chain;
    private final Contents contents;
    private final RestorePlan plan;

    private RestoreErrand(Store store, Reading point, Crew crew, Errand errand, Tally tally) {
        this.store = store;
        this.crew = crew;
        this.errand = errand;
        this.tally = tally;
        attended = crew instanceof LocalBackups;
        restores = store.admin().restores();
        this.point = point;
        chain = point.chain();
        contents = chain.newest();
        plan = plan(point.identity());
    }

    static void run(Store store, Archive archive, Crew crew, Errand errand, Tally tally) throws IOException {
        PointChoice choice = PointChoice.of(errand, archive, store, () -> hasKeys(store), tally);
        try (Reading point = new Reading(archive, choice.timestamp(), tally)) {
            try {
                if (errand.getRestore().getOnlyCheck() && errand.getRestore().getRangesCount() == 0) {
                    if (errand.getRestore().getTo() == 0) {
                        point.readOthers(link -> BackupCheck.run(link, crew, errand, tally));
                        // The report is of the newest point.
                        tally.update(state -> state.clearKeys().clearBytes().clearGaps());
                    }
                    BackupCheck.run(point.chain(), crew, errand, tally);
                } else {
                    new RestoreErrand(store, point, crew, errand, tally).run(choice.job());
                }
            } catch (IllegalArgumentException | RefusedException e) {
                point.release();
                throw e;
            }
            point.release();
        }
    }

    /** @param job the only one that it may join, or 0 if it may also begin one */
    private void run(long job) throws IOException {
        store.admin().copying().layoutFor(errand);
        List<Range> ranges = Restorations.ranges(plan);
        if (!Restorations.isWhole(plan)) {
            Layout table = store.admin().copying().newestLayout();
            requireOwn(table);
            requireDates(table);
        }
        List<KeyGap> gaps = chain.gapsIn(ranges, errand.getSkipUnavailable());
        tally.update(state -> state.setTimestamp(contents.timestamp()));
        if (errand.getRestore().getOnlyCheck()) {
            BackupCheck.run(chain, ranges, crew, errand, tally);
        } else {
            boolean endsZstd = Restorations.isWhole(plan) && !contents.zstd() && usesZstd();
            ClusterJob joined = begin(job != 0 ? job : errand.getRestore().getFirstJob());
            boolean repeated = joined.getState() == State.DONE && joined.getCommand() != errand.getId();
            ClusterJob end = follow(joined);
            Restores.requireDone(end);
            show(end.getProgress());
            tally.update(state -> state.setRound(end.getRound()).setRepeated(repeated));
            if (endsZstd && !repeated) {
                tally.update(state -> state.addWarnings("the cluster now uses lz4, as the backup's did, so that"
                        + " programs of 0.6.0 can read what is written. If there are none, run " + USE_ZSTD));
            }
        }
        tally.update(state -> state.addAllGaps(gaps).setLinks(chain.links().size()));
    }

    private RestorePlan plan(String identity) {
        RestorePlan.Builder plan = RestorePlan.newBuilder()
                .setUrl(errand.getUrl())
                .setBackup(identity)
                .setBackupTimestamp(contents.timestamp())
                .setOwn(contents.cluster()
                        == store.admin().copying().layout().parameters().getCluster())
                .addAllRanges(errand.getRestore().getRangesList());
        if (!Restorations.isWhole(plan)
                && Restorations.repeatsFailed(plan, store.admin().copying().newestLayout())) {
            // Only a whole restore brings back the observers too.
            plan.clearRanges();
        }
        if (Restorations.isWhole(plan)) {
            plan.addAllTables(contents.tableEntries()).setZstd(contents.zstd());
            contents.rules().forEach(rule -> plan.addRules(rule.task()));
            contents.observers().forEach(observer -> plan.addObservers(observer.definition()));
        }
        return plan.build();
    }

    /** The backup that a cluster was restored from is its own too. */
    private void requireOwn(Layout table) {
        RestorePlan origin = Restorations.origin(table.jobs());
        long own = table.parameters().getCluster();
        if (origin != null && origin.getBackup().equals(plan.getBackup())) {
            return;
        } else if (contents.cluster() == 0) {
            throw new IllegalArgumentException(errand.getUrl() + " does not say which cluster it is a backup of. Name a"
                    + " newer one. Or restore this one into a new cluster, and once you have checked it there, run"
                    + " `recover --open-empty` here and import the lost rows");
        } else if (contents.cluster() != own) {
            throw new IllegalArgumentException("%s is a backup of another cluster (%016x, and this one is %016x)"
                    .formatted(errand.getUrl(), contents.cluster(), own));
        } else if (origin != null
                && contents.timestamp() < origin.getTimestamp()
                && !errand.getRestore().getAllowDeletedKeys()) {
            throw new IllegalArgumentException(
                    "nothing was loaded, since " + errand.getUrl() + " is older than the cluster's last restore, and"
                            + " could bring back what that undid. Name a later backup or the restored one ("
                            + origin.getBackup()
                            + "), or add --allow-deleted-keys");
        }
    }

    /** A check needs no quorum, so it knows only the jobs that are still in the table. A refill that runs is only joined. */
    private void requireDates(Layout table) throws IOException {
        if (!errand.getRestore().getAllowDeletedKeys()) {
            List<ClusterJob> jobs = errand.getRestore().getOnlyCheck()
                    ? table.jobs()
                    : restores.order(JobOrder.newBuilder().setDuring(contents.timestamp()));
            if (jobs.stream().noneMatch(job -> isRunning(job) && Restorations.isSame(job.getRestore(), plan))) {
                KeysInDoubt doubt = new KeysInDoubt(plan, jobs);
                if (doubt.mayHaveAny()) {
                    BackupKeys.read(chain, Restorations.ranges(plan), Archive::at, tally, doubt::refuse);
                }
            }
        }
    }

    private ClusterJob begin(long firstJob) throws IOException {
        ClusterJob last = restores.newest().orElse(null);
        if (last != null && last.getCommand() == errand.getId()) {
            // This node has taken over from another, and must not begin again what was abandoned meanwhile.
            return last;
        } else if (errand.getRestore().getRangesCount() == 0 && !isRunning(last) && hasKeys(store)) {
            last = restores.newest().orElse(null);
            if (last != null && isRepeatOf(last)) {
                return last;
            } else if (!isRunning(last)) {
                throw new IllegalArgumentException(Restorations.occupied(plan));
            }
        }
        if (Restorations.isWhole(plan) && !isRunning(last)) {
            requireCompression();
            store.admin().copying().revoke(point.revoked(tally));
        }
        return restores.submit(
                ClusterJob.newBuilder()
                        .setCommand(errand.getId())
                        .setAttended(attended)
                        .setRestore(plan)
                        .build(),
                firstJob);
    }

    /** No restore may cut off this cluster's own programs. */
    private void requireCompression() {
        if (contents.zstd() && !usesZstd()) {
            throw new IllegalArgumentException("nothing was loaded, since " + errand.getUrl() + " uses zstd and this"
                    + " cluster does not. Once no program of 0.6.0 is left, run " + USE_ZSTD);
        }
    }

    private boolean usesZstd() {
        return store.admin().configuration().compression() == Compression.ZSTD;
    }

    private static boolean isRunning(@Nullable ClusterJob job) {
        return job != null && job.getState() == State.RUNNING;
    }

    /** The buckets look for themselves too. Asking first spares a cluster that is in use from being closed for that. */
    private static boolean hasKeys(Store store) {
        try (Snapshot now = store.snapshot();
                Stream<Entry> entries = now.scan(Scan.all().allTables())) {
            return entries.findAny().isPresent();
        } catch (UnavailableException e) {
            if (isRunning(store.admin().restores().newest().orElse(null))) {
                return false;
            }
            throw e;
        }
    }

    /** Whoever has heard of the end, and has written since, wants the backup's keys back, and won't get them so. */
    private boolean isRepeatOf(ClusterJob job) {
        return job.getState() == State.DONE
                && Restorations.isSame(job.getRestore(), plan)
                && (!job.getReported()
                        || !restores.isWrittenSince(job.getRestore().getTimestamp()));
    }

    private ClusterJob follow(ClusterJob joined) {
        return restores.await(joined, job -> {
            show(job.getProgress());
            if (job.getTries() >= joined.getTries() + TRIES && !job.getTrouble().isEmpty()) {
                throw new UnavailableException(job.getTrouble());
            } else if (isMine(job)) {
                new Carrier(restores, job, new RestoreWork(crew), this::show).run();
            }
        });
    }

    private boolean isMine(ClusterJob job) {
        return attended
                && job.getAttended()
                && job.getRestore().getPhase() == RestorePlan.Phase.LOADING
                && job.getRestore().getUrl().equals(errand.getUrl());
    }

    private void show(JobProgress progress) {
        tally.update(state -> state.setKeys(progress.getKeys())
                .setBytes(progress.getBytes())
                .setPartsDone(progress.getPartsDone())
                .setParts(progress.getParts())
                .setChecking(progress.getChecking()));
    }
}
