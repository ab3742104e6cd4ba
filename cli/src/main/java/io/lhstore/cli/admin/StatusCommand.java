package io.lhstore.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.lhstore.bench.ClusterOptions;
import io.lhstore.cli.shared.AdminCommand;
import io.lhstore.cli.shared.Exit;
import io.lhstore.cli.shared.Table;
import io.lhstore.cli.text.Escapes;
import io.lhstore.client.admin.Admin;
import io.lhstore.client.admin.ObserverHealth;
import io.lhstore.client.admin.Status;
import io.lhstore.client.admin.TableSize;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code lhstore status}. */
@Command(
        name = "status",
        description = "Show the cluster's health, its file and its nodes, and what to do about any trouble.",
        footer = {
            "  lhstore status",
            "  lhstore status --check > /dev/null || alert",
            "  lhstore status --json | jq .nodes"
        })
public final class StatusCommand extends AdminCommand {
    private static final int SCREEN_NODES = 24;
    private static final int SCREEN_SENTENCES = 12;

    @Option(names = "--json", description = "Print everything, as JSON.")
    boolean json;

    @Option(names = "--check", description = "Exit 1 unless the cluster is healthy.")
    boolean check;

    @Option(
            names = "--observer-lag",
            paramLabel = "TIME",
            converter = ClusterOptions.Durations.class,
            description = "An observer with an older change pending is behind, which is not healthy. Default: 2m.")
    Duration observerLag = Admin.DEFAULT_OBSERVER_LAG;

    @Option(names = "--table", paramLabel = "NAME", description = "Also show the size of this table, or of `default`.")
    @Nullable
    String table;

    @Override
    public int run(Admin admin) throws IOException {
        Status status = admin.patientStatus(observerLag);
        TableSize size =
                table == null ? null : admin.tables().size(admin.tables().get(table));
        if (json) {
            ObjectNode all = new ObjectMapper().valueToTree(status);
            System.out.println((size == null ? all : all.putPOJO("table", size)).toPrettyString());
        } else {
            printSummary(status);
            if (size != null) {
                System.out.printf(
                        "table     %s: %s%,d %s, %s in each replica%s%n%n",
                        table,
                        size.share() < 1 ? "about " : "",
                        size.keys(),
                        size.keys() == 1 ? "key" : "keys",
                        Table.size(size.bytes()),
                        size.share() < 1 ? ", by a sample of %.2g%% of the rows".formatted(100 * size.share()) : "");
            }
            if (status.standby() != null) {
                System.out.printf("standby   %s%n%n", status.standby());
            }
            if (status.backup() != null) {
                System.out.printf("backup    %s%n%n", status.backup());
            }
            printNodes(status.nodes());
            printObservers(status.observers());
            if (!status.sweeps().isEmpty()) {
                System.out.println();
                SweepCommands.print(status.sweeps());
            }
            if (!status.feeds().isEmpty()) {
                System.out.println();
                FeedCommands.print(status.feeds());
            }
            printSentences(status.problems());
            printSentences(status.holdups());
            printSentences(status.warnings());
        }
        return check && !status.healthy() ? Exit.CHECK_FAILED : Exit.DONE;
    }

    private static String links(Status status) {
        int agents =
                status.nodes().stream().mapToInt(Status.Node::linkAgents).max().orElse(0);
        return agents == 0 ? "" : "links     %,d %s\n".formatted(agents, agents == 1 ? "agent" : "agents");
    }

    private static void printSummary(Status status) {
        boolean unsure = status.nodes().stream().anyMatch(node -> node.trouble().equals(Status.NO_ANSWER));
        String upTo = unsure ? "up to " : "";
        System.out.printf(
                """
                health    %s
                may fail  %s%d more %s%s without loss of service
                file      %,d buckets: level %d, split pointer %,d
                replicas  %d of each bucket; %s%,d under-replicated, %s%,d without a leader, %,d moving%s
                locks     %,d
                forwards  %,d once, %,d twice, %,d refused for needing a third
                scrub     %s
                version   %s; feature level %d; compression %s
                %s
                """,
                health(status),
                unsure ? "at least " : "",
                status.mayFail(),
                status.mayFail() == 1 ? "node" : "nodes",
                zonesThatMayFail(status),
                status.buckets(),
                status.level(),
                status.splitPointer(),
                status.replicas(),
                upTo,
                status.underReplicated(),
                upTo,
                status.leaderless(),
                status.moving(),
                (status.benched() == 0 ? "" : ", %,d with a replica benched".formatted(status.benched()))
                        + (status.resizing() == 0
                                ? ""
                                : "; %,d yet to get to %d".formatted(status.resizing(), status.replicas())),
                status.locks(),
                status.forwards().one(),
                status.forwards().two(),
                status.forwards().refusedThird(),
                scrub(status),
                versions(status),
                status.featureLevel(),
                status.compression(),
                links(status)
                        + (status.tables().isEmpty() ? "" : "tables    " + String.join(", ", status.tables()) + "\n")
                        + (status.settings().isEmpty()
                                ? ""
                                : "settings  " + UpkeepCommands.format(status.settings()) + "\n"));
    }

    private static String health(Status status) {
        StringBuilder health = new StringBuilder(status.healthy() ? "healthy" : "NOT HEALTHY");
        status.nodes().stream()
                .filter(node -> !node.trouble().isEmpty())
                .collect(Collectors.groupingBy(Status.Node::trouble, TreeMap::new, Collectors.counting()))
                .forEach((trouble, nodes) ->
                        health.append("; %,d %s: %s".formatted(nodes, nodes == 1 ? "node" : "nodes", trouble)));
        long behind = status.observers().stream().filter(ObserverHealth::behind).count();
        if (behind > 0) {
            health.append("; %d %s: behind".formatted(behind, behind == 1 ? "observer" : "observers"));
        }
        if (status.maintenanceMillis() > 0) {
            Duration left = Duration.ofSeconds(Math.ceilDiv(status.maintenanceMillis(), 1000));
            health.append("; in maintenance for another ").append(UpkeepCommands.format(left));
        }
        return health.toString();
    }

    /** That of the node whose data has gone unread for longest. */
    private static String scrub(Status status) {
        return status.nodes().stream()
                .filter(Status.Node::up)
                .max(Comparator.comparingLong(node -> node.scrub().ageMillis()))
                .map(node -> "%snode %d is furthest behind: %d%% of this round, %s"
                        .formatted(
                                node.scrub().overdue() ? "OVERDUE; " : "",
                                node.id(),
                                node.scrub().percent(),
                                node.scrub().finishedMillis() == 0
                                        ? "which is its first"
                                        : "the last finished at "
                                                + Instant.ofEpochSecond(
                                                        node.scrub().finishedMillis() / 1000)))
                .orElse("?");
    }

    private static String versions(Status status) {
        Map<String, Long> counts = status.nodes().stream()
                .collect(Collectors.groupingBy(Status.Node::version, TreeMap::new, Collectors.counting()));
        return counts.entrySet().stream()
                .map(count -> Escapes.escape(count.getKey().getBytes(UTF_8))
                        + (counts.size() > 1 ? " on %,d".formatted(count.getValue()) : ""))
                .collect(Collectors.joining(", "));
    }

    private static String zonesThatMayFail(Status status) {
        if (status.nodes().stream().map(Status.Node::zone).distinct().count() < 2) {
            return "";
        }
        int zones = status.zonesMayFail();
        return zones == 0
                ? ", but not every zone,"
                : ", or %d whole %s,".formatted(zones, zones == 1 ? "zone" : "zones");
    }

    /** A large cluster still gets one screen: the nodes in trouble, and then the first others. */
    private static void printNodes(List<Status.Node> nodes) {
        Table table = new Table("ID", "ADDRESS", "STATE", "REPLICAS", "LEADERS", "DATA", "VERSION", "MACHINE", "ZONE");
        nodes.stream()
                .sorted(Comparator.comparing(node -> state(node).equals("up")))
                .limit(SCREEN_NODES)
                .forEach(node -> table.add(
                        node.id(),
                        node.address(),
                        state(node),
                        node.replicas(),
                        node.up() ? node.leaders() : "?",
                        node.up() ? Table.size(node.bytes()) : "?",
                        node.version(),
                        node.machine(),
                        node.zone()));
        table.print();
        if (nodes.size() > SCREEN_NODES) {
            System.out.printf("and %,d more nodes: see --json%n", nodes.size() - SCREEN_NODES);
        }
    }

    private static void printObservers(List<ObserverHealth> observers) {
        if (!observers.isEmpty()) {
            Table table = new Table("OBSERVER", "BACKLOG", "AGE", "FAILING");
            observers.forEach(observer -> table.add(
                    observer.name(),
                    observer.backlog(),
                    "%.1fs".formatted(observer.ageMillis() / 1000.0),
                    observer.failing()));
            System.out.println();
            table.print();
        }
    }

    private static String state(Status.Node node) {
        return node.trouble().isEmpty() ? node.state() : node.trouble();
    }

    static void printSentences(List<String> sentences) {
        sentences.stream().limit(SCREEN_SENTENCES).forEach(sentence -> System.out.println("\n! " + sentence));
        if (sentences.size() > SCREEN_SENTENCES) {
            System.out.printf("%nand %,d more: see --json%n", sentences.size() - SCREEN_SENTENCES);
        }
    }
}
