package io.lhstore.client.admin;

import io.lhstore.protocol.wire.Parameters;
import java.time.Duration;

/**
 * The parameters of a cluster.
 *
 * @param retention how long old versions stay readable, unless a snapshot is open on them
 * @param bucketBytes the file splits as its buckets near this size
 * @param replicas of each bucket, fixed when the cluster was created
 */
public record Configuration(Duration retention, long bucketBytes, int replicas) {
    static Configuration of(Parameters parameters) {
        return new Configuration(
                Duration.ofMillis(parameters.getRetentionMillis()),
                parameters.getBucketBytes(),
                parameters.getReplicas());
    }
}
