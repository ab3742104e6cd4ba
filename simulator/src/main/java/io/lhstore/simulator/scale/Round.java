package io.lhstore.simulator.scale;

import static io.lhstore.simulator.world.World.MILLI;
import static io.lhstore.simulator.world.World.SECOND;

import io.lhstore.client.Statistics;
import io.lhstore.core.settings.Counter;
import io.lhstore.core.settings.Counters;
import io.lhstore.protocol.request.Refusal.Reason;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.Impairment;
import io.lhstore.protocol.wire.Member.Role;
import io.lhstore.protocol.wire.NodeInfo;
import io.lhstore.simulator.cluster.Cluster;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.Wires;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/** Measures a cluster and its generators, from its making to {@link #end}. */
final class Round {
    /** The median and the largest of some values. */
    record Spread(double median, double worst) {
        static Spread of(List<Double> values) {
            List<Double> sorted = values.stream().sorted().toList();
            return sorted.isEmpty() ? new Spread(0, 0) : new Spread(sorted.get(sorted.size() / 2), sorted.getLast());
        }

        @Override
        public String toString() {
            return "%.0f/%.0f".formatted(median, worst);
        }
    }

    /** Rates are for each second and storage node. Latencies, in milliseconds, are spread over the generators. */
    record Figures(
            double commits,
            long failed,
            long dropped,
            int troubledGenerators,
            Spread p50,
            Spread p99,
            double longest,
            Spread busyPercent,
            long busyNodes,
            Spread relayPercent,
            List<Long> controlPercent,
            Spread frames,
            Spread queueMillis,

            Spread permitWaitMillis,
            Spread requests,
            double clientFrames,
            double nodeFrames,
            double nodePackets,
            long refusals,
            long resent,
            long handOvers,
            long elections,
            long forwarded,
            long refusedThird,
            long slowNodes) {
        @Override
        public String toString() {
            return ("%.0f commits/s/node; %d failed, %d dropped in %d generators; median/worst: p50 %s ms, p99 %s ms, longest %.0f ms,"
                            + " loop %s%% (%d over 70%%), relays %s%%, control nodes %s%%,"
                            + " frames/s %s, queue %s ms, "
                            + " wait for a permit %s ms, requests for a commit %s;"
                            + " frames a commit: %.1f with clients, %.1f between nodes, in %.1f packets;"
                            + " %d shed, %d resent, %d hand-overs, %d elections, %d forwarded, %d refused a third; %d slow nodes")
                    .formatted(
                            commits,
                            failed,
                            dropped,
                            troubledGenerators,
                            p50,
                            p99,
                            longest,
                            busyPercent,
                            busyNodes,
                            relayPercent,
                            controlPercent,
                            frames,
                            queueMillis,
                            permitWaitMillis,
                            requests,
                            clientFrames,
                            nodeFrames,
                            nodePackets,
                            refusals,
                            resent,
                            handOvers,
                            elections,
                            forwarded,
                            refusedThird,
                            slowNodes);
        }
    }

    private record Reading(long frames, long refusals, long handOvers, long elections) {
        static Reading of(Host host) {
            NodeInfo info = host.isUp() ? host.inspect() : NodeInfo.getDefaultInstance();
            return new Reading(
                    count(info, Counter.FRAMES_SENT),
                    Stream.of(Reason.values())
                            .filter(reason -> reason != Reason.PERMITS)
                            .mapToLong(reason -> count(info, Counters.nameOf(reason)))
                            .sum(),
                    count(info, Counter.LEADER_TRANSFERS),
                    count(info, Counter.ELECTIONS_WON));
        }

        private static long count(NodeInfo info, Counter counter) {
            return count(info, counter.name().toLowerCase(Locale.ROOT));
        }

        private static long count(NodeInfo info, String name) {
            return info.getCountersOrDefault(name, 0);
        }
    }

    /** Frames between two processes share a packet if they are sent within this time, as they do under pressure. */
    private static final long WRITE_GAP = 4 * MILLI;

    private final Cluster cluster;
    private final Map<Host, Long> busyBefore = new LinkedHashMap<>();
    /** When the last packet between two processes left, or will. */
    private final Long2LongMap leavesAt = new Long2LongOpenHashMap();

    private final List<Generator> generators;
    private final List<Host> nodes;
    private final List<Reading> readings;
    private final long began;
    private final List<Long> requests;
    private final long resent;
    private final long forwarded;
    private final long refusedThird;
    private final Wires.Tap counter = this::count;
    private long clientFrames;
    private long nodeFrames;
    private long nodePackets;

    Round(Cluster cluster, List<Generator> generators) {
        this.cluster = cluster;
        this.generators = generators;
        nodes = cluster.running().stream()
                .filter(host -> host.self().getRole() == Role.ANY)
                .toList();
        readings = nodes.stream().map(Reading::of).toList();
        cluster.running().forEach(host -> busyBefore.put(host, host.busyMicros()));
        began = cluster.world.now();
        requests =
                generators.stream().map(own -> sum(own, Statistics::requests)).toList();
        resent = sum(Statistics::retries);
        forwarded = forwarded();
        refusedThird = sum(Statistics::refusedThird);
        generators.forEach(Generator::takeEnded);
        cluster.wires.tap(counter);
    }

    private Frame count(Wires.Port from, Wires.Port to, Frame frame) {
        if (from.endpoint() instanceof Host sender && to.endpoint() instanceof Host receiver) {
            nodeFrames++;
            countPacket(process(sender), process(receiver));
        } else {
            clientFrames++;
        }
        return frame;
    }

    private static int process(Host host) {
        return host.loops().getFirst().port().number();
    }

    private void countPacket(int from, int to) {
        long pair = (long) from << 32 | to;
        if (from != to && cluster.world.now() > leavesAt.get(pair)) {
            nodePackets++;
            leavesAt.put(pair, Math.max(cluster.world.now(), leavesAt.get(pair) + WRITE_GAP));
        }
    }

    private List<Double> busyPercent(Role role) {
        return busyBefore.entrySet().stream()
                .filter(entry -> entry.getKey().self().getRole() == role)
                .map(entry -> 100.0
                        * Math.max(0, entry.getKey().busyMicros() - entry.getValue())
                        / (cluster.world.now() - began))
                .toList();
    }

    Figures end() {
        double seconds = (cluster.world.now() - began) / (double) SECOND;
        List<Generator.Ended> ended =
                generators.stream().map(Generator::takeEnded).toList();
        List<Histogram> latencies = ended.stream().map(own -> own.latencies).toList();
        List<Double> frames = new ArrayList<>();
        long refusals = 0;
        long handOvers = 0;
        long elections = 0;
        for (int i = 0; i < nodes.size(); i++) {
            Reading now = Reading.of(nodes.get(i));
            frames.add((now.frames - readings.get(i).frames) / seconds);
            refusals += Math.max(0, now.refusals - readings.get(i).refusals);
            handOvers += Math.max(0, now.handOvers - readings.get(i).handOvers);
            elections += Math.max(0, now.elections - readings.get(i).elections);
        }
        List<Double> requestsEach = new ArrayList<>();
        for (int i = 0; i < generators.size(); i++) {
            requestsEach.add((sum(generators.get(i), Statistics::requests) - requests.get(i))
                    / Math.max(1.0, (double) latencies.get(i).getTotalCount()));
        }
        cluster.wires.untap(counter);
        double commits =
                (double) latencies.stream().mapToLong(Histogram::getTotalCount).sum();
        return new Figures(
                commits / seconds / nodes.size(),
                ended.stream().mapToLong(own -> own.failed).sum(),
                ended.stream().mapToLong(own -> own.dropped).sum(),
                (int) ended.stream().filter(own -> own.failed + own.dropped > 0).count(),
                percentile(latencies, 50),
                percentile(latencies, 99),
                percentile(latencies, 100).worst(),
                Spread.of(busyPercent(Role.ANY)),
                busyPercent(Role.ANY).stream().filter(percent -> percent > 70).count(),
                Spread.of(busyPercent(Role.RELAY)),
                busyPercent(Role.CONTROL).stream().map(Math::round).toList(),
                Spread.of(frames),
                gauge(NodeInfo::getQueueMillis),
                gauge(NodeInfo::getPermitWaitMillis),
                Spread.of(requestsEach),
                commits == 0 ? 0 : clientFrames / commits,
                commits == 0 ? 0 : nodeFrames / commits,
                commits == 0 ? 0 : nodePackets / commits,
                refusals,
                sum(Statistics::retries) - resent,
                handOvers,
                elections,
                forwarded() - forwarded,
                sum(Statistics::refusedThird) - refusedThird,
                cluster.layout.members().stream()
                        .filter(member -> member.getImpairment() != Impairment.UNIMPAIRED)
                        .count());
    }

    private Spread gauge(ToLongFunction<NodeInfo> value) {
        return Spread.of(nodes.stream()
                .filter(Host::isUp)
                .map(host -> (double) value.applyAsLong(host.inspect()))
                .toList());
    }

    private static Spread percentile(List<Histogram> latencies, int percent) {
        return Spread.of(latencies.stream()
                .map(own -> own.getValueAtPercentile(percent) / (double) MILLI)
                .toList());
    }

    private long forwarded() {
        return sum(Statistics::forwardsOne) + sum(Statistics::forwardsTwo);
    }

    private long sum(ToLongFunction<Statistics> count) {
        return generators.stream().mapToLong(own -> sum(own, count)).sum();
    }

    private static long sum(Generator generator, ToLongFunction<Statistics> count) {
        return generator.workers.stream()
                .mapToLong(worker -> count.applyAsLong(worker.client.engine.statistics()))
                .sum();
    }
}
