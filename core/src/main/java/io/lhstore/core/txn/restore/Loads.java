package io.lhstore.core.txn.restore;

import com.google.protobuf.ByteString;
import io.lhstore.core.admission.BucketAdmission;
import io.lhstore.core.bucket.Bucket;
import io.lhstore.core.bucket.BucketCommand;
import io.lhstore.core.observe.BucketJobs;
import io.lhstore.core.replica.Tenure;
import io.lhstore.core.runtime.Call;
import io.lhstore.core.runtime.Context;
import io.lhstore.core.txn.view.Batch;
import io.lhstore.core.txn.view.Proposals;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.LoadPage;
import io.lhstore.protocol.Plants;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.table.Deletions;
import io.lhstore.protocol.table.RefillCommits;
import io.lhstore.protocol.table.Restorations;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.Response.Code;
import io.lhstore.protocol.wire.RestorePlan;
import io.lhstore.protocol.wire.RestorePlan.Phase;
import io.lhstore.protocol.wire.RestoreStep;
import java.util.Map;

/**
 * Commits the pages of a restore. The bucket is closed and was empty, so no key needs a check. The plan fixes each
 * key's commit, so a page that comes twice changes nothing.
 */
public final class Loads {
    private final Bucket bucket;
    private final BucketAdmission admission;
    private final Context context;
    private final Proposals proposals;
    private final Restoring restoring;
    private final BucketJobs jobs;

    public Loads(
            Bucket bucket,
            Tenure tenure,
            Proposals proposals,
            Restoring restoring,
            BucketJobs jobs,
            BucketAdmission admission) {
        this.bucket = bucket;
        this.admission = admission;
        this.proposals = proposals;
        this.restoring = restoring;
        this.jobs = jobs;
        context = tenure.context();
    }

    public void serve(Call call) {
        long round = call.request().getLoad().getRound();
        RestoreStep step = bucket.availability().step();
        ClusterJob job = Restorations.running(context.layout.jobs());
        if (round < step.getRound() || (round == step.getRound() && step.getKind() != RestoreStep.Kind.CLOSED)) {
            if (Plants.isOn("restore-takes-late-loads")) {
                commit(
                        call,
                        RestorePlan.newBuilder()
                                .setTimestamp(bucket.newest() + 1)
                                .build());
                return;
            }
            call.reply(Code.INVALID, "the restore that these keys belong to has ended, or has started over");
        } else if (job == null
                || job.getRound() != round
                || job.getRestore().getPhase() != Phase.LOADING
                || !restoring.isIntactFor(job)) {
            call.reply(Code.RETRY, "bucket " + bucket.number() + " is not being loaded by that restore");
        } else if (!admission.refusesLoad(call)) {
            commit(call, job.getRestore());
        }
    }

    private void commit(Call call, RestorePlan plan) {
        ByteString whole = call.request().getLoad().getPage();
        Range range = bucket.range();
        LoadPage entries = new LoadPage(whole);
        ByteString page = whole.substring(0, entries.skipWhile(key -> range.contains(Keys.position(key))));
        Response.Builder answer = Response.newBuilder().setResume(entries.key());
        Map<Long, ByteString> parts = plan.getDeletionsCount() + plan.getStraddlingCount() + plan.getCutsCount() == 0
                ? Map.of(plan.getTimestamp(), page)
                : LoadPage.divide(
                        page,
                        call.request().getLoad().getCommitsList(),
                        (key, commit) -> Deletions.leavesOut(plan, key, commit) ? 0 : RefillCommits.of(plan, commit),
                        answer::addLeftOut);
        // The page's notices may be for observers that this table is the first to have.
        jobs.tick();
        // This one has the notices. Even if it is empty it comes first, since an undoing clears from the first load on.
        Batch batch = proposals.add(
                new BucketCommand.Fill(
                        plan.getTimestamp(),
                        parts.getOrDefault(plan.getTimestamp(), ByteString.EMPTY),
                        call.request().getLoad().getNoticesId()),
                null);
        for (Map.Entry<Long, ByteString> part : parts.entrySet()) {
            if (part.getKey() != plan.getTimestamp()) {
                batch = proposals.add(new BucketCommand.Fill(part.getKey(), part.getValue(), 0), null);
            }
        }
        proposals.afterApplied(batch, call, () -> call.reply(answer));
    }
}
