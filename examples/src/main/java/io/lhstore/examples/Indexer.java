package io.lhstore.examples;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lhstore.client.Columns;
import io.lhstore.client.Entry;
import io.lhstore.client.Isolation;
import io.lhstore.client.Key;
import io.lhstore.client.Observers;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import io.lhstore.client.Transaction;
import io.lhstore.client.recipes.Combiner;
import io.lhstore.client.recipes.Index;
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
 * row URL        content     the HTML
 * row index:URL  hash        of the content, as last parsed                   written by "parse"
 *                links       the links in it                                  "parse"
 *                canonical   the first URL of those that have this content    "cluster"
 *                inverted    the weight and the links, as last passed on      "invert"
 *                from:URL    the text of the link from that other page        "invert"
 *                in-links    how many such links there are                    the combiner
 *                score       the sum of their pages' weights                  the combiner
 * row hash:H     copy:URL    that page has this content; its canonical URL    "parse", "cluster"
 * index "pages"  URL         the page is stored; one group for each host      the crawler
 * </pre>
 *
 * Only canonical pages' links count. Each step compares what it reads with what it wrote last time, so it does not matter
 * how many changes one run covers. Any number of processes may do any of this at once, and die at any moment.
 */
public final class Indexer {
    static final String CONTENT = "content";
    /** Apart from the page, so that deleting a site by its prefix leaves what the observers need to undo their work. */
    static final String INDEX = "index:";

    static final String HASH = "hash";
    static final String LINKS = "links";
    static final String CANONICAL = "canonical";
    static final String INVERTED = "inverted";
    static final String FROM = "from:";
    static final String IN_LINKS = "in-links";
    static final String SCORE = "score";
    static final String CLUSTER = "hash:";
    static final String COPY = "copy:";
    static final String PAGES = "pages";

    /** They fit a transaction even with the longest URLs. */
    private static final int COPIES_PER_RUN = 1500;

    /** What is known of a URL at one moment. {@code inLinks} maps each linking page to its anchor text. */
    public record Summary(Optional<String> canonical, long score, Map<String, String> inLinks) {}

    private final Store store;
    private final Combiner sums;
    private final Index pages;

    public Indexer(Store store) {
        this.store = store;
        this.sums = new Combiner(store, "sums");
        this.pages = new Index(store, PAGES);
    }

    /** Before the first page is stored. */
    public void define() {
        store.observers().define("parse", CONTENT);
        store.observers().define("cluster");
        store.observers().define("invert", CANONICAL);
        sums.define();
    }

    /** Stores a page, or a new version of it. */
    public void store(String url, byte[] html) {
        store.transact(tx -> {
            store(tx, url, html);
            return url;
        });
    }

    void store(Transaction tx, String url, byte[] html) {
        tx.put(Key.of(url, CONTENT), html);
        hostOf(url).put(tx, url, new byte[0]);
    }

    public void remove(String url) {
        store.transact(tx -> {
            remove(tx, url);
            return url;
        });
    }

    void remove(Transaction tx, String url) {
        tx.delete(Key.of(url, CONTENT));
        hostOf(url).delete(tx, url);
    }

    /** The stored URLs that start so, in order. A scan for the prefix would read every key of the store. */
    public List<String> pagesUnder(String prefix) {
        try (Snapshot snapshot = store.snapshot()) {
            return hostOf(prefix)
                    .list(snapshot, Columns.startingWith(prefix))
                    .map(page -> text(page.key().column()))
                    .toList();
        }
    }

    private Index hostOf(String url) {
        int path = url.indexOf('/', url.indexOf("//") + 2);
        return pages.group(path < 0 ? url : url.substring(0, path));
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
                                Indexer::cluster),
                store.observers()
                        .run(
                                "invert",
                                concurrency,
                                (tx, key) -> invert(tx, text(key.row()).substring(INDEX.length()))),
                sums.run(concurrency, Indexer::passOnNewWeights));
    }

    public Summary lookUp(String url) {
        try (Snapshot snapshot = store.snapshot()) {
            Map<String, String> inLinks = new TreeMap<>();
            snapshot.list(INDEX + url, FROM).forEach(link -> inLinks.put(suffix(link, FROM), text(link.value())));
            return new Summary(
                    snapshot.get(Key.of(INDEX + url, CANONICAL)).map(Indexer::text),
                    sums.get(snapshot, Key.of(INDEX + url, SCORE)),
                    inLinks);
        }
    }

    /** What a page's links are worth. It moves in large steps, so that few new in-links have to be passed on. */
    static long weight(long inLinks) {
        return Long.toString(inLinks).length();
    }

    /** Moves the page to the cluster of its content, or out of the index. */
    private void parse(Transaction tx, String url) {
        Map<Key, byte[]> stored = tx.getAll(List.of(Key.of(url, CONTENT), Key.of(INDEX + url, HASH)));
        byte[] html = stored.get(Key.of(url, CONTENT));
        String before = text(stored.get(Key.of(INDEX + url, HASH)));
        String hash = html == null ? "" : Page.hash(html);
        if (html == null) {
            // A sweep that deleted the page knew nothing of the index.
            hostOf(url).delete(tx, url);
        }
        if (hash.equals(before)) {
            return;
        }
        if (!before.isEmpty()) {
            tx.delete(Key.of(CLUSTER + before, COPY + url));
            tx.trigger("cluster", Key.of(CLUSTER + before));
        }
        if (html == null) {
            List.of(HASH, LINKS, CANONICAL).forEach(column -> tx.delete(Key.of(INDEX + url, column)));
            return;
        }
        put(tx, INDEX + url, HASH, hash);
        put(tx, INDEX + url, LINKS, Page.format(Page.links(url, html)));
        put(tx, CLUSTER + hash, COPY + url, "");
        tx.trigger("cluster", Key.of(CLUSTER + hash));
    }

    /** It is serializable, so the URL that it hands out is still the first of the copies when it commits. */
    static void cluster(Transaction tx, Key cluster) {
        String canonical = null;
        int moved = 0;
        for (Iterator<Entry> copies = tx.list(text(cluster.row()), COPY).iterator(); copies.hasNext(); ) {
            Entry copy = copies.next();
            canonical = canonical == null ? suffix(copy, COPY) : canonical;
            if (text(copy.value()).equals(canonical)) {
                continue;
            }
            if (moved++ == COPIES_PER_RUN) {
                tx.trigger("cluster", cluster);
                return;
            }
            tx.put(copy.key(), canonical.getBytes(UTF_8));
            put(tx, INDEX + suffix(copy, COPY), CANONICAL, canonical);
        }
    }

    /** Each link has a column of its own under its target, and the sums are queued, so hubs cause no conflicts. */
    private void invert(Transaction tx, String url) {
        Map<String, byte[]> row = read(tx, INDEX + url, CANONICAL, LINKS, IN_LINKS, INVERTED);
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
                put(tx, INDEX + target, FROM + url, anchor);
            }
            changes.put(Key.of(INDEX + target, IN_LINKS), anchorBefore == null ? 1L : 0L);
            changes.put(Key.of(INDEX + target, SCORE), anchorBefore == null ? weight : weight - weightBefore);
        });
        for (String gone : before.keySet()) {
            tx.delete(Key.of(INDEX + gone, FROM + url));
            changes.put(Key.of(INDEX + gone, IN_LINKS), -1L);
            changes.put(Key.of(INDEX + gone, SCORE), -weightBefore);
        }
        changes.values().removeIf(change -> change == 0);
        sums.add(tx, changes);
        if (links.isEmpty()) {
            tx.delete(Key.of(INDEX + url, INVERTED));
        } else {
            put(tx, INDEX + url, INVERTED, weight + "\n" + links);
        }
    }

    private static void passOnNewWeights(Transaction tx, List<Combiner.Change> changes) {
        for (Combiner.Change change : changes) {
            if (text(change.key().column()).equals(IN_LINKS) && weight(change.before()) != weight(change.after())) {
                tx.trigger("invert", Key.of(text(change.key().row()), CANONICAL));
            }
        }
    }

    /** In one round trip. */
    private static Map<String, byte[]> read(Transaction tx, String row, String... columns) {
        Map<String, byte[]> values = new HashMap<>();
        tx.getAll(List.of(columns).stream().map(column -> Key.of(row, column)).toList())
                .forEach((key, value) -> values.put(text(key.column()), value));
        return values;
    }

    private static void put(Transaction tx, String row, String column, String value) {
        tx.put(Key.of(row, column), value.getBytes(UTF_8));
    }

    private static String suffix(Entry entry, String prefix) {
        return text(entry.key().column()).substring(prefix.length());
    }

    static String text(byte @Nullable [] bytes) {
        return bytes == null ? "" : new String(bytes, UTF_8);
    }
}
