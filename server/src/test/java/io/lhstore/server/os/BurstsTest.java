package io.lhstore.server.os;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.lhstore.server.os.CoreDivision.Layout;
import io.lhstore.storage.os.ThreadPriority;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/** {@link LoopCores} and {@link SpareCores} together, on real threads and made-up layouts. */
@NullMarked
@Isolated
class BurstsTest {
    private record Place(int nice, BitSet cores) {
        static Place of(LinuxThread thread) {
            return new Place(SpareCores.niceOf(thread), Affinity.of(thread.id()));
        }

        static Place nicer(int levels, BitSet cores) {
            return new Place(Math.min(19, SpareCores.niceOf(LinuxThread.FIRST) + levels), cores);
        }
    }

    private final List<ExecutorService> pools = new ArrayList<>();
    private final LinuxThread loop = start("lhstore-loop", ThreadPriority.LOOP);
    private final LinuxThread writer = start("lhstore-write", ThreadPriority.ORDINARY);
    private final LinuxThread drain = start("rows-drain", ThreadPriority.BACKGROUND);
    private final int drainNice = SpareCores.niceOf(drain);

    private final BitSet all = Affinity.of(LinuxThread.current().id());
    private final LoopCores cores = new LoopCores(CoreClaims.ALONE);
    private final Steadiness steadiness = new Steadiness();

    private LinuxThread start(String name, ThreadPriority priority) {
        ExecutorService pool = Executors.newSingleThreadExecutor(priority.threads(name));
        pools.add(pool);
        return CompletableFuture.supplyAsync(LinuxThread::current, pool).join();
    }

    private BitSet some(int skipped, int count) {
        return all.stream().skip(skipped).limit(count).collect(BitSet::new, BitSet::set, BitSet::or);
    }

    /** The loop has the first of so many cores. */
    private Layout loopAmong(int count) {
        return new Layout(some(0, count), Map.of(loop.id(), all.nextSetBit(0)), some(1, count - 1));
    }

    private Layout noLoop() {
        return new Layout(all, Map.of(), all);
    }

    private void settle(Layout layout) {
        for (int look = 0; look <= Starvation.CALM_LOOKS; look++) {
            cores.place(layout, List.of(loop, writer, drain));
            SpareCores.reviewJavaThreads(steadiness);
        }
    }

    @BeforeEach
    void needsCoresAndTheRightToReturn() {
        assumeTrue(all.cardinality() >= 3);
        assumeTrue(SpareCores.mayReturn(), "needs ulimit -e 20");
    }

    @AfterEach
    void end() {
        settle(noLoop());
        pools.forEach(ExecutorService::close);
    }

    @Test
    void whileLoopsHaveHalfOfTheCoresADrainGetsOnlyTheirGaps() {
        settle(loopAmong(2));

        assertThat(Place.of(drain)).isEqualTo(Place.nicer(SpareCores.BURSTS_NICER, some(0, 1)));
        assertThat(Place.of(writer)).isEqualTo(Place.nicer(SpareCores.WRITERS_NICER, some(0, 2)));

        settle(noLoop());

        assertThat(Place.of(drain)).isEqualTo(new Place(drainNice, all));
    }

    @Test
    void aDrainThatWentFromOneGroupToTheOtherGetsItsOwnLevelBack() {
        for (int round = 0; round < 2; round++) {
            settle(loopAmong(2));
            settle(loopAmong(3));
            assertThat(Place.of(drain)).isEqualTo(Place.nicer(SpareCores.WRITERS_NICER, some(0, 3)));
        }

        settle(noLoop());

        assertThat(Place.of(drain)).isEqualTo(new Place(drainNice, all));
    }
}
