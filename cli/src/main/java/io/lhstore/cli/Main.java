package io.lhstore.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.lhstore.bench.BenchCommand;
import io.lhstore.bench.chaos.ChaosCommand;
import io.lhstore.cli.admin.AdminCommands;
import io.lhstore.cli.admin.CertsCommand;
import io.lhstore.cli.admin.ClusterCommand;
import io.lhstore.cli.admin.ExpireCommands;
import io.lhstore.cli.admin.FeedCommands;
import io.lhstore.cli.admin.HoldCommands;
import io.lhstore.cli.admin.LinkCommand;
import io.lhstore.cli.admin.ObserversCommand;
import io.lhstore.cli.admin.SlowCommand;
import io.lhstore.cli.admin.StandbyCommands;
import io.lhstore.cli.admin.StatusCommand;
import io.lhstore.cli.admin.SweepCommands;
import io.lhstore.cli.admin.TableCommands;
import io.lhstore.cli.admin.TopCommand;
import io.lhstore.cli.admin.UpkeepCommands;
import io.lhstore.cli.backup.BackupCommands;
import io.lhstore.cli.backup.DoubtsCommand;
import io.lhstore.cli.backup.RecoverCommand;
import io.lhstore.cli.backup.RescueCommand;
import io.lhstore.cli.backup.RestoreCommand;
import io.lhstore.cli.data.BulkCommands;
import io.lhstore.cli.data.ChangesCommand;
import io.lhstore.cli.data.CountCommand;
import io.lhstore.cli.data.KeyCommands;
import io.lhstore.cli.data.ListingCommand;
import io.lhstore.cli.data.PackCommand;
import io.lhstore.cli.data.TxnCommand;
import io.lhstore.cli.demo.DemoCommand;
import io.lhstore.cli.gateway.GatewayCommand;
import io.lhstore.cli.shared.Exit;
import io.lhstore.server.NodeCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import picocli.AutoComplete;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.Spec;
import picocli.CommandLine.UnmatchedArgumentException;

/** The entry point: the list of commands, and the one place where a failure becomes a line and an exit code. */
@Command(
        name = "lhstore",
        description = "A sharded, replicated key-value store with snapshot transactions.",
        footer = {
            "  lhstore demo",
            "  lhstore cluster up --dir /tmp/lh",
            "  lhstore put greeting hello && lhstore get greeting",
            "  lhstore help txn",
            "",
            "Exit codes: 0 done, 1 not found or a check failed, 2 bad usage or input, 3 unavailable or conflict, 4"
                    + " outcome unknown."
        })
public final class Main {
    @Option(
            names = {"-V", "--version"},
            versionHelp = true,
            description = "Show the version.")
    boolean version;

    private Main() {}

    public static void main(String[] args) {
        Thread.currentThread().setUncaughtExceptionHandler((_, failure) -> abort(failure));
        // Programs read the output too.
        Locale.setDefault(Locale.ROOT);
        // The JVM turns every undecodable byte into this one character, which would make different keys the same.
        if (Arrays.stream(args).anyMatch(argument -> argument.contains("\uFFFD")) && !areAsGiven(args)) {
            String advice = "an argument is not UTF-8: give such bytes to txn as \"\\xNN\", or to put --file";
            System.exit(new Exit(Exit.BAD_INPUT, advice).report());
        }
        // Netty wants one only to name channels, and warns on standard error if the machine has no network card.
        System.setProperty("io.netty.machineId", "00:00:00:00:00:00");
        System.exit(commandLine(args.length == 0 ? "" : args[0]).execute(args));
    }

    /** After an error such as a full heap the JVM would exit with 1, which means "not found". */
    private static void abort(Throwable failure) {
        int code = Exit.OTHER_FAILURE;
        try {
            new Exit(code, failure.toString()).report();
        } finally {
            System.exit(code);
        }
    }

    /** Whether they encode to the very bytes that this process was started with. */
    private static boolean areAsGiven(String[] args) {
        try {
            return ByteString.copyFrom(Files.readAllBytes(Path.of("/proc/self/cmdline")))
                    .endsWith(ByteString.copyFrom('\0' + String.join("\0", args) + '\0', UTF_8));
        } catch (IOException unknown) {
            return false;
        }
    }

    static CommandLine commandLine(String first) {
        CommandLine program = new CommandLine(new Main());
        program.getCommandSpec().version("lhstore " + Main.class.getPackage().getImplementationVersion());
        neededFor(first).forEach(program::addSubcommand);
        CommandLine node = program.getSubcommands().get("node");
        if (node != null) {
            node.addSubcommand(new UpkeepCommands.OkToStop())
                    .addSubcommand(new UpkeepCommands.Ready())
                    .addSubcommand(new AdminCommands.Drain())
                    .addSubcommand(new AdminCommands.Undrain())
                    .addSubcommand(new AdminCommands.Remove())
                    .addSubcommand(new AdminCommands.Trust())
                    .addSubcommand(new RescueCommand());
        }
        styleHelp(program);
        // A key may start with @, and must not be taken for a file of arguments.
        return program.setExpandAtFiles(false)
                // Or the value -hello would ask for help, and the command would exit 0.
                .setPosixClusteredShortOptionsAllowed(false)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExecutionStrategy(Main::execute)
                .setParameterExceptionHandler((failure, _) -> badUsage(failure))
                .setExecutionExceptionHandler(
                        (failure, _, _) -> Exit.of(failure).report());
    }

    /** Only the last command runs, so an option of one before it, such as --cluster, would be ignored. */
    private static int execute(ParseResult parsed) {
        for (ParseResult outer = parsed; outer.hasSubcommand(); outer = outer.subcommand()) {
            for (OptionSpec option : outer.matchedOptions()) {
                if (!option.usageHelp() && !option.versionHelp()) {
                    CommandSpec inner = outer.subcommand().commandSpec();
                    throw new ParameterException(
                            inner.commandLine(), "put " + option.longestName() + " after " + inner.name());
                }
            }
        }
        return new CommandLine.RunLast().execute(parsed);
    }

    /** Not a constant: a class that fails to load before {@link #main} has begun would end the JVM with 1. */
    private static List<Class<?>> commands() {
        return List.of(
                DemoCommand.class,
                ClusterCommand.class,
                NodeCommand.class,
                LinkCommand.class,
                GatewayCommand.class,
                AdminCommands.Init.class,
                KeyCommands.Get.class,
                KeyCommands.Put.class,
                KeyCommands.Delete.class,
                ListingCommand.Row.class,
                ListingCommand.Scan.class,
                CountCommand.class,
                ChangesCommand.class,
                TxnCommand.class,
                KeyCommands.Outcome.class,
                StatusCommand.class,
                ObserversCommand.class,
                TopCommand.class,
                SlowCommand.class,
                AdminCommands.Locate.class,
                AdminCommands.Locks.class,
                AdminCommands.Verify.class,
                RecoverCommand.class,
                DoubtsCommand.class,
                UpkeepCommands.Maintenance.class,
                UpkeepCommands.Configure.class,
                BulkCommands.Export.class,
                BulkCommands.Import.class,
                PackCommand.class,
                TableCommands.class,
                HoldCommands.class,
                FeedCommands.class,
                StandbyCommands.class,
                SweepCommands.Rewind.class,
                ExpireCommands.class,
                SweepCommands.Show.class,
                BackupCommands.Save.class,
                RestoreCommand.class,
                CertsCommand.class,
                CertsCommand.Revoke.class,
                BenchCommand.class,
                ChaosCommand.class,
                Completion.class,
                Help.class);
    }

    /** Reading the options of every command would be a large part of a short one's time. */
    private static List<Class<?>> neededFor(String name) {
        return commands().stream()
                .filter(command -> command != Help.class && command != Completion.class)
                .filter(command -> command.getAnnotation(Command.class).name().equals(name))
                .findAny()
                .map(List::<Class<?>>of)
                .orElseGet(Main::commands);
    }

    private static void styleHelp(CommandLine command) {
        CommandSpec spec = command.getCommandSpec();
        if (spec.findOption("--help") == null) {
            spec.addOption(OptionSpec.builder("-h", "--help")
                    .usageHelp(true)
                    .description("Show this help.")
                    .build());
        }
        var usage = spec.usageMessage().width(100).sortOptions(false).abbreviateSynopsis(true);
        if (usage.footer().length > 0) {
            usage.footerHeading("%nExamples:%n");
        }
        command.getSubcommands().values().forEach(Main::styleHelp);
    }

    private static int badUsage(ParameterException failure) {
        CommandLine command = failure.getCommandLine();
        if (command.getParent() == null
                && command.getParseResult().originalArgs().isEmpty()) {
            command.usage(System.err);
            return Exit.BAD_INPUT;
        }
        String guess = failure instanceof UnmatchedArgumentException unmatched
                        && !unmatched.getSuggestions().isEmpty()
                ? "; did you mean " + unmatched.getSuggestions().getFirst() + "?"
                : "";
        String name = command.getCommandSpec().qualifiedName();
        return new Exit(Exit.BAD_INPUT, failure.getMessage() + guess + " (see " + name + " --help)").report();
    }

    /** Picocli's own takes only one word. */
    @Command(name = "help", description = "Show a command's options.", footer = "  lhstore help hold create")
    static final class Help implements Runnable {
        @Spec
        CommandSpec spec = CommandSpec.create();

        @Parameters(paramLabel = "COMMAND")
        List<String> words = List.of();

        @Override
        public void run() {
            CommandLine command = spec.root().commandLine();
            for (String word : words) {
                CommandLine inner = command.getSubcommands().get(word);
                if (inner == null) {
                    throw new ParameterException(command, "there is no command '" + word + "'");
                }
                command = inner;
            }
            command.usage(System.out);
        }
    }

    @Command(
            name = "completion",
            description = "Print a completion script for bash or zsh.",
            footer = "  source <(lhstore completion)")
    static final class Completion implements Runnable {
        @Spec
        CommandSpec spec = CommandSpec.create();

        @Override
        public void run() {
            System.out.print(AutoComplete.bash("lhstore", spec.root().commandLine()));
        }
    }
}
