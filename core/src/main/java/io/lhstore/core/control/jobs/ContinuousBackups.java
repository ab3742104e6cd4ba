package io.lhstore.core.control.jobs;

import io.lhstore.core.runtime.PeerContext.Question;
import io.lhstore.protocol.table.ContinuousPlans;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.ContinuousPlan;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A continuous backup has no phases: its carrier has work until an operator stops it. */
final class ContinuousBackups implements JobKind {
    @Override
    public boolean areRivals(ClusterJob.Builder one, ClusterJob.Builder other) {
        return true;
    }

    @Override
    public @Nullable String admit(ClusterJob.Builder job, List<ClusterJob.Builder> running) {
        return ContinuousPlans.problem(job.getContinuous());
    }

    @Override
    public @Nullable String join(ClusterJob.Builder running, ClusterJob wanted) {
        ContinuousPlan plan = wanted.getContinuous();
        String rivalry = ContinuousPlans.rivalry(running, plan.getUrl());
        String objection = rivalry != null ? rivalry : ContinuousPlans.problem(plan);
        if (objection == null) {
            running.getContinuousBuilder()
                    .setEveryMillis(plan.getEveryMillis())
                    .setKeepMillis(plan.getKeepMillis())
                    .clearKeepsAll();
        }
        return objection;
    }

    @Override
    public boolean hasWork(ClusterJob.Builder job) {
        return true;
    }

    @Override
    public @Nullable String stop(ClusterJob.Builder job, String failure) {
        job.getContinuousBuilder().setStopping(true);
        return null;
    }

    @Override
    public void startOver(ClusterJob.Builder job) {}

    @Override
    public @Nullable String review(ClusterJob.Builder job, Consumer<Question> ask) {
        if (job.getContinuous().getStopping()) {
            job.setState(ClusterJob.State.DONE);
        }
        return null;
    }
}
