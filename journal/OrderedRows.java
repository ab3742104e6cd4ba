import io.lhstore.client.*;
import io.lhstore.client.admin.Sweep;
import io.lhstore.client.recipes.Index;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.function.*;
import java.util.stream.*;

/**
 * The measurements of ordered-rows.md: {@code java -cp 'LIB/*' OrderedRows.java ADDRESSES STEP ARGUMENT...}. A site has
 * 40 pages of 5 columns. Every answer is checked.
 */
public class OrderedRows {
    static final int PAGES = 40;
    static final List<String> COLUMNS = List.of("fetched", "hash", "score", "status", "title");
    static final Random RANDOM = new Random();
    static Store store;

    public static void main(String[] words) throws Exception {
        store = Store.builder().addresses(words[0]).timeout(Duration.ofMinutes(2)).connect();
        Table table = store.table(words[2]);
        int first = Integer.parseInt(words[3]);
        int end = Integer.parseInt(words[4]);
        switch (words[1]) {
            case "load" -> inParallel(first, end, 24, site -> write(table, site, 0, PAGES, null));
            case "list" -> list(table, first, end);
            case "delete" -> delete(table, first, end);
            case "whole" -> whole(table);
            case "insert", "insert-indexed" -> {
                Index index = words[1].equals("insert") ? null : new Index(store, "pages");
                inParallel(first * PAGES, end * PAGES, 128, i -> write(table, i / PAGES, i % PAGES, i % PAGES + 1, index));
            }
            case "list-indexed" -> {
                Index index = new Index(store, "pages");
                time("list through an Index", 3000, 1000, i -> {
                    try (Snapshot now = store.snapshot()) {
                        String site = site(RANDOM.nextInt(first, end));
                        List<Key> keys = index.group(site).list(now, Columns.all())
                                .flatMap(term -> COLUMNS.stream().map(column -> table.key(term.key().column(), column.getBytes())))
                                .toList();
                        check(now.getAll(keys).size(), PAGES * COLUMNS.size());
                    }
                });
            }
            default -> throw new IllegalArgumentException(words[1]);
        }
        store.close();
    }

    static String site(int number) {
        return "org." + Long.toString(new SplittableRandom(number).nextLong() >>> 8, 36) + "/";
    }

    static void write(Table table, int site, int firstPage, int endPage, Index index) {
        store.transact(tx -> {
            for (int page = firstPage; page < endPage; page++) {
                String row = site(site) + "articles/" + page;
                COLUMNS.forEach(column -> tx.put(table.key(row, column), ("value " + site).getBytes()));
                if (index != null) {
                    index.group(site(site)).put(tx, row, new byte[0]);
                }
            }
            return true;
        });
    }

    static void list(Table table, int first, int end) {
        time("list a site", 3000, 1000, i -> {
            try (Snapshot now = store.snapshot()) {
                check(now.scan(table.scan().rowPrefix(site(RANDOM.nextInt(first, end)))).count(), PAGES * COLUMNS.size());
            }
        });
    }

    static void delete(Table table, int first, int end) {
        int half = (end - first) / 2;
        time("delete a site by a sweep", 0, half, i -> check(
                store.admin().sweeps().run(Sweep.Task.delete().table(table).rowPrefix(site(first + i))).keys(),
                PAGES * COLUMNS.size()));
        time("delete a site in a transaction", 0, half, i -> check(
                store.<Integer>transact(tx -> {
                    List<Key> keys = tx.scan(table.scan().rowPrefix(site(first + half + i)).keysOnly()).map(Entry::key).toList();
                    keys.forEach(tx::delete);
                    return keys.size();
                }),
                PAGES * COLUMNS.size()));
    }

    static void whole(Table table) {
        try (Snapshot now = store.snapshot()) {
            for (Scan scan : List.of(table.scan().inHashOrder(), table.scan())) {
                String order = scan.isInOrder() ? " in order" : " in hash order";
                time("count" + order, 0, 1, i -> System.out.println(now.count(scan)));
                time("scan" + order, 0, 1, i -> System.out.println(now.scan(scan).count()));
            }
        }
    }

    static void inParallel(int first, int end, int threads, IntConsumer step) throws Exception {
        long began = System.nanoTime();
        try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
            for (Future<?> done : IntStream.range(first, end).mapToObj(i -> pool.submit(() -> step.accept(i))).toList()) {
                done.get();
            }
        }
        System.out.printf("%d commits in %.1f s%n", end - first, (System.nanoTime() - began) / 1e9);
    }

    static void time(String what, int warmUps, int runs, IntConsumer step) {
        IntStream.range(0, warmUps).forEach(step);
        double[] millis = IntStream.range(0, runs).mapToDouble(i -> {
            long began = System.nanoTime();
            step.accept(i);
            return (System.nanoTime() - began) / 1e6;
        }).sorted().toArray();
        System.out.printf("%s: median %.1f ms, p99 %.1f, most %.1f, of %d%n",
                what, millis[runs / 2], millis[runs * 99 / 100], millis[runs - 1], runs);
    }

    static void check(long found, long wanted) {
        if (found != wanted) {
            throw new AssertionError(found + " in place of " + wanted);
        }
    }
}
