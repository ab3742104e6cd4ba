package io.lhstore.bench;

import io.lhstore.bench.experiment.Failover;
import io.lhstore.bench.experiment.Growth;
import io.lhstore.bench.experiment.LargeInputs;
import io.lhstore.bench.experiment.Orphans;
import io.lhstore.bench.experiment.Overload;
import io.lhstore.bench.experiment.SplitUnderLocks;
import io.lhstore.bench.experiment.StaleClients;
import io.lhstore.bench.experiment.Steady;
import picocli.CommandLine.Command;

/** {@code lhstore bench}. */
@Command(
        name = "bench",
        description = "Runs load with every answer checked.",
        subcommands = {
            WorkloadCommand.CrawlCommand.class,
            WorkloadCommand.HotCommand.class,
            WorkloadCommand.ReadCommand.class,
            WorkloadCommand.BankCommand.class,
            WorkloadCommand.CounterCommand.class,
            WorkloadCommand.OracleCommand.class,
            MergeCommand.class,
            StaleClients.class,
            SplitUnderLocks.class,
            Orphans.class,
            Growth.class,
            Steady.class,
            Failover.class,
            Overload.class,
            LargeInputs.class,
        })
public final class BenchCommand {}
