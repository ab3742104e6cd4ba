package io.lhstore.bench.workload;

import io.lhstore.client.Key;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** Snapshot reads of 1 to 20 popular pages, and one time in ten a listing of a page's in-links. */
public final class Read implements Workload {
    private static final int MOST_ROWS = 20;
    private static final int LISTING_ONE_IN = 10;
    private static final double SKEW = 0.99;

    private final Target target;
    private final Dataset data;
    private final Zipf pages;
    private final Checks checks = new Checks();

    public Read(Target target, Dataset data) {
        this.target = target;
        this.data = data;
        pages = new Zipf(data.pages(), SKEW);
    }

    @Override
    public void load(Shard shard, Consumer<String> progress) {
        Preload.ensure(target, data, shard, progress);
    }

    @Override
    public int run(long sequence, SplittableRandom random) {
        Set<Key> expected = new HashSet<>();
        Map<Key, byte[]> found;
        if (random.nextInt(LISTING_ONE_IN) == 0) {
            long page = pages.draw(random);
            found = target.listLinks(sequence, data.page(page));
            expected.addAll(data.linksTo(page));
            // New pages add links of their own.
            expected.addAll(found.keySet());
        } else {
            for (int rows = 1 + random.nextInt(MOST_ROWS); rows > 0; rows--) {
                expected.add(data.page(pages.draw(random)));
            }
            found = target.readAll(sequence, expected);
        }
        for (Key key : expected) {
            checks.expect(Values.intact(key, found.get(key)), () -> key + " is missing or damaged");
        }
        return 0;
    }

    @Override
    public Checks checks() {
        return checks;
    }

    @Override
    public Verdict audit(boolean alone) {
        return checks.verdict();
    }
}
