package io.lhstore.backup;

import io.lhstore.backup.archive.Archive;
import io.lhstore.backup.format.Borrower;
import io.lhstore.backup.format.Chain;
import io.lhstore.backup.format.Contents;
import io.lhstore.backup.format.DamagedBackupException;
import io.lhstore.backup.format.Plan;
import io.lhstore.backup.format.Tally;
import io.lhstore.backup.points.Catalog;
import io.lhstore.backup.points.MergePolicy;
import io.lhstore.backup.points.PointArchive;
import io.lhstore.client.Cursor;
import io.lhstore.client.RefusedException;
import io.lhstore.client.Store;
import io.lhstore.client.admin.Copying;
import io.lhstore.client.feed.FeedHealth;
import io.lhstore.client.feed.Feeds;
import io.lhstore.protocol.Timestamps;
import io.lhstore.protocol.table.ContinuousPlans;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.table.RecoveryPlans;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.Errand;
import io.lhstore.protocol.wire.ErrandState;
import io.lhstore.protocol.wire.JobOrder;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Adds restore points. A feed keeps the changes since the newest one: it is acknowledged only once the catalog has a point,
 * so a feed that is ahead of the catalog, has ended or is missing calls for a full copy.
 */
final class PointTaker {
    /** A point that keeps failing is begun again after so many tries, since its snapshot holds up clean-up. */
    private static final int TRIES_OF_A_POINT = 32;

    /** A point borrows notifications only from this share of the time that points are kept, since their links stay for it. */
    private static final int LENDING_SHARE = 4;

    /** A quarter of what a file can borrow, since ranges differ by two, and a backlog may double before it is divided anew. */
    private static final int NOTICES_PER_FILE = Borrower.MOST_NOTICES / 4;

    private final Store store;
    private final Feeds feeds;
    private final PointArchive archive;
    private final Crew crew;
    private final ClusterJob job;
    private final String feed;
    private final Tally tally;
    private volatile boolean copyingAll;
    private volatile boolean distrustsChain;
    private boolean hasResumed;

    PointTaker(Store store, PointArchive archive, Crew crew, ClusterJob job, Tally tally) {
        this.store = store;
        this.archive = archive;
        this.crew = crew;
        this.job = job;
        this.tally = tally;
        feeds = store.admin().feeds();
        feed = ContinuousPlans.feed(job);
    }

    boolean isCopyingAll() {
        return copyingAll;
    }

    /** Whether an earlier try had begun the last point, which may therefore be old already. */
    boolean hasResumed() {
        return hasResumed;
    }

    /** Makes the next point a full copy. */
    void copyAnew() {
        distrustsChain = true;
    }

    /** Gives up what earlier tries have left unfinished, but for a point that can go on. */
    void takeOver(Catalog catalog, long nowMillis) throws IOException {
        boolean resumes = position().isPresent() && (job.getTries() + 1) % TRIES_OF_A_POINT != 0;
        for (Catalog.Draft draft : catalog.drafts()) {
            if (!draft.resumable() || !resumes) {
                giveUp(draft, nowMillis);
            }
        }
    }

    private void giveUp(Catalog.Draft draft, long nowMillis) throws IOException {
        if (draft.resumable()) {
            store.admin().holds().release(BackupHolds.snapshotName(draft.id()));
        }
        archive.change(catalog -> catalog.giveUp(draft.id(), nowMillis));
    }

    Catalog take(Layout layout) throws IOException {
        if (distrustsChain) {
            // Without its feed, a later carrier can't go on with the chain either.
            feeds.drop(feed);
            distrustsChain = false;
        }
        // In this order, so that another director's point can't make the feed seem ahead.
        Optional<Long> position = position();
        Catalog catalog = archive.readOwn(layout.parameters().getCluster());
        Catalog.Link last = catalog.newest().orElse(null);
        boolean follows = position.isPresent() ? last != null && position.get() <= last.timestamp() : createFeed(last);
        Chain parent = follows && last != null ? openIfSound(last) : null;
        if (parent != null && parent.newest().generation() != RecoveryPlans.id(layout.recovery())) {
            parent = null;
        }
        boolean full = parent == null;
        Catalog.Draft draft = catalog.drafts().stream()
                .filter(Catalog.Draft::resumable)
                .findFirst()
                .orElseGet(() -> new Catalog.Draft(ThreadLocalRandom.current().nextLong(), true));
        hasResumed = catalog.drafts().contains(draft);
        if (!hasResumed) {
            archive.change(now -> now.begin(draft));
        }
        Archive folder = archive.folder(draft.id());
        folder.create();
        Errand errand = Errand.newBuilder()
                .setId(draft.id())
                .setUrl(folder.url())
                .setOthersMayTake(last != null)
                .build();
        BackupJob backup = new BackupJob(store, folder, crew, errand, tally);
        if (parent != null && last != null) {
            long noticesFrom = noticesFrom(parent.newest(), layout);
            int parts = parts(last, layout);
            backup.follow(parent, partsForBacklog(parts, parent.newest(), noticesFrom, layout), noticesFrom);
        }
        tally.update(ErrandState.Builder::clear);
        copyingAll = full;
        try {
            backup.run();
            if (full) {
                distrustsChain = false;
            }
        } catch (RuntimeException e) {
            if (Errands.isRefusal(e)
                    || (e instanceof CancellationException && position().isEmpty())) {
                giveUp(draft, layout.writtenMillis());
            }
            if (hasResumed && Errands.isRefusal(e)) {
                // Its snapshot is gone, or it follows another point than the newest.
                return take(layout);
            }
            throw e;
        } finally {
            copyingAll = false;
        }
        return publish(folder, errand, layout);
    }

    private @Nullable Chain openIfSound(Catalog.Link link) throws IOException {
        try {
            return archive.open(List.of(link));
        } catch (DamagedBackupException | NoSuchFileException e) {
            return null;
        }
    }

    private Catalog publish(Archive folder, Errand errand, Layout layout) throws IOException {
        Contents sealed = Contents.read(folder);
        if (sealed.keys() > 0 && tally.state().getBytes() == 0) {
            // An earlier director sealed it, and only the files tell its size.
            BackupCheck.run(new Chain(List.of(new Chain.Link(folder.url(), sealed))), crew, errand, tally);
        }
        Catalog.Link link = new Catalog.Link(
                sealed.backup(),
                sealed.since(),
                sealed.timestamp(),
                sealed.millis(),
                0,
                sealed.keys(),
                tally.state().getBytes(),
                sealed.noticesFrom());
        Catalog catalog = archive.change(now -> now.add(link, layout.writtenMillis()));
        if (!catalog.links().contains(link)) {
            throw new IOException("a new point does not follow the newest one in the catalog");
        }
        store.feed(feed).skipTo(cursor(sealed));
        return catalog;
    }

    private Optional<Long> position() {
        return own().filter(one -> one.ended().isEmpty()).map(FeedHealth::keptFrom);
    }

    private Optional<FeedHealth> own() {
        return feeds.list().stream().filter(one -> one.name().equals(feed)).findFirst();
    }

    /** Returns whether it begins at that point, as it may if an earlier job has only just been stopped. */
    private boolean createFeed(Catalog.@Nullable Link last) throws IOException {
        // A job's end drops its feed, a moment before its carrier hears of that.
        if (store.admin().restores().order(job, JobOrder.newBuilder()).getState() != ClusterJob.State.RUNNING) {
            throw new CancellationException();
        }
        if (own().filter(one -> !one.ended().isEmpty()).isPresent()) {
            feeds.drop(feed);
        }
        if (last != null && last.timestamp() < job.getContinuous().getBegan()) {
            try {
                feeds.create(feed, cursor(archive.open(List.of(last)).newest()), Feeds.DEFAULT_LIMIT);
                return true;
            } catch (RefusedException | IllegalArgumentException | NoSuchFileException e) {
                // The changes since then are gone, or the point is.
            }
        }
        feeds.create(feed);
        return false;
    }

    private static Cursor cursor(Contents point) {
        return new Cursor(point.timestamp(), point.generation() != 0 ? point.generation() : point.cluster());
    }

    /**
     * See {@link Plan#noticesFrom}. It is never below what the catalog keeps for the last point. A full copy lends nothing,
     * since its notifications come after all keys. Until the cluster uses zstd, programs of 0.6.0 may read its points.
     */
    private long noticesFrom(Contents last, Layout layout) {
        if (last.since() == 0
                || last.notices() < Borrower.LEAST_NOTICES
                || !layout.parameters().getZstd()) {
            return 0;
        }
        return Math.max(
                last.noticesFrom() != 0 ? last.noticesFrom() : last.timestamp(),
                last.timestamp() - Timestamps.ofMillis(job.getContinuous().getKeepMillis() / LENDING_SHARE));
    }

    /** A file borrows only from files of its own range, so their number stays until it is far off. */
    private static int partsForBacklog(int forChanges, Contents last, long noticesFrom, Layout layout) {
        int wanted = Math.clamp(last.notices() / NOTICES_PER_FILE, forChanges, layout.buckets());
        int had = last.parts().size();
        return noticesFrom != 0 && wanted < 2 * had && had <= 4 * wanted ? had : wanted;
    }

    /** At least one for each process, and more if changes have kept coming at the last point's rate. */
    private int parts(Catalog.Link last, Layout layout) {
        double share = (double) (store.timestamp() - last.timestamp()) / (last.timestamp() - last.since());
        long processes = Copying.workers(layout).stream()
                .filter(address -> !address.contains("/"))
                .count();
        return last.since() == 0
                ? layout.buckets()
                : Math.clamp(
                        processes,
                        MergePolicy.files((long) (share * last.bytes()), layout.buckets()),
                        layout.buckets());
    }
}
