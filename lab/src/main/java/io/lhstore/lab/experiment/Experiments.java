package io.lhstore.lab.experiment;

import io.lhstore.lab.fleet.BesideFloor;
import io.lhstore.lab.fleet.FullLoad;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** {@code bin/lab}. */
@Command(
        name = "bin/lab",
        description = "Starts a cluster, disturbs it under checked load, and holds the figures to targets.",
        mixinStandardHelpOptions = true,
        scope = CommandLine.ScopeType.INHERIT,
        subcommands = {
            StaleClients.class,
            SplitUnderLocks.class,
            Orphans.class,
            Growth.class,
            Steady.class,
            Failover.class,
            DoubleFaults.class,
            OneBadNode.class,
            Copies.class,
            LargeRow.class,
            Overload.class,
            BadDay.class,
            FullLoad.class,
            BesideFloor.class,
            LargeInputs.class,
            Fill.class,
            ChangedShare.class,
            Following.class,
        })
public final class Experiments {
    private Experiments() {}

    public static void main(String[] args) {
        System.exit(new CommandLine(new Experiments())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(args));
    }
}
