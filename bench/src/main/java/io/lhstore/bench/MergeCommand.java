package io.lhstore.bench;

import io.lhstore.bench.load.Measurement;
import io.lhstore.bench.workload.Checks;
import io.lhstore.bench.workload.Clients;
import io.lhstore.bench.workload.CrawlAudit;
import io.lhstore.bench.workload.Stamps;
import io.lhstore.bench.workload.Verdict;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code bench merge}. */
@Command(name = "merge", description = "Adds up all shards' result files, and checks their commits against each other.")
final class MergeCommand extends ReportingCommand {
    @Parameters(paramLabel = "FILE", arity = "1..*")
    private List<Path> paths = List.of();

    @Option(names = "--offline", description = "Don't read the final values from the cluster.")
    private boolean offline;

    @Override
    public Integer call() {
        List<ResultFile> files = paths.parallelStream().map(ResultFile::read).toList();
        requireOneWholeRun(files);
        List<Report> reports = files.stream().map(ResultFile::report).toList();
        return print(new Report(
                reports.getFirst().workload(),
                reports.getFirst().seed(),
                Measurement.merge(reports.stream().map(Report::measurement).toList()),
                reports.stream().map(Report::verdict).reduce(checkTogether(files), Verdict::plus)));
    }

    private static void requireOneWholeRun(List<ResultFile> files) {
        if (files.stream().map(MergeCommand::settings).distinct().count() > 1) {
            throw new IllegalArgumentException("the files come from runs with different settings");
        }
        int count = files.getFirst().shard().count();
        List<Integer> numbers =
                files.stream().map(file -> file.shard().number()).sorted().toList();
        if (!numbers.equals(IntStream.rangeClosed(1, count).boxed().toList())) {
            throw new IllegalArgumentException("each of " + count + " shards is needed once, but these are " + numbers);
        }
    }

    private static List<?> settings(ResultFile file) {
        ResultFile.Commits commits = file.commits();
        return List.of(
                file.report().workload(),
                file.shard().count(),
                commits == null ? List.of() : List.of(commits.data(), commits.every()));
    }

    private Verdict checkTogether(List<ResultFile> files) {
        ResultFile.Commits first = files.getFirst().commits();
        var checks = new Checks();
        Stamps.Runs.checkDistinct(
                files.stream()
                        .map(ResultFile::timestamps)
                        .filter(Objects::nonNull)
                        .toList(),
                checks);
        if (first == null) {
            return checks.verdict();
        }
        var audit = new CrawlAudit(first.data(), checks);
        files.forEach(
                file -> audit.include(Objects.requireNonNull(file.commits()).ledgers()));
        // A commit whose outcome is unknown is in no ledger, and would pass for a gap.
        boolean complete =
                files.stream().allMatch(file -> file.report().verdict().unsettled() == 0);
        return checks.after(() -> {
            if (offline) {
                audit.checkChains(complete);
            } else {
                try (Clients clients = Clients.connect(1, cluster::connect)) {
                    audit.checkAgainst(clients, complete);
                }
            }
        });
    }
}
