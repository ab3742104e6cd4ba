package io.lhstore.backup;

import com.google.protobuf.ByteString;
import io.lhstore.backup.archive.Archive;
import io.lhstore.backup.format.Chain;
import io.lhstore.backup.format.Contents;
import io.lhstore.backup.format.Tally;
import io.lhstore.backup.points.PointArchive;
import io.lhstore.backup.points.Reading;
import io.lhstore.client.Entry;
import io.lhstore.client.RefusedException;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import io.lhstore.client.UnavailableException;
import io.lhstore.client.admin.Copying;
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
import io.lhstore.protocol.wire.ObserverDefinition;
import io.lhstore.protocol.wire.RestorePlan;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A command's side of a restore: it has the cluster record the job, or joins it, and waits for its end. */
final class RestoreErrand {
    /** After so many failed tries the command gives up. The cluster does not. */
    private static final int TRIES = 3;

    private final Store store;
    private final Restores restores;
    private final Crew crew;
    private final boolean attended;
    private final Errand errand;
    private final Tally tally;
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
        chain = point.chain();
        contents = chain.newest();
        plan = plan(point.identity());
    }

    static void run(Store store, Archive archive, Crew crew, Errand errand, Tally tally) throws IOException {
        try (Reading point = new Reading(archive, timeOf(errand, archive, store), tally)) {
            try {
                if (errand.getRestore().getOnlyCheck() && errand.getRestore().getRangesCount() == 0) {
                    BackupCheck.run(point.chain(), crew, errand, tally);
                } else {
                    new RestoreErrand(store, point, crew, errand, tally).run();
                }
            } catch (IllegalArgumentException | RefusedException e) {
                point.release();
                throw e;
            }
            point.release();
        }
    }

    /** A continuous backup may have newer points by now than the restore that this errand is to join. */
    private static long timeOf(Errand errand, Archive archive, Store store) throws IOException {
        long to = errand.getRestore().getTo();
        long asked = to == 0 ? Reading.NEWEST : to;
        if (errand.getRestore().getOnlyCheck() || !new PointArchive(archive).exists()) {
            return asked;
        }
        return store.admin()
                .restores()
                .newest()
                .filter(job -> job.getCommand() == errand.getId()
                        || (to == 0
                                && isUnreported(job, errand)
                                && job.getRestore().getUrl().equals(errand.getUrl())))
                .map(job -> job.getRestore().getBackupTimestamp())
                .orElse(asked);
    }

    private static boolean isUnreported(ClusterJob job, Errand errand) {
        return isRunning(job)
                || (job.getState() == State.DONE
                        && !job.getReported()
                        && errand.getRestore().getRangesCount() == 0);
    }

    private void run() throws IOException {
        store.admin().copying().layoutFor(errand);
        List<Range> ranges = Restorations.ranges(plan);
        if (!Restorations.isWhole(plan)) {
            requireOwn();
            requireDates(ranges);
        }
        List<KeyGap> gaps = chain.gapsIn(ranges, errand.getSkipUnavailable());
        tally.update(state -> state.setTimestamp(contents.timestamp()));
        if (errand.getRestore().getOnlyCheck()) {
            BackupCheck.run(chain, ranges, crew, errand, tally);
        } else {
            ClusterJob joined = begin();
            boolean repeated = joined.getState() == State.DONE && joined.getCommand() != errand.getId();
            ClusterJob end = follow(joined);
            Restores.requireDone(end);
            show(end.getProgress());
            tally.update(state -> state.setRound(end.getRound()).setRepeated(repeated));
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
        if (Restorations.isWhole(plan)) {
            for (Contents.Observer observer : contents.observers()) {
                ObserverDefinition.Builder definition =
                        plan.addObserversBuilder().setName(observer.name());
                if (observer.columnPrefix() != null) {
                    definition.setColumnPrefix(ByteString.fromHex(observer.columnPrefix()));
                }
            }
        }
        return plan.build();
    }

    /** The backup that a cluster was restored from is its own too. */
    private void requireOwn() {
        var layout = store.admin().copying().layout();
        boolean origin = layout.jobs().stream()
                .map(ClusterJob::getRestore)
                .anyMatch(restore -> restore.getPhase() == RestorePlan.Phase.OPENING
                        && restore.getBackup().equals(plan.getBackup()));
        long own = layout.parameters().getCluster();
        if (origin) {
            return;
        } else if (contents.cluster() == 0) {
            throw new IllegalArgumentException(errand.getUrl() + " does not say which cluster it is a backup of. Name a"
                    + " newer one. Or restore this one into a new cluster, and once you have checked it there, run"
                    + " `recover --open-empty` here and import the lost rows");
        } else if (contents.cluster() != own) {
            throw new IllegalArgumentException("%s is a backup of another cluster (%016x, and this one is %016x)"
                    .formatted(errand.getUrl(), contents.cluster(), own));
        }
    }

    /** A check needs no quorum, so it knows only the jobs that are still in the table. A refill that runs is only joined. */
    private void requireDates(List<Range> ranges) throws IOException {
        if (plan.getOwn() && !errand.getRestore().getAllowDeletedKeys()) {
            Copying copying = store.admin().copying();
            Layout table = copying.newestLayout();
            List<ClusterJob> jobs = errand.getRestore().getOnlyCheck()
                    ? table.jobs()
                    : restores.order(JobOrder.newBuilder().setDuring(contents.timestamp()));
            if (jobs.stream().noneMatch(job -> isRunning(job) && Restorations.isSame(job.getRestore(), plan))) {
                KeysInDoubt.refuse(chain, ranges, jobs, table.featureLevel(), tally);
            }
        }
    }

    private ClusterJob begin() {
        ClusterJob last = restores.newest().orElse(null);
        if (last != null && last.getCommand() == errand.getId()) {
            // This node has taken over from another, and must not begin again what was abandoned meanwhile.
            return last;
        } else if (Restorations.isWhole(plan) && !isRunning(last) && hasKeys()) {
            last = restores.newest().orElse(null);
            if (last != null && isRepeatOf(last)) {
                return last;
            } else if (!isRunning(last)) {
                throw new IllegalArgumentException(Restorations.occupied(plan));
            }
        }
        return restores.submit(
                ClusterJob.newBuilder()
                        .setCommand(errand.getId())
                        .setAttended(attended)
                        .setRestore(plan)
                        .build(),
                errand.getRestore().getFirstJob());
    }

    private static boolean isRunning(@Nullable ClusterJob job) {
        return job != null && job.getState() == State.RUNNING;
    }

    /** The buckets look for themselves too. Asking first spares a cluster that is in use from being closed for that. */
    private boolean hasKeys() {
        try (Snapshot now = store.snapshot();
                Stream<Entry> entries = now.scan()) {
            return entries.findAny().isPresent();
        } catch (UnavailableException e) {
            if (isRunning(restores.newest().orElse(null))) {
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
