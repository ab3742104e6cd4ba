package io.lhstore.core.observe;

import io.lhstore.core.bucket.Notification;

/** A notification as its leader sees it. All of this is a hint, which ends with the tenure. */
final class Job {
    final Notification notification;
    final JobQueue queue;

    /** Not 0 while a worker has it, or while it rests after a failure. */
    long ticket;

    /** When its ticket expires, and it is offered again. */
    long dueAt;

    boolean resting;
    int failures;
    String lastFailure = "";

    Job(Notification notification, JobQueue queue) {
        this.notification = notification;
        this.queue = queue;
    }
}
