package io.lhstore.bench.workload;

import io.lhstore.client.Key;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.stream.Stream;

/**
 * For each acknowledged commit, the version of a row that it read and raised. Under snapshot isolation these form an
 * unbroken chain for each row: a repeat is a lost update, and a gap is a write that nobody was told of. That needs no
 * totals from before the run, so the cost follows the commits and not the size of the store.
 */
public final class Ledger {
    static final int ID_BITS = 39;
    private static final int VERSION_BITS = Long.SIZE - 1 - ID_BITS;
    private static final long VERSION_MASK = (1L << VERSION_BITS) - 1;
    private static final int STRIPES = 64;
    private static final int ALWAYS_SHARED = 1024;

    /** A row and the version that its last acknowledged commit wrote. */
    record Head(long id, long version) {
        /** Gives the stored version, which may be a later one unless the ledger is {@code complete}. */
        long checkAgainst(Key key, Map<Key, byte[]> stored, boolean complete, Checks checks) {
            long found = Values.version(stored.get(key));
            checks.expect(
                    complete ? found == version : found >= version,
                    () -> "%s is at %d, but the last acknowledged commit wrote %d".formatted(key, found, version));
            return found;
        }
    }

    private final List<LongArrayList> stripes =
            Stream.generate(LongArrayList::new).limit(STRIPES).toList();

    void record(long id, long versionRead) {
        if (versionRead < 0 || versionRead >= VERSION_MASK) {
            throw new IllegalStateException("version " + versionRead + " is beyond what the ledger can hold");
        }
        add(id << VERSION_BITS | versionRead);
    }

    /** The entries of the hottest rows and of one other row in {@code every}, in order, as differences. */
    public long[] export(int every) {
        long[] entries = Arrays.stream(sorted())
                .filter(entry -> id(entry) < ALWAYS_SHARED || id(entry) % every == 0)
                .toArray();
        for (int i = entries.length - 1; i > 0; i--) {
            entries[i] -= entries[i - 1];
        }
        return entries;
    }

    /** Adds what another generator exported. */
    public void include(long[] exported) {
        long entry = 0;
        for (long difference : exported) {
            entry += difference;
            add(entry);
        }
    }

    /**
     * Checks every row's chain.
     *
     * @param complete whether the ledger has all writers' commits, so that there may be no gaps
     * @return the end of each chain, packed for {@link #head}
     */
    long[] checkChains(boolean complete, LongFunction<Object> name, Checks checks) {
        long[] entries = sorted();
        int heads = 0;
        for (int i = 0; i < entries.length; i++) {
            long entry = entries[i];
            if (i + 1 == entries.length || id(entries[i + 1]) != id(entry)) {
                entries[heads++] = entry;
                continue;
            }
            long step = entries[i + 1] - entry;
            checks.expect(
                    step == 1 || (step > 1 && !complete),
                    () -> (step == 0 ? "two commits both wrote version %d of %s" : "no commit follows version %d of %s")
                            .formatted(head(entry).version(), name.apply(id(entry))));
        }
        return Arrays.copyOf(entries, heads);
    }

    static Head head(long entry) {
        return new Head(id(entry), (entry & VERSION_MASK) + 1);
    }

    private static long id(long entry) {
        return entry >>> VERSION_BITS;
    }

    private void add(long entry) {
        LongArrayList stripe = stripes.get(Math.floorMod(entry + id(entry), STRIPES));
        synchronized (stripe) {
            stripe.add(entry);
        }
    }

    private long[] sorted() {
        long[] entries =
                stripes.stream().flatMapToLong(LongArrayList::longStream).toArray();
        Arrays.parallelSort(entries);
        return entries;
    }
}
