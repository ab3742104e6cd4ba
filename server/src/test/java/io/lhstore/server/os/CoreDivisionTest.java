package io.lhstore.server.os;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.server.os.CoreDivision.Layout;
import io.lhstore.server.os.CoreDivision.Look;
import java.io.IOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class CoreDivisionTest {
    private static final int LOOP = 77;
    private static final int TWO_SECONDS = 8;

    private final Map<Integer, Node> owners = new HashMap<>();
    private final BitSet all = cores(0, 1, 2, 3, 4, 5);
    private int loops = 3;

    private final class Node implements CoreClaims {
        final CoreDivision division = new CoreDivision(this);

        Layout after(int looks, int core, double ran, double waited) throws IOException {
            for (int i = 1; i < looks; i++) {
                after(1, core, ran, waited);
            }
            return division.review(all, List.of(new Look(LOOP, core, ran, waited)));
        }

        Layout busyOn(int core) throws IOException {
            for (int i = 0; i < TWO_SECONDS && !owners.containsValue(this); i++) {
                after(1, core, 0.55, 0.3);
            }
            return after(TWO_SECONDS, core, 0.7, 0.03);
        }

        @Override
        public long loops() {
            return loops;
        }

        @Override
        public boolean take(int core) {
            return owners.putIfAbsent(core, this) == null;
        }

        @Override
        public void giveBack(int core) {
            owners.remove(core);
        }

        @Override
        public BitSet ofOthers(BitSet among) {
            BitSet taken = new BitSet();
            owners.forEach((core, owner) -> taken.set(core, !owner.equals(this)));
            return taken;
        }
    }

    /** As when nodes are started again in the folder of an earlier release, which has no count of loops. */
    @Test
    void halfOfTheCoresStayCommonHoweverManyLoopsAreBusy() throws IOException {
        loops = 0;
        for (int core = 0; core < 3; core++) {
            assertThat(new Node().busyOn(core).loops()).hasSize(1);
        }
        assertThat(new Node().busyOn(3)).isEqualTo(new Layout(all, Map.of(), cores(3, 4, 5)));
    }

    @Test
    void busyLoopsGetACoreEachAndEvenAnIdleNodeKeepsOffThose() throws IOException {
        assertThat(new Node().busyOn(4).loops()).isEqualTo(Map.of(LOOP, 4));
        Node second = new Node();
        assertThat(second.busyOn(4).loops()).isEmpty();
        assertThat(second.busyOn(1)).isEqualTo(new Layout(all, Map.of(LOOP, 1), cores(0, 2, 3, 5)));
        assertThat(new Node().after(TWO_SECONDS, 0, 0.05, 0)).isEqualTo(new Layout(all, Map.of(), cores(0, 2, 3, 5)));
    }

    @Test
    void aLoopThatBecomesIdleOrEndsGivesItsCoreBack() throws IOException {
        Node idle = new Node();
        Node ended = new Node();
        idle.busyOn(0);
        ended.busyOn(1);
        assertThat(owners).hasSize(2);
        idle.after(TWO_SECONDS / 2, 0, 0.1, 0);
        assertThat(ended.division.review(all, List.of())).isEqualTo(undivided());
    }

    @Test
    void aCoreThatAnotherProgramUsesIsLeftWithinASecondAndOnlyTriedAgainLater() throws IOException {
        Node node = new Node();
        node.busyOn(2);
        assertThat(node.after(1, 2, 0.6, 0.4).loops()).as("after one bad look").isNotEmpty();
        assertThat(node.after(1, 2, 0.5, 0.5)).isEqualTo(undivided());
        assertThat(node.after(CoreNeed.PAUSE_LOOKS - 1, 3, 0.7, 0.1)).isEqualTo(undivided());
        assertThat(node.after(1, 3, 0.7, 0.1).loops()).isEqualTo(Map.of(LOOP, 3));
    }

    @Test
    void nothingIsDividedOnACrowdedMachine() throws IOException {
        Node node = new Node();
        for (int i = 0; i < 100; i++) {
            assertThat(node.after(1, 2, 0.35, 0.65)).isEqualTo(undivided());
        }
    }

    @Test
    void theDivisionEndsWhenALoopIsAddedOrTheCoreIsTakenAway() throws IOException {
        Node node = new Node();
        node.busyOn(2);
        loops = 4;
        assertThat(node.after(1, 2, 0.9, 0)).isEqualTo(undivided());
        loops = 1;
        assertThat(node.busyOn(2).loops()).isNotEmpty();
        all.clear(2);
        assertThat(node.after(1, 2, 0.9, 0)).isEqualTo(undivided());
    }

    @Test
    void linuxConfinesOnlyTheThreadThatIsNamed() {
        BitSet given = Affinity.of(LinuxThread.current().id());
        BitSet one = cores(given.length() - 1);
        BitSet seen = CompletableFuture.supplyAsync(
                        () -> {
                            Affinity.set(LinuxThread.current().id(), one);
                            return Affinity.of(LinuxThread.current().id());
                        },
                        work -> Thread.ofPlatform().start(work))
                .join();
        assertThat(seen).isEqualTo(one);
        assertThat(Affinity.of(LinuxThread.current().id())).isEqualTo(given);
    }

    private Layout undivided() {
        return new Layout(all, Map.of(), all);
    }

    private static BitSet cores(int... numbers) {
        BitSet cores = new BitSet();
        for (int number : numbers) {
            cores.set(number);
        }
        return cores;
    }
}
