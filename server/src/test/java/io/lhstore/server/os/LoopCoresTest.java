package io.lhstore.server.os;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.lhstore.server.os.CoreDivision.Layout;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

class LoopCoresTest {
    @Test
    void aThreadThatWasMovedOnceFollowsTheCoresOfItsProcess() {
        BitSet all = Affinity.of(LinuxThread.current().id());
        assumeTrue(all.cardinality() > 1);
        BitSet one = all.get(0, all.nextSetBit(0) + 1);
        LoopCores cores = new LoopCores(CoreClaims.ALONE);
        try (ExecutorService other = Executors.newSingleThreadExecutor()) {
            LinuxThread thread =
                    CompletableFuture.supplyAsync(LinuxThread::current, other).join();

            cores.place(new Layout(all, Map.of(), one), List.of(thread));
            assertThat(Affinity.of(thread.id())).isEqualTo(one);
            for (int look = 0; look < 3; look++) {
                cores.place(new Layout(one, Map.of(), one), List.of(thread));
            }
            cores.place(new Layout(all, Map.of(), all), List.of(thread));

            assertThat(Affinity.of(thread.id())).isEqualTo(all);
        }
    }
}
