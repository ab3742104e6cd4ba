package io.lhstore.cli;

import io.lhstore.backup.LocalBackups;
import io.lhstore.bench.ClusterOptions;
import io.lhstore.cli.bulk.Progress;
import io.lhstore.cli.bulk.UnfinishedException;
import io.lhstore.client.Store;
import io.lhstore.client.UnavailableException;
import io.lhstore.client.admin.Backups;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code backup} and {@code restore}. They report on standard error. */
final class BackupCommands {
    private BackupCommands() {}

    /** The nodes work on a URL, and this process on a plain folder. */
    static Backups backupsAt(String place, Store store) {
        return isUrl(place) ? store.admin().backups() : LocalBackups.of(store);
    }

    static String urlOf(String place) {
        return isUrl(place)
                ? place
                : "file://" + Path.of(place).toAbsolutePath().normalize();
    }

    private static boolean isUrl(String place) {
        return place.matches("(?s)[a-zA-Z][a-zA-Z0-9]*://.*");
    }

    private abstract static class Copy implements Callable<Integer> {
        @Parameters(
                paramLabel = "PLACE",
                description =
                        "s3://BUCKET/PATH or file:///PATH, which all nodes work on at once; or a folder of this machine.")
        String place = "";

        @Option(names = "--resume", description = "Finish what was interrupted.")
        boolean resume;

        private boolean begun;

        abstract Store connect();

        abstract Backups.Progress run(Backups backups, String url);

        abstract String verb();

        @Override
        public Integer call() {
            Progress checked = new Progress(System.err, "checked");
            Progress copied = new Progress(System.err, verb());
            try (Store store = connect()) {
                Backups backups = backupsAt(place, store).resuming(resume).reporting(now -> {
                    begun |= !now.checking() && now.parts() > 0;
                    if (now.parts() > 0) {
                        (now.checking() ? checked : copied).set(now);
                    }
                });
                Backups.Progress end = run(backups, urlOf(place));
                System.err.println(copied.end(end) + ", as of timestamp " + end.timestamp());
                ScanOptions.report(end.gaps());
                return Exit.DONE;
            } catch (UnavailableException | UncheckedIOException e) {
                throw begun ? new UnfinishedException("to finish, run it again with --resume", e) : e;
            }
        }
    }

    @Command(
            name = "backup",
            description = "Copy every key at one snapshot to a new or empty place, with checksums, while writes go on.",
            footer = {"  lhstore backup s3://backups/$(date +%%F)", "  lhstore backup /backups/monday"})
    static final class Save extends Copy {
        @Option(names = "--skip-unavailable", description = "Go on without buckets that have no quorum, and list them.")
        boolean skipUnavailable;

        @Mixin
        final SnapshotOptions source = new SnapshotOptions();

        @Override
        Store connect() {
            return source.connect();
        }

        @Override
        Backups.Progress run(Backups backups, String url) {
            Backups chosen = backups.skippingUnavailable(skipUnavailable);
            return source.at == null ? chosen.save(url) : chosen.save(url, source.at);
        }

        @Override
        String verb() {
            return "backed up";
        }
    }

    @Command(
            name = "restore",
            description = "Check a backup, and load it into an empty cluster of any size.",
            footer = {"  lhstore restore s3://backups/monday", "  lhstore restore /backups/monday --check"})
    static final class Restore extends Copy {
        @Option(
                names = "--check",
                description = "Only check the backup. For a folder of this machine, it needs no cluster.")
        boolean onlyCheck;

        @Option(names = "--skip-unavailable", description = "Take a backup that was made without some buckets.")
        boolean skipUnavailable;

        @Mixin
        final ClusterOptions cluster = new ClusterOptions();

        @Override
        Store connect() {
            return cluster.connect();
        }

        @Override
        Backups.Progress run(Backups backups, String url) {
            return onlyCheck
                    ? backups.check(url)
                    : backups.skippingUnavailable(skipUnavailable).restore(url);
        }

        @Override
        String verb() {
            return onlyCheck ? "the backup is whole:" : "restored";
        }
    }
}
