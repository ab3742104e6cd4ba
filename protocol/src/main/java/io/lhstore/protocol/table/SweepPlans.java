package io.lhstore.protocol.table;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.KeyKind;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Notices;
import io.lhstore.protocol.RecipeKeys;
import io.lhstore.protocol.RowCounts;
import io.lhstore.protocol.TableIds;
import io.lhstore.protocol.Timestamps;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.ClusterJobOrBuilder;
import io.lhstore.protocol.wire.SweepPlan;
import io.lhstore.protocol.wire.SweepTask;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** What nodes and commands alike read from the record of a sweep. */
public final class SweepPlans {
    /** Every delta of the table carries the prefixes. */
    private static final int PREFIX_BYTES = 1024;

    private static final long SHORTEST_AGE_MILLIS = 1000;
    private static final long LONGEST_AGE_MILLIS = Duration.ofDays(36_525).toMillis();

    private SweepPlans() {}

    public static boolean isRunning(ClusterJobOrBuilder job) {
        return job.hasSweep() && job.getState() == ClusterJob.State.RUNNING;
    }

    public static boolean isRule(SweepTask task) {
        return task.getAction() == SweepTask.Action.EXPIRE && !task.getDryRun();
    }

    /** Whether it takes keys for their age: a rule, its dry run, or the deletion that repeats it and keeps its name. */
    public static boolean expires(SweepTask task) {
        return task.getAction() == SweepTask.Action.EXPIRE
                || (task.getAction() == SweepTask.Action.DELETE
                        && !task.getName().isEmpty());
    }

    /** The task as it applies to a key that is known to be no recipe's, whatever its name. */
    public static SweepTask forLookalikes(SweepTask task) {
        return task.toBuilder()
                .setWithRecipes(true)
                .clearSpared()
                .addAllSpared(task.getSparedList().stream()
                        .map(SweepPlans::forLookalikes)
                        .toList())
                .build();
    }

    /** Whether it undoes others' writes, so that it counts as begun when it was ordered. */
    public static boolean countsFromOrder(SweepTask task) {
        return task.getAction() == SweepTask.Action.DELETE || task.getAction() == SweepTask.Action.REWIND;
    }

    /** Whether only one of the two may run at a time. */
    public static boolean areRivals(SweepTask one, SweepTask other) {
        return one.equals(other)
                || (isRule(one) && isRule(other) && one.getName().equals(other.getName()));
    }

    /** Whether a sweep that runs does that task, and is not stopping. */
    public static boolean goesOnWith(SweepPlan running, SweepTask task) {
        return running.getTask().equals(task) && running.getStage() != SweepPlan.Stage.STOPPING;
    }

    /** Nothing of it has committed above this so far. */
    public static long end(SweepPlan plan) {
        return plan.getEnded() != 0 ? plan.getEnded() : plan.getLease();
    }

    /** Whether it had begun before that snapshot, and may have committed more since. */
    public static boolean wasUnderWay(SweepPlan plan, long snapshot) {
        return plan.getTimestamp() != 0 && plan.getTimestamp() < snapshot && snapshot < end(plan);
    }

    /** Whether it is a rule that may have taken keys after that snapshot. */
    public static boolean isRuleSince(SweepPlan plan, long snapshot) {
        return isRule(plan.getTask()) && snapshot < end(plan);
    }

    /** Whether the pass is for a key that was last written then. */
    public static boolean covers(SweepPlan plan, long commit) {
        return commit < plan.getWrittenBefore() || plan.getRefillsList().contains(commit);
    }

    /** Above every commit that it {@link #covers}. */
    public static long bound(SweepPlan plan) {
        return plan.getRefillsList().stream()
                .mapToLong(refill -> refill + 1)
                .reduce(plan.getWrittenBefore(), Math::max);
    }

    /** Whether the task may change that key. */
    public static boolean takes(SweepTask task, ByteString key) {
        return Keys.rowStartsWith(key, task.getTable().getId(), task.getRowPrefix())
                && Keys.columnStartsWith(key, task.getColumnPrefix())
                && (task.getAction() == SweepTask.Action.REWIND || !RowCounts.includes(key))
                && !leavesToRecipe(task, key)
                && KeyKind.of(key) == KeyKind.USER
                && (!isPartial(task)
                        || Long.compareUnsigned(Keys.position(key), task.getBelow()) < 0
                        || SweptSpans.include(task.getWithinList(), key))
                && (task.getSparedCount() == 0
                        || task.getSparedList().stream().noneMatch(rewind -> takes(rewind, key)));
    }

    /** Whether a key that has the task's prefixes is left alone, since it is a recipe's that the task does not ask for. */
    public static boolean leavesToRecipe(SweepTask task, ByteString key) {
        return !task.getWithRecipes() && RecipeKeys.isUnnamedBy(task.getRowPrefix(), key);
    }

    /** Whether the rewind is sure to take every key that the other task does. */
    public static boolean takesAllOf(SweepTask rewind, SweepTask other) {
        return other.getTable().getId() == rewind.getTable().getId()
                && other.getRowPrefix().startsWith(rewind.getRowPrefix())
                && other.getColumnPrefix().startsWith(rewind.getColumnPrefix())
                && (rewind.getWithRecipes()
                        || rewind.hasTable()
                        || (!other.getWithRecipes()
                                && (other.getRowPrefix().equals(rewind.getRowPrefix())
                                        || !RecipeKeys.mayBeNamedBy(other.getRowPrefix()))));
    }

    /** Whether it repeats what a stopped deletion had done. */
    public static boolean isPartial(SweepTask task) {
        return task.getBelow() != 0 || task.getWithinCount() > 0;
    }

    /** Whether some key has the prefixes of both. */
    public static boolean overlap(SweepTask one, SweepTask other) {
        return one.getTable().getId() == other.getTable().getId()
                && overlap(one.getRowPrefix(), other.getRowPrefix())
                && overlap(one.getColumnPrefix(), other.getColumnPrefix());
    }

    private static boolean overlap(ByteString prefix, ByteString other) {
        return prefix.startsWith(other) || other.startsWith(prefix);
    }

    /** What is wrong with the task, or null. */
    public static @Nullable String problem(SweepTask task) {
        int prefixBytes =
                Math.max(task.getRowPrefix().size(), task.getColumnPrefix().size());
        if (prefixBytes > PREFIX_BYTES) {
            return "a sweep's prefix has at most " + PREFIX_BYTES + " bytes";
        } else if (prefixBytes == 0
                && task.getTable().getId() == TableIds.DEFAULT
                && task.getAction() != SweepTask.Action.BACKFILL) {
            return "this needs a row prefix or a column prefix that is not empty";
        }
        String badName = Notices.isName(task.getName())
                ? null
                : "a name is 1 to " + Notices.LONGEST_NAME + " ASCII letters, digits or signs";
        return switch (task.getAction()) {
            case DELETE -> null;
            case REWIND -> Timestamps.isValid(task.getTo()) ? null : task.getTo() + " is not a timestamp";
            case EXPIRE ->
                task.getAfterMillis() >= SHORTEST_AGE_MILLIS && task.getAfterMillis() <= LONGEST_AGE_MILLIS
                        ? badName
                        : "keys expire after a second to a hundred years";
            case BACKFILL -> badName;
            case NONE, UNRECOGNIZED -> "this node does not know that kind of sweep";
        };
    }
}
