package io.lhstore.cli.bulk;

import io.lhstore.client.admin.Backups;
import java.io.PrintStream;
import java.time.Duration;

/** Counts keys, and says every few seconds how far a long job has come. */
public final class Progress {
    private static final long PERIOD_NANOS = Duration.ofSeconds(2).toNanos();

    private final PrintStream out;
    private final String verb;
    private final long started = System.nanoTime();
    private long reported = started;
    private long keys;
    private long bytes;
    private long leftOut;

    public Progress(PrintStream out, String verb) {
        this.out = out;
        this.verb = verb;
    }

    void add(long moreKeys, long moreBytes) {
        keys += moreKeys;
        bytes += moreBytes;
        report("");
    }

    void leaveOut(long changedKeys) {
        leftOut += changedKeys;
    }

    public void set(Backups.Progress now) {
        keys = now.keys();
        bytes = now.bytes();
        report(", %,d of %,d parts".formatted(now.partsDone(), now.parts()));
    }

    public String end(String outcome, Backups.Progress end) {
        keys = end.keys();
        bytes = end.bytes();
        return describe(outcome);
    }

    /** For a stage that counts no keys. */
    public void note(String doing) {
        if (isDue()) {
            out.println(doing + " ...");
        }
    }

    private void report(String more) {
        if (isDue()) {
            out.println(this + more + " ...");
        }
    }

    private boolean isDue() {
        long now = System.nanoTime();
        boolean due = now - reported >= PERIOD_NANOS;
        reported = due ? now : reported;
        return due;
    }

    public long keys() {
        return keys;
    }

    @Override
    public String toString() {
        return describe(verb) + (leftOut == 0 ? "" : ", and left out %,d that had changed".formatted(leftOut));
    }

    private String describe(String lead) {
        return "%s %,d %s (%,.1f MiB) in %.1f s"
                .formatted(
                        lead, keys, keys == 1 ? "key" : "keys", bytes / 1048576.0, (System.nanoTime() - started) / 1e9);
    }
}
