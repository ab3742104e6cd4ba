package io.lhstore.spark;

import io.lhstore.client.Priority;
import io.lhstore.client.Store;
import java.io.Serializable;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** The options that say how to reach a cluster. */
record Access(String cluster, @Nullable String tls, long timeoutMillis) implements Serializable {
    Store connect() {
        Store.Builder builder = Store.builder()
                .addresses(cluster)
                .name("spark")
                .priority(Priority.BATCH)
                .timeout(Duration.ofMillis(timeoutMillis));
        return (tls == null ? builder : builder.tls(Path.of(tls))).connect();
    }
}
