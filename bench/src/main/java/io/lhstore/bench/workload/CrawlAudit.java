package io.lhstore.bench.workload;

import io.lhstore.bench.load.Parallel;
import io.lhstore.client.Key;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.function.LongFunction;
import java.util.stream.IntStream;

/** Holds a crawl's acknowledged commits against each other and against what the store has in the end. */
public final class CrawlAudit {
    /** Pages are large, so only this many are read back. Every chain of versions is checked, and every score read. */
    private static final int PAGES_READ_BACK = 100_000;

    private static final int ABORTS_READ_BACK = 10_000;
    private static final int BATCH_ROWS = 200;
    private static final int CONCURRENCY = 32;

    /** One client reads everything, so that its reads share frames however many nodes there are. */
    private static final int AUDITOR = 0;

    private final Dataset data;
    private final Checks checks;
    private final Ledger pages = new Ledger();
    private final Ledger policies = new Ledger();
    private final Ledger scores = new Ledger();
    private final BlockingQueue<Visit> aborted;

    public CrawlAudit(Dataset data, Checks checks) {
        this.data = data;
        this.checks = checks;
        aborted = new ArrayBlockingQueue<>(data.inPlaceOf(ABORTS_READ_BACK));
    }

    /** The commits in a form for a result file; see {@link Ledger#export}. */
    public List<long[]> export(int every) {
        return List.of(pages.export(every), policies.export(every), scores.export(every));
    }

    public void include(List<long[]> exported) {
        pages.include(exported.get(0));
        policies.include(exported.get(1));
        scores.include(exported.get(2));
    }

    void committed(Visit visit) {
        pages.record(visit.pageId, visit.pageVersion);
        scores.record(visit.scoreId, visit.scoreValue);
        if (visit.writesPolicy) {
            policies.record(visit.hostId, visit.policyVersion);
        }
    }

    void aborted(Visit visit) {
        var _ = aborted.offer(visit);
    }

    /** The checks that need no store, for the commits of all generators together. */
    public void checkChains(boolean complete) {
        pages.checkChains(complete, data::page, checks);
        policies.checkChains(complete, data::policy, checks);
        scores.checkChains(complete, data::score, checks);
    }

    /** Checks the chains, and that the store has their ends. With other writers about, it may have later versions. */
    public void checkAgainst(Target target, boolean complete) {
        readBack(target, scores.checkChains(complete, data::score, checks), complete, id -> List.of(data.score(id)));
        readBack(
                target, policies.checkChains(complete, data::policy, checks), complete, id -> List.of(data.policy(id)));
        readBack(target, sample(pages.checkChains(complete, data::page, checks)), complete, this::pageWithLinks);
        List<Visit> visits = List.copyOf(aborted);
        Parallel.forEach(visits.size(), CONCURRENCY, index -> {
            Visit visit = visits.get(index);
            visit.expectNoTrace(target.readAll(AUDITOR, visit.reads()));
        });
    }

    private List<Key> pageWithLinks(long id) {
        List<Key> keys = new ArrayList<>(List.of(data.page(id)));
        keys.addAll(data.linksFrom(id));
        return keys;
    }

    private static long[] sample(long[] heads) {
        int stride = Math.max(1, Math.ceilDiv(heads.length, PAGES_READ_BACK));
        return IntStream.range(0, heads.length / stride)
                .mapToLong(i -> heads[i * stride])
                .toArray();
    }

    /** {@code writtenTogether} gives the keys that every commit to a row sets to one version. */
    private void readBack(Target target, long[] heads, boolean exact, LongFunction<List<Key>> writtenTogether) {
        int size = data.inPlaceOf(BATCH_ROWS);
        Parallel.forEach(Math.ceilDiv(heads.length, size), CONCURRENCY, batch -> {
            List<Ledger.Head> rows = Arrays.stream(heads, batch * size, Math.min(heads.length, (batch + 1) * size))
                    .mapToObj(Ledger::head)
                    .toList();
            List<List<Key>> keys =
                    rows.stream().map(row -> writtenTogether.apply(row.id())).toList();
            Map<Key, byte[]> stored =
                    target.readAll(AUDITOR, keys.stream().flatMap(List::stream).toList());
            for (int i = 0; i < rows.size(); i++) {
                checkRow(keys.get(i), rows.get(i), exact, stored);
            }
        });
    }

    private void checkRow(List<Key> keys, Ledger.Head head, boolean exact, Map<Key, byte[]> stored) {
        long version = head.checkAgainst(keys.getFirst(), stored, exact, checks);
        if (keys.size() > 1) {
            for (Key key : keys) {
                byte[] value = stored.get(key);
                checks.expect(
                        Values.intact(key, value) && Values.version(value) == version,
                        () -> "%s is missing, damaged, or not at its page's version %d".formatted(key, version));
            }
        }
    }
}
