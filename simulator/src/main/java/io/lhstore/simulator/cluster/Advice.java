package io.lhstore.simulator.cluster;

import io.lhstore.client.admin.Status;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.Member;
import io.lhstore.simulator.world.Host;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** An operator who does what {@code status} says and no more, so that advice which leads nowhere hangs the run. */
public final class Advice {
    private static final Pattern TRUST = Pattern.compile("`lhstore node trust (\\d+)`");
    private static final Pattern LOST = Pattern.compile("`lhstore node trust --all --lost ([\\d,]+)`");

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
        status.problems().stream().filter(heeded).forEach(problem -> endBench(cluster, inReach, problem));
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

    /** An operator knows which machines are gone or cut off for good, and waits for the others. */
    private static void endBench(Cluster cluster, List<Host> inReach, String problem) {
        List<Integer> lost = LOST.matcher(problem)
                .results()
                .flatMap(advice -> Stream.of(advice.group(1).split(",")))
                .flatMap(id -> cluster.host(Integer.parseInt(id)).loops().stream())
                .filter(host -> host.isDestroyed() || (host.isUp() && !inReach.contains(host)))
                .flatMap(host -> cluster.member(host).stream())
                .map(Member::getId)
                .toList();
        if (!lost.isEmpty()) {
            cluster.world.count("benches ended as advised", 1);
            lost.forEach(id -> cluster.host(id).accusations().expectOne());
            Set<Integer> awaited = Status.awaitingTrust(
                    cluster.layout, inReach.stream().map(Host::inspect).toList(), lost);
            for (Host host : inReach) {
                boolean isAwaited = awaited.contains(host.inspect().getMember().getId());
                cluster.admin(
                        host, AdminRequest.newBuilder().setTrust(isAwaited).addAllLost(lost));
            }
        }
    }
}
