package io.lhstore.backup;

import io.lhstore.backup.format.Tally;
import java.io.IOException;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ThreadFactory;
import org.jspecify.annotations.Nullable;

/** Work beside a continuous backup's points, which they neither wait for nor fail with. */
final class Chore {
    interface Work {
        void run(Tally tally) throws IOException;
    }

    /** After a failure it rests so many times as long as it ran, since a merge may fail at the end of hours. */
    private static final int REST = 4;

    private final String name;
    private final Work work;
    private Tally tally = new Tally();
    private @Nullable Thread thread;
    private volatile long restsUntil = System.nanoTime();
    private volatile String trouble = "";

    Chore(String name, Work work) {
        this.name = name;
        this.work = work;
    }

    /** Does nothing while it runs or rests. */
    void start(ThreadFactory threads) {
        if ((thread == null || !thread.isAlive()) && System.nanoTime() - restsUntil >= 0) {
            Tally own = new Tally();
            tally = own;
            thread = threads.newThread(() -> run(own));
            thread.start();
        }
    }

    private void run(Tally own) {
        long began = System.nanoTime();
        try {
            work.run(own);
            trouble = "";
        } catch (CancellationException e) {
            // Whoever has the job now goes on.
        } catch (IOException | RuntimeException | Error e) {
            trouble = name + ": " + Errands.explainToAll(e);
            restsUntil = System.nanoTime() + REST * (System.nanoTime() - began);
        }
    }

    /** Why its last run failed, or nothing. */
    String trouble() {
        return trouble;
    }

    void abandon() {
        tally.abandon();
    }
}
