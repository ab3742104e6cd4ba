package io.lhstore.client.admin;

import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.wire.Parameters;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The parameters of a cluster.
 *
 * @param retention how long old versions stay readable, unless a snapshot is open on them
 * @param bucketBytes the file splits as its buckets near this size
 * @param replicas of each bucket
 * @param settings those that go before each node's own, by name
 * @param revoked the serial numbers of the certificates that nodes refuse, in hexadecimal
 */
public record Configuration(
        Duration retention,
        long bucketBytes,
        int replicas,
        Map<String, Long> settings,
        List<String> revoked,
        Compression compression) {
    static Configuration of(Parameters parameters) {
        return new Configuration(
                Duration.ofMillis(parameters.getRetentionMillis()),
                parameters.getBucketBytes(),
                Layout.replicaCount(parameters),
                new TreeMap<>(parameters.getSettingsMap()),
                List.copyOf(parameters.getRevokedList()),
                Compression.of(parameters));
    }
}
