package io.lhstore.cli.shared;

import io.lhstore.client.Scan;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** What {@code scan}, {@code count} and {@code export} offer for an ordered table. */
public final class RowOptions {
    @Option(
            names = "--from",
            paramLabel = "ROW",
            description = "In an ordered table: only this row and those above it.")
    @Nullable
    String from;

    @Option(names = "--to", paramLabel = "ROW", description = "In an ordered table: only the rows below this one.")
    @Nullable
    String to;

    @Option(
            names = "--hash-order",
            description = "Read an ordered table like any other. That is quicker for a large share of the cluster.")
    boolean byHash;

    public Scan narrow(Scan scan) {
        Scan above = from == null ? scan : scan.fromRow(from);
        Scan within = to == null ? above : above.toRow(to);
        return byHash ? within.inHashOrder() : within;
    }
}
