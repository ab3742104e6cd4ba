package io.lhstore.protocol.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.protocol.Groups;
import io.lhstore.protocol.wire.Parameters;
import io.lhstore.protocol.wire.Placement;
import io.lhstore.protocol.wire.Table;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TablePagesTest {
    private final Random random = new Random(1);
    private final Layout source = new Layout();
    private final Layout copy = new Layout();
    private final TablePages pages = new TablePages();

    private void change(IntStream groups) {
        Table.Builder delta = Table.newBuilder()
                .setSince(source.version())
                .setVersion(source.version() + 1)
                .setFeatureLevel(2)
                .setParameters(Parameters.newBuilder().setReplicas(3));
        groups.forEach(group -> delta.addPlacements(Placement.newBuilder()
                .setGroup(group)
                .setVersion(delta.getVersion())
                .setConfigIndex(random.nextInt(1 << 27))
                .setLevel(21)
                .setSplit(random.nextInt(100) == 0)
                .addReplicas(1 + random.nextInt(3000))
                .addReplicas(1 + random.nextInt(3000))
                .addReplicas(1 + random.nextInt(3000))));
        assertThat(source.apply(delta.build())).isTrue();
    }

    private Table nextPage(int size) {
        return source.page(copy.version(), pages.wanted(copy.version()), size);
    }

    private boolean take(Table page) {
        Table whole = pages.add(page);
        return whole != null && copy.apply(whole);
    }

    @Test
    void aTableThatChangesWhileItsPagesAreLostAndRepeatedArrivesWhole() {
        change(IntStream.range(Groups.ORACLE, 500));
        for (int round = 0; round < 20; round++) {
            Table late = nextPage(40);
            for (boolean done = false; !done; ) {
                change(random.ints(30, Groups.ORACLE, 500).distinct());
                Table page = nextPage(40);
                done = (random.nextBoolean() && take(late)) || (random.nextBoolean() && take(page));
                late = page;
            }
            while (copy.version() < source.version()) {
                take(nextPage(40));
            }

            assertThat(copy.since(0)).isEqualTo(source.since(0));
        }
    }

    @Test
    void aTableWhoseOnlyHolderIsGoneGivesWayToAnOlderOne() {
        Layout older = beginNewerTable();
        for (int asked = 0; asked < 100 && copy.version() == 0; asked++) {
            take(older.page(0, pages.wanted(0), 40));
        }

        assertThat(copy.version()).isEqualTo(older.version());
        assertThat(copy.since(0)).isEqualTo(older.since(0));
    }

    @Test
    void pagesFromNodesThatLagDoNotStopOneThatIsArriving() {
        Layout older = beginNewerTable();
        for (int asked = 0; asked < 100 && copy.version() == 0; asked++) {
            take((asked % 4 == 0 ? source : older).page(0, pages.wanted(0), 40));
        }

        assertThat(copy.version()).isEqualTo(source.version());
    }

    /** Returns the one before it. */
    private Layout beginNewerTable() {
        change(IntStream.range(Groups.ORACLE, 500));
        Layout older = new Layout();
        older.apply(source.whole());
        change(IntStream.of(1));
        take(nextPage(40));
        return older;
    }

    @Test
    void moreBucketsThanFitInAFrameArriveInSmallPages() {
        int buckets = 1_500_000;
        for (int from = 0; from < buckets; from += 100_000) {
            change(IntStream.range(from, from + 100_000));
        }
        for (boolean done = false; !done; ) {
            Table page = nextPage(1 << 17);
            assertThat(page.getSerializedSize()).isLessThan(2 << 20);
            done = take(page);
        }
        Layout restored = new Layout();
        restored.apply(copy.whole());

        assertThat(IntStream.range(0, buckets))
                .allMatch(bucket -> source.placement(bucket).equals(restored.placement(bucket)));
    }
}
