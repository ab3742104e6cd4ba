package io.lhstore.examples;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lhstore.client.Columns;
import io.lhstore.client.Entry;
import io.lhstore.client.Isolation;
import io.lhstore.client.Key;
import io.lhstore.client.Observers;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import io.lhstore.client.Table;
import io.lhstore.client.Transaction;
import io.lhstore.client.recipes.Combiner;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Percolator's indexing pipeline. A crawler only stores and removes pages, and observers derive the rest:
 *
 * <pre>
 * table   row   column      value                                           written by
 * pages   URL   content     the HTML                                        the crawler
 * index   URL   hash        of the content, as last parsed                  "parse"
 *               links       the links in it                                 "parse"
 *               canonical   the first URL of those that have this content   "cluster"
 *               inverted    the weight and the links, as last passed on     "invert"
 *               from:URL    the text of the link from that other page       "invert"
 *               in-links    how many such links there are                   the combiner
 *               score       the sum of their pages' weights                 the combiner
 * copies  hash  URL         that page has this content; its canonical URL   "parse", "cluster"
 * </pre>
 *
 * Only canonical pages' links count. Each step compares what it reads with what it wrote last time, so it does not matter
 * how many changes one run covers. Any number of processes may do any of this at once, and die at any moment.
 */
public final class Indexer {
    static final String CONTENT = "content";
    static final String HASH = "hash";
    static final String LINKS = "links";
    static final String CANONICAL = "canonical";
    static final String INVERTED = "inverted";
    static final String FROM = "from:";
    static final String IN_LINKS = "in-links";
    static final String SCORE = "score";

    /** They fit a transaction even with the longest URLs. */
    private static final int COPIES_PER_RUN = 1500;

    /** What is known of a URL at one moment. {@code inLinks} maps each linking page to its anchor text. */
    public record Summary(Optional<String> canonical, long score, Map<String, String> inLinks) {}

    private final Store store;
    private final Combiner sums;
    private final Table pages;

    /** Apart from the pages, so that deleting a site leaves what the observers need to undo their work. */
    private final Table index;

    private final Table copies;

    /** For a store that has the tables. */
    public Indexer(Store store) {
        Tables tables = Tables.open(store);
        this.store = store;
        this.sums = new Combiner(store, "sums");
        this.pages = tables.pages();
        this.index = tables.index();
        this.copies = tables.copies();
    }

    /** Creates the tables and defines the observers, unless they exist. */
    public static Indexer define(Store store) {
        Tables.createIfNeeded(store);
        Indexer indexer = new Indexer(store);
        store.observers().define("parse", indexer.pages, CONTENT);
        store.observers().define("cluster", indexer.copies);
        store.observers().define("invert", indexer.index, CANONICAL);
        indexer.sums.define();
        return indexer;
    }

    /** Stores a page, or a new version of it. */
    public void store(String url, byte[] html) {
        store.transact(tx -> {
            store(tx, url, html);
            return url;
        });
    }

    void store(Transaction tx, String url, byte[] html) {
        tx.put(pages.key(url, CONTENT), html);
    }

    public void remove(String url) {
        store.transact(tx -> {
            remove(tx, url);
            return url;
        });
    }

    void remove(Transaction tx, String url) {
        tx.delete(pages.key(url, CONTENT));
    }

    /** The stored URLs that start so, in order. The table is ordered, so this reads no others. */
    public List<String> pagesUnder(String prefix) {
        try (Snapshot snapshot = store.snapshot()) {
            return snapshot.scan(pages.scan().rowPrefix(prefix).keysOnly())
                    .map(page -> text(page.key().row()))
                    .toList();
        }
    }

    /** Does this process's share of the work, until the workers are closed. */
    public List<Observers.Worker> work(int concurrency) {
        return List.of(
                store.observers().run("parse", concurrency, (tx, key) -> parse(tx, text(key.row()))),
                store.observers()
                        .run(
                                "cluster",
                                concurrency,
                                Observers.DEFAULT_RUN_DEADLINE,
                                Isolation.SERIALIZABLE,
                                this::cluster),
                store.observers().run("invert", concurrency, (tx, key) -> invert(tx, text(key.row()))),
                sums.run(concurrency, this::passOnNewWeights));
    }

    public Summary lookUp(String url) {
        try (Snapshot snapshot = store.snapshot()) {
            Map<String, String> inLinks = new TreeMap<>();
            snapshot.list(index, url, FROM).forEach(link -> inLinks.put(suffix(link, FROM), text(link.value())));
            return new Summary(
                    snapshot.get(index.key(url, CANONICAL)).map(Indexer::text),
                    sums.get(snapshot, index.key(url, SCORE)),
                    inLinks);
        }
    }

    /** What a page's links are worth. It moves in large steps, so that few new in-links have to be passed on. */
    static long weight(long inLinks) {
        return Long.toString(inLinks).length();
    }

    /** Moves the page to the cluster of its content, or out of the index. */
    private void parse(Transaction tx, String url) {
        Map<Key, byte[]> stored = tx.getAll(List.of(pages.key(url, CONTENT), index.key(url, HASH)));
        byte[] html = stored.get(pages.key(url, CONTENT));
        String before = text(stored.get(index.key(url, HASH)));
        String hash = html == null ? "" : Page.hash(html);
        if (hash.equals(before)) {
            return;
        }
        if (!before.isEmpty()) {
            tx.delete(copies.key(before, url));
            tx.trigger("cluster", copies.key(before));
        }
        if (html == null) {
            List.of(HASH, LINKS, CANONICAL).forEach(column -> tx.delete(index.key(url, column)));
            return;
        }
        put(tx, index.key(url, HASH), hash);
        put(tx, index.key(url, LINKS), Page.format(Page.links(url, html)));
        put(tx, copies.key(hash, url), "");
        tx.trigger("cluster", copies.key(hash));
    }

    /** It is serializable, so the URL that it hands out is still the first of the copies when it commits. */
    void cluster(Transaction tx, Key cluster) {
        String canonical = null;
        int moved = 0;
        for (Iterator<Entry> all = tx.list(copies, cluster.row(), Columns.all()).iterator(); all.hasNext(); ) {
            Entry copy = all.next();
            canonical = canonical == null ? text(copy.key().column()) : canonical;
            if (text(copy.value()).equals(canonical)) {
                continue;
            }
            if (moved++ == COPIES_PER_RUN) {
                tx.trigger("cluster", cluster);
                return;
            }
            tx.put(copy.key(), canonical.getBytes(UTF_8));
            put(tx, index.key(text(copy.key().column()), CANONICAL), canonical);
        }
    }

    /** Each link has a column of its own under its target, and the sums are queued, so hubs cause no conflicts. */
    private void invert(Transaction tx, String url) {
        Map<String, byte[]> row = read(tx, url, CANONICAL, LINKS, IN_LINKS, INVERTED);
        String links = text(row.get(CANONICAL)).equals(url) ? text(row.get(LINKS)) : "";
        long weight = weight(row.containsKey(IN_LINKS) ? Long.parseLong(text(row.get(IN_LINKS))) : 0);
        String[] inverted = row.containsKey(INVERTED) ? text(row.get(INVERTED)).split("\n", 2) : new String[] {"0", ""};
        long weightBefore = Long.parseLong(inverted[0]);
        if (links.equals(inverted[1]) && (weight == weightBefore || links.isEmpty())) {
            return;
        }
        Map<String, String> before = Page.parse(inverted[1]);
        Map<Key, Long> changes = new HashMap<>();
        Page.parse(links).forEach((target, anchor) -> {
            String anchorBefore = before.remove(target);
            if (!anchor.equals(anchorBefore)) {
                put(tx, index.key(target, FROM + url), anchor);
            }
            changes.put(index.key(target, IN_LINKS), anchorBefore == null ? 1L : 0L);
            changes.put(index.key(target, SCORE), anchorBefore == null ? weight : weight - weightBefore);
        });
        for (String gone : before.keySet()) {
            tx.delete(index.key(gone, FROM + url));
            changes.put(index.key(gone, IN_LINKS), -1L);
            changes.put(index.key(gone, SCORE), -weightBefore);
        }
        changes.values().removeIf(change -> change == 0);
        sums.add(tx, changes);
        if (links.isEmpty()) {
            tx.delete(index.key(url, INVERTED));
        } else {
            put(tx, index.key(url, INVERTED), weight + "\n" + links);
        }
    }

    private void passOnNewWeights(Transaction tx, List<Combiner.Change> changes) {
        for (Combiner.Change change : changes) {
            if (text(change.key().column()).equals(IN_LINKS) && weight(change.before()) != weight(change.after())) {
                tx.trigger("invert", change.key().withColumn(CANONICAL));
            }
        }
    }

    /** In one round trip. */
    private Map<String, byte[]> read(Transaction tx, String row, String... columns) {
        Map<String, byte[]> values = new HashMap<>();
        tx.getAll(List.of(columns).stream()
                        .map(column -> index.key(row, column))
                        .toList())
                .forEach((key, value) -> values.put(text(key.column()), value));
        return values;
    }

    private static void put(Transaction tx, Key key, String value) {
        tx.put(key, value.getBytes(UTF_8));
    }

    private static String suffix(Entry entry, String prefix) {
        return text(entry.key().column()).substring(prefix.length());
    }

    static String text(byte @Nullable [] bytes) {
        return bytes == null ? "" : new String(bytes, UTF_8);
    }
}
