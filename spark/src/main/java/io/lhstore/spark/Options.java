package io.lhstore.spark;

import io.lhstore.client.Store;
import io.lhstore.client.Table;
import java.io.Serializable;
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
        Access access,
        @Nullable String table,
        List<String> columns,
        @Nullable String hold,
        int parts) implements Serializable {
    private static final List<String> KNOWN = List.of("cluster", "table", "columns", "hold", "parts", "tls", "timeout");

    /** Spark adds these to a table of its catalog, and a copy of each option with a prefix. */
    private static final List<String> OF_CATALOG = List.of("path", "location", "owner", "provider", "comment");

    /** A mistyped one could send a write to the wrong table, as could a path that was meant to name it. */
    static Options of(CaseInsensitiveStringMap given) {
        for (String name : given.keySet()) {
            String known = name.toLowerCase(Locale.ROOT).replaceFirst("^option\\.", "");
            if (!KNOWN.contains(known) && !OF_CATALOG.contains(known)) {
                throw new IllegalArgumentException("lhstore has no option '" + name + "', only " + KNOWN);
            } else if (!KNOWN.contains(name.toLowerCase(Locale.ROOT)) && !given.containsKey("table")) {
                throw new IllegalArgumentException(
                        "name lhstore's table with the option 'table', even if it is 'default'."
                                + " saveAsTable() and writeTo().create() pass no options on, so they are not supported: use"
                                + " save(), or CREATE TABLE ... OPTIONS and then INSERT INTO");
            }
        }
        String parts = given.getOrDefault("parts", "0");
        if (!parts.matches("[0-9]{1,7}")) {
            throw new IllegalArgumentException("parts must be a number below ten million, not '" + parts + "'");
        }
        String columns = given.get("columns");
        String timeout = given.getOrDefault("timeout", "30s");
        return new Options(
                new Access(
                        given.getOrDefault(
                                "cluster", System.getenv().getOrDefault("LHSTORE_CLUSTER", "127.0.0.1:7400")),
                        given.getOrDefault("tls", System.getenv("LHSTORE_TLS")),
                        JavaUtils.timeStringAsMs(timeout.matches("[0-9]+") ? timeout + "s" : timeout)),
                given.get("table"),
                columns == null
                        ? List.of()
                        : Stream.of(columns.split(",", -1)).map(String::strip).toList(),
                given.get("hold"),
                Integer.parseInt(parts));
    }

    Table tableIn(Store store) {
        return table == null ? Table.DEFAULT : store.table(table);
    }
}
