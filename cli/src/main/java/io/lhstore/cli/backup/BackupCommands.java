package io.lhstore.cli.backup;

import io.lhstore.backup.LocalBackups;
import io.lhstore.bench.ClusterOptions;
import io.lhstore.cli.shared.Exit;
import io.lhstore.cli.shared.SnapshotOptions;
import io.lhstore.cli.text.BadInputException;
import io.lhstore.client.Store;
import io.lhstore.client.admin.Backups;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code backup}, and what any command makes of the place of one. */
public final class BackupCommands {
    /** Such as s3:/bucket, s3//bucket or s3:bucket. A folder may well have a time of day in its name. */
    private static final String LIKE_A_URL = "(?is)[^/]*:/.*|\\s*(s3|file)([:;]|//).*";

    private BackupCommands() {}

    /** The nodes work on a URL, and this process on a plain folder. */
    static Backups backupsAt(String place, Store store) {
        return isUrl(place) ? store.admin().backups() : LocalBackups.of(store);
    }

    public static String urlOf(String place) {
        if (!isUrl(place) && place.matches(LIKE_A_URL)) {
            throw new BadInputException("'" + place + "' looks like a mistyped URL: write s3://BUCKET/PATH or"
                    + " file:///PATH, or put ./ before a folder of that name");
        }
        return isUrl(place) ? place : "file://" + tidy(Path.of(place).toAbsolutePath());
    }

    /** After a symbolic link, only the file system knows where two dots lead. */
    private static Path tidy(Path path) {
        for (Path above = path.getParent(); above != null; above = above.getParent()) {
            if (Files.isSymbolicLink(above)) {
                return path;
            }
        }
        return path.normalize();
    }

    static boolean isUrl(String place) {
        return place.matches("(?s)[a-zA-Z][a-zA-Z0-9]*://.*");
    }

    @Command(
            name = "backup",
            description = "Copy every key at one snapshot to a new or empty place, with checksums, while writes go on.",
            footer = {
                "  lhstore backup s3://backups/$(date +%%F)",
                "  lhstore backup s3://backups/tuesday --since s3://backups/monday",
                "  lhstore backup s3://backups/live --continuous --keep 3d",
                "  lhstore backup /backups/monday"
            })
    public static final class Save extends CopyCommand {
        @Parameters(paramLabel = "PLACE", arity = "0..1", description = PLACE)
        String place = "";

        @Option(names = "--skip-unavailable", description = "Go on without buckets that have no quorum, and list them.")
        boolean skipUnavailable;

        @Option(
                names = "--since",
                paramLabel = "PLACE",
                description = "Copy only what was written or deleted since that backup, the newest of its chain.")
        @Nullable
        String since;

        @Option(
                names = "--chain-for",
                paramLabel = "TIME",
                converter = ClusterOptions.DurationsWithUnit.class,
                description = "How long a backup with --since can follow this one. 0 ends the chain. Default: 8d.")
        Duration chainFor = Backups.DEFAULT_CHAIN_TIME;

        @Mixin
        final ContinuousOptions points = new ContinuousOptions();

        @Mixin
        final SnapshotOptions source = new SnapshotOptions();

        @Override
        public Integer call() throws IOException {
            boolean single = resume
                    || skipUnavailable
                    || since != null
                    || source.at != null
                    || !chainFor.equals(Backups.DEFAULT_CHAIN_TIME);
            points.check(place, single);
            if (points.list) {
                ContinuousOptions.list(urlOf(place));
            } else if (points.continuous || points.stop) {
                try (Store store = connect()) {
                    points.order(place, store.admin().continuousBackup());
                }
            } else {
                return super.call();
            }
            return Exit.DONE;
        }

        @Override
        String place() {
            return place;
        }

        @Override
        Store connect() {
            return source.connect();
        }

        @Override
        Backups.Progress run(Store store, Backups backups, String url) {
            Backups chosen = backups.skippingUnavailable(skipUnavailable).chainingFor(chainFor);
            if (since != null) {
                if (since.isEmpty() || isUrl(since) != isUrl(place)) {
                    throw new BadInputException("give both places as URLs, or both as folders");
                }
                chosen = chosen.since(urlOf(since));
            }
            return source.at == null ? chosen.save(url) : chosen.save(url, source.at.timestamp(store));
        }

        @Override
        String verb() {
            return since == null ? "backed up" : "backed up the changes of";
        }
    }
}
