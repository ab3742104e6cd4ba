package io.lhstore.cli.backup;

import io.lhstore.backup.archive.Archive;
import io.lhstore.backup.points.Reading;
import io.lhstore.bench.ClusterOptions;
import io.lhstore.cli.shared.Stdout;
import io.lhstore.cli.text.BadInputException;
import io.lhstore.client.backup.BackupStatus;
import io.lhstore.client.backup.ContinuousBackup;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** What {@code backup} does about restore points, in place of taking one backup. */
final class ContinuousOptions {
    @Option(
            names = "--continuous",
            description =
                    "Have the cluster keep adding restore points there, and return. Run it again to change the times.")
    boolean continuous;

    @Option(
            names = "--every",
            paramLabel = "TIME",
            converter = ClusterOptions.DurationsWithUnit.class,
            description = "The time between restore points. Default: 1m.")
    @Nullable
    Duration every;

    @Option(
            names = "--keep",
            paramLabel = "TIME",
            converter = ClusterOptions.DurationsWithUnit.class,
            description = "Drop the restore points that are older. Default: as before, or 7d.")
    @Nullable
    Duration keep;

    @Option(names = "--list", description = "Only list the restore points of that place. It needs no cluster.")
    boolean list;

    @Option(names = "--stop", description = "End the continuous backup. Its points stay. It needs no PLACE.")
    boolean stop;

    /** @param single an option for one backup was given */
    void check(String place, boolean single) {
        if (Stream.of(continuous, list, stop, single).filter(given -> given).count() > 1) {
            throw new BadInputException(
                    "--continuous, --list and --stop go neither together nor with the options of a single backup");
        } else if (!continuous && (every != null || keep != null)) {
            throw new BadInputException("--every and --keep need --continuous");
        } else if (!stop && place.isEmpty()) {
            throw new BadInputException("give the PLACE of the backup");
        } else if (continuous && !BackupCommands.isUrl(place)) {
            throw new BadInputException(
                    "the nodes write a continuous backup, so give an s3:// URL or, if they all see that folder, "
                            + BackupCommands.urlOf(place));
        }
    }

    static void list(String url) throws IOException {
        List<Reading.Point> points = Reading.list(Archive.at(url));
        try (Stdout out = new Stdout()) {
            String columns = "%-24s  %-19s  %-7s  %s";
            out.line(columns.formatted("TIME", "TIMESTAMP", "KIND", "KEYS"));
            for (Reading.Point point : points) {
                out.line(columns.formatted(
                        point.time(), point.timestamp(), point.full() ? "full" : "changes", point.keys()));
            }
        }
    }

    void order(String place, ContinuousBackup job) {
        if (continuous) {
            job.start(place, every, keep);
            job.status().ifPresent(status -> System.err.println("backing up " + status));
            return;
        }
        Optional<String> running = job.status().map(BackupStatus::url);
        if (!place.isEmpty()
                && running.isPresent()
                && !running.get().equals(BackupCommands.urlOf(place).replaceFirst("/+$", ""))) {
            throw new BadInputException("nothing was stopped, since the continuous backup goes to " + running.get());
        }
        System.err.println(
                job.stop()
                        ? "the continuous backup has ended, and its restore points stay"
                        : "no continuous backup is running, so nothing was changed");
    }
}
