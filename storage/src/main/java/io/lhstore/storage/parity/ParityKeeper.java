package io.lhstore.storage.parity;

import io.lhstore.storage.os.ThreadPriority;
import java.io.IOException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps parities up with files that come and go, on a thread of its own, so that no write waits for it. */
public final class ParityKeeper implements AutoCloseable {
    public interface Step {
        void run() throws IOException;
    }

    private static final Logger LOG = LoggerFactory.getLogger(ParityKeeper.class);
    private static final long EVERY_MILLIS = 250;

    private final Step step;
    private final ScheduledExecutorService thread =
            Executors.newSingleThreadScheduledExecutor(ThreadPriority.BACKGROUND.threads("rows-parity"));

    @SuppressWarnings("FutureReturnValueIgnored") // It goes on until the closing, and does not fail.
    public ParityKeeper(Step step) {
        this.step = step;
        // The name of a file that the start has deleted may be used again.
        catchUp();
        thread.scheduleWithFixedDelay(this::catchUp, EVERY_MILLIS, EVERY_MILLIS, TimeUnit.MILLISECONDS);
    }

    private void catchUp() {
        try {
            step.run();
        } catch (IOException | RuntimeException e) {
            // As on a full disk. A failure that matters also fails writes.
            LOG.debug("The parity is put off", e);
        }
    }

    @Override
    public void close() {
        if (!thread.isShutdown()) {
            thread.close();
            catchUp();
        }
    }
}
