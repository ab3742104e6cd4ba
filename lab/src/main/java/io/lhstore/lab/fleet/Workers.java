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
import io.lhstore.lab.floor.Floor;
import io.lhstore.lab.floor.Offer;
import io.lhstore.lab.floor.Trace;
import io.lhstore.lab.floor.Traced;
import io.lhstore.lab.score.Scorecard;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.BiFunction;
import java.util.stream.IntStream;

/** The part of a workers' machine: its link agent, and its share of the clients and their load. */
final class Workers implements AutoCloseable {
    /** About this many commits are checked across machines, all by one of them. Each checks all of its own. */
    private static final int COMMITS_SHARED = 6_000_000;

    private static final Duration BETWEEN_HANDSHAKES = Duration.ofMillis(250);

    /**
     * What the clients saw once they had woken.
     *
     * @param aftermaths the tenth of the run that follows the wake and each fault, by its first second
     * @param roundTripMillis the median time of a TCP handshake with a node, under the load
     */
    record Awake(
            Measurement run,
            Measurement surge,
            Map<Integer, Stretch> aftermaths,
            double roundTripMillis,
            int newestImageAtWaking,
            Statistics sinceConnecting) {}

    /** @param stages the seconds that each took */
    record Audited(ResultFile file, Map<String, Double> stages) {}

    private final Fleet fleet;
    private final Load load;
    private final int machine;
    private final Floor floor;
    private final Notes notes;
    private final Scorecard score;
    private final Shard shard;
    private final SplittableRandom seeds = new SplittableRandom();
    private final Map<String, Double> stages = new TreeMap<>();
    private final Tracer tracer;
    private final Usage.Watcher watcher;
    private final Clients clients;
    private final Crawl crawl;
    private final HotRow hotRow;
    private final Measurement peak;

    /** Loads its part of the data, connects its clients, and runs the closed loop. */
    Workers(Fleet fleet, Load load, int machine, Floor floor, Notes notes, Scorecard score)
            throws IOException, InterruptedException {
        this.fleet = fleet;
        this.load = load;
        this.machine = machine;
        this.floor = floor;
        this.notes = notes;
        this.score = score;
        shard = new Shard(machine - fleet.nodes() + 1, fleet.workerMachines);
        tracer = new Tracer(fleet::machineAt);
        notes.await(Notes.FOUNDED);
        stages.put("1. set-up", ManagementFactory.getRuntimeMXBean().getUptime() / 1e3);
        if (notes.has(Notes.LOADED, shard.number() - 1)) {
            throw new IllegalStateException(
                    "the cluster of an earlier run is still up, and more writes would spoil its audit");
        }
        Map<String, ProcessHandle> processes = new TreeMap<>(Map.of("workers", ProcessHandle.current()));
        if (load.links) {
            List<String> agent = List.of("link", "--listen=" + fleet.address(machine), "--cluster=" + fleet.seeds());
            processes.put("link agents", fleet.start(machine, agent).toHandle());
        }
        watcher = new Usage.Watcher(fleet.host(machine), processes, NodeMetrics.NONE);
        loadPages();
        clients = new Clients(
                IntStream.range(0, share(load.clients)).mapToObj(this::connect).toList());
        crawl = new Crawl(clients, load.data());
        clients.introduce();
        hotRow = new HotRow(client(), new Tracer(fleet::machineAt));
        notes.post(Notes.LOADED, shard.number() - 1, true);
        notes.await(Notes.LOADED, shard.count());
        peak = start(Plan.closed(share(load.concurrency), load.warmUp, Math.ceilDiv(load.warmUp, 2), seeds.nextLong()))
                .finish();
        notes.post(Notes.PEAK, shard.number() - 1, peak);
    }

    private void loadPages() {
        long began = System.nanoTime();
        try (Clients loader = Clients.connect(1, fleet.client()::connect)) {
            new Crawl(loader, load.data()).load(shard, progress -> {
                // The last is told when its own part is written, and it begins to wait for the others.
                stages.put("2. load", (System.nanoTime() - began) / 1e9);
                note(progress);
            });
        }
    }

    private Store.Builder client() {
        return load.links ? fleet.client().link(fleet.address(machine)) : fleet.client();
    }

    private Store connect(int number) {
        Store.Builder client = client();
        if (number % load.tracedOneIn() == 0) {
            client.onSlow(Duration.ZERO, tracer);
        }
        return client.connect();
    }

    /** Returns about how many commits all machines offered the store. */
    double takeTurns() throws IOException, InterruptedException {
        Rota rota = notes.await(Notes.ROTA);
        notes.post(Notes.TURNS, machine, rota.follow((turn, counted) -> take(turn, counted, rota.seconds())));
        return rota.turns().stream()
                .filter(turn -> turn.who() == Turn.Who.STORE)
                .mapToDouble(turn -> (double) turn.rate() * (Rota.WARM_UP + rota.seconds()))
                .sum();
    }

    private Stretch take(Turn turn, Window counted, int seconds) throws IOException, InterruptedException {
        double rate = (double) turn.rate() / shard.count();
        if (turn.who() == Turn.Who.FLOOR) {
            floor.gap(Duration.ofMillis(turn.gapMillis()));
            // The best that any store can do with a slow machine is to let it lead nothing.
            int shunned = turn.paused() ? fleet.victim() : Trace.NOBODY;
            var result = floor.offer(new Offer(rate, Rota.WARM_UP, seconds, load.tracedOneIn(), shunned));
            return new Stretch(machine, watcher.during(counted), result.join());
        }
        Run run = start(Plan.open(rate, Rota.WARM_UP, seconds, seeds.nextLong()));
        return new Stretch(machine, watch(counted), new Traced(run.finish(), tracer.traces(counted)));
    }

    private Usage watch(Window window) throws IOException, InterruptedException {
        var probe = hotRow.during(window);
        return watcher.during(window).with(probe.get());
    }

    /** Wakes the clients into the full load and its surge. Returns about how many commits all machines offered. */
    double endure(Ordeal ordeal) throws IOException, InterruptedException, ExecutionException {
        Timetable times = notes.await(Notes.TIMETABLE);
        times.await(0);
        int image = statistics(clients).image();
        double rate = (double) load.rate / shard.count();
        Run run = start(Plan.open(rate, 0, ordeal.seconds, seeds.nextLong()));
        var roundTrip = new FutureTask<>(() -> roundTripMillis(times));
        Thread.ofPlatform().daemon().start(roundTrip);
        Usage usage = watch(times.calm());
        Measurement measured = run.finish();
        Measurement surge = start(Plan.open(Ordeal.SURGE * rate, 0, ordeal.surgeSeconds, seeds.nextLong()))
                .finish();
        note(clients.traffic());
        BiFunction<Integer, Integer, Traced> between =
                (from, to) -> new Traced(measured.slice(from, to), tracer.traces(times.window(from, to)));
        notes.post(
                Notes.CALM, machine, new Stretch(machine, usage, between.apply(times.calmBegins(), times.calmEnds())));
        Map<Integer, Stretch> aftermaths = new TreeMap<>();
        for (int second : times.events(ordeal.faults).keySet()) {
            aftermaths.put(
                    second, new Stretch(machine, Usage.NONE, between.apply(second, second + times.seconds() / 10)));
        }
        notes.post(
                Notes.AWAKE,
                shard.number() - 1,
                new Awake(measured, surge, aftermaths, roundTrip.get(), image, statistics(clients)));
        return load.rate * (ordeal.seconds + Ordeal.SURGE * ordeal.surgeSeconds);
    }

    /** @param offered the same on every machine. The closed loop is taken to have run at four times the rate. */
    void audit(double offered) throws IOException {
        long began = System.nanoTime();
        var report = new Report("crawl", 0, peak, crawl.checks().after(() -> crawl.audit(false)));
        stages.put("3. audit", (System.nanoTime() - began) / 1e9);
        int every = (int) Math.ceil((6.0 * load.warmUp * load.rate + offered) / COMMITS_SHARED);
        notes.post(Notes.AUDITED, shard.number() - 1, new Audited(ResultFile.of(report, shard, crawl, every), stages));
    }

    @Override
    public void close() {
        hotRow.close();
        clients.close();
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

    private Run start(Plan plan) {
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
