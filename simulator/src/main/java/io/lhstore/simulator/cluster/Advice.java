package io.lhstore.simulator.cluster;

import io.lhstore.client.admin.Status;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.simulator.world.Host;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** An operator who does what {@code status} says and no more, so that advice which leads nowhere hangs the run. */
public final class Advice {
    private static final Pattern TRUST = Pattern.compile("`lhstore node trust (\\d+)`");

    private Advice() {}

    /** Vouches for each disk that it is asked about. Only the nodes in reach answer its survey. */
    public static void trust(Cluster cluster, List<Host> inReach) {
        trust(cluster, inReach, _ -> true, _ -> true);
    }

    /** Only where a group waits with all its voters up, since one was emptied, and only for these disks. */
    public static void trustBesideEmptied(Cluster cluster, Predicate<Host> current) {
        trust(cluster, cluster.running(), problem -> problem.contains("came back empty while"), current);
    }

    private static void trust(Cluster cluster, List<Host> inReach, Predicate<String> heeded, Predicate<Host> current) {
        Status status =
                Status.of(cluster.layout, inReach.stream().map(Host::inspect).toList());
        cluster.world.trace("operator", () -> "** status: " + status.problems());
        TRUST.matcher(String.join(
                        "\n", status.problems().stream().filter(heeded).toList()))
                .results()
                .flatMap(advice -> cluster.host(Integer.parseInt(advice.group(1))).loops().stream())
                .distinct()
                .filter(current)
                .forEach(host -> {
                    cluster.world.count("disks trusted as advised", 1);
                    cluster.admin(host, AdminRequest.newBuilder().setTrust(true));
                });
    }
}
