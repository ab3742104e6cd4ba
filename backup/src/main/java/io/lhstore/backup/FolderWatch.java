package io.lhstore.backup;

import io.lhstore.backup.archive.Archive;
import io.lhstore.backup.archive.FolderArchive;
import io.lhstore.backup.format.Tally;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;

/**
 * Gives up on work in a folder whose mount hangs. The work's own calls can't have a deadline, since a large file may
 * take minutes to sync. So while the work stands still, a call that is always quick is made beside it. An S3 bucket is
 * watched only for work that is tried again anyway, since other work must outwait a failure of S3 itself.
 */
public final class FolderWatch {
    /** The folder may be sound for every other node. */
    static final class StuckException extends IOException {
        private static final long serialVersionUID = 1;

        StuckException(String message) {
            super(message);
        }
    }

    private static final int LOOKS = 15;

    /** Each request to S3 costs money, and a continuous backup stands still between its points. */
    private static final int LOOKS_PER_REQUEST = 5;

    private final ThreadFactory threads;
    private final Duration patience;
    private final Consumer<String> probe;

    /** When each probe began that has not ended. */
    private final Map<String, Long> probes = new ConcurrentHashMap<>();

    FolderWatch(ThreadFactory threads) {
        this(threads, Duration.ofSeconds(30), FolderWatch::touch);
    }

    public FolderWatch(ThreadFactory threads, Duration patience, Consumer<String> probe) {
        this.threads = threads;
        this.patience = patience;
        this.probe = probe;
    }

    /**
     * Watches that place, and each other that the work tells its tally of. Work that is given up keeps its thread until
     * the mount answers, and then finds its tally abandoned.
     */
    public <T> T run(String url, Tally tally, Callable<T> work) throws IOException {
        return run(url, false, tally, work);
    }

    <T> T run(String url, boolean watchesS3, Tally tally, Callable<T> work) throws IOException {
        FutureTask<T> task = new FutureTask<>(work);
        tally.use(url);
        requireAnswers(tally, watchesS3);
        threads.newThread(task).start();
        try {
            return await(task, tally, watchesS3);
        } catch (InterruptedException e) {
            task.cancel(true);
            throw new InterruptedIOException();
        } catch (ExecutionException e) {
            throw Errands.failureOf(e);
        }
    }

    private <T> T await(FutureTask<T> task, Tally tally, boolean watchesS3)
            throws StuckException, InterruptedException, ExecutionException {
        for (int still = 0; ; ) {
            var before = tally.state();
            try {
                return task.get(patience.toNanos() / LOOKS, TimeUnit.NANOSECONDS);
            } catch (TimeoutException e) {
                if (tally.state().equals(before)) {
                    requireAnswers(tally, watchesS3);
                    places(tally, watchesS3 && ++still % LOOKS_PER_REQUEST == 0).forEach(this::startProbe);
                }
            }
        }
    }

    private void startProbe(String place) {
        if (probes.putIfAbsent(place, System.nanoTime()) == null) {
            threads.newThread(() -> {
                        try {
                            probe.accept(place);
                        } finally {
                            probes.remove(place);
                        }
                    })
                    .start();
        }
    }

    /** All places in an S3 bucket count as one, so that the next point's work is refused at once. */
    private static List<String> places(Tally tally, boolean withS3) {
        return tally.places().stream()
                .filter(url -> url.startsWith("file:///") || (withS3 && url.startsWith("s3://")))
                .map(url -> url.replaceFirst("^(s3://[^/]*)/.*", "$1"))
                .toList();
    }

    private void requireAnswers(Tally tally, boolean ofS3) throws StuckException {
        for (String place : places(tally, ofS3)) {
            Long began = probes.get(place);
            if (began != null && System.nanoTime() - began > patience.toNanos()) {
                tally.abandon();
                throw new StuckException("%s has not answered for %d s: check %s"
                        .formatted(
                                place.replaceFirst("^file://", ""),
                                patience.toSeconds(),
                                place.startsWith("s3:") ? "the server, and the way to it" : "its mount"));
            }
        }
    }

    /** No cache answers for the free space of a network's file system. */
    private static void touch(String place) {
        try {
            Archive archive = Archive.at(place);
            if (archive instanceof FolderArchive(Path folder)) {
                FileChannel.open(folder).close();
                Files.getFileStore(folder).getUsableSpace();
            } else {
                var _ = archive.child("lhstore-probe").list();
            }
        } catch (IOException | IllegalArgumentException e) {
            // An error is an answer, and the work meets it too.
        }
    }
}
