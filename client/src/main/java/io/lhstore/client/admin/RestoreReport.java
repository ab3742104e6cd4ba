package io.lhstore.client.admin;

import io.lhstore.client.admin.survey.Survey;
import io.lhstore.client.standby.StandbyStatus;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.table.ExpiryRules;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.table.Restorations;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.JobProgress;
import io.lhstore.protocol.wire.RestorePlan;
import io.lhstore.protocol.wire.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What {@code status} says of an unfinished restore, and of ranges that await their data. */
final class RestoreReport {
    private static final int RANGES_NAMED = 4;

    private RestoreReport() {}

    static List<String> problems(Survey survey) {
        List<String> problems = new ArrayList<>();
        ClusterJob job = Restorations.running(survey.layout().jobs());
        List<Range> awaiting = Restores.awaiting(survey);
        if (job != null && job.getRestore().hasStandby() && !awaiting.isEmpty()) {
            problems.add(name(awaiting) + " lost the data, and no key there is served. " + standbyAdvice(job) + ".");
        } else if (job != null && job.getRestore().hasStandby()) {
            StandbyStatus.of(job, survey.nowMillis()).problem().ifPresent(problems::add);
        } else if (job != null) {
            problems.add(describe(job));
        } else if (!awaiting.isEmpty()) {
            problems.add(name(awaiting) + " lost the data, and no key there is served. Fill it with `lhstore recover"
                    + " --accept-loss --backup PLACE`, or give it up with `lhstore recover --open-empty`.");
        }
        Table.RestoreMark mark = survey.layout().restoreMark();
        if (mark == Table.RestoreMark.PRESENT) {
            problems.add("a restore of 0.2.0 is unfinished, so no key is served. Restore the backup into a new cluster."
                    + " Or have the keys that are here served as they are, with `lhstore restore --abandon`.");
        } else if (mark == Table.RestoreMark.UNREAD) {
            problems.add(
                    "the upgrade is ending: the cluster has yet to make sure that no restore was left unfinished.");
        }
        return problems;
    }

    static Stream<String> pausedRules(Layout table) {
        return ExpiryRules.pausedIn(table.jobs()).stream()
                .map(rule -> "the expiry rule " + rule.getName() + " is paused, so its keys stay beyond their time."
                        + " Run `lhstore expire resume` or `lhstore expire drop` for it.");
    }

    static String standbyAdvice(ClusterJob job) {
        String open = "run `lhstore recover --open-empty`, and import the lost keys";
        return job.getRestore().getStandby().getPromoting()
                ? "Wait for the promotion to end, " + open
                : (job.getRestore().getStandby().getStopped().isEmpty()
                                ? "This standby copies them again if its source is alive: see `lhstore standby status`."
                                : "If this standby's source is alive, run `lhstore standby abandon` and start it again.")
                        + " If not, promote it, " + open;
    }

    private static String describe(ClusterJob job) {
        JobProgress progress = job.getProgress();
        String stage = switch (job.getRestore().getPhase()) {
            case CLOSING -> "closing the buckets";
            case LOADING ->
                String.format(
                        Locale.ROOT,
                        "%,d of %,d files are %s",
                        progress.getPartsDone(),
                        progress.getParts(),
                        progress.getChecking() ? "checked" : "loaded");
            case OPENING -> "opening the buckets";
            case UNDOING, UNRECOGNIZED -> "removing what it has loaded";
        };
        return String.format(
                Locale.ROOT,
                "job %d, %s, is unfinished: %s. %s served until it ends.%s%s%s",
                job.getId(),
                Restorations.describe(job.getRestore()),
                stage,
                Restorations.isWhole(job.getRestore()) ? "No key is" : "No key of those buckets is",
                job.getAttended() ? " It goes on only while its command runs." : "",
                job.getTrouble().isEmpty() ? "" : " Its last try failed: " + job.getTrouble() + ".",
                job.getRestore().getPhase() == RestorePlan.Phase.OPENING
                        ? ""
                        : " `lhstore restore --abandon` gives it up.");
    }

    private static String name(List<Range> ranges) {
        String named = ranges.stream()
                .limit(RANGES_NAMED)
                .map(range -> "%016x-%016x".formatted(range.first(), range.last()))
                .collect(Collectors.joining(", "));
        return (ranges.size() == 1 ? "the hash range " + named + " has" : "the hash ranges " + named)
                + (ranges.size() > RANGES_NAMED ? " and " + (ranges.size() - RANGES_NAMED) + " more" : "")
                + (ranges.size() == 1 ? "" : " have");
    }
}
