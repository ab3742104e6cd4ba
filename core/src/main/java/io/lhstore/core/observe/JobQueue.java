package io.lhstore.core.observe;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/** The jobs of one observer in one bucket. */
final class JobQueue {
    final String observer;
    final BucketJobs bucket;

    /** In the order in which they are handed out. */
    final SequencedSet<Job> ready = new LinkedHashSet<>();

    /** Those whose last run failed, wherever they are now. */
    final SequencedSet<Job> failing = new LinkedHashSet<>();

    /** Pages of spilled notifications. They come back into memory one at a time. */
    final SequencedSet<Job> pages = new LinkedHashSet<>();

    @Nullable
    Job openPage;

    JobQueue(String observer, BucketJobs bucket) {
        this.observer = observer;
        this.bucket = bucket;
    }
}
