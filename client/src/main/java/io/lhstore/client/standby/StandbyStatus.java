package io.lhstore.client.standby;

import io.lhstore.client.Cursor;
import io.lhstore.client.feed.FeedHealth;
import io.lhstore.protocol.table.StandbyPlans;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.RestorePlan;
import io.lhstore.protocol.wire.StandbyPlan;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The state of a cluster that is a standby, or was one.
 *
 * @param state copying (it has no whole snapshot yet), following, stopped, promoting, promoted or abandoned
 * @param timestamp of the source's snapshot that it shows, or kept at its promotion. 0 if there is none
 * @param takenMillis the Unix time of that snapshot
 * @param lagMillis the age of that snapshot, or of the first copy while that is under way
 * @param trouble why it has stopped or is held up, or empty
 * @param sweeps those that were running at the source at that snapshot, and are not copied. Its expiry rules are, paused
 * @param backfills the observers whose backfills were unfinished at that snapshot. A promoted cluster finishes those
 * @param cursor that snapshot as the source's {@link Cursor}, from which it lists the changes that the standby lacks
 */
public record StandbyStatus(
        String state,
        String source,
        long timestamp,
        long takenMillis,
        long lagMillis,
        String trouble,
        List<String> sweeps,
        List<String> backfills,
        String cursor) {
    private static final long HEALTHY_LAG_MILLIS = 60_000;

    public static StandbyStatus of(ClusterJob job, long nowMillis) {
        StandbyPlan plan = job.getRestore().getStandby();
        String state = state(job);
        boolean running = job.getState() == ClusterJob.State.RUNNING;
        String settling = running && plan.getServing() ? "it is still taking back a part of a later snapshot" : "";
        long timestamp = state.equals("abandoned") ? 0 : StandbyPlans.whole(job);
        return new StandbyStatus(
                state,
                plan.getSource().getAddresses(),
                timestamp,
                timestamp == 0 ? 0 : StandbyPlans.millis(job),
                running && !plan.getServing() ? StandbyPlans.lagMillis(job, nowMillis) : 0,
                Stream.of(job.getFailure(), settling, plan.getStopped(), job.getTrouble())
                        .filter(text -> !text.isEmpty())
                        .findFirst()
                        .orElse(""),
                List.copyOf(plan.getWhole().getSweepsList()),
                plan.getWhole().getBackfillsList().stream()
                        .map(owed -> owed.getTask().getName())
                        .toList(),
                new Cursor(timestamp, plan.getGeneration()).toString());
    }

    private static String state(ClusterJob job) {
        StandbyPlan plan = job.getRestore().getStandby();
        if (job.getRestore().getPhase() == RestorePlan.Phase.UNDOING) {
            return "abandoned";
        } else if (plan.getPromoting()) {
            return job.getState() == ClusterJob.State.RUNNING && !plan.getServing() ? "promoting" : "promoted";
        }
        return !plan.getStopped().isEmpty() ? "stopped" : plan.hasWhole() ? "following" : "copying";
    }

    /** What keeps a standby from being healthy. */
    public Optional<String> problem() {
        if (state.equals("following")
                && lagMillis < HEALTHY_LAG_MILLIS
                && !trouble.startsWith(StandbyPlans.RECOVERED)) {
            return Optional.empty();
        }
        String advice = (timestamp == 0 ? " Run" : " Promote it as it is, or run")
                + " `lhstore standby abandon` and start it again.";
        return Optional.of("this standby is " + this + "." + (state.equals("stopped") ? advice : ""));
    }

    @Override
    public String toString() {
        String snapshot = timestamp == 0
                ? "no whole snapshot"
                : "snapshot " + (state.equals("promoted") ? cursor : Long.toString(timestamp)) + " ("
                        + Instant.ofEpochMilli(takenMillis) + ")";
        return state + ", with " + snapshot + " of " + source
                + (timestamp == 0 || state.equals("promoted") ? "" : ", " + FeedHealth.roughly(lagMillis) + " behind")
                + (trouble.isEmpty() ? "" : ": " + trouble);
    }
}
