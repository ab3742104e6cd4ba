package io.lhstore.cli.admin;

import io.lhstore.bench.ClusterOptions;
import io.lhstore.cli.shared.AdminCommand;
import io.lhstore.cli.shared.Exit;
import io.lhstore.cli.shared.SnapshotOptions;
import io.lhstore.client.RefusedException;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import io.lhstore.client.admin.Admin;
import io.lhstore.client.admin.Holds;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code lhstore hold}. */
@Command(
        name = "hold",
        description = "Keep a snapshot readable for a time, with no process alive.",
        subcommands = {
            HoldCommands.Create.class,
            HoldCommands.Renew.class,
            HoldCommands.Release.class,
            HoldCommands.Show.class
        },
        footer = {
            "  at=$(lhstore hold create nightly --for 6h)",
            "  lhstore export part-3.jsonl --at $at --part 3/8",
            "  lhstore hold release nightly"
        })
public final class HoldCommands {
    static final class Term {
        @Parameters(paramLabel = "NAME", description = "The hold's name.")
        String name = "";

        @Option(
                names = "--for",
                required = true,
                paramLabel = "TIME",
                converter = ClusterOptions.Durations.class,
                description = "How long from now, such as 6h. Old versions fill the disks meanwhile.")
        Duration time = Duration.ZERO;
    }

    @Command(
            name = "create",
            description = "Hold a snapshot, and print its timestamp.",
            footer = "  lhstore hold create nightly --for 6h")
    static final class Create implements Callable<Integer> {
        @Mixin
        final Term term = new Term();

        @Mixin
        final SnapshotOptions source = new SnapshotOptions();

        @Option(
                names = "--deletions-only",
                description =
                        "Keep only what `changes --from` needs: a record of each later deletion, and no old value.")
        boolean deletionsOnly;

        @Override
        public Integer call() {
            try (Store store = source.connect();
                    Snapshot snapshot = source.open(store)) {
                Holds holds = store.admin().holds();
                if (deletionsOnly
                        && holds.list().stream()
                                .anyMatch(held -> held.name().equals(term.name) && !held.deletionsOnly())) {
                    throw new RefusedException(
                            "there is a hold named " + term.name
                                    + " already, which keeps old values: choose another name, and release that one if you need it no more");
                }
                Holds.Hold hold = deletionsOnly
                        ? holds.keepDeletions(term.name, snapshot.timestamp(), term.time)
                        : holds.create(term.name, snapshot, term.time);
                System.out.println(hold.timestamp());
                return Exit.DONE;
            }
        }
    }

    @Command(
            name = "renew",
            description = "Set when a hold ends, and print its timestamp.",
            footer = "  lhstore hold renew nightly --for 2h")
    static final class Renew extends AdminCommand {
        @Mixin
        final Term term = new Term();

        @Override
        public int run(Admin admin) {
            System.out.println(admin.holds().renew(term.name, term.time).timestamp());
            return Exit.DONE;
        }
    }

    @Command(name = "release", description = "End a hold now.", footer = "  lhstore hold release nightly")
    static final class Release extends AdminCommand {
        @Parameters(paramLabel = "NAME", description = "The hold's name.")
        String name = "";

        @Override
        public int run(Admin admin) {
            return admin.holds().release(name)
                    ? Exit.DONE
                    : new Exit(Exit.NOT_FOUND, "there is no hold named " + name).report();
        }
    }

    @Command(
            name = "list",
            description = "Print the holds, oldest first: name, tab, timestamp, tab, end.",
            footer = "  lhstore hold list")
    static final class Show extends AdminCommand {
        @Override
        public int run(Admin admin) {
            for (Holds.Hold hold : admin.holds().list()) {
                System.out.println(hold.name() + "\t" + hold.timestamp() + "\t"
                        + hold.until().truncatedTo(ChronoUnit.SECONDS)
                        + (hold.deletionsOnly() ? "\tdeletions only" : ""));
            }
            return Exit.DONE;
        }
    }
}
