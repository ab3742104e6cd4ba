package io.lhstore.cli.backup;

import io.lhstore.cli.bulk.Progress;
import io.lhstore.cli.bulk.UnfinishedException;
import io.lhstore.cli.shared.Exit;
import io.lhstore.cli.shared.ScanOptions;
import io.lhstore.client.Store;
import io.lhstore.client.UnavailableException;
import io.lhstore.client.admin.Backups;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.Callable;
import picocli.CommandLine.Option;

/** What {@code backup} and {@code restore} share. They report on standard error. */
abstract class CopyCommand implements Callable<Integer> {
    static final String PLACE =
            "s3://BUCKET/PATH or file:///PATH, which all nodes work on at once; or a folder of this machine.";

    @Option(names = "--resume", description = "Finish what was interrupted.")
    boolean resume;

    private boolean begun;

    abstract String place();

    abstract Store connect();

    abstract Backups.Progress run(Store store, Backups backups, String url);

    /** What stands before the number of keys while they are copied. */
    abstract String verb();

    /** And in the last line. */
    String outcome(boolean whole) {
        return whole ? verb() : "the backup is partial: " + verb();
    }

    String howToFinish() {
        return "to finish, run it again with --resume";
    }

    @Override
    public Integer call() throws IOException {
        String place = place();
        String url = BackupCommands.urlOf(place);
        Progress checked = new Progress(System.err, "checked");
        Progress copied = new Progress(System.err, verb());
        try (Store store = connect()) {
            Backups backups = BackupCommands.backupsAt(place, store)
                    .resuming(resume)
                    .reporting(now -> {
                        begun |= !now.checking() && now.parts() > 0;
                        if (now.parts() > 0) {
                            (now.checking() ? checked : copied).set(now);
                        }
                    });
            Backups.Progress end = run(store, backups, url);
            end.chain()
                    .ifPresent(hold -> System.err.printf(
                            "a backup with --since can follow this one until %s (hold %s)%n",
                            hold.until().truncatedTo(ChronoUnit.SECONDS), hold.name()));
            System.err.println(copied.end(outcome(end.gaps().isEmpty()), end)
                    + (end.links() > 1 ? ", in a chain of " + end.links() + " backups" : "")
                    + ", as of timestamp " + end.timestamp());
            ScanOptions.report(end.gaps());
            end.warnings().forEach(warning -> System.err.println("warning: " + warning.replaceAll("\\p{Cc}", "?")));
            return Exit.DONE;
        } catch (UnavailableException | UncheckedIOException e) {
            throw begun ? new UnfinishedException(howToFinish(), e) : e;
        }
    }
}
