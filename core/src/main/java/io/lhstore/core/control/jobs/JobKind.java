package io.lhstore.core.control.jobs;

import io.lhstore.core.runtime.PeerContext.Question;
import io.lhstore.protocol.wire.ClusterJob;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What the control group's leader does for one kind of job. */
interface JobKind {
    /** Whether only one of two such jobs may run at a time. */
    boolean areRivals(ClusterJob.Builder one, ClusterJob.Builder other);

    /** Returns why the job can't begin beside the others of its kind, or null. */
    @Nullable
    String admit(ClusterJob.Builder job, List<ClusterJob.Builder> running);

    /** Returns why the wanted job is not the one that runs, or null. It may tell that one where its input is now. */
    default @Nullable String join(ClusterJob.Builder running, ClusterJob wanted) {
        return null;
    }

    /** Whether it waits for its carrier. */
    default boolean hasWork(ClusterJob.Builder job) {
        return false;
    }

    /** Its carrier has done all the work. */
    default void finish(ClusterJob.Builder job) {}

    /** It is to end as failed or, without a failure, as abandoned. Returns why it can't, or null. */
    @Nullable
    String stop(ClusterJob.Builder job, String failure);

    /** Returns why it can't, or null. */
    default @Nullable String promote(ClusterJob.Builder job) {
        return "that job is no standby";
    }

    /** It has a new round. */
    void startOver(ClusterJob.Builder job);

    /** Takes the steps that need no carrier, and ends the job. Returns why it must start over, or null. */
    @Nullable
    String review(ClusterJob.Builder job, Consumer<Question> ask);
}
