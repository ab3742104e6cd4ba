package io.lhstore.cli.admin;

import com.google.protobuf.ByteString;
import io.lhstore.bench.ClusterOptions;
import io.lhstore.cli.shared.AdminCommand;
import io.lhstore.cli.shared.Exit;
import io.lhstore.cli.text.BadInputException;
import io.lhstore.client.Store;
import io.lhstore.client.admin.Admin;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.TableIds;
import io.lhstore.protocol.rights.Rights;
import io.lhstore.protocol.rights.Scopes;
import io.lhstore.server.Certificates;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code lhstore certs}. */
@Command(
        name = "certs",
        description = {
            "Make the TLS files of a cluster.",
            "",
            "It makes the folders authority, node, admin, client and monitor, where they are missing. Give node, admin"
                    + " or client to --tls, and monitor, which reaches no row, to Prometheus. To renew one, move it away and run this again.",
            "",
            "With --client it makes the folder client-NAME, whose holder reaches only the rows with the given prefixes."
        },
        footer = {
            "  lhstore certs --dir certs --hosts db1.example.com,db2.example.com,db3.example.com",
            "  lhstore certs --client ranker --read page: --write score:",
            "  lhstore certs --client indexer --read-table pages --write-table links"
        })
public final class CertsCommand implements Runnable {
    /** A certificate's year has four digits. */
    private static final int MOST_DAYS = 1_000_000;

    @Option(names = "--dir", paramLabel = "DIR", description = "Default: certs.")
    Path folder = Path.of("certs");

    @Option(
            names = "--hosts",
            split = ",",
            paramLabel = "HOST",
            description = "The nodes' names. Only browsers and Prometheus check them. Default: those of the last time.")
    List<String> hosts = new ArrayList<>();

    @Option(names = "--days", paramLabel = "N", description = "How long they are valid. Default: 1825.")
    int days = 1825;

    @Option(names = "--client", paramLabel = "NAME", description = "Make a certificate for one program or team.")
    @Nullable
    String client;

    @Option(
            names = "--read",
            paramLabel = "PREFIX",
            description = "It may read the rows that start so. '' is all rows of all tables.")
    List<String> read = new ArrayList<>();

    @Option(names = "--write", paramLabel = "PREFIX", description = "It may read and write the rows that start so.")
    List<String> write = new ArrayList<>();

    @Option(names = "--table", paramLabel = "NAME", description = "The table of --read and --write.")
    @Nullable
    String table;

    @Option(
            names = "--read-table",
            paramLabel = "NAME[:PREFIX]",
            description = "It may read this table, or these of its rows. The cluster is asked for the table's id.")
    List<String> readTables = new ArrayList<>();

    @Option(names = "--write-table", paramLabel = "NAME[:PREFIX]", description = "It may read and write those.")
    List<String> writeTables = new ArrayList<>();

    @Mixin
    final ClusterOptions cluster = new ClusterOptions();

    @Override
    public void run() {
        if (client == null && read.size() + write.size() + readTables.size() + writeTables.size() > 0) {
            throw new BadInputException("rights need --client NAME");
        } else if (table != null && read.isEmpty() && write.isEmpty()) {
            throw new BadInputException("--table needs --read or --write, which may be ''");
        }
        Rights rights =
                client == null ? null : new Rights(client, scopes(read, readTables), scopes(write, writeTables));
        if (days < 1 || days > MOST_DAYS) {
            throw new BadInputException("--days must be at least 1, and at most " + MOST_DAYS);
        }
        for (String host : hosts) {
            if (!host.matches("(\\*\\.)?[\\w.-]+|[0-9A-Fa-f]*(:[0-9A-Fa-f.]*){2,}")) {
                throw new BadInputException(
                        "'" + host + "' is not a host: give --hosts names or addresses, without ports");
            }
        }
        if (rights == null || !Files.exists(folder)) {
            for (Path made : Certificates.create(folder, hosts, Duration.ofDays(days))) {
                System.out.println("made " + made);
                if (made.endsWith("node")) {
                    System.out.println("  for the hosts " + String.join(", ", Certificates.hosts(made)));
                }
            }
        }
        if (rights != null) {
            Path made = Certificates.createClient(folder, rights, Duration.ofDays(days));
            System.out.printf("made %s%n%s%nserial number %x%n", made, rights, Certificates.serialNumber(made));
        }
    }

    private List<ByteString> scopes(List<String> prefixes, List<String> tables) {
        return Stream.concat(
                        prefixes.stream().map(prefix -> scope(table, prefix)),
                        tables.stream()
                                .map(right -> right.split(":", 2))
                                .map(right -> scope(right[0], right.length == 1 ? "" : right[1])))
                .distinct()
                .toList();
    }

    private ByteString scope(@Nullable String name, String prefix) {
        ByteString rows = ByteString.copyFrom(Keys.utf8(prefix));
        if (name == null) {
            return Scopes.of(rows);
        } else if (name.equals(TableIds.DEFAULT_NAME)) {
            return Scopes.of(TableIds.DEFAULT, rows);
        }
        try (Store store = cluster.builder()
                .tls(cluster.tls().orElse(folder.resolve("admin")))
                .connect()) {
            return Scopes.of(store.table(name).id(), rows);
        }
    }

    /** {@code lhstore revoke}. */
    @Command(
            name = "revoke",
            description = "End the connections of one client's or administrator's certificate, and refuse it for good.",
            footer = "  lhstore revoke certs/client-ranker --tls certs/admin")
    public static final class Revoke extends AdminCommand {
        @Parameters(
                paramLabel = "CERTIFICATE",
                description = "Its folder, or its file. The authority's folder has those of named clients.")
        Path certificate = Path.of("");

        @Override
        public int run(Admin admin) {
            BigInteger serial = Certificates.serialNumber(certificate);
            admin.revoke(serial);
            System.out.printf("revoked the certificate with the serial number %x%n", serial);
            return Exit.DONE;
        }
    }
}
