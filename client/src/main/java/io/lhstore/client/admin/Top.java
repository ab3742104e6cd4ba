package io.lhstore.client.admin;

import io.lhstore.client.Key;
import io.lhstore.client.Priority;
import io.lhstore.client.admin.survey.Survey;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.table.Loops;
import io.lhstore.protocol.wire.Activity;
import io.lhstore.protocol.wire.NodeInfo;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What a cluster spends its time and its space on. Rates are estimates from a sample of the last 10 to 20 s. Each list
 * has the greatest first.
 *
 * @param conflicts by refused locks and by waits for the turn on a key
 * @param nodes all that answered, the busiest first
 * @param snapshots the oldest that are held, or that clients have kept open for over a second
 * @param latency of a sample of the requests to all nodes, since each one started
 */
public record Top(
        List<Row> reads,
        List<Row> writes,
        List<Row> conflicts,
        List<Node> nodes,
        List<Bucket> buckets,
        List<OpenSnapshot> snapshots,
        Latency latency,
        List<Client> clients) {
    /**
     * The load of all clients with one name and priority. The counts are for one second, over the last few.
     *
     * @param waiting how many of its transactions and requests wait at a time, for their share of a node or for a lock
     */
    public record Client(
            String name, Priority priority, double requests, double bytes, double conflicts, double waiting) {
        private Client plus(Client other) {
            return new Client(
                    name,
                    priority,
                    requests + other.requests,
                    bytes + other.bytes,
                    conflicts + other.conflicts,
                    waiting + other.waiting);
        }
    }

    /**
     * What the cluster did in two seconds.
     *
     * @param latencyCounts by the bounds of {@link Latency}
     */
    public record Period(long commits, long reads, long conflicts, List<Long> latencyCounts) {
        private Period plus(Period other) {
            return new Period(
                    commits + other.commits,
                    reads + other.reads,
                    conflicts + other.conflicts,
                    sum(latencyCounts, other.latencyCounts));
        }
    }

    /**
     * A hot row.
     *
     * @param key the row, with an empty column
     * @param node the one that leads its bucket
     */
    public record Row(Key key, double perSecond, int node) {}

    /**
     * A node's load. The counts are for one second.
     *
     * @param busy the share of the time in which the node's busiest loop worked, from 0 to 1
     */
    public record Node(int id, String address, double busy, double reads, double writes, double conflicts) {}

    /** A bucket, and the node that leads it. */
    public record Bucket(int number, long bytes, int node) {}

    /** A snapshot, and who keeps it: the address that a client is connected from, or {@code hold NAME}. */
    public record OpenSnapshot(long timestamp, String holder) {}

    /** A histogram, with one more count than bounds, which are in seconds. */
    public record Latency(List<Double> bounds, List<Long> counts) {}

    static Top of(Survey survey, int limit) {
        List<NodeInfo> infos = survey.infos().stream()
                .map(info -> info.toBuilder()
                        .setMember(info.getMember().toBuilder()
                                .setId(Loops.nodeOf(info.getMember().getId(), survey.layout())))
                        .build())
                .toList();
        return new Top(
                rows(infos, Activity::getReads, limit),
                rows(infos, Activity::getWrites, limit),
                rows(infos, Activity::getConflicts, limit),
                greatest(nodes(infos).stream(), Node::busy, infos.size()),
                greatest(infos.stream().flatMap(Top::buckets), Bucket::bytes, limit),
                Stream.concat(infos.stream().flatMap(Top::snapshots), holds(survey))
                        .sorted(Comparator.comparingLong(OpenSnapshot::timestamp))
                        .limit(limit)
                        .toList(),
                latency(infos),
                greatest(clients(infos).stream(), Client::requests, limit));
    }

    private static Collection<Client> clients(List<NodeInfo> infos) {
        Map<List<Object>, Client> clients = new LinkedHashMap<>();
        infos.stream()
                .flatMap(info -> info.getActivity().getClientsList().stream())
                .map(one -> new Client(
                        one.getName(),
                        one.getBatch() ? Priority.BATCH : Priority.NORMAL,
                        one.getRequests(),
                        one.getBytes(),
                        one.getConflicts(),
                        one.getWaiting()))
                .forEach(client -> clients.merge(List.of(client.name, client.priority), client, Client::plus));
        return clients.values();
    }

    static List<Period> history(Survey survey) {
        Map<Integer, Period> byAge = new TreeMap<>(Comparator.reverseOrder());
        for (NodeInfo info : survey.infos()) {
            for (int age = 0; age < info.getActivity().getHistoryCount(); age++) {
                Activity.Period one = info.getActivity().getHistory(age);
                byAge.merge(
                        age,
                        new Period(one.getCommits(), one.getReads(), one.getConflicts(), one.getLatencyCountsList()),
                        Period::plus);
            }
        }
        return List.copyOf(byAge.values());
    }

    /** Only the first loop of a process has a histogram. */
    private static List<Long> sum(List<Long> counts, List<Long> more) {
        if (counts.size() != more.size()) {
            return counts.isEmpty() ? more : counts;
        }
        return IntStream.range(0, counts.size())
                .mapToObj(bin -> counts.get(bin) + more.get(bin))
                .toList();
    }

    /** A row whose leader has just changed is counted on both nodes. */
    private static List<Row> rows(List<NodeInfo> infos, Function<Activity, Activity.Rates> kind, int limit) {
        Map<Key, Row> rows = new LinkedHashMap<>();
        for (NodeInfo info : infos) {
            for (Activity.Row row : kind.apply(info.getActivity()).getRowsList()) {
                Key key = Key.decode(Keys.encode(row.getTable(), row.getRow().toByteArray(), new byte[0]));
                rows.merge(
                        key,
                        new Row(key, row.getPerSecond(), info.getMember().getId()),
                        (a, b) -> new Row(key, a.perSecond + b.perSecond, a.perSecond > b.perSecond ? a.node : b.node));
            }
        }
        return greatest(rows.values().stream(), Row::perSecond, limit);
    }

    private static Collection<Node> nodes(List<NodeInfo> loops) {
        Map<Integer, Node> nodes = new LinkedHashMap<>();
        loops.stream()
                .map(Top::node)
                .forEach(loop -> nodes.merge(
                        loop.id,
                        loop,
                        (a, b) -> new Node(
                                a.id,
                                a.address,
                                Math.max(a.busy, b.busy),
                                a.reads + b.reads,
                                a.writes + b.writes,
                                a.conflicts + b.conflicts)));
        return nodes.values();
    }

    private static Node node(NodeInfo info) {
        Activity activity = info.getActivity();
        return new Node(
                info.getMember().getId(),
                Loops.process(info.getMember()),
                activity.getLoad().getBusy(),
                activity.getReads().getPerSecond(),
                activity.getWrites().getPerSecond(),
                activity.getConflicts().getPerSecond());
    }

    private static Stream<Bucket> buckets(NodeInfo info) {
        return info.getActivity().getBucketsList().stream()
                .map(bucket -> new Bucket(
                        bucket.getNumber(), bucket.getBytes(), info.getMember().getId()));
    }

    private static Stream<OpenSnapshot> snapshots(NodeInfo info) {
        return info.getActivity().getSnapshotsList().stream()
                .map(open -> new OpenSnapshot(open.getTimestamp(), open.getClient()));
    }

    private static Stream<OpenSnapshot> holds(Survey survey) {
        return survey.layout().holds().stream()
                .filter(hold -> !hold.getDeletionsOnly())
                .map(hold -> new OpenSnapshot(hold.getTimestamp(), "hold " + hold.getName()));
    }

    private static Latency latency(List<NodeInfo> infos) {
        List<Double> bounds = List.of();
        List<Long> counts = List.of();
        for (NodeInfo info : infos) {
            Activity.Load load = info.getActivity().getLoad();
            bounds = counts.isEmpty() ? load.getLatencyBoundsList() : bounds;
            if (load.getLatencyBoundsList().equals(bounds)) {
                counts = sum(counts, load.getLatencyCountsList());
            }
        }
        return new Latency(bounds, counts);
    }

    private static <T> List<T> greatest(Stream<T> all, ToDoubleFunction<T> measure, int limit) {
        return all.sorted(Comparator.comparingDouble(measure).reversed())
                .limit(limit)
                .toList();
    }
}
