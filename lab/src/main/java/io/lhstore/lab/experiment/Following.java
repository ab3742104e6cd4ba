package io.lhstore.lab.experiment;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.lhstore.bench.load.ProcessCpu;
import io.lhstore.bench.load.Run;
import io.lhstore.bench.workload.Crawl;
import io.lhstore.client.Key;
import io.lhstore.server.LocalCluster;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import org.HdrHistogram.Histogram;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code bin/lab follow}. The lag is from a commit's acknowledgement to the end of the round that has it. */
@Command(name = "follow", description = "Runs `lhstore changes --follow` on an idle cluster, and at half of peak.")
public final class Following extends AtPeak {
    private static final String PROBE = "{\"row\":\"probe/";
    private static final int PROBES_PER_SECOND = 100;
    private static final int QUIET_SECONDS = 10;

    @Option(names = "--launcher", description = "The lhstore command.")
    private String launcher = "bin/lhstore";

    @Option(names = "--nodes")
    private int nodes = 3;

    @Option(names = "--buckets", description = "To start with; 0 leaves it to init.")
    private int buckets;

    @Option(names = "--seconds")
    private int seconds = 60;

    /** By its number, when each probe was acknowledged, and when it was known to be complete. */
    private final Map<Integer, Long> committed = new ConcurrentHashMap<>();

    private final Map<Integer, Long> seen = new ConcurrentHashMap<>();

    @Override
    LocalCluster.Options shape() {
        return new LocalCluster.Options().nodes(nodes).buckets(buckets);
    }

    @Override
    void disturb(Lab lab, Crawl crawl, double peak) {
        Run alone = lab.startLoad(crawl, peak / 2);
        Lab.sleep(2 * QUIET_SECONDS);
        lab.score.report(
                "crawl's p99 with no follower, ms", lab.stop(alone).total().millisAt(99));

        Process follower = start(lab);
        try {
            Run load = lab.startLoad(crawl, peak / 2);
            probe(lab);
            lab.score.report("crawl's p99 with it, ms", lab.stop(load).total().millisAt(99));
            // Until the leases that the load took have ended.
            Lab.sleep(QUIET_SECONDS + 2);
            lab.score.report("idle nodes with it, cores", cores(lab.serverCpu()));
            lab.score.report("the idle follower, cores", cores(new ProcessCpu(List.of(follower.pid()))));
        } finally {
            follower.destroyForcibly();
        }
        lab.score.report("idle nodes without it, cores", cores(lab.serverCpu()));
        lab.score.report("buckets", lab.admin.status().buckets());

        lab.score.none("probes that it never gave", committed.size() - seen.size());
        Histogram lags = new Histogram(3);
        seen.forEach((probe, at) -> lags.recordValue(Math.max(0, at - committed.getOrDefault(probe, at))));
        lab.score.report("lag p50, ms", (double) lags.getValueAtPercentile(50) / 1e6);
        lab.score.atMost("lag p99, ms", (double) lags.getValueAtPercentile(99) / 1e6, 1000);
        lab.score.report("longest lag, ms", (double) lags.getMaxValue() / 1e6);
    }

    private Process start(Lab lab) {
        try {
            Process follower = new ProcessBuilder(
                            launcher, "changes", "--from", "0s", "--follow", "--cluster", lab.cluster.addresses())
                    .redirectError(ProcessBuilder.Redirect.INHERIT)
                    .start();
            BufferedReader lines = follower.inputReader(ISO_8859_1);
            // The first round's end shows that it has started.
            lines.readLine();
            Thread.ofPlatform().daemon().start(() -> read(lines));
            return follower;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void read(BufferedReader lines) {
        List<Integer> round = new ArrayList<>();
        try (lines) {
            for (String line; (line = lines.readLine()) != null; ) {
                if (line.startsWith(PROBE)) {
                    round.add(Integer.parseInt(line, PROBE.length(), line.indexOf('"', PROBE.length()), 10));
                } else if (line.startsWith("{\"complete\"")) {
                    round.forEach(probe -> seen.put(probe, System.nanoTime()));
                    round.clear();
                }
            }
        } catch (IOException ended) {
            // The follower is killed at the end. Before that, its probes are missed.
        }
    }

    private void probe(Lab lab) {
        try (var probes = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int i = 0; i < seconds * PROBES_PER_SECOND; i++) {
                int probe = i;
                probes.execute(() -> {
                    lab.clients.writeAll(probe, Map.of(Key.of("probe/" + probe), new byte[0]));
                    committed.put(probe, System.nanoTime());
                });
                Lab.sleep(1.0 / PROBES_PER_SECOND);
            }
        }
    }

    private static double cores(ProcessCpu cpu) {
        long before = cpu.getAsLong();
        Lab.sleep(QUIET_SECONDS);
        return (double) (cpu.getAsLong() - before) / 1e9 / QUIET_SECONDS;
    }
}
