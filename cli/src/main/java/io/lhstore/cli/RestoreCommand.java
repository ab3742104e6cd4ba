package io.lhstore.cli;

import io.lhstore.bench.ClusterOptions;
import io.lhstore.client.Store;
import io.lhstore.client.admin.Backups;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code restore}. */
@Command(
        name = "restore",
        description = "Check a backup, and load it into an empty cluster of any size.",
        footer = {"  lhstore restore s3://backups/monday", "  lhstore restore /backups/monday --check"})
final class RestoreCommand extends CopyCommand {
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
        return "restored";
    }

    @Override
    String outcome(boolean whole) {
        return !onlyCheck ? super.outcome(whole) : whole ? "the backup is whole:" : "the backup is partial:";
    }
}
