package io.lhstore.cli.shared;

import io.lhstore.bench.ClusterOptions;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Which cluster to read, and as of when. */
public final class SnapshotOptions {
    @Mixin
    final ClusterOptions cluster = new ClusterOptions();

    @Option(
            names = "--at",
            paramLabel = "TS",
            converter = Moment.Converter.class,
            description = "Read what committed before " + Moment.FORMS + ". Default: now.")
    public @Nullable Moment at;

    public Store connect() {
        return cluster.connect();
    }

    public Snapshot open(Store store) {
        return at == null ? store.snapshot() : store.snapshotAt(at.timestamp(store));
    }
}
