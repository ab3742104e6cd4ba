package io.lhstore.cli.bulk;

import io.lhstore.backup.archive.Tasks;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntSupplier;

/** Runs a bounded number of tasks at once, and hands their results to the submitting thread in order. */
final class Pipeline<T> implements AutoCloseable {
    interface Taker<T> {
        void accept(T result) throws IOException;
    }

    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final Queue<Future<T>> running = new ArrayDeque<>();
    private final IntSupplier width;
    private final Taker<T> finished;

    Pipeline(IntSupplier width, Taker<T> finished) {
        this.width = width;
        this.finished = finished;
    }

    /** Throws the failure of an earlier task, if it had to wait for that one. */
    void submit(Callable<T> task) throws IOException {
        while (running.size() >= width.getAsInt()) {
            awaitOldest();
        }
        running.add(threads.submit(task));
    }

    void drain() throws IOException {
        while (!running.isEmpty()) {
            awaitOldest();
        }
    }

    @Override
    public void close() {
        threads.close();
    }

    private void awaitOldest() throws IOException {
        finished.accept(Tasks.join(running.remove()));
    }
}
