package io.lhstore.bench;

import picocli.CommandLine.Command;

/** {@code lhstore bench}. */
@Command(
        name = "bench",
        description = "Runs load with every answer checked.",
        subcommands = {
            WorkloadCommand.CrawlCommand.class,
            WorkloadCommand.HotCommand.class,
            WorkloadCommand.MixedCommand.class,
            WorkloadCommand.IndexCommand.class,
            WorkloadCommand.ReadCommand.class,
            WorkloadCommand.BankCommand.class,
            WorkloadCommand.CounterCommand.class,
            WorkloadCommand.RobotsCommand.class,
            WorkloadCommand.QueueCommand.class,
            WorkloadCommand.OracleCommand.class,
            MergeCommand.class,
        })
public final class BenchCommand {}
