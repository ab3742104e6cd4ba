package io.lhstore.lab.peers;

import io.lhstore.bench.workload.Dataset;
import io.lhstore.bench.workload.Target;
import io.lhstore.bench.workload.Values;
import io.lhstore.bench.workload.Visit;
import io.lhstore.client.Key;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Each transaction is one prepared statement, and so one round trip, on a connection from its client's pool. */
final class PostgresTarget implements Target, AutoCloseable {
    private static final String SERIALIZATION_FAILURE = "40001";

    private final List<ConnectionPool> clients;

    PostgresTarget(String url, int clientCount, int connectionsEach) {
        clients = Stream.generate(() -> new ConnectionPool(url, connectionsEach))
                .limit(clientCount)
                .toList();
    }

    @Override
    public void commit(long client, Visit visit) {
        List<Key> reads = visit.reads();
        visit.observe(pool(client).run(connection -> {
            try (PreparedStatement call = connection.prepareStatement("select * from visit(?,?,?,?,?,?,?,?,?,?,?)")) {
                bind(call, visit);
                while (true) {
                    try (ResultSet old = call.executeQuery()) {
                        old.next();
                        Map<Key, byte[]> read = new HashMap<>();
                        putIfPresent(read, reads.get(0), old.getLong(1), old.getBytes(2));
                        putIfPresent(read, reads.get(1), old.getLong(3), old.getBytes(4));
                        read.put(reads.get(2), Values.number(old.getLong(5)));
                        return read;
                    } catch (SQLException e) {
                        if (!SERIALIZATION_FAILURE.equals(e.getSQLState())) {
                            throw e;
                        }
                        visit.retried();
                    }
                }
            }
        }));
    }

    @Override
    public Map<Key, byte[]> readAll(long client, Collection<Key> keys) {
        Map<String, List<Key>> tables = byTable(keys);
        String sql = tables.keySet().stream()
                .map(table -> "select k, version, body from " + table + " where k = any(?)")
                .collect(Collectors.joining(" union all "));
        return query(
                client,
                sql,
                tables.values().stream().map(PostgresTarget::flatten).toArray());
    }

    @Override
    public Map<Key, byte[]> listLinks(long client, Key page) {
        return query(
                client,
                "select k, version, body from links where k >= ? and k < ?",
                FlatKeys.linksStart(page),
                FlatKeys.linksEnd(page));
    }

    @Override
    public void writeAll(long client, Map<Key, byte[]> rows) {
        Map<String, List<Key>> tables = byTable(rows.keySet());
        String sql = tables.keySet().stream()
                .map(table -> "insert into " + table + " select unnest(?::bytea[]), 0, unnest(?::bytea[])")
                .collect(Collectors.joining(";"));
        pool(client).run(connection -> {
            try (PreparedStatement insert = connection.prepareStatement(sql)) {
                int parameter = 0;
                for (List<Key> keys : tables.values()) {
                    insert.setObject(++parameter, flatten(keys));
                    insert.setObject(
                            ++parameter,
                            keys.stream()
                                    .map(rows::get)
                                    .map(PostgresTarget::body)
                                    .toArray(byte[][]::new));
                }
                return insert.execute();
            }
        });
    }

    void execute(String sql) {
        pool(0).run(connection -> {
            try (Statement statement = connection.createStatement()) {
                return statement.execute(sql);
            }
        });
    }

    @Override
    public void close() {
        clients.forEach(ConnectionPool::close);
    }

    private static void bind(PreparedStatement call, Visit visit) throws SQLException {
        int parameter = 0;
        for (Key key : visit.reads()) {
            call.setBytes(++parameter, FlatKeys.flatten(key));
        }
        List<Map.Entry<Key, byte[]>> drafts = List.copyOf(visit.drafts().entrySet());
        call.setBytes(++parameter, body(drafts.getFirst().getValue()));
        for (Map.Entry<Key, byte[]> link : drafts.subList(1, 1 + Dataset.LINKS)) {
            call.setBytes(++parameter, FlatKeys.flatten(link.getKey()));
            call.setBytes(++parameter, body(link.getValue()));
        }
        call.setBytes(
                ++parameter,
                drafts.size() > 1 + Dataset.LINKS ? body(drafts.getLast().getValue()) : null);
    }

    private Map<Key, byte[]> query(long client, String sql, Object... parameters) {
        return pool(client).run(connection -> {
            try (PreparedStatement select = connection.prepareStatement(sql)) {
                for (int i = 0; i < parameters.length; i++) {
                    select.setObject(i + 1, parameters[i]);
                }
                Map<Key, byte[]> found = new HashMap<>();
                try (ResultSet rows = select.executeQuery()) {
                    while (rows.next()) {
                        putIfPresent(found, FlatKeys.parse(rows.getBytes(1)), rows.getLong(2), rows.getBytes(3));
                    }
                }
                return found;
            }
        });
    }

    private ConnectionPool pool(long client) {
        return clients.get((int) (client % clients.size()));
    }

    private static Map<String, List<Key>> byTable(Collection<Key> keys) {
        return keys.stream().collect(Collectors.groupingBy(PostgresTarget::table, TreeMap::new, Collectors.toList()));
    }

    private static String table(Key key) {
        return switch (new String(key.column(), StandardCharsets.UTF_8)) {
            case Dataset.PAGE -> "pages";
            case Dataset.POLICY -> "policies";
            case Dataset.SCORE -> "scores";
            default -> "links";
        };
    }

    private static byte[][] flatten(List<Key> keys) {
        return keys.stream().map(FlatKeys::flatten).toArray(byte[][]::new);
    }

    private static byte[] body(byte[] value) {
        return Arrays.copyOfRange(value, Values.VERSION_BYTES, value.length);
    }

    private static void putIfPresent(Map<Key, byte[]> rows, Key key, long version, byte @Nullable [] body) {
        if (body != null) {
            rows.put(
                    key,
                    ByteBuffer.allocate(Values.VERSION_BYTES + body.length)
                            .putLong(version)
                            .put(body)
                            .array());
        }
    }
}
