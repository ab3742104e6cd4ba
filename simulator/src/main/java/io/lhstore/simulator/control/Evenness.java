package io.lhstore.simulator.control;

import io.lhstore.protocol.table.Seating;
import io.lhstore.protocol.wire.Member;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * How the buckets really lie on the nodes that hold any. Each ratio is the fullest node's to the mean.
 *
 * @param emptiest the emptiest node's bytes to the mean
 * @param requests by the share of the hash space that a node leads
 * @param mated the share of the buckets whose leader has a mate among their replicas
 * @param sharedMachines buckets with two replicas on one machine
 */
record Evenness(
        int nodes,
        double bytes,
        double emptiest,
        double leaders,
        double requests,
        int mostPeers,
        double mated,
        long sharedMachines,
        long sharedZones) {

    static Evenness of(ModelCluster cluster) {
        ModelFile file = cluster.file;
        int size = cluster.nodes.size() + 1;
        double[] bytes = new double[size];
        double[] leaders = new double[size];
        double[] requests = new double[size];
        List<BitSet> peers = Stream.generate(BitSet::new).limit(size).toList();
        file.buckets().forEach(group -> {
            leaders[group.leader]++;
            requests[group.leader] += Math.scalb(1.0, -group.level);
            for (int voter : group.voters.toIntArray()) {
                bytes[voter] += (double) file.bytes(group);
                group.voters.intStream().forEach(peers.get(voter)::set);
            }
        });
        int nodes = (int) peers.stream().filter(set -> !set.isEmpty()).count();
        double least = Arrays.stream(bytes).filter(held -> held > 0).min().orElse(0);
        return new Evenness(
                nodes,
                fullest(bytes, nodes),
                least * nodes / Arrays.stream(bytes).sum(),
                fullest(leaders, nodes),
                fullest(requests, nodes),
                peers.stream().mapToInt(BitSet::cardinality).max().orElse(1) - 1,
                mated(file, new Seating(cluster.layout.members())),
                sharing(file, Member::getMachine),
                sharing(file, Member::getZone));
    }

    private static double fullest(double[] loads, int nodes) {
        return Arrays.stream(loads).max().orElse(0)
                * nodes
                / Arrays.stream(loads).sum();
    }

    private static double mated(ModelFile file, Seating seating) {
        return file.buckets()
                .mapToInt(group -> group.voters
                                .intStream()
                                .anyMatch(id -> id != group.leader && seating.areMates(group.leader, id))
                        ? 1
                        : 0)
                .average()
                .orElse(0);
    }

    private static long sharing(ModelFile file, Function<Member, String> domain) {
        return file.buckets()
                .filter(group -> group.voters
                                .intStream()
                                .mapToObj(id -> domain.apply(file.node(id).member))
                                .distinct()
                                .count()
                        < group.voters.size())
                .count();
    }

    @Override
    public String toString() {
        return ("%d nodes; to the mean: bytes %.2f to %.2f, leaders up to %.2f, requests up to %.2f; at most %d peers;"
                        + " %.2f of the heirs on mates; %d buckets twice on a machine, %d in a zone")
                .formatted(nodes, emptiest, bytes, leaders, requests, mostPeers, mated, sharedMachines, sharedZones);
    }
}
