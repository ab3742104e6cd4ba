package io.lhstore.cli.admin;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.lhstore.cli.shared.AdminCommand;
import io.lhstore.cli.shared.Exit;
import io.lhstore.client.Cursor;
import io.lhstore.client.admin.Admin;
import io.lhstore.client.standby.StandbyStatus;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code lhstore standby}. */
@Command(
        name = "standby",
        description = "Have this cluster follow another, and take over from it.",
        subcommands = {
            StandbyCommands.Start.class,
            StandbyCommands.Show.class,
            StandbyCommands.Promote.class,
            StandbyCommands.Abandon.class
        },
        footer = {
            "  lhstore standby start --of east1:7400,east2:7400",
            "  lhstore standby status",
            "  lhstore standby promote"
        })
public final class StandbyCommands {
    @Command(
            name = "start",
            description = "Have this empty cluster copy a source, and then follow it.",
            footer = "  lhstore standby start --of east1:7400 --source-tls /etc/lhstore/east")
    static final class Start extends AdminCommand {
        @Option(names = "--of", required = true, paramLabel = "ADDRESSES", description = "Some nodes of the source.")
        String source = "";

        @Option(
                names = "--source-tls",
                paramLabel = "DIR",
                description = "The source's admin certificate. It must be at this path on every node too.")
        @Nullable
        Path tls;

        @Override
        public int run(Admin admin) {
            System.out.println(admin.standby().start(source, tls));
            return Exit.DONE;
        }
    }

    @Command(
            name = "status",
            description = "Show which snapshot it has, and how far behind that is.",
            footer = "  lhstore standby status --json | jq .lagMillis")
    static final class Show extends AdminCommand {
        @Option(names = "--json", description = "Print it as JSON.")
        boolean json;

        @Override
        public int run(Admin admin) throws IOException {
            StandbyStatus status = admin.standby().status().orElse(null);
            if (status == null) {
                return new Exit(Exit.NOT_FOUND, "this cluster is no standby").report();
            }
            System.out.println(json ? new ObjectMapper().writeValueAsString(status) : status);
            return Exit.DONE;
        }
    }

    @Command(
            name = "promote",
            description = "Keep the last whole snapshot, and take writes. It needs no source.",
            footer = {
                "  lhstore standby promote",
                "  lhstore standby promote --after 1886838258834341907@5d1c0e6a92b7f348"
            })
    static final class Promote extends AdminCommand {
        @Option(
                names = "--after",
                paramLabel = "CURSOR",
                description =
                        "For a planned switch: first wait until it has all that the source had committed before this cursor.")
        @Nullable
        String after;

        @Override
        public int run(Admin admin) {
            StandbyStatus status =
                    after == null ? admin.standby().promote() : admin.standby().promote(Cursor.parse(after));
            System.out.println(status);
            status.backfills().forEach(observer -> System.out.println("goes on here: backfill " + observer));
            status.sweeps()
                    .forEach(
                            sweep -> System.out.println("not copied, so run it again if it is still wanted: " + sweep));
            ExpireCommands.paused(admin).forEach(System.out::println);
            return Exit.DONE;
        }
    }

    @Command(
            name = "abandon",
            description = "Stop following, and drop all that was copied.",
            footer = "  lhstore standby abandon")
    static final class Abandon extends AdminCommand {
        @Override
        public int run(Admin admin) {
            admin.standby().abandon();
            return Exit.DONE;
        }
    }
}
