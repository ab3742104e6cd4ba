package io.lhstore.cli.data;

import io.lhstore.cli.shared.Exit;
import io.lhstore.cli.shared.RowOptions;
import io.lhstore.cli.shared.ScanOptions;
import io.lhstore.cli.shared.SnapshotOptions;
import io.lhstore.client.Count;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code lhstore count}. */
@Command(
        name = "count",
        description = "Print how many keys a scan would give. The nodes count them.",
        footer = {"  lhstore count", "  lhstore count --rows --table pages --row-prefix org.example/"})
public final class CountCommand implements Callable<Integer> {
    @Option(names = "--rows", description = "Count the rows that have such a key instead.")
    boolean countsRows;

    @Mixin
    final SnapshotOptions source = new SnapshotOptions();

    @Mixin
    final ScanOptions which = new ScanOptions();

    @Mixin
    final RowOptions rows = new RowOptions();

    @Override
    public Integer call() {
        which.check();
        try (Store store = source.connect();
                Snapshot snapshot = source.open(store)) {
            Count count = snapshot.count(rows.narrow(which.scan(which.table.in(store))));
            System.out.println(countsRows ? count.rows() : count.keys());
            which.table.nameOthers(store);
        }
        which.reportGaps();
        return Exit.DONE;
    }
}
