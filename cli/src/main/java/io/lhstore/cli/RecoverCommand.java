package io.lhstore.cli;

import io.lhstore.bench.ClusterOptions;
import io.lhstore.cli.text.BadInputException;
import io.lhstore.cli.text.Escapes;
import io.lhstore.client.RefusedException;
import io.lhstore.client.Store;
import io.lhstore.client.admin.Admin;
import io.lhstore.client.admin.Casualty;
import io.lhstore.client.admin.Loss;
import io.lhstore.client.admin.Recovery;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.Timestamps;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code lhstore recover}. */
@Command(
        name = "recover",
        description = "Show what has lost a majority for good and what recovery would risk, or recover it.",
        footer = {"  lhstore recover", "  lhstore recover --accept-loss --backup s3://backups/monday"})
final class RecoverCommand implements Callable<Integer> {
    @Option(
            names = "--accept-loss",
            description = "Rebuild the groups from their survivors, and give up their nodes that are down. Commits that"
                    + " only the lost disks held are gone for good.")
    boolean acceptLoss;

    @Option(
            names = "--backup",
            paramLabel = "PLACE",
            description = "Fill the buckets that have no survivor from this backup. Without it they start empty.")
    @Nullable
    String backup;

    @Option(
            names = "--range",
            paramLabel = "FIRST-LAST",
            split = ",",
            description = "Fill these hash ranges too, as an earlier run printed them.")
    List<String> ranges = new ArrayList<>();

    @Mixin
    final ClusterOptions cluster = new ClusterOptions();

    @Override
    public Integer call() {
        if (backup != null ? !acceptLoss : !ranges.isEmpty()) {
            throw new BadInputException("--range needs --backup, and --backup needs --accept-loss");
        }
        List<Range> unfilled =
                new ArrayList<>(ranges.stream().map(RecoverCommand::parse).toList());
        try (Store store = cluster.connect()) {
            if (!acceptLoss) {
                return show(store.admin().recovery());
            }
            try {
                recover(store.admin(), unfilled);
                if (backup != null && !unfilled.isEmpty()) {
                    long keys = BackupCommands.backupsAt(backup, store)
                            .refill(BackupCommands.urlOf(backup), unfilled)
                            .keys();
                    unfilled.clear();
                    System.out.printf("%,d keys were loaded from the backup%n", keys);
                }
            } finally {
                if (!unfilled.isEmpty()) {
                    System.out.println("buckets with no survivor are empty: fill them with `lhstore recover"
                            + " --accept-loss --backup PLACE --range "
                            + unfilled.stream().map(RecoverCommand::text).collect(Collectors.joining(",")) + "`");
                }
            }
            return Exit.DONE;
        }
    }

    private static Range parse(String range) {
        if (!range.matches("\\p{XDigit}{16}-\\p{XDigit}{16}")) {
            throw new BadInputException(range + " is not a hash range: two numbers of 16 hex digits, with a dash");
        }
        return new Range(HexFormat.fromHexDigitsToLong(range, 0, 16), HexFormat.fromHexDigitsToLong(range, 17, 33));
    }

    private static String text(Range range) {
        return "%016x-%016x".formatted(range.first(), range.last());
    }

    private static int show(Recovery recovery) {
        List<Loss> losses = recovery.losses();
        if (!losses.isEmpty()) {
            print(losses);
            System.out.println(
                    "\nNothing was changed. If a node that is down or a lost disk can be brought back, do that"
                            + " instead: it loses nothing. Otherwise run `lhstore recover --accept-loss`.");
            return Exit.CHECK_FAILED;
        }
        System.out.println("no group has lost a majority");
        int undecided = recovery.undecided();
        if (undecided > 0) {
            System.out.printf(
                    "%,d transactions hold locks though their outcome is lost: run `lhstore recover --accept-loss`%n",
                    undecided);
        }
        return undecided > 0 ? Exit.CHECK_FAILED : Exit.DONE;
    }

    private static void recover(Admin admin, List<Range> unfilled) {
        Recovery recovery = admin.recovery();
        List<Loss> losses = new ArrayList<>();
        try {
            recovery.rebuild(losses::add);
        } finally {
            losses.stream()
                    .filter(loss -> loss.survivor() == 0 && Groups.isBucket(loss.group()))
                    .forEach(loss -> unfilled.add(Range.of(loss.group(), loss.level())));
            if (!losses.isEmpty()) {
                print(losses);
            }
        }
        System.out.printf("%,d groups were rebuilt, and every group serves%n", losses.size());
        Set<Integer> down = new TreeSet<>();
        losses.forEach(loss -> down.addAll(loss.down()));
        down.forEach(node -> giveUp(admin, node));
        recovery.settle(RecoverCommand::print);
        System.out.println("no transaction is left undecided");
    }

    private static void giveUp(Admin admin, int node) {
        try {
            admin.beginRemoval(node);
            System.out.printf("node %d is given up: use an empty folder if its machine comes back%n", node);
        } catch (RefusedException e) {
            System.out.printf(
                    "node %d can't be removed yet (%s), but its replicas of the rebuilt groups are void%n",
                    node, e.getMessage());
        }
    }

    private static void print(List<Loss> losses) {
        Table table = new Table("GROUP", "HASH RANGE", "DOWN", "EMPTIED", "SURVIVOR", "IN DOUBT");
        for (Loss loss : losses) {
            Range range = Range.of(loss.group(), loss.level());
            table.add(
                    Groups.name(loss.group()),
                    Groups.isBucket(loss.group()) ? text(range) : "-",
                    nodes(loss.down()),
                    nodes(loss.emptied()),
                    loss.survivor() == 0 ? "none" : "node " + loss.survivor(),
                    doubt(loss));
        }
        table.print();
    }

    private static String doubt(Loss loss) {
        if (!Groups.isBucket(loss.group())) {
            return "no data";
        }
        return loss.newest() == 0
                ? "all its keys"
                : "writes since " + Instant.ofEpochMilli(Timestamps.millis(loss.newest()));
    }

    private static String nodes(List<Integer> ids) {
        return ids.isEmpty() ? "-" : ids.stream().sorted().map(String::valueOf).collect(Collectors.joining(","));
    }

    private static void print(Casualty casualty) {
        System.out.printf(
                "the transaction that started at %d, with the primary (%s, %s) and %,d locked keys, %s%n",
                casualty.start(),
                Escapes.escape(casualty.primary().row()),
                Escapes.escape(casualty.primary().column()),
                casualty.locked().size(),
                switch (casualty.fate()) {
                    case COMPLETED -> "had committed, and is completed";
                    case TORN -> "is TORN: it had committed, and its write of the primary is lost";
                    case ROLLED_BACK -> "shows no commit and is rolled back, though it may have been acknowledged";
                });
    }
}
