package io.lhstore.simulator;

import io.lhstore.client.admin.Status;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.simulator.world.Host;
import java.util.List;
import java.util.regex.Pattern;

/** An operator who does what {@code status} says and no more, so that advice which leads nowhere hangs the run. */
final class Advice {
    private static final Pattern TRUST = Pattern.compile("`lhstore node trust (\\d+)`");

    private Advice() {}

    /** Vouches for each disk that it is asked about. Only the nodes in reach answer its survey. */
    static void trust(Cluster cluster, List<Host> inReach) {
        Status status =
                Status.of(cluster.layout, inReach.stream().map(Host::inspect).toList());
        cluster.world.trace("operator", () -> "** status: " + status.problems());
        TRUST.matcher(String.join("\n", status.problems()))
                .results()
                .map(advice -> cluster.host(Integer.parseInt(advice.group(1))))
                .distinct()
                .forEach(host -> {
                    cluster.world.count("disks trusted as advised", 1);
                    cluster.admin(host, AdminRequest.newBuilder().setTrust(true));
                });
    }
}
