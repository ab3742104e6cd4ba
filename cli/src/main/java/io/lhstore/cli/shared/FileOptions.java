package io.lhstore.cli.shared;

import io.lhstore.bench.ClusterOptions;
import io.lhstore.client.admin.Admin;
import java.time.Duration;
import picocli.CommandLine.Option;

/** What a cluster is created with. */
public final class FileOptions {
    @Option(names = "--replicas", paramLabel = "N", description = "Copies of each bucket. Default: 3.")
    public int replicas = 3;

    @Option(names = "--buckets", paramLabel = "N", description = "Buckets to start with. Default: a few for each node.")
    public int buckets;

    @Option(
            names = "--bucket-size",
            paramLabel = "SIZE",
            converter = BucketSizes.class,
            description = "The file splits as its buckets near this size. Default: 256MiB.")
    public long bucketBytes = 256L << 20;

    @Option(
            names = "--retention",
            paramLabel = "TIME",
            converter = ClusterOptions.Durations.class,
            description = "How far back --at and snapshotAt can read. Default: 60s.")
    public Duration retention = Admin.DEFAULT_RETENTION;
}
