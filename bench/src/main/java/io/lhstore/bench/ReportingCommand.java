package io.lhstore.bench;

import java.util.concurrent.Callable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** A command that uses a cluster and ends with a {@link Report}. */
abstract class ReportingCommand implements Callable<Integer> {
    @Option(names = "--json", description = "Report as JSON, with the timeline.")
    private boolean json;

    @Mixin
    ClusterOptions cluster = new ClusterOptions();

    @Spec
    @SuppressWarnings("NullAway.Init")
    CommandSpec spec;

    /** Returns the exit code. */
    final int print(Report report) {
        return report.print(spec.commandLine().getOut(), json);
    }
}
