package io.lhstore.spark;

import io.lhstore.client.Priority;
import io.lhstore.client.Store;
import io.lhstore.client.Table;
import java.io.Serializable;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.apache.spark.network.util.JavaUtils;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;
import org.jspecify.annotations.Nullable;

/**
 * The options of one read or write.
 *
 * @param columns empty unless the option is given
 * @param parts 0 unless the option is given
 */
record Options(
        String cluster,
        @Nullable String tls,
        long timeoutMillis,
        @Nullable String table,
        List<String> columns,
        @Nullable String hold,
        int parts)
        implements Serializable {
    private static final List<String> KNOWN = List.of("cluster", "table", "columns", "hold", "parts", "tls", "timeout");

    /** A mistyped one could send a write to the wrong table. */
    static Options of(CaseInsensitiveStringMap given) {
        for (String name : given.keySet()) {
            if (!KNOWN.contains(name.toLowerCase(Locale.ROOT))) {
                throw new IllegalArgumentException("lhstore has no option '" + name + "', only " + KNOWN);
            }
        }
        String parts = given.getOrDefault("parts", "0");
        if (!parts.matches("[0-9]{1,7}")) {
            throw new IllegalArgumentException("parts must be a number below ten million, not '" + parts + "'");
        }
        String columns = given.get("columns");
        return new Options(
                given.getOrDefault("cluster", System.getenv().getOrDefault("LHSTORE_CLUSTER", "127.0.0.1:7400")),
                given.getOrDefault("tls", System.getenv("LHSTORE_TLS")),
                JavaUtils.timeStringAsSec(given.getOrDefault("timeout", "30s")) * 1000,
                given.get("table"),
                columns == null
                        ? List.of()
                        : Stream.of(columns.split(",", -1)).map(String::strip).toList(),
                given.get("hold"),
                Integer.parseInt(parts));
    }

    Store connect() {
        Store.Builder builder = Store.builder()
                .addresses(cluster)
                .name("spark")
                .priority(Priority.BATCH)
                .timeout(Duration.ofMillis(timeoutMillis));
        return (tls == null ? builder : builder.tls(Path.of(tls))).connect();
    }

    Table tableIn(Store store) {
        return table == null ? Table.DEFAULT : store.table(table);
    }
}
