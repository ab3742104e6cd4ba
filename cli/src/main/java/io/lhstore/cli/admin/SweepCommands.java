package io.lhstore.cli.admin;

import io.lhstore.bench.ClusterOptions;
import io.lhstore.cli.shared.AdminCommand;
import io.lhstore.cli.shared.Exit;
import io.lhstore.cli.shared.Moment;
import io.lhstore.cli.shared.SweepOptions;
import io.lhstore.cli.shared.Table;
import io.lhstore.client.RefusedException;
import io.lhstore.client.Store;
import io.lhstore.client.admin.Admin;
import io.lhstore.client.admin.Sweep;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that list and stop sweeps, and those that do nothing but start one. */
public final class SweepCommands {
    private SweepCommands() {}

    @Command(
            name = "sweeps",
            description = "List the deletions, rewinds, expiry rules and backfills that run, and the last that ended.",
            footer = {"  lhstore sweeps", "  lhstore sweeps --stop 412"})
    public static final class Show extends AdminCommand {
        @Option(names = "--stop", paramLabel = "ID", description = "Stop this one. What it has done stays.")
        @Nullable
        Long stop;

        @Option(names = "--wait", paramLabel = "ID", description = "Wait for the end of this one.")
        @Nullable
        Long awaited;

        @Override
        public int run(Admin admin) {
            List<Sweep> sweeps;
            if (stop != null && awaited != null) {
                throw new IllegalArgumentException("give either --stop or --wait");
            } else if (stop != null) {
                sweeps = List.of(admin.sweeps().stop(stop));
            } else if (awaited != null) {
                sweeps = List.of(admin.sweeps().await(awaited, _ -> {}));
            } else {
                sweeps = admin.sweeps().list();
            }
            if (sweeps.isEmpty()) {
                System.out.println("there is no sweep");
            } else {
                print(sweeps);
            }
            return Exit.DONE;
        }
    }

    static void print(List<Sweep> sweeps) {
        Table table = new Table("SWEEP", "STATE", "DONE", "KEYS", "TASK");
        sweeps.forEach(sweep -> table.add(
                sweep.id(),
                sweep.state().name().toLowerCase(Locale.ROOT),
                sweep.percent() + "%",
                sweep.keys() + (sweep.undercounted() ? "+" : ""),
                sweep.task()));
        table.print();
        StatusCommand.printSentences(sweeps.stream()
                .filter(sweep -> !sweep.failure().isEmpty())
                .map(sweep -> "sweep " + sweep.id() + " failed: " + sweep.failure())
                .toList());
        sweeps.forEach(sweep -> SweepOptions.recipesLeft(sweep).ifPresent(System.out::println));
    }

    @Command(
            name = "rewind",
            description = "Put the keys with a prefix back as they were, by ordinary transactions.",
            footer = {
                "  before=$(lhstore hold create release-7 --for 2d)",
                "  lhstore rewind --to $before --column-prefix links: --dry-run",
                "  lhstore rewind --to $before --column-prefix links:"
            })
    public static final class Rewind implements Callable<Integer> {
        @Option(
                names = "--to",
                required = true,
                paramLabel = "TS",
                converter = Moment.Converter.class,
                description = "The snapshot to go back to: " + Moment.FORMS + ".")
        Moment to = Store::timestamp;

        @Mixin
        final SweepOptions keys = new SweepOptions();

        @Mixin
        final ClusterOptions cluster = new ClusterOptions();

        @Override
        public Integer call() {
            try (Store store = cluster.connect()) {
                long timestamp = to.timestamp(store);
                Sweep.Task task = Sweep.Task.rewind(timestamp);
                // An age names a later snapshot at each run, so this may be meant to wait for an earlier rewind.
                if (timestamp != to.limit()) {
                    store.admin()
                            .sweeps()
                            .unawaitedBefore(keys.narrow(task, store.admin()))
                            .ifPresent(done -> {
                                throw new RefusedException(
                                        ("nothing was started, since sweep %d (%s) has ended without its command, and rewound %d keys."
                                                        + " To begin another rewind, which may undo that one, give --to %d")
                                                .formatted(done.id(), done.task(), done.keys(), timestamp));
                            });
                }
                return keys.run(store.admin(), task, "rewind", "rewound");
            }
        }
    }

    @Command(
            name = "backfill",
            description = "Notify an observer of every existing key of its columns.",
            footer = "  lhstore observers backfill links")
    static final class Backfill extends AdminCommand {
        @Parameters(paramLabel = "NAME", description = "The observer's name.")
        String name = "";

        @Mixin
        final SweepOptions keys = new SweepOptions();

        @Override
        public int run(Admin admin) {
            return keys.run(admin, Sweep.Task.backfill(name), "notify " + name + " of", "notified " + name + " of");
        }
    }
}
