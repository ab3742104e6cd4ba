package io.lhstore.cli.admin;

import io.lhstore.cli.shared.AdminCommand;
import io.lhstore.cli.shared.Exit;
import io.lhstore.cli.shared.Table;
import io.lhstore.cli.shared.TableOption;
import io.lhstore.cli.text.BadInputException;
import io.lhstore.client.Key;
import io.lhstore.client.RefusedException;
import io.lhstore.client.Times;
import io.lhstore.client.UnavailableException;
import io.lhstore.client.admin.Admin;
import io.lhstore.client.admin.Top;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code lhstore top}. */
@Command(
        name = "top",
        description = {
            "Show the hottest rows, the busiest nodes, the largest buckets and the oldest snapshots.",
            "",
            "Rates are for one second, estimated from a sample of the last 10 to 20 s."
        },
        footer = {"  lhstore top", "  lhstore top --clients", "  watch lhstore top --limit 3"})
public final class TopCommand extends AdminCommand {
    @Option(names = "--limit", paramLabel = "N", description = "Lines in each list, up to 100. Default: 5.")
    int limit = 5;

    @Option(
            names = "--clients",
            description = "Instead, show the load of each client's name, over the last few seconds.")
    boolean clients;

    @Override
    public int run(Admin admin) {
        if (limit < 1 || limit > 100) {
            throw new BadInputException("--limit must be from 1 to 100");
        }
        Top top = admin.top(limit);
        if (clients) {
            print(
                    "busiest clients",
                    new Table("NAME", "PRIORITY", "REQUESTS/S", "BYTES/S", "CONFLICTS/S", "WAITING"),
                    top.clients(),
                    client -> List.of(
                            client.name(),
                            client.priority().name().toLowerCase(Locale.ROOT),
                            rate(client.requests()),
                            Table.size((long) client.bytes()),
                            rate(client.conflicts()),
                            rate(client.waiting())));
            return Exit.DONE;
        }
        Function<Key, byte[]> names = TableOption.rows(admin);
        printRows("rows with the most conflicts", "CONFLICTS/S", top.conflicts(), names);
        printRows("rows written most", "WRITES/S", top.writes(), names);
        printRows("rows read most", "READS/S", top.reads(), names);
        print(
                "busiest nodes",
                new Table("NODE", "ADDRESS", "BUSY", "READS/S", "WRITES/S", "CONFLICTS/S"),
                top.nodes(),
                node -> List.of(
                        node.id(),
                        node.address(),
                        Math.round(100 * node.busy()) + "%",
                        rate(node.reads()),
                        rate(node.writes()),
                        rate(node.conflicts())));
        print(
                "largest buckets",
                new Table("BUCKET", "DATA", "NODE"),
                top.buckets(),
                bucket -> List.of(bucket.number(), Table.size(bucket.bytes()), bucket.node()));
        Map<Long, Object> taken = timesOf(top, admin);
        print(
                "oldest open snapshots",
                new Table("TIMESTAMP", "TAKEN", "HOLDER"),
                top.snapshots(),
                open -> List.of(open.timestamp(), taken.getOrDefault(open.timestamp(), "unknown"), open.holder()));
        return Exit.DONE;
    }

    private static Map<Long, Object> timesOf(Top top, Admin admin) {
        Times times = admin.times(Duration.ofSeconds(2));
        Map<Long, Object> taken = new HashMap<>();
        try {
            top.snapshots()
                    .forEach(open -> taken.put(
                            open.timestamp(), times.of(open.timestamp()).truncatedTo(ChronoUnit.SECONDS)));
        } catch (UnavailableException | RefusedException e) {
            // All the rest needs no oracle, and is wanted most in an outage.
        }
        return taken;
    }

    private void printRows(String title, String unit, List<Top.Row> rows, Function<Key, byte[]> names) {
        print(
                title,
                new Table(unit, "NODE", "ROW"),
                rows,
                row -> List.of(rate(row.perSecond()), row.node(), names.apply(row.key())));
    }

    private <T> void print(String title, Table table, List<T> items, Function<T, List<Object>> cells) {
        System.out.println(title + (items.isEmpty() ? ": none" : ""));
        if (!items.isEmpty()) {
            items.stream()
                    .limit(limit)
                    .forEach(item -> table.add(cells.apply(item).toArray()));
            table.print();
        }
        System.out.println();
    }

    private static String rate(double perSecond) {
        return String.format(Locale.ROOT, perSecond < 10 ? "%.1f" : "%,.0f", perSecond);
    }
}
