package io.lhstore.lab.peers;

import io.lhstore.bench.workload.Target;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.DriverManager;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * PostgreSQL: one primary and two standbys, with quorum commit. One client keeps a pool of connections. Several clients
 * have a connection each, and share the same number of backends through PgBouncer.
 */
final class Postgres implements Deployment {
    /** PostgreSQL refuses to run as root. */
    private static final boolean ROOT = System.getProperty("user.name").equals("root");

    /** PgBouncer has one thread, so several share a port. */
    private static final int BOUNCERS = 3;

    private final Testbed host;
    private final Path programs;
    private final int clients;
    private final int connections;
    private final List<String> settings;
    private @Nullable PostgresTarget target;

    /** {@code settings} are lines that follow, and so override, those of postgresql.conf. */
    Postgres(Testbed host, Path programs, int clients, int connections, List<String> settings) {
        this.host = host;
        this.programs = programs;
        this.clients = clients;
        this.connections = connections;
        this.settings = settings;
    }

    @Override
    public Target start() {
        if (ROOT) {
            host.run(List.of("chown", "nobody", host.folder()));
        }
        host.run(command("initdb", "--no-sync", "--no-locale", "--no-data-checksums", "-U", "bench", "-D", "s1"));
        append("s1/postgresql.conf", resource("postgresql.conf") + String.join("\n", settings) + "\n");
        serve(1);
        String url = awaitUrl(host.port(0), -1);
        for (int standby = 2; standby <= 3; standby++) {
            String primary = "host=127.0.0.1 port=%d user=bench application_name=s%d".formatted(host.port(0), standby);
            host.run(command("pg_basebackup", "-NR", "--checkpoint=fast", "-d", primary, "-D", "s" + standby));
            serve(standby);
        }
        target = clients == 1
                ? new PostgresTarget(url, 1, connections)
                : new PostgresTarget(startBouncers(), clients, 1);
        target.execute(resource("schema.sql"));
        return target;
    }

    @Override
    public List<Long> pids() {
        return host.serverPids();
    }

    @Override
    public void afterLoad() {
        Objects.requireNonNull(target).execute("vacuum analyze");
    }

    @Override
    public void close() {
        if (target != null) {
            target.close();
        }
        // An immediate shutdown: it frees the shared memory, and skips the checkpoint.
        host.stopServers("QUIT");
    }

    private String startBouncers() {
        append("users", "\"bench\" \"\"\n");
        append(
                "pgbouncer.ini",
                resource("pgbouncer.ini").formatted(host.port(0), host.port(3), connections / BOUNCERS, clients + 1));
        for (int i = 0; i < BOUNCERS; i++) {
            host.startServer(unprivileged("pgbouncer", "pgbouncer.ini"), Map.of());
        }
        // Debian 12's PgBouncer can't pool named statements. The stored function's own plans stay cached.
        return awaitUrl(host.port(3), 0);
    }

    private String awaitUrl(int port, int prepareThreshold) {
        String url = "jdbc:postgresql://127.0.0.1:%d/postgres?user=bench&prepareThreshold=%d"
                .formatted(port, prepareThreshold);
        host.await(() -> {
            try (Connection connection = DriverManager.getConnection(url)) {
                return connection.isValid(1);
            }
        });
        return url;
    }

    private void append(String file, String text) {
        try {
            Files.writeString(host.folder().resolve(file), text, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void serve(int server) {
        host.startServer(command("postgres", "-D", "s" + server, "-p", "" + host.port(server - 1)), Map.of());
    }

    private List<String> command(String program, String... arguments) {
        return unprivileged(programs.resolve(program).toString(), arguments);
    }

    private static List<String> unprivileged(String program, String... arguments) {
        List<String> line = new ArrayList<>();
        if (ROOT) {
            line.addAll(List.of("setpriv", "--reuid=nobody", "--regid=65534", "--clear-groups"));
        }
        line.add(program);
        line.addAll(List.of(arguments));
        return line;
    }

    private static String resource(String name) {
        try (InputStream in = Objects.requireNonNull(Postgres.class.getResourceAsStream(name))) {
            return new String(in.readAllBytes(), StandardCharsets.UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
