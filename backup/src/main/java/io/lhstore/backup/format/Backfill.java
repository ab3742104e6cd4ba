package io.lhstore.backup.format;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.protobuf.ByteString;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.table.SweepPlans;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.Errand;
import io.lhstore.protocol.wire.SweepPlan;
import io.lhstore.protocol.wire.SweepTask;
import java.util.HexFormat;
import java.util.List;

/**
 * What a running backfill owes a snapshot. A restore brings no jobs, so the backup has those keys as notifications.
 *
 * @param rowPrefix in hexadecimal, as is the other prefix
 * @param position it had done all below this before the snapshot
 */
public record Backfill(
        String observer,
        String rowPrefix,
        String columnPrefix,
        long writtenBefore,
        long position,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean withRecipes,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) long table) {

    /** The jobs are as they were before the snapshot if {@code fresh}, and otherwise as at any later time. */
    public static List<Backfill> of(List<ClusterJob> jobs, long snapshot, boolean fresh) {
        return jobs.stream()
                .filter(job ->
                        SweepPlans.isRunning(job) || (!fresh && SweepPlans.wasUnderWay(job.getSweep(), snapshot)))
                .map(ClusterJob::getSweep)
                .filter(plan -> plan.getTask().getAction() == SweepTask.Action.BACKFILL
                        && !plan.getTask().getDryRun()
                        && plan.getStage() != SweepPlan.Stage.STOPPING
                        && (fresh || (plan.getTimestamp() != 0 && plan.getTimestamp() < snapshot)))
                .map(plan -> new Backfill(
                        plan.getTask().getName(),
                        HexFormat.of().formatHex(plan.getTask().getRowPrefix().toByteArray()),
                        HexFormat.of()
                                .formatHex(plan.getTask().getColumnPrefix().toByteArray()),
                        plan.getWrittenBefore() == 0 ? snapshot : SweepPlans.bound(plan),
                        fresh ? plan.getPosition() : 0,
                        plan.getTask().getWithRecipes(),
                        plan.getTask().getTable().getId()))
                .toList();
    }

    public boolean reaches(Range part) {
        return Long.compareUnsigned(position, part.last()) <= 0;
    }

    public Errand.Save.Backfill order(Range part) {
        return Errand.Save.Backfill.newBuilder()
                .setObserver(observer)
                .setTable(table)
                .setRowPrefix(ByteString.fromHex(rowPrefix))
                .setColumnPrefix(ByteString.fromHex(columnPrefix))
                .setWrittenBefore(writtenBefore)
                .setWithRecipes(withRecipes)
                .setFirst(part.contains(position) ? position : part.first())
                .build();
    }
}
