package io.lhstore.bench;

import io.lhstore.bench.workload.Crawl;
import io.lhstore.bench.workload.Dataset;
import io.lhstore.bench.workload.Shard;
import io.lhstore.bench.workload.Stamps;
import io.lhstore.bench.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One generator's whole histograms and, for the checks across generators, its commits or timestamps, as gzipped JSON. */
public record ResultFile(
        Report report, Shard shard, @Nullable Commits commits, Stamps.@Nullable Runs timestamps) {
    public record Commits(Dataset data, int every, List<long[]> ledgers) {}

    public static ResultFile of(Report report, Shard shard, Workload workload, int every) {
        return new ResultFile(
                report,
                shard,
                workload instanceof Crawl crawl
                        ? new Commits(crawl.data(), every, crawl.commits().export(every))
                        : null,
                workload instanceof Stamps stamps ? stamps.export(every) : null);
    }

    static ResultFile read(Path file) {
        try (var in = Files.newInputStream(file)) {
            return Packed.read(in, ResultFile.class);
        } catch (IOException e) {
            throw new IllegalArgumentException(file + " is not a readable result file", e);
        }
    }

    void write(Path file) throws IOException {
        Packed.write(this, Files.newOutputStream(file));
    }
}
