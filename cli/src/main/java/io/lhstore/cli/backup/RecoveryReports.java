package io.lhstore.cli.backup;

import io.lhstore.cli.shared.ShownKey;
import io.lhstore.cli.shared.Table;
import io.lhstore.cli.text.Escapes;
import io.lhstore.client.Key;
import io.lhstore.client.admin.Casualty;
import io.lhstore.client.admin.Loss;
import io.lhstore.client.admin.Recovery;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.TableIds;
import java.time.Instant;
import java.util.List;
import java.util.stream.Collectors;

/** Prints what recoveries cost. */
public final class RecoveryReports {
    private RecoveryReports() {}

    /** Somebody's command may have been stopped before it printed an earlier report, so those are named too. */
    static void conclude(Recovery.Plan done) {
        report(done);
        done.earlier().stream()
                .filter(Recovery.Plan::isDone)
                .forEach(earlier -> System.out.printf(
                        "the earlier recovery %x rebuilt %,d groups and listed %,d transactions: `lhstore recover"
                                + " --history` shows its report%n",
                        earlier.id(),
                        earlier.losses().size(),
                        earlier.casualties().size()));
    }

    static void printHistory(Recovery.Plan last) {
        for (Recovery.Plan earlier : last.earlier()) {
            printWhole(
                    earlier,
                    earlier.isDone()
                            ? earlier.toString()
                            : "recovery %x was taken over by the next".formatted(earlier.id()));
            System.out.println();
        }
        printWhole(last, last.toString());
    }

    private static void printWhole(Recovery.Plan plan, String heading) {
        System.out.println(heading);
        print(plan.losses());
        if (plan.isDone()) {
            report(plan);
        }
    }

    private static void report(Recovery.Plan done) {
        System.out.printf("%,d groups were rebuilt%n", done.losses().size());
        done.givenUp()
                .forEach(node -> System.out.printf(
                        "node %d is given up: use an empty folder if its machine comes back%n", node));
        if (done.losses().stream().anyMatch(loss -> Groups.isBucket(loss.group()) && !loss.whole())) {
            System.out.println("a lost write takes its notifications along, and what observers made of it stays:"
                    + " `lhstore observers backfill` has them look at all keys again");
        }
        done.repeatedDeletions().forEach(sweep -> System.out.println("repeated by the cluster: " + sweep));
        done.rewoundDeletions()
                .forEach(sweep -> System.out.println(
                        "not repeated where a rewind followed, so keys that it took may be back, and in doubt: "
                                + sweep));
        done.undoneSweeps().forEach(sweep -> System.out.println(undone(sweep)));
        done.stoppedSweeps()
                .forEach(sweep -> System.out.println("stopped, so run it again if it is wanted: lhstore " + sweep));
        done.forgottenOrders().forEach(subject -> System.out.println("an order may be undone, so check " + subject));
        done.hold()
                .ifPresent(hold -> System.out.println("the control group's orders in doubt may be undone: check"
                        + " `lhstore observers`, `hold list`, `configure` and `status`, and give them again. The keys that a `delete` or `rewind` of that time took may be back, unlisted. Old versions"
                        + " are kept for a day, or until `lhstore hold release " + hold + "`"));
        done.casualties().forEach(RecoveryReports::print);
    }

    static String text(Range range) {
        return "%016x-%016x".formatted(range.first(), range.last());
    }

    static void print(List<Loss> losses) {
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
        if (loss.group() == Groups.ORACLE) {
            return "no data";
        } else if (Groups.isBucket(loss.group()) && loss.survivor() == 0) {
            return "all its keys";
        }
        if (loss.whole()) {
            return "nothing";
        }
        String what = loss.group() == Groups.CONTROL ? "order" : "write";
        String time =
                loss.sinceMillis() == 0 ? "any " + what : what + "s since " + Instant.ofEpochMilli(loss.sinceMillis());
        return loss.since() == 0
                ? time
                : "commits from timestamp %d on (by the clocks, %s)".formatted(loss.since(), time);
    }

    static String nodes(List<Integer> ids) {
        return ids.isEmpty() ? "-" : ids.stream().sorted().map(String::valueOf).collect(Collectors.joining(","));
    }

    public static String text(Key stored) {
        ShownKey shown = ShownKey.of(stored);
        Key key = shown.subject();
        return "(" + Escapes.escape(key.row()) + ", " + Escapes.escape(shown.column()) + ")"
                + (key.tableId() == TableIds.DEFAULT ? "" : " in table " + TableIds.text(key.tableId()));
    }

    /** A rebuilt bucket has no history from before the recovery, so no rewind can be run again. */
    public static String undone(String sweep) {
        return sweep.startsWith("rewind")
                ? "may be partly undone, and can't be repeated, so write its keys in the lost ranges again: " + sweep
                : "may be partly undone: lhstore " + sweep;
    }

    private static void print(Casualty casualty) {
        System.out.printf(
                "the transaction that started at %d, with the primary %s and locks on %s, %s%n",
                casualty.start(),
                text(casualty.primary()),
                casualty.locked().stream().map(RecoveryReports::text).collect(Collectors.joining(" ")),
                switch (casualty.fate()) {
                    case COMPLETED -> "had committed, and is completed";
                    case TORN -> "is TORN: it had committed, and its write of the primary is lost";
                    case ROLLED_BACK ->
                        "shows no commit, though it may have been acknowledged: its writes are set aside";
                });
    }
}
