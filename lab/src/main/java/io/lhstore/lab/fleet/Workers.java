package io.lhstore.lab.fleet;

import io.lhstore.bench.Report;
import io.lhstore.bench.ResultFile;
import io.lhstore.bench.load.Measurement;
import io.lhstore.bench.load.Plan;
import io.lhstore.bench.load.Run;
import io.lhstore.bench.workload.Clients;
import io.lhstore.bench.workload.Crawl;
import io.lhstore.bench.workload.Shard;
import io.lhstore.client.Statistics;
import io.lhstore.client.Store;
import io.lhstore.lab.score.Scorecard;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.FutureTask;

/** The part of a workers' machine: its link agent, and its share of the clients and their load. */
final class Workers {
    /** About this many of a machine's commits are checked against the other machines'. It checks all against its own. */
    private static final int COMMITS_SHARED = 200_000;

    private static final Duration BETWEEN_HANDSHAKES = Duration.ofMillis(250);

    /** @param roundTripMillis the median time of a TCP handshake with a node, under the load */
    record Result(
            ResultFile run,
            Measurement surge,
            double roundTripMillis,
            int newestImageAtWaking,
            Statistics sinceConnecting) {}

    private final Fleet fleet;
    private final Load load;
    private final int machine;
    private final Shard shard;
    private final Scorecard score;
    private final SplittableRandom seeds = new SplittableRandom();

    Workers(Fleet fleet, Load load, int machine, Scorecard score) {
        this.fleet = fleet;
        this.load = load;
        this.machine = machine;
        this.score = score;
        shard = new Shard(machine - fleet.nodes() + 1, fleet.workerMachines);
    }

    void play(Notes notes) throws Exception {
        notes.await(Notes.FOUNDED);
        if (notes.has(Notes.LOADED, shard.number() - 1)) {
            throw new IllegalStateException(
                    "the cluster of an earlier run is still up, and more writes would spoil its audit");
        }
        Map<String, ProcessHandle> processes = new TreeMap<>(Map.of("workers", ProcessHandle.current()));
        Store.Builder client = fleet.client();
        if (load.links) {
            String address = fleet.address(machine);
            processes.put(
                    "link agents",
                    fleet.start(machine, List.of("link", "--listen=" + address, "--cluster=" + fleet.seeds()))
                            .toHandle());
            client.link(address);
        }
        try (Clients loader = Clients.connect(1, fleet.client()::connect)) {
            new Crawl(loader, load.data()).load(shard, this::note);
        }
        try (Clients clients = Clients.connect(share(load.clients), client::connect)) {
            var crawl = new Crawl(clients, load.data());
            clients.introduce();
            notes.post(Notes.LOADED, shard.number() - 1, true);
            notes.await(Notes.LOADED, shard.count());
            Measurement peak = start(
                            crawl,
                            Plan.closed(
                                    share(load.concurrency),
                                    load.warmUp,
                                    Math.ceilDiv(load.warmUp, 2),
                                    seeds.nextLong()))
                    .finish();
            notes.post(Notes.PEAK, shard.number() - 1, peak);

            Timetable times = notes.await(Notes.TIMETABLE);
            times.await(0);
            int image = statistics(clients).image();
            double rate = load.rate / shard.count();
            long seed = seeds.nextLong();
            Run run = start(crawl, Plan.open(rate, 0, load.seconds, seed));
            var roundTrip = new FutureTask<>(() -> roundTripMillis(times));
            Thread.ofPlatform().daemon().start(roundTrip);
            notes.post(Notes.USAGE, machine, Usage.whileCalm(times, fleet.host(machine), processes));
            Measurement measured = run.finish();
            Measurement surge = start(crawl, Plan.open(Load.SURGE * rate, 0, load.surgeSeconds, seeds.nextLong()))
                    .finish();
            note(clients.traffic());

            var report = new Report("crawl", seed, measured, crawl.checks().after(() -> crawl.audit(false)));
            ResultFile file = ResultFile.of(report, shard, crawl, every());
            notes.post(
                    Notes.RESULT,
                    shard.number() - 1,
                    new Result(file, surge, roundTrip.get(), image, statistics(clients)));
        }
    }

    /** The same on every machine. The closed loop is taken to run at four times the rate. */
    private int every() {
        double commits = load.rate * (6.0 * load.warmUp + load.seconds + Load.SURGE * load.surgeSeconds);
        return (int) Math.ceil(commits / shard.count() / COMMITS_SHARED);
    }

    private int share(int all) {
        return Math.ceilDiv(all, shard.count());
    }

    private static Statistics statistics(Clients clients) {
        return clients.stores().stream()
                .map(Store::statistics)
                .reduce(Statistics::plus)
                .orElseThrow();
    }

    private Run start(Crawl crawl, Plan plan) {
        note("starting " + plan.pace());
        return Run.start(crawl, plan, (second, tally) -> {
            if (second % 10 == 0 || tally.failed() > 0) {
                note("%4d s %s".formatted(second, tally));
            }
            return true;
        });
    }

    private double roundTripMillis(Timetable times) throws IOException, InterruptedException {
        List<Long> nanos = new ArrayList<>();
        times.await(times.calmBegins());
        do {
            int node = fleet.firstServer() + (machine + nanos.size()) % fleet.servers;
            var address = new InetSocketAddress(fleet.host(node), fleet.port(node));
            try (var socket = new Socket()) {
                long start = System.nanoTime();
                socket.connect(address);
                nanos.add(System.nanoTime() - start);
            }
            Thread.sleep(BETWEEN_HANDSHAKES);
        } while (!times.reached(times.calmEnds()));
        nanos.sort(null);
        return nanos.get(nanos.size() / 2) / 1e6;
    }

    private void note(String line) {
        score.note("workers " + shard + ": " + line);
    }
}
