package io.lhstore.cli.backup;

import io.lhstore.bench.ClusterOptions;
import io.lhstore.cli.shared.Exit;
import io.lhstore.cli.shared.Stdout;
import io.lhstore.cli.shared.TableOption;
import io.lhstore.cli.text.BadInputException;
import io.lhstore.client.Key;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import io.lhstore.client.admin.DoubtfulKeys;
import io.lhstore.client.admin.DoubtfulKeys.Choice;
import io.lhstore.client.admin.KeyInDoubt;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code lhstore doubts}. */
@Command(
        name = "doubts",
        description = {
            "List the keys that a recovery has left in doubt, as JSON Lines, or settle them.",
            "",
            "Reads refuse these keys. Any write of one settles it too. The list exits with 1 unless it is empty."
        },
        footer = {
            "  lhstore doubts > doubts.jsonl",
            "  lhstore doubts apply account/7 balance",
            "  lhstore doubts delete --all --cause revived",
            "  lhstore doubts keep --all"
        })
public final class DoubtsCommand implements Callable<Integer> {
    /** With values of any size, so many fit a transaction. */
    private static final int KEYS_AT_ONCE = 4;

    private static final int SMALL_KEYS_AT_ONCE = 256;
    private static final int SMALL_BYTES = 32 << 10;

    @Parameters(
            index = "0",
            arity = "0..1",
            paramLabel = "CHOICE",
            description = "keep: accept what the key has now. delete: delete it. apply: give it the write of its"
                    + " undecided transaction.")
    @Nullable
    Choice choice;

    @Parameters(index = "1", arity = "0..1", paramLabel = "ROW", description = "The row of the key to settle.")
    @Nullable
    String row;

    @Parameters(index = "2", arity = "0..1", paramLabel = "COLUMN", description = "Its column. Default: empty.")
    String column = "";

    @Option(
            names = "--all",
            description =
                    "Settle all keys in that way. For apply, all undecided ones. For delete, stale ones only with --cause stale.")
    boolean all;

    @Option(
            names = "--cause",
            paramLabel = "CAUSE",
            description = "With --all: only those that are torn, undecided, revived or stale.")
    KeyInDoubt.@Nullable Cause cause;

    @Mixin
    final TableOption table = new TableOption();

    @Mixin
    final ClusterOptions cluster = new ClusterOptions();

    private final List<Key> batch = new ArrayList<>();
    private int large;
    private long settled;
    private boolean leavesAny;

    @Override
    public Integer call() throws IOException {
        if (choice == null ? all : all == (row != null)) {
            throw new BadInputException("to settle keys, name keep, delete or apply, and then either a row or --all");
        } else if (table.isGiven() && row == null) {
            throw new BadInputException("--table needs a row: the list and --all are for all tables");
        } else if (cause != null && !all) {
            throw new BadInputException("--cause needs --all");
        } else if (choice == Choice.APPLY && cause != null && cause != KeyInDoubt.Cause.UNDECIDED) {
            throw new BadInputException("only undecided keys have a write to apply");
        }
        try (Store store = cluster.connect()) {
            return choice == null ? list(store) : row == null ? settleAll(store, choice) : settle(store, choice, row);
        }
    }

    private static int list(Store store) throws IOException {
        DoubtList list = DoubtList.write(store, new Stdout());
        System.err.println(list);
        return list.isEmpty() ? Exit.DONE : Exit.CHECK_FAILED;
    }

    private int settle(Store store, Choice choice, String row) {
        DoubtfulKeys doubts = store.admin().recovery().doubts();
        Key key = table.in(store).key(row, column);
        return doubts.newest() != 0 && store.transact(tx -> doubts.settle(tx, key, choice))
                ? Exit.DONE
                : new Exit(Exit.NOT_FOUND, "nothing was changed, since that key is not in doubt").report();
    }

    private int settleAll(Store store, Choice choice) {
        DoubtfulKeys doubts = store.admin().recovery().doubts();
        long newest = doubts.newest();
        if (choice != Choice.KEEP || cause != null) {
            KeyInDoubt.Cause wanted = choice == Choice.APPLY ? KeyInDoubt.Cause.UNDECIDED : cause;
            Runnable write = () -> write(store, doubts, choice);
            try (Snapshot now = store.snapshot()) {
                doubts.list(
                        now.timestamp(),
                        key -> take(key, wanted, write),
                        _ -> leavesAny |= wanted != KeyInDoubt.Cause.STALE);
            }
            write.run();
            System.out.printf("%,d keys were settled%n", settled);
        }
        if (leavesAny) {
            System.out.println("others are still in doubt: see `lhstore doubts`");
        } else {
            doubts.keepAll(newest);
            System.out.println("no key is in doubt");
        }
        return Exit.DONE;
    }

    private void take(KeyInDoubt key, KeyInDoubt.@Nullable Cause wanted, Runnable write) {
        // Most stale keys are sound, and only lie beside one that is not.
        if (wanted == null ? key.cause() == KeyInDoubt.Cause.STALE : key.cause() != wanted) {
            leavesAny = true;
            return;
        }
        batch.add(key.key());
        large += Stream.of(key.value(), key.undecidedWrite())
                        .flatMap(Optional::stream)
                        .anyMatch(value -> value.length > SMALL_BYTES)
                ? 1
                : 0;
        if (large == KEYS_AT_ONCE || batch.size() == SMALL_KEYS_AT_ONCE) {
            write.run();
        }
    }

    private void write(Store store, DoubtfulKeys doubts, Choice choice) {
        settled += store.transact(tx ->
                batch.stream().filter(key -> doubts.settle(tx, key, choice)).count());
        batch.clear();
        large = 0;
    }
}
