package io.lhstore.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.protobuf.ByteString;
import io.lhstore.bench.load.Parallel;
import io.lhstore.client.Key;
import io.lhstore.client.driver.ValueCodec;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.ToDoubleFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.Deflater;
import org.junit.jupiter.api.Test;

/** The checks pass a correct store, and catch each fault when it happens once in a thousand transactions. */
class WorkloadChecksTest {
    private static final Dataset DATA = Dataset.crawl(250);
    private static final int TRANSACTIONS = 1000;

    @Test
    void aCorrectStorePasses() {
        var store = new MemoryTarget();
        Verdict first = runAndAudit(new Crawl(store, DATA));
        assertThat(first.wrong()).isZero();
        assertThat(first.checks()).isGreaterThan(3 * TRANSACTIONS);
        assertThat(runAndAudit(new Crawl(store, DATA)).wrong()).isZero();
        assertThat(runAndAudit(new Read(store, DATA)).wrong()).isZero();
    }

    @Test
    void aLostCommitIsCaught() {
        assertThat(withFault((store, visit) -> attempt(store, visit)).passed()).isFalse();
    }

    @Test
    void aLostScoreIsCaught() {
        assertThat(withFault((store, visit) ->
                                commitWithout(store, visit, visit.reads().get(2)))
                        .examples())
                .singleElement()
                .asString()
                .contains("/score/");
    }

    @Test
    void aLostLinkIsCaught() {
        Verdict verdict = withFault((store, visit) ->
                commitWithout(store, visit, List.copyOf(visit.drafts().keySet()).get(2)));
        assertThat(verdict.examples()).singleElement().asString().contains("from:");
    }

    @Test
    void aFlippedBitIsCaught() {
        Verdict verdict = withFault((store, visit) -> {
            store.rows.putAll(attempt(store, visit));
            store.rows.get(visit.reads().getFirst())[100] ^= 1;
        });
        assertThat(verdict.examples()).singleElement().asString().contains("damaged");
    }

    @Test
    void aCommitThatWasRerunIsCaught() {
        Verdict verdict = withFault((store, visit) -> {
            store.rows.putAll(attempt(store, visit));
            store.rows.putAll(attempt(store, visit));
        });
        assertThat(verdict.examples()).anyMatch(example -> example.contains("reported as not committed"));
    }

    @Test
    void aCommitThatWasReportedAsFailedIsCaught() {
        Verdict verdict = withFault((store, visit) -> {
            store.rows.putAll(attempt(store, visit));
            throw new IllegalStateException("conflict");
        });
        assertThat(verdict.examples()).anyMatch(example -> example.contains("reported as not committed"));
    }

    @Test
    void anUnknownOutcomeCountsAsTheStoreLaterSays() {
        for (boolean applied : List.of(true, false)) {
            for (boolean said : List.of(true, false)) {
                Verdict verdict = withFault((store, visit) -> {
                    Map<Key, byte[]> writes = attempt(store, visit);
                    store.rows.putAll(applied ? writes : Map.of());
                    throw new Target.UnknownOutcome(new IllegalStateException("no reply"), () -> said);
                });
                assertThat(verdict.settled()).isOne();
                assertThat(verdict.passed()).isEqualTo(applied == said);
            }
        }
    }

    @Test
    void aMissingInLinkIsCaught() {
        var store = new MemoryTarget();
        var read = new Read(store, DATA);
        read.load(Shard.ONLY, _ -> {});
        store.rows.remove(DATA.linksTo(0).getLast());
        assertThat(runAndAudit(read).passed()).isFalse();
    }

    @Test
    void shardsTogetherLoadWhatOneLoadsAndOnlyOnce() {
        var whole = new MemoryTarget();
        new Crawl(whole, DATA).load(Shard.ONLY, _ -> {});
        var parts = new MemoryTarget();
        Parallel.forEach(2, 2, index -> new Crawl(parts, DATA).load(new Shard(index + 1, 2), _ -> {}));
        assertThat(parts.rows.keySet()).containsAll(whole.rows.keySet());

        List<String> progress = new ArrayList<>();
        new Crawl(parts, DATA).load(Shard.ONLY, progress::add);
        assertThat(progress).isEmpty();
    }

    @Test
    void valuesCompressToHalf() {
        byte[] value = Values.fresh(DATA.page(1), 2560, new SplittableRandom(1));
        try (var deflater = new Deflater()) {
            deflater.setInput(value);
            deflater.finish();
            assertThat(deflater.deflate(new byte[value.length])).isBetween(1250, 1400);
        }
    }

    @Test
    void realPagesHaveTheSamplesSizesRatiosAndLinks() {
        Dataset real = Dataset.realCrawl(Dataset.DEFAULT_REAL_PAGES);
        var random = new SplittableRandom(1);
        assertThat(IntStream.range(0, 100_000)
                        .map(_ -> RealPages.drawSize(random))
                        .average()
                        .orElseThrow())
                .isCloseTo(212_000, withinPercentage(2));

        List<ByteString> pages = IntStream.range(0, 500)
                .mapToObj(id -> ByteString.copyFrom(real.freshPage(real.page(id), random)))
                .toList();
        ToDoubleFunction<UnaryOperator<ByteString>> bytes =
                codec -> pages.stream().map(codec).mapToInt(ByteString::size).sum();
        double raw = bytes.applyAsDouble(page -> page);
        assertThat(raw / bytes.applyAsDouble(ValueCodec::pack)).isCloseTo(4.00, withinPercentage(3));
        assertThat(raw / bytes.applyAsDouble(ValueCodec::packWithZstd)).isCloseTo(6.44, withinPercentage(3));

        IntSummaryStatistics links = IntStream.range(0, 2000)
                .mapToObj(id -> real.linksFrom(10L * id))
                .flatMap(List::stream)
                .mapToInt(link -> link.row().length + link.column().length + real.freshLink(link, random).length)
                .summaryStatistics();
        assertThat(links.getCount() / 2000.0).isCloseTo(103, withinPercentage(3));
        assertThat(links.getAverage()).isCloseTo(163, withinPercentage(3));
    }

    @Test
    void aLostLinkOrAFlippedBitOfARealPageIsCaught() {
        Dataset real = Dataset.realCrawl(20);
        assertThat(runAndAudit(new Crawl(new MemoryTarget(), real)).passed()).isTrue();
        Verdict verdict = withFault(real, (store, visit) -> {
            commitWithout(store, visit, List.copyOf(visit.drafts().keySet()).get(1));
            byte[] page = store.rows.get(visit.reads().getFirst());
            page[page.length - 1] ^= 1;
        });
        assertThat(verdict.wrong()).isEqualTo(2);
    }

    @Test
    void theHottestScoreIsInNearlyTwoPercentOfHotTransactions() {
        var hot = new Crawl(new MemoryTarget(), Dataset.hot(1000));
        var random = new SplittableRandom(1);
        assertThat(Stream.generate(() -> hot.draw(random))
                        .limit(50_000)
                        .filter(visit -> visit.scoreId == 0)
                        .count())
                .isBetween(850L, 1050L);
    }

    private static Map<Key, byte[]> attempt(MemoryTarget store, Visit visit) {
        return visit.attempt(store.readAll(0, visit.reads()));
    }

    private static void commitWithout(MemoryTarget store, Visit visit, Key lost) {
        Map<Key, byte[]> writes = attempt(store, visit);
        writes.remove(lost);
        store.rows.putAll(writes);
    }

    private static Verdict withFault(BiConsumer<MemoryTarget, Visit> fault) {
        return withFault(DATA, fault);
    }

    /** The fault replaces the last commit, so that no later write covers it up. */
    private static Verdict withFault(Dataset data, BiConsumer<MemoryTarget, Visit> fault) {
        var store = new MemoryTarget() {
            @Override
            public synchronized void commit(long client, Visit visit) {
                if (client == TRANSACTIONS - 1) {
                    fault.accept(this, visit);
                } else {
                    super.commit(client, visit);
                }
            }
        };
        return runAndAudit(new Crawl(store, data));
    }

    private static Verdict runAndAudit(Workload workload) {
        workload.load(Shard.ONLY, _ -> {});
        var random = new SplittableRandom(7);
        for (int sequence = 0; sequence < TRANSACTIONS; sequence++) {
            try {
                workload.run(sequence, random.split());
            } catch (IllegalStateException | Target.UnknownOutcome planted) {
                assertThat(sequence).isEqualTo(TRANSACTIONS - 1);
            }
        }
        return workload.audit(true);
    }
}
