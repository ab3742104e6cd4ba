package io.lhstore.cli.admin;

import io.lhstore.bench.ClusterOptions;
import io.lhstore.server.link.LinkAgent;
import io.lhstore.transport.Address;
import io.lhstore.transport.Tls;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code lhstore link}. */
@Command(
        name = "link",
        description = {
            "Gather the traffic of this machine's workers.",
            "",
            "It runs in the foreground and keeps no state. Workers use it if LHSTORE_LINK names it, and go directly"
                    + " while it is away. They say which nodes they want, so of the client options it needs only --tls."
        },
        footer = "  lhstore link --listen 127.0.0.1:7399 --tls certs/client")
public final class LinkCommand implements Runnable {
    @Option(names = "--listen", paramLabel = "HOST:PORT", description = "Default: 127.0.0.1:7399.")
    String listen = "127.0.0.1:7399";

    @Mixin
    ClusterOptions cluster = new ClusterOptions();

    @Override
    public void run() {
        Address address = Address.parse(listen);
        LinkAgent agent = LinkAgent.start(address, cluster.tls().map(Tls::load).orElse(null));
        System.out.println("listening: set LHSTORE_LINK=" + address + " for this machine's workers");
        agent.stopped().join();
    }
}
