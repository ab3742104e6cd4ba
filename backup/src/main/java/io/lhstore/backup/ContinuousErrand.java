package io.lhstore.backup;

import io.lhstore.backup.archive.Archive;
import io.lhstore.backup.format.Tally;
import io.lhstore.backup.points.PointArchive;
import io.lhstore.client.Store;
import io.lhstore.protocol.table.ContinuousPlans;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.ContinuousPlan;
import io.lhstore.protocol.wire.Errand;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A command's side of a continuous backup. A node runs it, so that a place which the nodes can't use is refused at once. */
final class ContinuousErrand {
    private ContinuousErrand() {}

    static void run(Store store, Archive archive, Errand errand, Tally tally) throws IOException {
        Layout layout = store.admin().copying().confirmedLayout();
        if (BackupJob.isBeingRestored(layout.jobs())) {
            throw new IllegalArgumentException(
                    "a standby, or a cluster with an unfinished restore, can't be backed up");
        }
        ClusterJob running = ContinuousPlans.running(layout.jobs());
        PointArchive points = new PointArchive(archive);
        boolean exists = points.exists();
        ContinuousPlan.Builder plan = ContinuousPlan.newBuilder()
                .setEveryMillis(ContinuousPlans.DEFAULT_EVERY.toMillis())
                .setKeepMillis(exists ? points.read().keepMillis() : ContinuousPlans.DEFAULT_KEEP.toMillis());
        if (running != null) {
            refuse(ContinuousPlans.rivalry(running, exists ? archive.url() : errand.getUrl()));
            long keptByPlace = plan.getKeepMillis();
            plan.mergeFrom(running.getContinuous()).clearStopping();
            if (plan.getKeepsAll()) {
                // The place has a longer time that the recovery has lost.
                plan.clearKeepsAll().setKeepMillis(Math.max(keptByPlace, plan.getKeepMillis()));
            }
        }
        // A time of 0 is not merged.
        plan.mergeFrom(ContinuousPlan.newBuilder()
                .setUrl(errand.getUrl())
                .setEveryMillis(errand.getContinuous().getEveryMillis())
                .setKeepMillis(errand.getContinuous().getKeepMillis())
                .setBegan(store.timestamp())
                .setBeganMillis(store.admin().times().toRecord(store.timestamp()))
                .build());
        refuse(ContinuousPlans.problem(plan.build()));
        points.claim(layout.parameters().getCluster(), plan.getKeepMillis());
        if (running == null) {
            points.probe();
        }
        // A longer time drops nothing, whatever becomes of the order.
        points.change(catalog -> catalog.keeping(Math.max(catalog.keepMillis(), plan.getKeepMillis())));
        // This throws if the command has gone while the place was slow.
        tally.add(0, 0);
        store.admin()
                .continuousBackup()
                .record(
                        ClusterJob.newBuilder()
                                .setCommand(errand.getId())
                                .setContinuous(plan.setUrl(archive.url()))
                                .build(),
                        errand.getContinuous());
        try {
            points.change(catalog -> catalog.keeping(plan.getKeepMillis()));
        } catch (IOException | IllegalArgumentException e) {
            // The order stands. The place's time is only the default for a later job.
        }
    }

    private static void refuse(@Nullable String objection) {
        if (objection != null) {
            throw new IllegalArgumentException(objection);
        }
    }
}
