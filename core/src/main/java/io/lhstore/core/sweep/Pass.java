package io.lhstore.core.sweep;

import com.google.protobuf.ByteString;
import io.lhstore.core.admission.BulkQueue;
import io.lhstore.core.admission.TimeShare;
import io.lhstore.core.bucket.Bucket;
import io.lhstore.core.io.KeyText;
import io.lhstore.core.io.Span;
import io.lhstore.core.replica.Replica;
import io.lhstore.core.replica.Replicas;
import io.lhstore.core.runtime.Context;
import io.lhstore.core.settings.Counter;
import io.lhstore.core.settings.Setting;
import io.lhstore.core.time.Period;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.RecipeKeys;
import io.lhstore.protocol.request.SweepStep;
import io.lhstore.protocol.table.SweepPlans;
import io.lhstore.protocol.table.SweptSpans;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.KeyGap;
import io.lhstore.protocol.wire.SweepPlan;
import io.lhstore.protocol.wire.SweepReport;
import io.lhstore.protocol.wire.SweepTask;
import io.lhstore.protocol.wire.SweptSpan;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One node's share in one pass: the buckets that it leads, lowest position first, one transaction at a time. All nodes
 * go in that order, so one position in the table is enough of a checkpoint.
 */
final class Pass {
    private static final int MOST_KEYS = 1024;

    /** The node's thread does nothing else while it locks them. */
    private static final int MOST_KEYS_WHILE_YIELDING = 64;

    /** A step that takes this long waits for a lock that nobody can decide. */
    private static final int HELD_UP_MILLIS = 10_000;

    private static final int PARTS_PER_REPORT = 1024;

    private final Context context;
    private final Replicas replicas;
    private final BulkQueue bulk;
    private final Consumer<SweepStep> coordinator;
    private final SweepReport.Builder report;
    private final TimeShare share = new TimeShare();
    private final Period search;
    private final long job;

    /** A lap comes on top of a rule's pass that is held up. It does what it can, and nobody counts on its being whole. */
    private final boolean isLap;

    /** By their first positions, none of which is below the plan's. They never overlap. */
    private final NavigableMap<Long, Part> parts = new TreeMap<>(Long::compareUnsigned);

    private SweepPlan plan;
    private @Nullable Pass lap;
    private @Nullable Part current;
    private int mostKeys = MOST_KEYS;
    private boolean stepping;
    private boolean ended;

    private long steppedAt;
    private long lapsedLease;

    Pass(Context context, Replicas replicas, BulkQueue bulk, Consumer<SweepStep> coordinator, ClusterJob job) {
        this(context, replicas, bulk, coordinator, job, false);
    }

    private Pass(
            Context context,
            Replicas replicas,
            BulkQueue bulk,
            Consumer<SweepStep> coordinator,
            ClusterJob job,
            boolean isLap) {
        this.job = job.getId();
        this.isLap = isLap;
        this.context = context;
        this.replicas = replicas;
        this.bulk = bulk;
        this.coordinator = coordinator;
        plan = job.getSweep();
        report = SweepReport.newBuilder()
                .setRound(job.getRound())
                .setTimestamp(plan.getTimestamp())
                .setCounter(context.random.nextLong());
        search = context.every(Setting.REPORT_MILLIS);
        current = next();
    }

    /** The control group takes only a part that begins where the pass stands, so one that straddles that is of no use. */
    void follow(SweepPlan newer) {
        plan = newer;
        ended = plan.getStage() == SweepPlan.Stage.STOPPING && plan.getCountAt() == 0;
        parts.headMap(plan.getPosition()).clear();
        Part awaited = parts.get(plan.getPosition());
        if (awaited != null && awaited.isDone()) {
            tellAgain();
        }
        if (lap != null) {
            lap.follow(lap.plan.toBuilder()
                    .setStage(plan.getStage())
                    .setLease(plan.getLease())
                    .build());
        }
    }

    void tellAgain() {
        parts.values().forEach(part -> part.told = false);
    }

    void end() {
        ended = true;
        if (lap != null) {
            lap.end();
        }
    }

    void tick(double percent) {
        share.tick(bulk.isYielding(), stepping, percent);
        passOverLeaderless();
        goRound();
        if (lap != null) {
            // The pass itself is waiting, so this takes no more than its share.
            lap.tick(percent);
        }
        if (current == null && search.isDue()) {
            current = next();
        }
        step();
    }

    /** The step may wait for as long as its bucket has no quorum. It is left to itself, as a former leader's would be. */
    private void passOverLeaderless() {
        Replica replica = stepping && current != null ? replicas.find(current.bucket) : null;
        if (replica != null && replica.isLeaderless()) {
            stepping = false;
            current = next();
        }
    }

    /** Each lap begins when the one before has done all that it can for now. */
    private void goRound() {
        Pass last = lap == null ? this : lap;
        boolean waits = last.current == null
                || (last.stepping && context.now() - last.steppedAt > HELD_UP_MILLIS && lap == null);
        if (!ended && waits && plan.getLapTimestamp() > last.plan.getTimestamp()) {
            SweepPlan.Builder again = SweepPlan.newBuilder()
                    .setTask(plan.getTask())
                    .setStage(plan.getStage())
                    .setLease(plan.getLease())
                    .setTimestamp(plan.getLapTimestamp())
                    .setWrittenBefore(plan.getLapWrittenBefore());
            lap = new Pass(
                    context,
                    replicas,
                    bulk,
                    coordinator,
                    ClusterJob.newBuilder().setSweep(again).build(),
                    true);
        }
    }

    /** Whether it has done all that it can for now, and no report has said so. */
    boolean hasFinishedUntold() {
        return current == null && parts.values().stream().anyMatch(part -> part.isDone() && !part.told);
    }

    SweepReport report() {
        report.clearParts();
        for (Part part : parts.values()) {
            if (part.isDone() && !part.told && report.getPartsCount() < PARTS_PER_REPORT) {
                part.told = true;
                report.addPartsBuilder().setFirst(part.first).setLast(part.last).setKeys(part.keys);
            }
        }
        report.clearSwept();
        if (isStoppedDeletion() && report.getFailure().isEmpty()) {
            report.addAllSwept(SweptSpans.union(parts.values().stream().map(Part::swept)));
        }
        return report.build();
    }

    /** The pass that counts for it goes over keys that it has spared. */
    private boolean isStoppedDeletion() {
        SweepTask task = plan.getTask();
        return plan.getStage() == SweepPlan.Stage.STOPPING
                && plan.getCountAt() == 0
                && task.getAction() == SweepTask.Action.DELETE
                && !task.getDryRun()
                && !task.getAgain();
    }

    private void step() {
        if (stepping || ended || plan.getLease() == lapsedLease || share.isUsedUp()) {
            return;
        }
        if (current != null && !isWanted(current)) {
            current = next();
        }
        if (current != null && (plan.getTallied() || report.getFailure().isEmpty())) {
            stepping = true;
            steppedAt = context.now();
            coordinator.accept(current);
        }
    }

    private boolean isWanted(Part part) {
        return !part.isDone()
                && context.now() >= part.restsUntil
                && part.equals(parts.get(part.first))
                && leads(replicas.find(part.bucket));
    }

    /** A bucket that awaits its data would only let a step wait. */
    private static boolean leads(@Nullable Replica replica) {
        return replica != null
                && replica.raft().leading() != null
                && !(replica.machine() instanceof Bucket bucket
                        && bucket.availability().isClosed());
    }

    /** The lowest that this node has yet to do, and may work on now. */
    private @Nullable Part next() {
        parts.values().removeIf(part -> !part.isDone() && !leads(replicas.find(part.bucket)));
        Part lowest = parts.values().stream().filter(this::isWanted).findFirst().orElse(null);
        for (Replica replica : replicas.all()) {
            if (replica.machine() instanceof Bucket bucket && leads(replica)) {
                Range gap = firstGap(bucket.range());
                if (gap != null && (lowest == null || Long.compareUnsigned(gap.first(), lowest.first) < 0)) {
                    lowest = new Part(replica.group(), gap);
                }
            }
        }
        if (lowest != null) {
            parts.put(lowest.first, lowest);
        }
        return lowest;
    }

    private @Nullable Range firstGap(Range bucket) {
        long first = Long.compareUnsigned(plan.getPosition(), bucket.first()) > 0 ? plan.getPosition() : bucket.first();
        for (Map.Entry<Long, Part> below; (below = parts.floorEntry(first)) != null; ) {
            long last = below.getValue().last;
            if (Long.compareUnsigned(last, first) < 0) {
                break;
            } else if (Long.compareUnsigned(last, bucket.last()) >= 0) {
                return null;
            }
            first = last + 1;
        }
        Long above = parts.higherKey(first);
        return bucket.contains(first)
                ? new Range(first, above != null && bucket.contains(above) ? above - 1 : bucket.last())
                : null;
    }

    private record Bookmark(ByteString cursor, long keys) {}

    /** As a rule, a whole bucket. */
    private final class Part implements SweepStep {
        final int bucket;
        final long first;
        final long last;

        /** Empty when it is done. */
        ByteString cursor;

        long keys;
        boolean told;
        long restsUntil;

        /**
         * Where a repeated deletion first passed over lost keys. They may yet be mended, and it hides them only until it
         * ends. So it does the rest, and then goes back to wait for them.
         */
        @Nullable
        Bookmark firstLoss;

        boolean wentBack;

        Part(int bucket, Range range) {
            this.bucket = bucket;
            first = range.first();
            last = range.last();
            cursor = Keys.startOf(first);
        }

        private void endStep() {
            stepping &= !equals(current);
        }

        boolean isDone() {
            return cursor.isEmpty();
        }

        SweptSpan swept() {
            return SweptSpans.of(first, isDone() && last != Range.ALL.last() ? Keys.startOf(last + 1) : cursor);
        }

        @Override
        public SweepPlan plan() {
            return plan;
        }

        @Override
        public long job() {
            return job;
        }

        @Override
        public int featureLevel() {
            return context.layout.featureLevel();
        }

        /** A recovery has ended all that started before it. */
        @Override
        public long after() {
            return Math.max(plan.getTimestamp(), context.layout.recovery().getTimestamp());
        }

        @Override
        public boolean skipsUndecided() {
            return isLap;
        }

        @Override
        public boolean skipsLost() {
            return !wentBack;
        }

        @Override
        public ByteString from() {
            return cursor;
        }

        @Override
        public long lastPosition() {
            return last;
        }

        @Override
        public int mostKeys() {
            return Math.min(mostKeys, bulk.isYielding() ? MOST_KEYS_WHILE_YIELDING : MOST_KEYS);
        }

        @Override
        public void succeeded(int more, long counted, @Nullable ByteString resume) {
            cursor = resume == null ? ByteString.EMPTY : resume;
            keys += counted;
            if (isDone() && firstLoss != null && !wentBack) {
                wentBack = true;
                cursor = firstLoss.cursor();
                keys = firstLoss.keys();
            }
            report.setKeys(report.getKeys() + more);
            context.counters.add(Counter.SWEPT_KEYS, plan.getTask().getDryRun() ? 0 : more);
            mostKeys = Math.min(2 * mostKeys, MOST_KEYS);
            endStep();
            step();
        }

        /** A smaller transaction meets fewer conflicts, and fits where locks are short of memory. */
        @Override
        public void failed() {
            context.count(Counter.SWEEP_RETRIES);
            mostKeys = Math.max(1, mostKeys() / 2);
            // It may have waited long for a lock, and so may each of the others that are unfinished. The rest get a
            // turn too.
            long unfinished =
                    parts.values().stream().filter(part -> !part.isDone()).count();
            long took = context.now() - steppedAt;
            restsUntil = context.now() + took * Math.max(0, unfinished - 1) + Math.clamp(took, 1, HELD_UP_MILLIS);
            endStep();
        }

        @Override
        public void lapsed(long lease) {
            lapsedLease = lease;
            endStep();
        }

        /** A rule goes on, and meets them again in its next pass. */
        @Override
        public void skipped(KeyGap lost) {
            Span span = Span.of(new Range(lost.getFirst(), lost.getLast()));
            if (plan.getTask().getAgain()) {
                firstLoss = firstLoss != null ? firstLoss : new Bookmark(cursor, keys);
            } else if (!lost.getKey().isEmpty()) {
                report.setFailure("it passed over the keys that were in doubt at its snapshot, such as "
                        + KeyText.of(Span.of(lost.getKey())));
            } else if (!SweepPlans.isRule(plan.getTask())) {
                report.setFailure("it passed over the keys of which no replica has a sound copy, such as some of "
                        + KeyText.of(span));
            }
        }

        @Override
        public void leftToRecipe(ByteString key) {
            ByteString recipe = RecipeKeys.recipeOf(key);
            if (context.layout.featureLevel() >= RecipeKeys.LEVEL
                    && report.getRecipesLeftCount() < RecipeKeys.MOST_NAMED
                    && !report.getRecipesLeftList().contains(recipe)) {
                report.addRecipesLeft(recipe);
            }
        }

        @Override
        public void doomed(String reason) {
            report.setFailure("the history that it needs is gone: " + reason);
            if (plan.getTallied()) {
                // The job fails only when the other buckets are done.
                cursor = ByteString.EMPTY;
            }
            endStep();
        }
    }
}
