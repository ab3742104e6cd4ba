package io.lhstore.cli.backup;

import io.lhstore.bench.ClusterOptions;
import io.lhstore.cli.admin.ParkedCommand;
import io.lhstore.cli.shared.Exit;
import io.lhstore.cli.text.BadInputException;
import io.lhstore.client.Store;
import io.lhstore.client.admin.Backups;
import io.lhstore.client.admin.Recovery;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.table.ContinuousPlans;
import io.lhstore.protocol.table.Restorations;
import io.lhstore.protocol.wire.ClusterJob;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code lhstore recover}. */
@Command(
        name = "recover",
        description = "Show what giving up some nodes' disks would cost, or give them up and recover.",
        footer = {
            "  lhstore recover --lost 2,5",
            "  lhstore recover --lost 2,5 --accept-loss --backup s3://backups/monday",
            "  lhstore recover --open-empty"
        })
public final class RecoverCommand implements Callable<Integer> {
    @Option(
            names = "--lost",
            paramLabel = "ID",
            split = ",",
            description =
                    "The nodes whose disks are gone for good: those that are down, and those that came back empty.")
    List<Integer> lost = new ArrayList<>();

    @Option(
            names = "--accept-loss",
            description =
                    "Give up those disks, and rebuild their groups from the survivors. Commits that only they held"
                            + " are gone for good. Without --lost, join the last recovery.")
    boolean acceptLoss;

    @Option(
            names = "--backup",
            paramLabel = "PLACE",
            description = "Fill the buckets that have no survivor from this backup. They serve no keys until then.")
    @Nullable
    String backup;

    @Option(
            names = "--skip-unavailable",
            description = "Use the backup even if it left out some of those buckets' keys, which are then gone.")
    boolean skipUnavailable;

    @Option(
            names = "--allow-deleted-keys",
            description =
                    "Use the backup even if it may bring back keys that were deleted, have expired, or were undone by a restore or rewind.")
    boolean allowDeletedKeys;

    @Option(
            names = "--open-empty",
            description = "Open the buckets that have no survivor without their data. They can't be filled after that.")
    boolean openEmpty;

    @Option(
            names = "--doubts",
            paramLabel = "FILE",
            description = "Where to list the keys that are left in doubt. Default: doubts-ID.jsonl in this folder.")
    @Nullable
    Path doubts;

    @Option(names = "--history", description = "Show the report of every recovery so far, and change nothing.")
    boolean history;

    @Mixin
    final ClusterOptions cluster = new ClusterOptions();

    @Override
    public Integer call() {
        if (backup != null ? !acceptLoss || openEmpty : skipUnavailable || allowDeletedKeys) {
            throw new BadInputException((allowDeletedKeys ? "--allow-deleted-keys" : "--skip-unavailable")
                    + " needs --backup, which needs --accept-loss and excludes --open-empty");
        }
        if (openEmpty && !acceptLoss && !lost.isEmpty()) {
            throw new BadInputException("--open-empty with --lost needs --accept-loss");
        }
        if (history && (acceptLoss || openEmpty || !lost.isEmpty())) {
            throw new BadInputException("--history only shows, so it excludes --lost, --accept-loss and --open-empty");
        }
        try (Store store = cluster.connect()) {
            if (history) {
                store.admin()
                        .recovery()
                        .last()
                        .ifPresentOrElse(
                                RecoveryReports::printHistory,
                                () -> System.out.println("the cluster was never recovered"));
                return Exit.DONE;
            }
            return acceptLoss || openEmpty ? recover(store) : show(store);
        }
    }

    private int show(Store store) {
        Recovery recovery = store.admin().recovery();
        Recovery.Plan plan =
                recovery.plan(lost.isEmpty() ? recovery.suspects() : lost).orElse(null);
        if (plan == null || plan.isDone()) {
            System.out.println("no group has lost a majority");
            if (plan != null) {
                RecoveryReports.print(plan.losses());
                RecoveryReports.conclude(plan);
            }
            return explain(store, store.admin().restores().awaiting());
        }
        RecoveryReports.print(plan.losses());
        System.out.println(
                plan.hasBegun()
                        ? "\n" + plan + ". To wait for it, run `lhstore recover --accept-loss`."
                        : "\nNothing was changed. If a node that is down or a lost disk can be brought back, do that"
                                + " instead: it loses nothing. Otherwise run `lhstore recover --lost "
                                + RecoveryReports.nodes(plan.lost()) + " --accept-loss`.");
        return Exit.CHECK_FAILED;
    }

    private int recover(Store store) {
        Recovery recovery = store.admin().recovery();
        Recovery.Plan plan = (lost.isEmpty() ? recovery.last() : recovery.plan(lost)).orElse(null);
        if (lost.isEmpty() && (plan == null || plan.isDone()) && acceptLoss) {
            List<Integer> suspects = recovery.suspects();
            if (recovery.plan(suspects).filter(next -> !next.hasBegun()).isPresent()) {
                throw new BadInputException("name the nodes whose disks are gone for good, as in --lost "
                        + RecoveryReports.nodes(suspects) + ". Without --accept-loss, that shows what it would cost");
            }
        }
        if (plan == null) {
            System.out.println("no group has lost a majority");
        } else if (acceptLoss || !plan.isDone()) {
            plan = carryOut(store, recovery, plan);
        }
        List<Range> awaiting = store.admin().restores().standbyAdvice().isPresent()
                ? store.admin().restores().awaiting()
                : Refill.run(store, backup, openEmpty, this::withOptions);
        if (awaiting.isEmpty()) {
            recovery.last().ifPresent(last -> listDoubts(store, recovery.await(last, _ -> {})));
        }
        Optional.ofNullable(ContinuousPlans.advice(
                        store.admin().copying().confirmedLayout().jobs()))
                .ifPresent(System.out::println);
        ParkedCommand.report(store.observers());
        return explain(store, awaiting);
    }

    private void listDoubts(Store store, Recovery.Plan done) {
        if (isServing(store)) {
            DoubtList.save(store, doubts != null ? doubts : Path.of("doubts-%x.jsonl".formatted(done.id())));
        }
    }

    /** No transaction has written during a whole restore, and a read would wait for it. */
    private static boolean isServing(Store store) {
        ClusterJob restore =
                Restorations.running(store.admin().copying().confirmedLayout().jobs());
        return restore == null || !Restorations.isWhole(restore.getRestore()) || Restorations.hasOpenedWhole(restore);
    }

    private Backups withOptions(Backups backups) {
        return backups.skippingUnavailable(skipUnavailable).allowingDeletedKeys(allowDeletedKeys);
    }

    private Recovery.Plan carryOut(Store store, Recovery recovery, Recovery.Plan plan) {
        List<Range> bare = plan.losses().stream()
                .filter(loss -> loss.survivor() == 0 && Groups.isBucket(loss.group()))
                .map(loss -> Range.of(loss.group(), loss.level()))
                .toList();
        if (backup != null && !plan.hasBegun() && !bare.isEmpty()) {
            Refill.check(store, backup, this::withOptions, bare);
        }
        RecoveryReports.print(plan.losses());
        recovery.begin(plan);
        if (!plan.isDone()) {
            System.out.printf("recovery %x is recorded, and goes on even if this command is stopped%n", plan.id());
        }
        Recovery.Plan done = recovery.await(plan, System.out::println);
        if (!done.losses().equals(plan.losses())) {
            RecoveryReports.print(done.losses());
        }
        RecoveryReports.conclude(done);
        return done;
    }

    private static int explain(Store store, List<Range> awaiting) {
        if (awaiting.isEmpty()) {
            return Exit.DONE;
        }
        System.out.println("these hash ranges had no survivor, and serve no keys: "
                + awaiting.stream().map(RecoveryReports::text).collect(Collectors.joining(", "))
                + ". "
                + store.admin()
                        .restores()
                        .standbyAdvice()
                        .orElse(
                                "Fill them with `lhstore recover --accept-loss --backup PLACE`, or open them without their data"
                                        + " with `lhstore recover --open-empty`"));
        return Exit.CHECK_FAILED;
    }
}
