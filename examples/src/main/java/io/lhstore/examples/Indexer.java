package io.lhstore.examples;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lhstore.client.Entry;
import io.lhstore.client.Key;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import io.lhstore.client.Transaction;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jsoup.Jsoup;
import org.jsoup.nodes.Element;

/**
 * Keeps pages, the links that point to each page, and a score: the number of those links. A URL is a row:
 *
 * <pre>
 * page       the HTML
 * from:URL   the anchor text of the link from that other page
 * score      how many from: columns the row has
 * </pre>
 *
 * Any number of indexers may run at once and die at any moment. The three always agree, since one transaction
 * changes them all.
 */
public final class Indexer {
    private static final String FROM = "from:";

    /** What is known of a URL at one moment. {@code inLinks} maps each linking page to its anchor text. */
    public record Summary(boolean crawled, long score, Map<String, String> inLinks) {}

    private final Store store;

    public Indexer(Store store) {
        this.store = store;
    }

    /** Stores a page, or a new version of it. Returns the number of pages that it links to. */
    public int index(String url, String html) {
        Key page = Key.of(url, "page");
        Map<String, String> links = links(url, html);
        // The function runs again after a conflict, so it changes nothing but the transaction.
        return store.transact(tx -> {
            Map<String, String> before =
                    text(tx.get(page)).map(old -> links(url, old)).orElse(Map.of());
            tx.put(page, html.getBytes(UTF_8));
            Map<Key, Integer> scoreChanges = new HashMap<>();
            for (String target : before.keySet()) {
                if (!links.containsKey(target)) {
                    tx.delete(Key.of(target, FROM + url));
                    scoreChanges.put(score(target), -1);
                }
            }
            links.forEach((target, anchor) -> {
                tx.put(Key.of(target, FROM + url), anchor.getBytes(UTF_8));
                if (!before.containsKey(target)) {
                    scoreChanges.put(score(target), 1);
                }
            });
            add(tx, scoreChanges);
            return links.size();
        });
    }

    public Summary lookUp(String url) {
        try (Snapshot snapshot = store.snapshot();
                Stream<Entry> links = snapshot.list(url, FROM)) {
            Map<String, String> inLinks = new TreeMap<>();
            links.forEach(link -> inLinks.put(
                    new String(link.key().column(), UTF_8).substring(FROM.length()), new String(link.value(), UTF_8)));
            return new Summary(
                    snapshot.get(Key.of(url, "page")).isPresent(), number(snapshot.get(score(url))), inLinks);
        }
    }

    private static void add(Transaction tx, Map<Key, Integer> changes) {
        // One round trip for all the scores, not one for each.
        Map<Key, byte[]> scores = tx.getAll(changes.keySet());
        changes.forEach((key, change) -> {
            long score = number(Optional.ofNullable(scores.get(key))) + change;
            tx.put(key, Long.toString(score).getBytes(UTF_8));
        });
    }

    /** Anchor text by target. */
    private static Map<String, String> links(String url, String html) {
        Map<String, String> links = new HashMap<>();
        for (Element link : Jsoup.parse(html, url).select("a[href]")) {
            String target = link.absUrl("href").replaceFirst("#.*", "");
            if (target.startsWith("http") && !target.equals(url)) {
                links.putIfAbsent(target, link.text());
            }
        }
        return links;
    }

    private static Key score(String url) {
        return Key.of(url, "score");
    }

    private static Optional<String> text(Optional<byte[]> value) {
        return value.map(bytes -> new String(bytes, UTF_8));
    }

    private static long number(Optional<byte[]> value) {
        return text(value).map(Long::parseLong).orElse(0L);
    }
}
