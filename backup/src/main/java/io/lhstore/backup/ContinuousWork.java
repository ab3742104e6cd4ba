package io.lhstore.backup;

import com.google.protobuf.ByteString;
import io.lhstore.backup.archive.Archive;
import io.lhstore.backup.format.Tally;
import io.lhstore.backup.points.Catalog;
import io.lhstore.backup.points.LinkMerge;
import io.lhstore.backup.points.MergePolicy;
import io.lhstore.backup.points.PointArchive;
import io.lhstore.backup.points.Pruner;
import io.lhstore.backup.points.Scrub;
import io.lhstore.client.Store;
import io.lhstore.protocol.table.ContinuousPlans;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.ContinuousPlan;
import io.lhstore.protocol.wire.Errand;
import io.lhstore.protocol.wire.ErrandState;
import io.lhstore.protocol.wire.JobProgress;
import io.lhstore.protocol.wire.PointsProgress;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The work of a continuous backup, which has no end. All that the next carrier needs is in the archive and the feed. */
final class ContinuousWork implements Carrier.Work {
    private static final long LOOK_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private final Store store;
    private final Crew crew;
    private final ThreadFactory threads;
    private final Map<String, Long> marksSeen;
    private volatile List<Chore> chores = List.of();
    private volatile @Nullable PointTaker taker;

    /** By most machines' clocks, so that one wrong clock drops no point. */
    private volatile long nowMillis;

    /** By the newest confirmed table, which may be ahead of the job that this was given. */
    private volatile long keepMillis = Long.MAX_VALUE;

    private volatile int buckets;
    private long shownVersion;
    private PointsProgress shown = PointsProgress.getDefaultInstance();

    ContinuousWork(Store store, Crew crew, ThreadFactory threads, Map<String, Long> marksSeen) {
        this.marksSeen = marksSeen;
        this.store = store;
        this.crew = crew;
        this.threads = threads;
    }

    @Override
    public void run(ClusterJob job, Tally tally) throws IOException {
        ContinuousPlan plan = job.getContinuous();
        tally.use(plan.getUrl());
        Archive place = Archive.at(plan.getUrl());
        PointArchive archive = new PointArchive(place);
        PointTaker points = new PointTaker(store, archive, crew, job, tally);
        Pruner pruner = new Pruner(archive, System::nanoTime, marksSeen);
        Chore pruning = new Chore("dropping old points", _ -> {
            show(pruner.prune(keepMillis, nowMillis));
            Optional<String> kept = place.keepsDeleted();
            if (kept.isPresent()) {
                throw new IOException(kept.get());
            }
        });
        taker = points;
        chores = List.of(
                pruning,
                new Chore("checking", new Scrub(archive, points::copyAnew)::pass),
                new Chore("merging", own -> merge(archive, MergePolicy::small, own)),
                new Chore("merging", own -> merge(archive, MergePolicy::large, own)));
        try {
            Catalog found = archive.readOwn(layout().parameters().getCluster());
            show(found);
            // Tries that keep failing must not fill the place with their drafts.
            pruning.start(threads);
            points.takeOver(found, nowMillis);
            while (true) {
                long due = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(plan.getEveryMillis());
                show(points.take(layout()));
                chores.forEach(chore -> chore.start(threads));
                due = points.hasResumed() ? System.nanoTime() : due;
                do {
                    LockSupport.parkNanos(Math.min(LOOK_NANOS, due - System.nanoTime()));
                    tally.add(0, 0);
                } while (due - System.nanoTime() > 0);
            }
        } finally {
            chores.forEach(Chore::abandon);
        }
    }

    private Layout layout() {
        Layout layout = store.admin().copying().confirmedLayout();
        keepMillis = ContinuousPlans.keepMillis(layout.jobs());
        nowMillis = layout.writtenMillis();
        buckets = layout.buckets();
        return layout;
    }

    private void merge(PointArchive archive, Function<Catalog, List<Catalog.Link>> policy, Tally tally)
            throws IOException {
        List<Catalog.Link> due = policy.apply(archive.read());
        while (!due.isEmpty()) {
            due = policy.apply(LinkMerge.run(
                    archive, due, buckets, (url, errands) -> dispatch(url, errands, tally), () -> nowMillis));
        }
    }

    /** No node is nearer to the archive than another, so any position will do. */
    private List<ErrandState> dispatch(String url, List<Supplier<Errand.Merge>> errands, Tally tally)
            throws IOException {
        List<Dispatcher.Part> parts = errands.stream()
                .map(errand -> new Dispatcher.Part(
                        ThreadLocalRandom.current().nextLong(),
                        () -> Errand.newBuilder().setMerge(errand.get())))
                .toList();
        return new Dispatcher(
                        crew,
                        Errand.newBuilder().setUrl(url).setOthersMayTake(true).build(),
                        tally,
                        parts)
                .gently(1).run(_ -> {}).stream().map(Dispatcher.Result::state).toList();
    }

    private synchronized void show(Catalog catalog) {
        List<Catalog.Link> points = catalog.points();
        if (catalog.version() > shownVersion && !points.isEmpty()) {
            shownVersion = catalog.version();
            shown = PointsProgress.newBuilder()
                    .setCount(points.size())
                    .setOldest(points.getFirst().timestamp())
                    .setOldestMillis(points.getFirst().millis())
                    .setNewest(points.getLast().timestamp())
                    .setNewestMillis(points.getLast().millis())
                    .build();
        }
    }

    /** Each change of it goes to every node, so only a full copy counts its parts. A new checkpoint ends the job's trouble. */
    @Override
    public synchronized JobProgress.Builder progress(ErrandState state) {
        String trouble = chores.stream()
                .map(Chore::trouble)
                .filter(text -> !text.isEmpty())
                .findFirst()
                .orElse("");
        JobProgress.Builder progress =
                JobProgress.newBuilder().setPoints(shown.toBuilder().setTrouble(trouble));
        if (shown.getNewest() != 0) {
            progress.setCheckpoint(ByteString.copyFromUtf8(Long.toString(shown.getNewest())));
        }
        PointTaker points = taker;
        return points != null && points.isCopyingAll()
                ? progress.setPartsDone(state.getPartsDone()).setParts(state.getParts())
                : progress;
    }
}
