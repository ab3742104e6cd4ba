package io.lhstore.cli.admin;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.lhstore.cli.shared.AdminCommand;
import io.lhstore.cli.shared.Exit;
import io.lhstore.client.admin.Admin;
import io.lhstore.protocol.TableIds;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code lhstore table}. */
@Command(
        name = "table",
        description = "Keep rows apart in tables. Other commands take one with --table.",
        subcommands = {TableCommands.Create.class, TableCommands.Show.class, TableCommands.Drop.class},
        footer = {
            "  lhstore table create pages",
            "  lhstore put --table pages example.org/ title Example",
            "  lhstore table list"
        })
public final class TableCommands {
    /** The id is text, since many readers of JSON round such large numbers. */
    record Listed(String name, String id, boolean ordered) {}

    @Command(name = "create", description = "Create an empty table.", footer = "  lhstore table create pages")
    static final class Create extends AdminCommand {
        @Parameters(paramLabel = "NAME", description = "A letter or digit, and up to 63 more of those or of . _ -")
        String name = "";

        @Option(names = "--ordered", description = "Scans give its rows in byte order, and pass no others.")
        boolean ordered;

        @Override
        public int run(Admin admin) {
            var _ = ordered
                    ? admin.tables().createOrdered(name)
                    : admin.tables().create(name);
            return Exit.DONE;
        }
    }

    @Command(
            name = "list",
            description =
                    "Print each table but the default one: name, tab, id, and a tab and 'ordered' if it is. `status --table` shows its size.",
            footer = "  lhstore table list")
    static final class Show extends AdminCommand {
        @Option(names = "--json", description = "Print them as JSON.")
        boolean json;

        @Override
        public int run(Admin admin) throws IOException {
            List<Listed> tables = admin.tables().list().stream()
                    .map(table -> new Listed(table.name(), TableIds.text(table.id()), table.ordered()))
                    .toList();
            if (json) {
                System.out.println(new ObjectMapper().writeValueAsString(tables));
            } else {
                tables.forEach(
                        table -> System.out.println(table.name + "\t" + table.id + (table.ordered ? "\tordered" : "")));
            }
            return Exit.DONE;
        }
    }

    @Command(
            name = "drop",
            description = "Remove a table for good, with its keys, observers and expiry rules.",
            footer = "  lhstore table drop pages")
    static final class Drop extends AdminCommand {
        @Parameters(paramLabel = "NAME", description = "The table's name.")
        String name = "";

        @Override
        public int run(Admin admin) {
            admin.tables().drop(name);
            return Exit.DONE;
        }
    }
}
