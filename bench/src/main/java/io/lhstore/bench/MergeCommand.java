package io.lhstore.bench;

import java.nio.file.Path;
import java.util.List;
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
        return print(Merge.of(files, offline ? null : cluster::connect));
    }
}
