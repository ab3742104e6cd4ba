package io.lhstore.cli.admin;

import io.lhstore.bench.ClusterOptions;
import io.lhstore.cli.shared.AdminCommand;
import io.lhstore.cli.shared.BucketSizes;
import io.lhstore.cli.shared.Exit;
import io.lhstore.cli.shared.Table;
import io.lhstore.cli.text.BadInputException;
import io.lhstore.client.admin.Admin;
import io.lhstore.client.admin.Compression;
import io.lhstore.client.admin.Configuration;
import io.lhstore.core.settings.Setting;
import io.lhstore.server.Sizes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands for planned work on a running cluster. */
public final class UpkeepCommands {
    private UpkeepCommands() {}

    /** As an option would take it, or in words that add up to that. */
    static String format(Duration time) {
        return time.toString().substring("PT".length()).toLowerCase(Locale.ROOT).replaceAll("([hm])(?=\\d)", "$1 ");
    }

    static String format(Map<String, Long> settings) {
        return settings.entrySet().stream().map(Object::toString).collect(Collectors.joining(" "));
    }

    /** A question about some nodes, whose answer is the exit code. */
    abstract static class AboutNodes extends AdminCommand {
        @Parameters(paramLabel = "ID", description = "The nodes' ids, as status shows them.")
        List<Integer> ids = List.of();

        @Option(names = "--machine", paramLabel = "NAME", description = "All nodes of this machine.")
        @Nullable
        String machine;

        @Option(names = "--zone", paramLabel = "ZONE", description = "All nodes of this zone.")
        @Nullable
        String zone;

        @Option(
                names = "--wait",
                paramLabel = "TIME",
                converter = ClusterOptions.Durations.class,
                description = "Ask again for this long while the answer is no.")
        Duration wait = Duration.ZERO;

        List<Integer> nodes(Admin admin) {
            if (Collections.frequency(List.of(!ids.isEmpty(), zone != null, machine != null), true) != 1) {
                throw new BadInputException("give either the ids of nodes, --machine or --zone");
            }
            return zone != null ? admin.nodesIn(zone) : machine != null ? admin.nodesOn(machine) : ids;
        }

        static int answer(String yes, List<String> reasonsAgainst) {
            System.out.println(reasonsAgainst.isEmpty() ? yes : "not " + yes + ":");
            StatusCommand.printSentences(reasonsAgainst);
            return reasonsAgainst.isEmpty() ? Exit.DONE : Exit.CHECK_FAILED;
        }
    }

    @Command(
            name = "ok-to-stop",
            description = "Exit 0 if every group keeps its quorum without these nodes, whatever else is down.",
            footer = {
                "  lhstore node ok-to-stop 4 --wait 10m",
                "  lhstore node ok-to-stop --machine db4 && ssh db4 reboot",
                "  lhstore node ok-to-stop --zone b"
            })
    public static final class OkToStop extends AboutNodes {
        @Override
        public int run(Admin admin) {
            return answer("ok to stop", admin.reasonsNotToStop(nodes(admin), wait));
        }
    }

    @Command(
            name = "ready",
            description = "Exit 0 if these nodes are up and have caught up, whatever else is down.",
            footer = "  lhstore node ready 4 --wait 10m")
    public static final class Ready extends AboutNodes {
        @Override
        public int run(Admin admin) {
            return answer("ready", admin.awaitReturn(nodes(admin), wait));
        }
    }

    @Command(
            name = "maintenance",
            description = "Put off repair and balancing for a while, so that nodes can be down without being rebuilt.",
            subcommands = {MaintenanceOn.class, MaintenanceOff.class},
            footer = {"  lhstore maintenance on --for 30m", "  lhstore maintenance off"})
    public static final class Maintenance {}

    @Command(
            name = "on",
            description = "Put off repair and balancing. It ends by itself.",
            footer = "  lhstore maintenance on --for 30m")
    static final class MaintenanceOn extends AdminCommand {
        @Option(
                names = "--for",
                required = true,
                paramLabel = "TIME",
                converter = ClusterOptions.Durations.class,
                description = "How long from now, such as 30m.")
        Duration time = Duration.ZERO;

        @Override
        public int run(Admin admin) {
            if (time.isZero()) {
                throw new BadInputException("--for must be longer than 0");
            }
            admin.maintenance(time);
            System.out.println("repair and balancing are put off for " + format(time));
            return Exit.DONE;
        }
    }

    @Command(name = "off", description = "End maintenance now.", footer = "  lhstore maintenance off")
    static final class MaintenanceOff extends AdminCommand {
        @Override
        public int run(Admin admin) {
            admin.maintenance(Duration.ZERO);
            System.out.println("repair and balancing go on");
            return Exit.DONE;
        }
    }

    @Command(
            name = "configure",
            description =
                    "Show or change the retention time, the bucket size, the replicas, the compression and the nodes' settings.",
            footer = {
                "  lhstore configure",
                "  lhstore configure --retention 10m --bucket-size 1GiB",
                "  lhstore configure --replicas 5",
                "  lhstore configure --compression zstd",
                "  lhstore configure --set bulk-percent=40"
            })
    public static final class Configure extends AdminCommand {
        @Option(
                names = "--retention",
                paramLabel = "TIME",
                converter = ClusterOptions.Durations.class,
                description = "How far back --at and snapshotAt can read. What has expired does not come back.")
        @Nullable
        Duration retention;

        @Option(
                names = "--bucket-size",
                paramLabel = "SIZE",
                converter = BucketSizes.class,
                description = "The file splits as its buckets near this size. Buckets never merge.")
        @Nullable
        Long bucketBytes;

        @Option(
                names = "--replicas",
                paramLabel = "N",
                description = "Grow or shrink every group, in the background. Status shows how far that is.")
        @Nullable
        Integer replicas;

        @Option(
                names = "--compression",
                paramLabel = "zstd|lz4",
                description =
                        "For new large values and backups. Programs of 0.6.0 can't read zstd: upgrade them first.")
        @Nullable
        Compression compression;

        @Option(
                names = "--set",
                paramLabel = "NAME=VALUE",
                description = "Change a setting on all nodes, present and future. It goes before a node's own --set.")
        Map<String, String> set = new LinkedHashMap<>();

        @Option(names = "--unset", paramLabel = "NAME", description = "Leave that setting to each node again.")
        List<String> unset = new ArrayList<>();

        @Override
        public int run(Admin admin) {
            Map<String, Long> values = new LinkedHashMap<>();
            set.forEach((name, value) -> values.put(name, Sizes.valueOf(Setting.live(name), value)));
            Configuration now = retention == null
                            && bucketBytes == null
                            && replicas == null
                            && compression == null
                            && set.isEmpty()
                            && unset.isEmpty()
                    ? admin.configuration()
                    : admin.configure(retention, bucketBytes, replicas, values, unset, compression);
            System.out.printf(
                    "retention    %s%nbucket size  %s%nreplicas     %d%ncompression  %s%n",
                    format(now.retention()), Table.size(now.bucketBytes()), now.replicas(), now.compression());
            if (!now.settings().isEmpty()) {
                System.out.println("settings     " + format(now.settings()));
            }
            now.revoked().forEach(serial -> System.out.println("revoked      " + serial));
            return Exit.DONE;
        }
    }
}
