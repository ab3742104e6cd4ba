package io.lhstore.cli.admin;

import io.lhstore.bench.ClusterOptions;
import io.lhstore.cli.shared.AdminCommand;
import io.lhstore.cli.shared.Exit;
import io.lhstore.cli.shared.SweepOptions;
import io.lhstore.cli.text.Escapes;
import io.lhstore.client.Table;
import io.lhstore.client.admin.Admin;
import io.lhstore.client.admin.Sweep;
import io.lhstore.client.admin.Sweeps;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code lhstore expire}. */
@Command(
        name = "expire",
        description = "Keep rules that delete the keys which were last written long ago.",
        subcommands = {
            ExpireCommands.Set.class,
            ExpireCommands.Show.class,
            ExpireCommands.Resume.class,
            ExpireCommands.Drop.class
        },
        footer = {
            "  lhstore expire set old-pages --column-prefix content --after 90d --dry-run",
            "  lhstore expire set old-pages --column-prefix content --after 90d",
            "  lhstore expire drop old-pages"
        })
public final class ExpireCommands {
    @Command(
            name = "set",
            description = "Add a rule, or replace the one of that name.",
            footer = "  lhstore expire set old-pages --column-prefix content --after 90d")
    static final class Set extends AdminCommand {
        @Parameters(paramLabel = "NAME", description = "The rule's name.")
        String name = "";

        @Option(
                names = "--after",
                required = true,
                paramLabel = "TIME",
                converter = ClusterOptions.DurationsWithUnit.class,
                description = "How long after its last write a key is deleted, such as 90d.")
        Duration after = Duration.ZERO;

        @Mixin
        final SweepOptions keys = new SweepOptions();

        @Override
        public int run(Admin admin) {
            Sweep.Task rule = Sweep.Task.expire(name, after);
            if (keys.dryRun) {
                return keys.run(admin, rule, "expire", "expired");
            }
            admin.sweeps().start(keys.narrow(rule, admin));
            return Exit.DONE;
        }
    }

    @Command(
            name = "list",
            description =
                    "Print the rules, with tabs between name, time, column prefix, row prefix, `table=NAME` if it has one, and `paused` if it is.",
            footer = "  lhstore expire list")
    static final class Show extends AdminCommand {
        @Override
        public int run(Admin admin) {
            for (Sweeps.Rule rule : admin.sweeps().expiryRules()) {
                System.out.println(String.join(
                                "\t",
                                rule.name(),
                                Sweep.format(rule.after()),
                                Escapes.escape(rule.columnPrefix()),
                                Escapes.escape(rule.rowPrefix()))
                        + (rule.table().equals(Table.DEFAULT) ? "" : "\ttable=" + rule.table())
                        + (isPaused(rule) ? "\tpaused" : ""));
                SweepOptions.recipesLeft(rule.sweep()).ifPresent(System.err::println);
            }
            return Exit.DONE;
        }
    }

    @Command(
            name = "resume",
            description = "Put rules in force that a restore, a promotion or a recovery has left paused.",
            footer = {"  lhstore expire resume old-pages", "  lhstore expire resume --all"})
    static final class Resume extends AdminCommand {
        @Parameters(paramLabel = "NAME", arity = "0..1", description = "The rule's name.")
        @Nullable
        String name;

        @Option(names = "--all", description = "Resume every paused rule.")
        boolean all;

        @Override
        public int run(Admin admin) {
            if (all == (name != null)) {
                throw new IllegalArgumentException("give either a rule's name or --all");
            }
            List<String> names = name != null
                    ? List.of(name)
                    : pausedRules(admin).map(Sweeps.Rule::name).toList();
            for (String rule : names) {
                if (!admin.sweeps().resumeExpiryRule(rule)) {
                    return noSuchRule(rule);
                }
            }
            return Exit.DONE;
        }
    }

    @Command(
            name = "drop",
            description = "Remove a rule, and wait until it can delete nothing more.",
            footer = "  lhstore expire drop old-pages")
    static final class Drop extends AdminCommand {
        @Parameters(paramLabel = "NAME", description = "The rule's name.")
        String name = "";

        @Override
        public int run(Admin admin) {
            return admin.sweeps().dropExpiryRule(name) ? Exit.DONE : noSuchRule(name);
        }
    }

    /** A line for each, for a command that may have left some. */
    public static Stream<String> paused(Admin admin) {
        return pausedRules(admin)
                .map(rule -> "paused, so run `lhstore expire resume` or `expire drop` for it: "
                        + rule.sweep().task());
    }

    private static Stream<Sweeps.Rule> pausedRules(Admin admin) {
        return admin.sweeps().expiryRules().stream().filter(ExpireCommands::isPaused);
    }

    private static boolean isPaused(Sweeps.Rule rule) {
        return rule.sweep().state() == Sweep.State.PAUSED;
    }

    private static int noSuchRule(String name) {
        return new Exit(Exit.NOT_FOUND, "there is no expiry rule named " + name).report();
    }
}
