package io.lhstore.bench.workload;

import java.util.SplittableRandom;
import java.util.function.Consumer;

/**
 * The main job. A transaction reads a page, a host's policy and a score, and writes the page, three link rows under
 * other pages, and the score plus one. {@code hot} is the same on {@link Dataset#hot}.
 */
public final class Crawl implements Workload {
    private static final int NEW_PAGE_ONE_IN = 20;
    private static final int POLICY_WRITE_ONE_IN = 1000;
    private static final double HOST_SKEW = 0.9;

    private final Target target;
    private final Dataset data;
    private final Zipf hosts;
    private final Zipf scores;
    private final Checks checks = new Checks();
    private final CrawlAudit audit;

    public Crawl(Target target, Dataset data) {
        this.target = target;
        this.data = data;
        hosts = new Zipf(data.pages(), HOST_SKEW);
        scores = new Zipf(data.scores(), data.scoreSkew());
        audit = new CrawlAudit(data, checks);
    }

    @Override
    public void load(Shard shard, Consumer<String> progress) {
        Preload.ensure(target, data, shard, progress);
    }

    @Override
    public int run(long sequence, SplittableRandom random) {
        Visit visit = draw(random);
        return checks.track(
                () -> {
                    target.commit(sequence, visit);
                    return visit.retries();
                },
                committed -> ended(visit, committed));
    }

    /** A transaction for a caller that runs it in its own way, and then says how it {@link #ended}. */
    public Visit draw(SplittableRandom random) {
        long page = data.newPages() && random.nextInt(NEW_PAGE_ONE_IN) == 0
                ? random.nextLong(data.pages(), 1L << Ledger.ID_BITS)
                : random.nextInt(data.pages());
        boolean writesPolicy = random.nextInt(POLICY_WRITE_ONE_IN) == 0;
        return new Visit(data, page, hosts.draw(random), scores.draw(random), writesPolicy, random, checks);
    }

    public void ended(Visit visit, boolean committed) {
        if (committed) {
            audit.committed(visit);
        } else {
            audit.aborted(visit);
        }
    }

    @Override
    public Checks checks() {
        return checks;
    }

    @Override
    public Verdict audit(boolean alone) {
        checks.settle();
        audit.checkAgainst(target, alone);
        return checks.verdict();
    }

    public Dataset data() {
        return data;
    }

    /** The record of this generator's commits. */
    public CrawlAudit commits() {
        return audit;
    }
}
