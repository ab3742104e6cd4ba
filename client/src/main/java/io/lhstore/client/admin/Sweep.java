package io.lhstore.client.admin;

import com.google.protobuf.ByteString;
import io.lhstore.client.Table;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.table.SweepPlans;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.SweepPlan;
import io.lhstore.protocol.wire.SweepTask;
import io.lhstore.protocol.wire.SweepTask.Action;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * How one of the cluster's {@link Sweeps} stands.
 *
 * @param task what it does, in the words of its command
 * @param timestamp when it began, or a rule's last pass did; 0 until then. It touches no key that was written since.
 * @param percent of the hash space that is done
 * @param keys that it has acted on, or in a dry run would. Until its end, this lags.
 * @param failure why it has failed, or empty
 * @param undercounted it may have acted on more keys, as in a bucket that was lost, or had no quorum at a stop
 * @param recipesLeft up to 8 indexes, queues and combiners whose keys it has left alone although they match, each as the
 *     start of its rows. See {@link Task#withRecipes}.
 */
public record Sweep(
        long id,
        String task,
        State state,
        long timestamp,
        int percent,
        long keys,
        String failure,
        boolean undercounted,
        List<String> recipesLeft) {
    public Sweep(long id, String task, State state, long timestamp, int percent, long keys, String failure) {
        this(id, task, state, timestamp, percent, keys, failure, false, List.of());
    }

    /** Where a sweep is in its life. */
    public enum State {
        RUNNING,
        /** An expiry rule between two passes. */
        WAITING,
        STOPPING,
        DONE,
        STOPPED,
        FAILED,
        /** An expiry rule that deletes nothing until it is {@linkplain Sweeps#resumeExpiryRule resumed}. */
        PAUSED
    }

    /** What a sweep is to do. In the default table it needs one of the two prefixes, and an empty one is refused. */
    public static final class Task {
        final SweepTask wire;

        Task(SweepTask.Builder wire) {
            this.wire = wire.build();
        }

        /** Deletes the keys. */
        public static Task delete() {
            return new Task(SweepTask.newBuilder().setAction(Action.DELETE));
        }

        /** Puts the keys back as the snapshot at that timestamp has them, which must still be readable. */
        public static Task rewind(long timestamp) {
            return new Task(SweepTask.newBuilder().setAction(Action.REWIND).setTo(timestamp));
        }

        /** A rule that goes on deleting the keys that were last written longer ago. It replaces any of that name. */
        public static Task expire(String name, Duration after) {
            return new Task(SweepTask.newBuilder()
                    .setAction(Action.EXPIRE)
                    .setName(name)
                    .setAfterMillis(TimeUnit.MILLISECONDS.convert(after)));
        }

        /** Notifies the observer of each key of its columns. It needs no prefix, unless only triggers notify it. */
        public static Task backfill(String observer) {
            return new Task(SweepTask.newBuilder().setAction(Action.BACKFILL).setName(observer));
        }

        /** Acts on that table in place of the default one. A backfill takes its observer's. */
        public Task table(Table table) {
            return new Task(table.wire()
                    .map(wire.toBuilder()::setTable)
                    .orElse(wire.toBuilder().clearTable()));
        }

        public Task rowPrefix(byte[] prefix) {
            return new Task(wire.toBuilder().setRowPrefix(checked(prefix)));
        }

        public Task rowPrefix(String prefix) {
            return rowPrefix(Keys.utf8(prefix));
        }

        public Task columnPrefix(byte[] prefix) {
            return new Task(wire.toBuilder().setColumnPrefix(checked(prefix)));
        }

        public Task columnPrefix(String prefix) {
            return columnPrefix(Keys.utf8(prefix));
        }

        private static ByteString checked(byte[] prefix) {
            if (prefix.length == 0) {
                throw new IllegalArgumentException("an empty prefix matches everything: leave it out for that");
            }
            return ByteString.copyFrom(prefix);
        }

        /**
         * Also acts on the keys of indexes, queues and combiners. Otherwise it does so only if its row prefix names them, by
         * beginning with {@code NAME#} or {@code combiner:}.
         */
        public Task withRecipes() {
            return new Task(wire.toBuilder().setWithRecipes(true));
        }

        /** Only counts the keys, once. */
        public Task dryRun() {
            return new Task(wire.toBuilder().setDryRun(true));
        }

        /** The command that starts it, as a shell takes it. None starts the repetition of a rule's passes. */
        @Override
        public String toString() {
            if (wire.getDropsTable()) {
                return "table drop " + wire.getTable().getName();
            }
            String name = wire.getName().matches("[\\w.:/-]*") ? wire.getName() : quoted(wire.getNameBytes());
            String command = switch (wire.getAction()) {
                case DELETE ->
                    SweepPlans.isPartial(wire)
                            ? "(what a stopped delete is known to have taken)"
                            : name.isEmpty() ? "delete" : "(what the rule " + name + " had expired)";
                case REWIND -> "rewind --to " + wire.getTo();
                case EXPIRE -> "expire set " + name + " --after " + format(Duration.ofMillis(wire.getAfterMillis()));
                case BACKFILL -> "observers backfill " + name;
                case NONE, UNRECOGNIZED -> "unknown";
            };
            return command
                    + (wire.hasTable() ? " --table " + wire.getTable().getName() : "")
                    + option("row", wire.getRowPrefix())
                    + option("column", wire.getColumnPrefix())
                    + (wire.getWithRecipes() ? " --with-recipes" : "")
                    + (wire.getDryRun() ? " --dry-run" : "");
        }

        private static String option(String part, ByteString prefix) {
            return prefix.isEmpty() ? "" : " --" + part + "-prefix " + quoted(prefix);
        }

        private static String quoted(ByteString word) {
            if (!word.isValidUtf8() || word.toStringUtf8().indexOf('\0') >= 0) {
                // No argument can carry these, and a shell would cut them short. It refuses this text instead.
                return "(bytes " + HexFormat.of().formatHex(word.toByteArray()) + ", which only Java can give)";
            } else if (word.toStringUtf8().matches("[^\\p{C}$`\"\\\\!]*")) {
                return '"' + word.toStringUtf8() + '"';
            }
            return "$'" + HexFormat.of().withPrefix("\\x").formatHex(word.toByteArray()) + "'";
        }
    }

    /** As {@code --after} takes it, in the largest unit that it is a whole number of. */
    public static String format(Duration time) {
        long[] units = {86_400_000, 3_600_000, 60_000, 1000};
        for (int i = 0; i < units.length; i++) {
            if (time.toMillis() % units[i] == 0) {
                return time.toMillis() / units[i] + "dhms".substring(i, i + 1);
            }
        }
        return time.toMillis() + "ms";
    }

    static Sweep of(ClusterJob job) {
        SweepPlan plan = job.getSweep();
        State state = switch (job.getState()) {
            case DONE -> State.DONE;
            case ABANDONED -> State.STOPPED;
            case FAILED, UNRECOGNIZED -> State.FAILED;
            case RUNNING ->
                switch (plan.getStage()) {
                    case STARTING, SWEEPING -> State.RUNNING;
                    case RESTING -> State.WAITING;
                    case STOPPING, UNRECOGNIZED -> plan.getPaused() ? State.PAUSED : State.STOPPING;
                };
        };
        return new Sweep(
                job.getId(),
                new Task(plan.getTask().toBuilder()).toString(),
                state,
                plan.getTimestamp(),
                plan.getPosition() == -1 ? 100 : (int) (((plan.getPosition() >>> 32) * 100) >>> 32),
                job.getProgress().getKeys(),
                job.getFailure(),
                plan.getUndercounted(),
                plan.getRecipesLeftList().stream()
                        .filter(recipe -> !recipe.isEmpty())
                        .map(ByteString::toStringUtf8)
                        .toList());
    }
}
