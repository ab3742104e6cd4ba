package io.lhstore.bench;

import io.lhstore.bench.load.Measurement;
import io.lhstore.bench.load.Pace;
import io.lhstore.bench.load.Plan;
import io.lhstore.bench.load.ProcessCpu;
import io.lhstore.bench.load.RateSearch;
import io.lhstore.bench.load.Run;
import io.lhstore.bench.workload.Bank;
import io.lhstore.bench.workload.Clients;
import io.lhstore.bench.workload.Crawl;
import io.lhstore.bench.workload.Dataset;
import io.lhstore.bench.workload.Frontier;
import io.lhstore.bench.workload.Increments;
import io.lhstore.bench.workload.Index;
import io.lhstore.bench.workload.Mixed;
import io.lhstore.bench.workload.Read;
import io.lhstore.bench.workload.Robots;
import io.lhstore.bench.workload.Shard;
import io.lhstore.bench.workload.Stamps;
import io.lhstore.bench.workload.Verdict;
import io.lhstore.bench.workload.Workload;
import io.lhstore.client.Isolation;
import io.lhstore.client.Table;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Loads, runs and audits one workload on a running cluster. Progress goes to standard error. */
@Command(sortOptions = false)
abstract class WorkloadCommand extends ReportingCommand {
    @Option(
            names = "--rate",
            paramLabel = "R",
            description = "Arrivals a second. Default: search for the highest rate that keeps p99 within 50 ms.")
    private @Nullable Double rate;

    @Option(names = "--concurrency", paramLabel = "N", description = "Closed loop with N at once, instead of a rate.")
    private @Nullable Integer concurrency;

    @Option(names = "--seconds", paramLabel = "S", description = "Measured time. Default: ${DEFAULT-VALUE}.")
    private int seconds = 10;

    @Option(names = "--warm-up", paramLabel = "S", description = "Seconds that don't count. Default: ${DEFAULT-VALUE}.")
    private int warmUp = 5;

    @Option(
            names = "--p99-limit",
            paramLabel = "TIME",
            converter = ClusterOptions.Durations.class,
            description = "The search's limit. Default: 50ms.")
    private Duration limit = RateSearch.P99_LIMIT;

    @Option(names = "--seed", paramLabel = "N", description = "Default: a new one, which the report names.")
    private long seed = new SplittableRandom().nextInt(Integer.MAX_VALUE);

    @Option(names = "--clients", paramLabel = "N", description = "Separate clients. Default: ${DEFAULT-VALUE}.")
    private int clientCount = 2;

    @Option(names = "--cold", description = "The clients know nothing of the cluster until their first transactions.")
    private boolean cold;

    @Option(names = "--load-only", description = "Write the starting data, and stop.")
    private boolean loadOnly;

    @Option(
            names = "--shard",
            paramLabel = "I/N",
            description = "This is generator I of N, from 1. Rate, concurrency and clients are its own.")
    private String shardText = Shard.ONLY.toString();

    @Option(
            names = "--start-at",
            paramLabel = "UNIX_SECONDS",
            description = "When the warm-up begins. Until then the clients sleep, and their images grow stale.")
    private @Nullable Long startAt;

    @Option(names = "--result", paramLabel = "FILE", description = "Write a file for `bench merge`.")
    private @Nullable Path resultFile;

    @Option(
            names = "--result-every",
            paramLabel = "K",
            description = "Shrink that file: keep the hottest rows and one other row, or millisecond, in K.")
    private int resultEvery = 1;

    @Option(
            names = "--server-pids",
            paramLabel = "PID",
            split = ",",
            description = "Report the CPU time per commit of these local processes.")
    private List<Long> serverPids = List.of();

    abstract Workload workload(Clients clients);

    @Override
    public final Integer call() throws IOException, InterruptedException {
        Shard shard = Shard.parse(shardText);
        Plan plan = plan(shard);
        var cpu = new ProcessCpu(serverPids);
        try (Clients clients = Clients.connect(clientCount, cluster::connect)) {
            Workload workload = workload(clients);
            workload.load(shard, this::progress);
            if (loadOnly) {
                return 0;
            }
            if (!cold) {
                clients.introduce();
            }
            awaitStart();
            progress(clients.traffic());
            Measurement measurement;
            if (rate != null || concurrency != null) {
                measurement = Run.start(workload, plan, cpu, (second, tally) -> {
                            progress("%4d s %s".formatted(second, tally));
                            return true;
                        })
                        .finish();
            } else {
                RateSearch.Result found =
                        new RateSearch(workload, cpu, limit, seed, this::progress).find(warmUp, seconds);
                if (found.best().isEmpty()) {
                    progress("no rate kept p99 within " + limit.toMillis() + " ms; reporting the closed-loop run");
                }
                measurement = found.best().map(RateSearch.Trial::measurement).orElse(found.peak());
            }
            progress(clients.traffic());
            Verdict verdict = workload.checks().after(() -> workload.audit(shard.count() == 1));
            var report = new Report(spec.name(), seed, measurement, verdict);
            if (resultFile != null) {
                ResultFile.of(report, shard, workload, resultEvery).write(resultFile);
            }
            return print(report);
        }
    }

    /** Checks the options before anything is written. A search uses only the plan's times. */
    private Plan plan(Shard shard) throws IOException {
        if (rate != null && concurrency != null) {
            throw new IllegalArgumentException("give --rate or --concurrency, not both");
        }
        if (shard.count() > 1 && rate == null && concurrency == null && !loadOnly) {
            throw new IllegalArgumentException("--shard needs --rate or --concurrency");
        }
        if (resultEvery < 1) {
            throw new IllegalArgumentException("--result-every must be at least 1");
        }
        if (resultFile != null) {
            Files.write(resultFile, new byte[0]);
        }
        Pace pace = rate != null ? new Pace.Open(rate) : new Pace.Closed(concurrency == null ? 1 : concurrency);
        return new Plan(pace, warmUp, seconds, new SplittableRandom(seed).nextLong() + shard.number());
    }

    private void awaitStart() throws InterruptedException {
        if (startAt != null) {
            Duration wait = Duration.between(Instant.now(), Instant.ofEpochSecond(startAt));
            if (wait.isNegative()) {
                throw new IllegalArgumentException(
                        "--start-at passed " + wait.negated().toMillis() + " ms ago");
            }
            Thread.sleep(wait);
        }
    }

    private void progress(String line) {
        spec.commandLine().getErr().println(line);
    }

    static final class IsolationOption {
        @Option(names = "--serializable", description = "Use serializable transactions.")
        private boolean serializable;

        Isolation get() {
            return serializable ? Isolation.SERIALIZABLE : Isolation.SNAPSHOT;
        }
    }

    abstract static class PagesCommand extends WorkloadCommand {
        @Option(names = "--pages", paramLabel = "N", description = "Pages and hosts. Default: ${DEFAULT-VALUE}.")
        int pages = Dataset.DEFAULT_PAGES;
    }

    @Command(name = "crawl", description = "The main job: update a page, three links and a score.")
    static final class CrawlCommand extends PagesCommand {
        @Option(names = "--scores", paramLabel = "N", description = "Default: ten for each page.")
        private @Nullable Long scores;

        @Option(
                names = "--real-pages",
                description = "Pages of 212 KB with 103 links, which compress as real ones do. --pages is then "
                        + Dataset.DEFAULT_REAL_PAGES + " by default.")
        private boolean realPages;

        @Option(names = "--begin", description = "Use begin() and commit(), in place of transact().")
        private boolean begins;

        @Mixin
        private final IsolationOption isolation = new IsolationOption();

        @Option(names = "--table", paramLabel = "NAME", description = "The table. Default: the default one.")
        private String table = Table.DEFAULT.name();

        @Override
        Workload workload(Clients clients) {
            boolean sized = spec.commandLine().getParseResult().hasMatchedOption("--pages");
            Dataset kind =
                    realPages ? Dataset.realCrawl(sized ? pages : Dataset.DEFAULT_REAL_PAGES) : Dataset.crawl(pages);
            Dataset data = kind.in(clients.store(0).table(table));
            return new Crawl(
                    new Clients(clients.stores(), begins, isolation.get()),
                    scores == null ? data : data.withScores(scores));
        }
    }

    @Command(name = "hot", description = "The crawl with a score that is in 1.9%% of transactions.")
    static final class HotCommand extends PagesCommand {
        @Option(names = "--scores", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
        private long scores = Dataset.hot(pages).scores();

        @Override
        Workload workload(Clients clients) {
            return new Crawl(clients, Dataset.hot(pages).withScores(scores));
        }
    }

    @Command(name = "mixed", description = "begin() and commit() on 5 to 50 rows of all sizes, with some conflicts.")
    static final class MixedCommand extends WorkloadCommand {
        @Option(
                names = "--rows",
                paramLabel = "N",
                description = "Fewer make more conflicts. Default: ${DEFAULT-VALUE}.")
        private int rows = 1_000_000;

        @Mixin
        private final IsolationOption isolation = new IsolationOption();

        @Override
        Workload workload(Clients clients) {
            return new Mixed(new Clients(clients.stores(), true, isolation.get()), rows);
        }
    }

    @Command(name = "read", description = "Snapshot reads of 1 to 20 pages, and in-link listings.")
    static final class ReadCommand extends PagesCommand {
        @Override
        Workload workload(Clients clients) {
            return new Read(clients, Dataset.crawl(pages));
        }
    }

    @Command(name = "index", description = "Pages with 29 links and shared hubs, indexed by observers.")
    static final class IndexCommand extends WorkloadCommand {
        @Option(names = "--targets", paramLabel = "N", description = "What links lead to. Default: ${DEFAULT-VALUE}.")
        private int targets = 100_000;

        @Override
        Workload workload(Clients clients) {
            return new Index(clients, targets);
        }
    }

    @Command(name = "bank", description = "Transfers between accounts, while readers total them all.")
    static final class BankCommand extends WorkloadCommand {
        @Option(names = "--accounts", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
        private int accounts = 1000;

        @Override
        Workload workload(Clients clients) {
            return new Bank(clients, accounts);
        }
    }

    @Command(name = "oracle", description = "Timestamps, checked for order and for repeats.")
    static final class OracleCommand extends WorkloadCommand {
        @Option(
                names = "--batch",
                paramLabel = "N",
                description = "Timestamps in one arrival. Default: ${DEFAULT-VALUE}.")
        private int batch = 1;

        @Override
        Workload workload(Clients clients) {
            return new Stamps(clients, batch);
        }
    }

    @Command(name = "robots", description = "Writers of separate pages that all read one robots.txt.")
    static final class RobotsCommand extends WorkloadCommand {
        @Mixin
        private final IsolationOption isolation = new IsolationOption();

        @Override
        Workload workload(Clients clients) {
            return new Robots(new Clients(clients.stores(), false, isolation.get()));
        }
    }

    @Command(
            name = "queue",
            description = "Claims from a DueQueue. Each item is then finished, and replaced by a new one.")
    static final class QueueCommand extends WorkloadCommand {
        @Option(names = "--batch", paramLabel = "N", description = "Items in one claim. Default: ${DEFAULT-VALUE}.")
        private int batch = 10;

        @Option(names = "--items", paramLabel = "N", description = "Items that wait. Default: ${DEFAULT-VALUE}.")
        private int items = 100_000;

        @Option(names = "--rows", paramLabel = "N", description = "The queue's rows. Default: ${DEFAULT-VALUE}.")
        private int rows = 16;

        @Override
        Workload workload(Clients clients) {
            return new Frontier(clients, rows, items, batch);
        }
    }

    @Command(name = "counter", description = "Increments of one counter, by deltas that are folded.")
    static final class CounterCommand extends WorkloadCommand {
        @Override
        Workload workload(Clients clients) {
            return new Increments(clients);
        }
    }
}
