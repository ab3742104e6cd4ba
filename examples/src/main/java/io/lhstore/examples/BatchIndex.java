package io.lhstore.examples;

import static io.lhstore.examples.Indexer.CANONICAL;
import static io.lhstore.examples.Indexer.CONTENT;
import static io.lhstore.examples.Indexer.FROM;
import static io.lhstore.examples.Indexer.HASH;
import static io.lhstore.examples.Indexer.INVERTED;
import static io.lhstore.examples.Indexer.IN_LINKS;
import static io.lhstore.examples.Indexer.LINKS;
import static io.lhstore.examples.Indexer.SCORE;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.lhstore.client.Key;
import io.lhstore.client.Scan;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Table;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;

/** The whole index, computed at once and in memory, to check what the observers arrived at. */
final class BatchIndex {
    private final Map<Key, String> expected = new HashMap<>();
    private final Tables tables;

    BatchIndex(Tables tables, List<String> urls, Function<String, byte[]> pages) {
        this.tables = tables;
        record Parsed(String url, String hash, Map<String, String> links) {}
        List<Parsed> all = urls.parallelStream()
                .map(url -> {
                    byte[] html = pages.apply(url);
                    return new Parsed(url, Page.hash(html), Page.links(url, html));
                })
                .toList();

        Map<String, String> canonicals = new HashMap<>();
        all.forEach(page -> canonicals.merge(page.hash, page.url, BatchIndex::firstAsColumn));
        for (Parsed page : all) {
            String canonical = canonicals.getOrDefault(page.hash, "");
            expected.put(tables.pages().key(page.url, CONTENT), page.hash);
            expected.put(tables.index().key(page.url, HASH), page.hash);
            expected.put(tables.index().key(page.url, LINKS), Page.format(page.links));
            expected.put(tables.index().key(page.url, CANONICAL), canonical);
            expected.put(tables.copies().key(page.hash, page.url), canonical);
        }

        List<Parsed> linking = all.stream()
                .filter(page -> page.url.equals(canonicals.get(page.hash)) && !page.links.isEmpty())
                .toList();
        Map<String, Long> inLinks = new HashMap<>();
        Map<String, Long> scores = new HashMap<>();
        linking.forEach(page -> page.links.keySet().forEach(target -> inLinks.merge(target, 1L, Long::sum)));
        for (Parsed page : linking) {
            long weight = Indexer.weight(inLinks.getOrDefault(page.url, 0L));
            expected.put(tables.index().key(page.url, INVERTED), weight + "\n" + Page.format(page.links));
            page.links.forEach((target, anchor) -> {
                expected.put(tables.index().key(target, FROM + page.url), anchor);
                scores.merge(target, weight, Long::sum);
            });
        }
        inLinks.forEach((url, count) -> expected.put(tables.index().key(url, IN_LINKS), count.toString()));
        scores.forEach((url, score) -> expected.put(tables.index().key(url, SCORE), score.toString()));
    }

    int keys() {
        return expected.size();
    }

    /** The keys that are wrong, missing or left over in the tables, and in the queues of the default one. */
    List<String> differences(Snapshot snapshot) {
        Map<Key, String> missing = new HashMap<>(expected);
        List<String> differences = new ArrayList<>();
        Stream.concat(
                        Stream.of(tables.pages(), tables.index(), tables.copies())
                                .map(Table::scan),
                        Stream.of("combiner:sums:", "frontier:").map(Scan.all()::rowPrefix))
                .flatMap(snapshot::scan)
                .forEach(entry -> {
                    if (Table.DEFAULT.contains(entry.key())
                            && Indexer.text(entry.key().row()).endsWith("#queue")) {
                        return;
                    }
                    String found = tables.pages().contains(entry.key())
                            ? Page.hash(entry.value())
                            : Indexer.text(entry.value());
                    String wanted = missing.remove(entry.key());
                    if (!found.equals(wanted)) {
                        differences.add(entry.key() + (wanted == null ? " is left over" : " is wrong"));
                    }
                });
        missing.keySet().forEach(key -> differences.add(key + " is missing"));
        return differences;
    }

    private static String firstAsColumn(String one, String other) {
        return Arrays.compareUnsigned(one.getBytes(UTF_8), other.getBytes(UTF_8)) <= 0 ? one : other;
    }
}
