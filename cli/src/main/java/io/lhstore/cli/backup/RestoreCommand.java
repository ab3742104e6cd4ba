package io.lhstore.cli.backup;

import io.lhstore.bench.ClusterOptions;
import io.lhstore.cli.admin.ExpireCommands;
import io.lhstore.cli.shared.Exit;
import io.lhstore.cli.shared.Moment;
import io.lhstore.cli.text.BadInputException;
import io.lhstore.client.Store;
import io.lhstore.client.admin.Backups;
import java.io.IOException;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code restore}. */
@Command(
        name = "restore",
        description = "Check a backup, and load it into an empty cluster of any size, which serves no key until the"
                + " end. Run again, it joins the restore that is under way.",
        footer = {
            "  lhstore restore s3://backups/monday",
            "  lhstore restore s3://backups/live --to 2027-01-07T09:00:00Z",
            "  lhstore restore /backups/monday --check",
            "  lhstore restore --abandon"
        })
public final class RestoreCommand extends CopyCommand {
    @Parameters(paramLabel = "PLACE", arity = "0..1", description = PLACE)
    String place = "";

    @Option(names = "--abandon", description = "End an unfinished restore, and remove all that it has loaded.")
    boolean abandon;

    @Option(
            names = "--check",
            description = "Only check the backup. For a folder of this machine, it needs no cluster.")
    boolean onlyCheck;

    @Option(names = "--skip-unavailable", description = "Take a backup that was made without some buckets.")
    boolean skipUnavailable;

    @Option(
            names = "--to",
            paramLabel = "TIME",
            converter = Moment.Converter.class,
            description = "Take the last point at or before " + Moment.FORMS + ". Default: the newest.")
    @Nullable
    Moment to;

    @Mixin
    final ClusterOptions cluster = new ClusterOptions();

    private boolean earlier;

    @Override
    public Integer call() throws IOException {
        if (abandon ? !place.isEmpty() || onlyCheck || resume || skipUnavailable || to != null : place.isEmpty()) {
            throw new BadInputException("give the PLACE of a backup, or --abandon by itself");
        } else if (!abandon) {
            return super.call();
        }
        try (Store store = connect()) {
            if (store.admin().restores().abandon()) {
                System.err.println("the restore is abandoned, and all that it had loaded is gone");
            } else if (store.admin().restores().abandonOld()) {
                System.err.println(
                        "the restore of 0.2.0 is abandoned. The keys that it had loaded stay, and are served");
            } else {
                System.err.println("no restore is under way, so nothing was changed");
            }
            return Exit.DONE;
        }
    }

    @Override
    String place() {
        return place;
    }

    @Override
    String howToFinish() {
        return onlyCheck
                ? "the check is unfinished"
                : "the restore is unfinished: run this again to join it, or end it with `lhstore restore --abandon`";
    }

    @Override
    Store connect() {
        return cluster.connect();
    }

    @Override
    Backups.Progress run(Store store, Backups backups, String url) {
        Instant time = to == null ? null : to.time();
        if (onlyCheck) {
            return to == null
                    ? backups.check(url)
                    : time == null ? backups.check(url, to.limit()) : backups.check(url, time);
        }
        Backups chosen = backups.skippingUnavailable(skipUnavailable);
        Backups.Progress end = to == null
                ? chosen.restore(url)
                : time == null ? chosen.restore(url, to.limit()) : chosen.restore(url, time);
        earlier = end.repeated();
        ExpireCommands.paused(store.admin()).forEach(System.err::println);
        return end;
    }

    @Override
    String verb() {
        return "restored";
    }

    @Override
    String outcome(boolean whole) {
        if (earlier) {
            return "nothing was loaded now, and later writes stay: an earlier run had " + verb();
        }
        return !onlyCheck ? super.outcome(whole) : whole ? "the backup is whole:" : "the backup is partial:";
    }
}
