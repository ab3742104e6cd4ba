package io.lhstore.bench;

import io.lhstore.bench.load.Measurement;
import io.lhstore.bench.workload.Checks;
import io.lhstore.bench.workload.Clients;
import io.lhstore.bench.workload.CrawlAudit;
import io.lhstore.bench.workload.Stamps;
import io.lhstore.bench.workload.Verdict;
import io.lhstore.client.Store;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Adds up all shards' results, and checks their commits against each other. */
public final class Merge {
    private Merge() {}

    /** With a way to connect, the final values are read from the cluster too. */
    public static Report of(List<ResultFile> files, @Nullable Supplier<Store> connect) {
        requireOneWholeRun(files);
        List<Report> reports = files.stream().map(ResultFile::report).toList();
        return new Report(
                reports.getFirst().workload(),
                reports.getFirst().seed(),
                Measurement.merge(reports.stream().map(Report::measurement).toList()),
                reports.stream().map(Report::verdict).reduce(checkTogether(files, connect), Verdict::plus));
    }

    private static void requireOneWholeRun(List<ResultFile> files) {
        if (files.stream().map(Merge::settings).distinct().count() > 1) {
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

    private static Verdict checkTogether(List<ResultFile> files, @Nullable Supplier<Store> connect) {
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
            if (connect == null) {
                audit.checkChains(complete);
            } else {
                try (Clients clients = Clients.connect(1, connect)) {
                    audit.checkAgainst(clients, complete);
                }
            }
        });
    }
}
