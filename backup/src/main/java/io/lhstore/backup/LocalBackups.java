package io.lhstore.backup;

import io.lhstore.backup.format.Tally;
import io.lhstore.client.Store;
import io.lhstore.client.admin.Backups;
import io.lhstore.protocol.wire.Errand;
import io.lhstore.protocol.wire.ErrandState;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;

/** Backup and restore by this process alone, for a folder that only it sees. All the data passes through it. */
public final class LocalBackups implements Crew {
    private static final int REPORT_MILLIS = 200;

    private final Store store;

    private LocalBackups(Store store) {
        this.store = store;
    }

    public static Backups of(Store store) {
        LocalBackups crew = new LocalBackups(store);
        return new Backups((errand, progress) -> {
            try {
                ErrandState end = crew.run("", errand, progress);
                store.admin().restores().noteReported(end);
                return end;
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    @Override
    public Roll roll() {
        return new Roll(List.of(""), _ -> "");
    }

    @Override
    public ErrandState run(String worker, Errand errand, Consumer<ErrandState> progress) throws IOException {
        Tally tally = new Tally();
        FutureTask<ErrandState> task = new FutureTask<>(() -> Errands.run(errand, store, this, tally));
        Thread.ofPlatform().name("lhstore-backup").daemon().start(task);
        try {
            while (true) {
                try {
                    return task.get(REPORT_MILLIS, TimeUnit.MILLISECONDS);
                } catch (TimeoutException e) {
                    progress.accept(tally.state());
                }
            }
        } catch (InterruptedException e) {
            throw new InterruptedIOException();
        } catch (ExecutionException e) {
            throw Errands.failureOf(e);
        } finally {
            tally.abandon();
        }
    }
}
