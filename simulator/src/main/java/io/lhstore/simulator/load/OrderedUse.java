package io.lhstore.simulator.load;

import com.google.protobuf.ByteString;
import io.lhstore.client.Count;
import io.lhstore.client.engine.CommitStage;
import io.lhstore.protocol.wire.ScanFilter;
import io.lhstore.simulator.world.Dice;
import io.lhstore.simulator.world.Violation;
import io.lhstore.simulator.world.World;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Rows that come and go in ordered tables, beside scans and counts of their ranges. The history judges the scans. */
final class OrderedUse {
    private static final int SITES = 4;
    private static final int PAGES = 30;
    private static final List<String> COLUMNS = List.of("", "a", "b", "c", "d", "e", "f", "g", "h", "i");

    private final World world;
    private final Dice dice;
    private int values;

    OrderedUse(World world, Dice dice) {
        this.world = world;
        this.dice = dice;
    }

    /** It touches each of the tables. */
    CompletableFuture<?> use(Worker user, List<Long> tables) {
        List<String> touched = tables.stream().map(this::key).toList();
        return switch (dice.between(0, 9)) {
            case 0, 1, 2, 3 ->
                user.transact((_, txn) -> txn.get(touched).thenCompose(_ -> scan(txn, tables.getFirst())), false);
            case 4 ->
                user.transact(
                        (_, txn) -> txn.get(touched)
                                .thenCompose(_ -> txn.scanInOrder(tables.getFirst(), site(), "z", 5))
                                .thenAccept(keys -> keys.stream().limit(8).forEach(key -> txn.write(key, null))),
                        true);
            case 5 -> user.abandon((_, txn) -> insert(txn, tables, touched), dice.pick(List.of(CommitStage.values())));
            default -> user.transact((_, txn) -> insert(txn, tables, touched), true);
        };
    }

    private CompletableFuture<?> insert(Recorded txn, List<Long> tables, List<String> touched) {
        return txn.get(touched).thenRun(() -> {
            String wide = Recorded.in(tables.getFirst()) + row() + "/";
            COLUMNS.stream().limit(dice.oneOf(0, 0, 2, 10)).forEach(column -> txn.write(wide + column, "o" + ++values));
            IntStream.range(0, dice.between(1, 4)).forEach(_ -> txn.write(key(dice.pick(tables)), "o" + ++values));
        });
    }

    private CompletableFuture<?> scan(Recorded txn, long table) {
        List<String> bounds = dice.chance(0.3)
                ? List.of("", "z")
                : List.of(row(), row()).stream().sorted().toList();
        ScanFilter filter = ScanFilter.newBuilder()
                .setTable(table)
                .setFromRow(ByteString.copyFromUtf8(bounds.getFirst()))
                .setToRow(ByteString.copyFromUtf8(bounds.getLast()))
                .build();
        return txn.scanInOrder(table, bounds.getFirst(), bounds.getLast(), dice.oneOf(3, 20, 1000))
                .thenCompose(keys -> {
                    world.count("keys scanned in order", keys.size());
                    return dice.chance(0.7)
                            ? CompletableFuture.completedFuture(null)
                            : txn.count(filter, dice.chance(0.8), dice.oneOf(3, 1000))
                                    .thenAccept(count -> check(count, keys));
                });
    }

    private void check(Count count, List<String> keys) {
        long rows = keys.stream()
                .map(key -> key.substring(0, key.indexOf('/')))
                .distinct()
                .count();
        // Outside the future, which would swallow what is thrown.
        world.after(
                0, () -> Violation.unless(count.equals(new Count(keys.size(), rows)), () -> count + " for " + keys));
        world.count("counts checked", 1);
    }

    private String site() {
        return "site" + dice.nextInt(SITES);
    }

    /** Its characters are above the slash, so keys sort as their texts do. */
    private String row() {
        return site() + "p" + dice.nextInt(PAGES);
    }

    private String key(long table) {
        return Recorded.in(table) + row() + "/" + dice.pick(COLUMNS.subList(0, 2));
    }
}
