package io.lhstore.cli.backup;

import io.lhstore.cli.bulk.Progress;
import io.lhstore.cli.shared.ScanOptions;
import io.lhstore.client.Store;
import io.lhstore.client.admin.Backups;
import io.lhstore.client.admin.Restores;
import io.lhstore.protocol.Range;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The end of {@code recover}: the hash ranges that had no survivor are filled from a backup, or opened without. */
final class Refill {
    private Refill() {}

    /** Refuses a backup that can't fill those ranges. It changes nothing, and needs no quorum. */
    static void check(Store store, String backup, UnaryOperator<Backups> options, List<Range> ranges) {
        options.apply(BackupCommands.backupsAt(backup, store)).checkRefill(BackupCommands.urlOf(backup), ranges);
    }

    /** Joins a refill that is under way. Returns the ranges that still await their data. */
    static List<Range> run(Store store, @Nullable String backup, boolean openEmpty, UnaryOperator<Backups> options) {
        Restores restores = store.admin().restores();
        if (backup != null) {
            for (List<Range> ranges = restores.awaiting(); !ranges.isEmpty(); ranges = restores.awaiting()) {
                fill(store, backup, options, ranges);
            }
        } else if (openEmpty) {
            restores.openEmpty()
                    .forEach(range -> System.out.printf(
                            "the hash range %016x-%016x is open without its data, and can't be refilled%n",
                            range.first(), range.last()));
        }
        return restores.awaiting();
    }

    private static void fill(Store store, String backup, UnaryOperator<Backups> options, List<Range> ranges) {
        Progress checked = new Progress(System.err, "checked");
        Progress loaded = new Progress(System.err, "loaded");
        Backups.Progress end = options.apply(BackupCommands.backupsAt(backup, store))
                .reporting(now -> (now.checking() ? checked : loaded).set(now))
                .refill(BackupCommands.urlOf(backup), ranges);
        System.out.printf("%,d keys were loaded from the backup, as of timestamp %d%n", end.keys(), end.timestamp());
        ScanOptions.report(end.gaps());
    }
}
