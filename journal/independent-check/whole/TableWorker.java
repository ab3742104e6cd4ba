import io.lhstore.client.*;
import io.lhstore.client.admin.Sweep;
import io.lhstore.client.feed.*;
import java.io.IOException;
import java.nio.file.Files;
import java.util.*;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.*;
import org.jspecify.annotations.*;

/** A worker that also uses the tables `hashed` and `sorted`, once FOLDER/tables exists. */
@NullMarked
public class TableWorker extends Worker {
    static final List<String> TABLES = List.of("default", "hashed", "sorted");
    static final int SITES = 24, PAGES = 120, TRIPLES = 4000;

    final Map<String, Table> tables = new ConcurrentHashMap<>(Map.of("default", Table.DEFAULT));
    volatile boolean hasTables;
    long fed;

    TableWorker(String[] args) throws IOException { super(args); }

    @Override String release() { return "java"; }
    @Override List<String> allTables() { return hasTables ? TABLES : super.allTables(); }
    @Override String anyTable() { return hasTables ? TABLES.get(random(3)) : "default"; }
    @Override Key key(String table, String row, String column) { return tables.get(table).key(row, column); }
    @Override String tableOf(Key key) { return tables.values().stream().filter(t -> t.contains(key)).map(Table::name).findAny().orElse("?"); }
    @Override Scan scanOf(String table) { return tables.get(table).scan(); }
    @Override Stream<Entry> columns(Snapshot view, String table, String row, Columns range) { return view.list(tables.get(table), row, range); }

    @Override
    void poll() {
        super.poll();
        if (!hasTables && Files.exists(folder.resolve("tables"))) {
            TABLES.forEach(table -> tables.put(table, insist(() -> patient.table(table))));
            hasTables = true;
        }
    }

    /** Two sites are busy. The rows of others stay deleted long enough for their names to be forgotten before they return. */
    static String site() { return "s%02d/".formatted(random(random(2) == 0 ? 2 : SITES)); }
    static String page(String site) { return site + "p%03d".formatted(random(PAGES)); }

    void insert(View view, String site) {
        for (String row : some(1 + random(4), () -> page(site))) {
            some(2, () -> key("sorted", row, "c" + random(3))).forEach(key -> view.write(key, value(random(9) == 0 ? 9000 : 20)));
        }
    }

    void deleteRows(View view, String site) {
        for (String row : some(1 + random(6), () -> page(site))) {
            List<Entry> seen = columns(view.snapshot, "sorted", row, Columns.all()).toList();
            view.range("listing", "sorted " + row + " ", "sorted " + row + " " + END, "up", 0, "", pairs(seen.stream()));
            if (view.tx().deleteRow(tables.get("sorted"), row) != seen.size()) log("X", "deleteRow counts other columns", row);
            seen.forEach(entry -> view.writes.append(pair(entry.key(), null)));
        }
    }

    /** By prefix or by range, perhaps with a limit, a column prefix or no values, and resumed once. Sometimes it counts. */
    void scanInOrder(View view, String site) {
        String from = random(8) == 0 ? "t%06d".formatted(Math.max(0, grown.get() - 30)) : random(2) == 0 ? site : page(site);
        String to = from.equals(site) ? site + END : from.startsWith("t") ? "u" : Collections.max(List.of(from + END, page(random(4) == 0 ? site() : site)));
        String columns = random(4) == 0 ? "c1" : "";
        Scan scan = (from.equals(site) ? scanOf("sorted").rowPrefix(site) : scanOf("sorted").fromRow(from).toRow(to)).columnPrefix(columns);
        if (random(6) == 0 && view.writes.isEmpty()) {
            Count count = view.snapshot.count(scan);
            log("N", view.reader(), "sorted " + from, "sorted " + to, columns, count.keys(), count.rows());
            return;
        }
        boolean keysOnly = random(5) == 0;
        scan = keysOnly ? scan.keysOnly() : scan;
        int limit = random(2) == 0 && to.startsWith(site) ? 0 : 1 + random(150), first = 1 + random(limit == 0 ? 300 : limit);
        List<Entry> found = new ArrayList<>(view.snapshot.scan(scan).limit(first).toList());
        if (found.size() == first) {
            view.snapshot.scan(scan.after(found.getLast().key())).limit(limit == 0 ? Long.MAX_VALUE : limit - first).forEach(found::add);
        }
        String text = keysOnly ? found.stream().map(e -> "\t" + text(e.key()) + "\t?").collect(Collectors.joining()) : pairs(found.stream());
        view.range("ordered", "sorted " + from, "sorted " + to, "up", limit, columns, text);
    }

    /** A table of the same name comes and goes. The old one's keys must be refused, and never show in the new one. */
    void dropAndCreate() {
        var catalog = patient.admin().tables();
        if (catalog.list().stream().anyMatch(table -> table.name().equals("brief"))) catalog.drop("brief");
        Table table = random(2) == 0 ? catalog.create("brief") : catalog.createOrdered("brief");
        List<Key> keys = some(20, () -> table.key(commonRow(), "c" + random(8)));
        try (Snapshot empty = patient.snapshot()) {
            if (empty.scan(table.scan()).count() > 0 || !empty.getAll(keys).isEmpty()) log("X", "a new table has keys");
        }
        patient.transact(tx -> { keys.forEach(key -> tx.put(key, value(12))); return true; });
        try (Snapshot earlier = client().store().snapshot()) {
            if (earlier.scan(table.scan()).count() != keys.size()) log("X", "a new table lacks keys");
            catalog.drop("brief");
            for (Key key : keys) {
                try {
                    log("X", "a dropped table answers", earlier.get(key).isPresent());
                } catch (RefusedException e) {
                    log("J", "read of a dropped table", "refused", 0);
                }
            }
        }
    }

    /** Its keys are always written together, with one value. */
    List<Key> triple(int number) { return IntStream.range(0, 3).mapToObj(i -> key(TABLES.get(i), "g" + number + "-" + i, "c")).toList(); }

    void getUnlessInDoubt(View view, List<Key> keys) {
        try {
            view.get(keys);
        } catch (RefusedException e) {
            if (!e.reason().equals(Optional.of("in_doubt"))) throw e;
            log("J", "triples", "in_doubt", 0);
        }
    }

    @Override
    int step(String job) {
        String site = site();
        if (!hasTables && job.matches("insert|remove|ordered|sweep|feed|drop")) return 500;
        switch (job) {
            case "insert" -> {
                if (random(25) == 0) die(view -> insert(view, site));
                else transact(client(), Isolation.SNAPSHOT, view -> {
                    if (random(6) == 0) scanInOrder(view, site);
                    insert(view, site);
                    if (random(10) == 0) scanInOrder(view, site);
                });
            }
            case "remove" -> {
                if (random(25) == 0) die(view -> deleteRows(view, site)); else transact(client(), anyIsolation(), view -> deleteRows(view, site));
            }
            case "ordered" -> {
                read(client(), view -> scanInOrder(view, site));
                if (random(8) == 0) later(view -> scanInOrder(view, site));
            }
            case "sweep" -> {
                String swept = "s%02d/".formatted(20 + random(4));
                long before = patient.timestamp(), after = Long.MAX_VALUE;
                try {
                    patient.admin().sweeps().run(Sweep.Task.delete().table(tables.get("sorted")).rowPrefix(swept));
                    after = insist(patient::timestamp);
                } finally {
                    log("V", "sorted " + swept, before, after);
                }
                read(client(), view -> scanInOrder(view, swept));
                return 5000;
            }
            case "feed" -> {
                try (Feed.Batch batch = patient.feed("copy").table(tables.get("hashed")).read()) {
                    String found = batch.changes().map(c -> pair(c.key(), c.value().orElse(null)) + "\t" + c.timestamp()).collect(Collectors.joining());
                    log("D", batch.cursor().timestamp(), "feed", "hashed", fed + found);
                    fed = batch.cursor().timestamp();
                    if (random(4) > 0) batch.acknowledge();
                } catch (PartLostException e) {
                    log("J", job, "PartLostException", 0);
                }
                return random(10) == 0 ? 15_000 : 1000;
            }
            case "triple" -> {
                List<Key> keys = triple(random(TRIPLES));
                byte[] value = value(12);
                transact(client(), Isolation.SNAPSHOT, view -> keys.forEach(key -> view.write(key, value)));
                return 10;
            }
            case "triples" -> {
                read(client(), view -> IntStream.range(0, 10).forEach(_ -> getUnlessInDoubt(view, triple(random(TRIPLES)))));
            }
            case "all-triples" -> {
                read(clients.get(0), view -> IntStream.range(0, TRIPLES).parallel().forEach(i -> getUnlessInDoubt(view, triple(i))));
                return 600_000;
            }
            case "drop" -> {
                dropAndCreate();
                return 8000;
            }
            default -> {
                return super.step(job);
            }
        }
        return 60;
    }

    public static void main(String[] args) throws Exception {
        new TableWorker(args).run();
    }
}
