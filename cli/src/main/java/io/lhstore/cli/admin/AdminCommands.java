package io.lhstore.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lhstore.bench.ClusterOptions;
import io.lhstore.cli.shared.AdminCommand;
import io.lhstore.cli.shared.Exit;
import io.lhstore.cli.shared.FileOptions;
import io.lhstore.cli.shared.ShownKey;
import io.lhstore.cli.shared.Table;
import io.lhstore.cli.shared.TableOption;
import io.lhstore.cli.text.BadInputException;
import io.lhstore.client.Key;
import io.lhstore.client.Outcome;
import io.lhstore.client.admin.Admin;
import io.lhstore.client.admin.Location;
import io.lhstore.client.admin.Lock;
import io.lhstore.client.admin.Verification;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The operators' commands that are one call of {@link Admin} each. */
public final class AdminCommands {
    private AdminCommands() {}

    @Command(
            name = "init",
            description = "Create a cluster, once, from the empty nodes that --cluster names.",
            footer = "  lhstore init --cluster db1:7400,db2:7400,db3:7400 --tls certs/admin")
    public static final class Init extends AdminCommand {
        @Mixin
        final FileOptions file = new FileOptions();

        @Option(names = "--if-needed", description = "If the nodes have a cluster already, change nothing and exit 0.")
        boolean ifNeeded;

        @Override
        public int run(Admin admin) {
            if (!ifNeeded) {
                admin.init(file.replicas, file.buckets, file.bucketBytes, file.retention);
            } else if (!admin.initIfNeeded(file.replicas, file.buckets, file.bucketBytes, file.retention)) {
                System.out.println("the cluster exists already, and is left as it is");
                return Exit.DONE;
            }
            System.out.println("the cluster is created, and serving");
            return Exit.DONE;
        }
    }

    @Command(
            name = "locate",
            description = "Show a row's bucket and replicas.",
            footer = "  lhstore locate example.org/")
    public static final class Locate extends AdminCommand {
        @Parameters(paramLabel = "ROW", description = "The row, which need not exist.")
        String row = "";

        @Override
        public int run(Admin admin) {
            Location location = admin.locate(row.getBytes(UTF_8));
            System.out.printf(
                    "bucket %d, level %d, hash %016x%n", location.bucket(), location.level(), location.hash());
            Table table = new Table("NODE", "ADDRESS", "ROLE");
            location.replicas()
                    .forEach(replica -> table.add(
                            replica.id(),
                            replica.address(),
                            replica.id() == location.leader() ? "leader" : "follower"));
            table.print();
            return Exit.DONE;
        }
    }

    @Command(
            name = "locks",
            description = "Show the current locks and their owners, oldest first, or end a transaction.",
            footer = {"  lhstore locks --limit 10", "  lhstore locks --abort 1886840000000000000"})
    public static final class Locks extends AdminCommand {
        @Option(names = "--limit", paramLabel = "N", description = "Default: 100.")
        int limit = 100;

        @Option(
                names = "--abort",
                paramLabel = "START",
                description = "Roll back the transaction with this start, unless it has committed.")
        @Nullable
        Long abort;

        @Override
        public int run(Admin admin) {
            if (abort != null) {
                return abort(admin, abort);
            }
            if (limit < 1) {
                throw new BadInputException("--limit must be at least 1");
            }
            List<Lock> locks = admin.locks(limit);
            if (locks.isEmpty()) {
                System.out.println("no locks");
                return Exit.DONE;
            }
            Table table = new Table("AGE", "START", "BUCKET", "NODE", "ROW", "COLUMN", "PRIMARY ROW", "OWNER", "HOST");
            Function<Key, byte[]> row = TableOption.rows(admin);
            locks.forEach(lock -> table.add(
                    lock.ageMillis() + " ms",
                    lock.start(),
                    lock.bucket(),
                    lock.node(),
                    row.apply(ShownKey.of(lock.key()).subject()),
                    ShownKey.of(lock.key()).column(),
                    row.apply(ShownKey.of(lock.primary()).subject()),
                    lock.owner(),
                    lock.host()));
            table.print();
            return Exit.DONE;
        }

        private static int abort(Admin admin, long start) {
            if (start < 1) {
                throw new BadInputException("--abort takes a START that `lhstore locks` shows");
            }
            Optional<Outcome> outcome = admin.abort(start);
            if (outcome.isEmpty() || outcome.get().committed()) {
                return new Exit(
                                Exit.CHECK_FAILED,
                                "the transaction " + start
                                        + (outcome.isEmpty() ? " holds no lock" : " has already committed"))
                        .report();
            }
            System.out.println("rolled back " + start);
            return Exit.DONE;
        }
    }

    @Command(
            name = "verify",
            description = "Compare all replicas, and check that each key is in its bucket.",
            footer = "  lhstore verify")
    public static final class Verify extends AdminCommand {
        @Override
        public int run(Admin admin) {
            Verification result = admin.verify();
            result.problems().forEach(System.out::println);
            System.out.printf(
                    "%,d keys in %,d buckets, %,d problems%n",
                    result.keys(), result.buckets(), result.problems().size());
            return result.problems().isEmpty() ? Exit.DONE : Exit.CHECK_FAILED;
        }
    }

    abstract static class OnNode extends AdminCommand {
        @Parameters(paramLabel = "NODE", description = "The node's id or address, as status shows it.")
        String node = "";

        abstract int run(Admin admin, int id);

        @Override
        public int run(Admin admin) {
            return run(admin, node.matches("-?[0-9]{1,9}") ? Integer.parseInt(node) : admin.nodeAt(node));
        }
    }

    @Command(
            name = "drain",
            description = "Move everything off a live node.",
            footer = {"  lhstore node drain 4", "  lhstore node drain db4:7400 --wait"})
    public static final class Drain extends OnNode {
        @Option(
                names = "--wait",
                arity = "0..1",
                fallbackValue = "365d",
                paramLabel = "TIME",
                converter = ClusterOptions.Durations.class,
                description = "Return once the node is empty, or exit 1 after this long.")
        @Nullable
        Duration wait;

        @Override
        int run(Admin admin, int id) {
            admin.drain(id);
            if (wait != null) {
                System.err.println("node " + id + " is draining, which status shows ...");
                return UpkeepCommands.AboutNodes.answer("drained", admin.awaitDrained(id, wait));
            }
            System.out.println("node " + id + " is draining: once status shows it empty, stop it and remove it");
            return Exit.DONE;
        }
    }

    @Command(name = "undrain", description = "Cancel a drain.", footer = "  lhstore node undrain 4")
    public static final class Undrain extends OnNode {
        @Override
        int run(Admin admin, int id) {
            admin.undrain(id);
            System.out.println("node " + id + " takes replicas again");
            return Exit.DONE;
        }
    }

    @Command(
            name = "remove",
            description = "Give up a dead or drained node. Its replicas are rebuilt elsewhere.",
            footer = "  lhstore node remove 4")
    public static final class Remove extends OnNode {
        @Override
        int run(Admin admin, int id) {
            String state = admin.remove(id)
                    ? "is removed"
                    : "will be removed once its replicas are rebuilt: keep its disk until status no longer lists it";
            System.out.println("node " + id + " " + state);
            return Exit.DONE;
        }
    }

    @Command(
            name = "trust",
            description = {
                "Declare a restarted node's disk current, so that its buckets stop waiting for a node that is down.",
                "",
                "If the disk is in fact an old copy, or a second process has run as that node, acknowledged commits can be lost."
            },
            footer = {"  lhstore node trust 2", "  lhstore node trust --all", "  lhstore node trust --all --lost 3"})
    public static final class Trust extends AdminCommand {
        @Parameters(paramLabel = "ID", arity = "0..1", description = "The node's id, as status shows it.")
        @Nullable
        Integer id;

        @Option(names = "--all", description = "Every restarted node for which a group waits.")
        boolean all;

        @Option(
                names = "--lost",
                paramLabel = "ID",
                split = ",",
                description = "With --all: end the benches that wait for these nodes. Their disks must never return.")
        List<Integer> lost = new ArrayList<>();

        @Override
        public Integer call() throws IOException {
            if (all == (id != null) || !(all || lost.isEmpty())) {
                throw new BadInputException("give either a node's ID, or --all and perhaps --lost");
            }
            return super.call();
        }

        @Override
        public int run(Admin admin) {
            List<Integer> trusted = new ArrayList<>();
            if (id != null) {
                admin.trust(id);
                trusted.add(id);
            } else {
                admin.trustAll(lost, nodes -> {
                    warn(nodes);
                    trusted.addAll(nodes);
                });
            }
            trusted.forEach(node -> System.out.println("the disk of node " + node + " is trusted"));
            lost.forEach(node -> System.out.println("no bench waits for node " + node + " any more"));
            if (trusted.isEmpty() && lost.isEmpty()) {
                System.out.println(
                        "no group waits only for a restarted node, so none is trusted: see `lhstore status`");
            }
            return Exit.DONE;
        }

        private void warn(List<Integer> restarted) {
            if (!restarted.isEmpty()) {
                System.out.println(
                        "Groups wait for the restarted nodes " + restarted + ". If one of those disks is an old"
                                + " copy, the commits that only it and a missing node held are lost.");
            }
            lost.forEach(
                    node -> System.out.println("Node " + node + " is given up. Empty its folder before it ever starts"
                            + " again: beside an old copy of another disk, it could undo later commits."));
        }
    }
}
