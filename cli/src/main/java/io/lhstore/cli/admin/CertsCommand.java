package io.lhstore.cli.admin;

import io.lhstore.cli.text.BadInputException;
import io.lhstore.server.Certificates;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code lhstore certs}. */
@Command(
        name = "certs",
        description = {
            "Make the TLS files of a cluster.",
            "",
            "It makes the folders authority, node, admin and client, where they are missing. Give one of the last"
                    + " three to --tls. To renew one, move it away and run this again."
        },
        footer = "  lhstore certs --dir certs --hosts db1.example.com,db2.example.com,db3.example.com")
public final class CertsCommand implements Runnable {
    @Option(names = "--dir", paramLabel = "DIR", description = "Default: certs.")
    Path folder = Path.of("certs");

    @Option(
            names = "--hosts",
            split = ",",
            paramLabel = "HOST",
            description = "The nodes' names. Only browsers and Prometheus check them.")
    List<String> hosts = new ArrayList<>();

    @Option(names = "--days", paramLabel = "N", description = "How long they are valid. Default: 1825.")
    int days = 1825;

    @Override
    public void run() {
        if (days < 1) {
            throw new BadInputException("--days must be at least 1");
        }
        for (String host : hosts) {
            if (!host.matches("(\\*\\.)?[\\w.-]+|[0-9A-Fa-f]*(:[0-9A-Fa-f.]*){2,}")) {
                throw new BadInputException(
                        "'" + host + "' is not a host: give --hosts names or addresses, without ports");
            }
        }
        Certificates.create(folder, hosts, Duration.ofDays(days)).forEach(made -> System.out.println("made " + made));
    }
}
