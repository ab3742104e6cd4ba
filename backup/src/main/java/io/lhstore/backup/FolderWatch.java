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
import java.util.ArrayList;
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
 * take minutes to sync. So while the work stands still, a call that is always quick is made beside it.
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

    private final ThreadFactory threads;
    private final Duration patience;
    private final Consumer<Path> probe;

    /** When each probe began that has not ended. */
    private final Map<Path, Long> probes = new ConcurrentHashMap<>();

    FolderWatch(ThreadFactory threads) {
        this(threads, Duration.ofSeconds(30), FolderWatch::touch);
    }

    public FolderWatch(ThreadFactory threads, Duration patience, Consumer<Path> probe) {
        this.threads = threads;
        this.patience = patience;
        this.probe = probe;
    }

    /**
     * Watches that place, and each other that the work tells its tally of. Work that is given up keeps its thread until
     * the mount answers, and then finds its tally abandoned.
     */
    public <T> T run(String url, Tally tally, Callable<T> work) throws IOException {
        FutureTask<T> task = new FutureTask<>(work);
        tally.use(url);
        requireAnswers(tally);
        threads.newThread(task).start();
        try {
            return await(task, tally);
        } catch (InterruptedException e) {
            task.cancel(true);
            throw new InterruptedIOException();
        } catch (ExecutionException e) {
            throw Errands.failureOf(e);
        }
    }

    private <T> T await(FutureTask<T> task, Tally tally)
            throws StuckException, InterruptedException, ExecutionException {
        while (true) {
            var before = tally.state();
            try {
                return task.get(patience.toNanos() / LOOKS, TimeUnit.NANOSECONDS);
            } catch (TimeoutException e) {
                if (tally.state().equals(before)) {
                    requireAnswers(tally);
                    folders(tally).forEach(this::startProbe);
                }
            }
        }
    }

    private void startProbe(Path folder) {
        if (probes.putIfAbsent(folder, System.nanoTime()) == null) {
            threads.newThread(() -> {
                        try {
                            probe.accept(folder);
                        } finally {
                            probes.remove(folder);
                        }
                    })
                    .start();
        }
    }

    private static List<Path> folders(Tally tally) {
        List<Path> folders = new ArrayList<>();
        for (String url : tally.places()) {
            if (url.startsWith("file:") && Archive.at(url) instanceof FolderArchive(Path folder)) {
                folders.add(folder);
            }
        }
        return folders;
    }

    private void requireAnswers(Tally tally) throws StuckException {
        for (Path folder : folders(tally)) {
            requireAnswer(folder, tally);
        }
    }

    private void requireAnswer(Path folder, Tally tally) throws StuckException {
        Long began = probes.get(folder);
        if (began != null && System.nanoTime() - began > patience.toNanos()) {
            tally.abandon();
            throw new StuckException(
                    "%s has not answered for %d s: check its mount".formatted(folder, patience.toSeconds()));
        }
    }

    /** No cache answers for the free space of a network's file system. */
    private static void touch(Path folder) {
        try {
            FileChannel.open(folder).close();
            Files.getFileStore(folder).getUsableSpace();
        } catch (IOException e) {
            // An error is an answer, and the work meets it too.
        }
    }
}
