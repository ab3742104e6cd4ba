package io.lhstore.cli.gateway;

import io.lhstore.bench.ClusterOptions;
import io.lhstore.server.http.HttpService;
import io.lhstore.transport.Address;
import io.lhstore.transport.Tls;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code lhstore gateway}. */
@Command(
        name = "gateway",
        description = {
            "Serve keys and transactions over HTTP.",
            "",
            "It runs in the foreground and keeps no state. /v1/openapi.json describes its calls. With --tls it serves"
                    + " HTTPS, and each caller has the rights that its certificate and the gateway's have in common."
        },
        footer = {"  lhstore gateway --listen 127.0.0.1:7398", "  curl 127.0.0.1:7398/v1/rows/example.com/title"})
public final class GatewayCommand implements Runnable {
    @Option(names = "--listen", paramLabel = "HOST:PORT", description = "Default: 127.0.0.1:7398.")
    String listen = "127.0.0.1:7398";

    @Mixin
    ClusterOptions cluster = new ClusterOptions();

    @Override
    public void run() {
        Address address = Address.parse(listen);
        Tls tls = cluster.tls().map(Tls::load).orElse(null);
        try (Callers callers = new Callers(cluster.builder(), cluster.timeout());
                HttpService service = HttpService.start(address, tls, new Routes(callers))) {
            System.out.println("listening on " + (tls == null ? "http://" : "https://") + address);
            service.awaitClose();
        }
    }
}
