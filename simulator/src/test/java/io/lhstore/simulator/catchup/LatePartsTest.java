package io.lhstore.simulator.catchup;

import static io.lhstore.simulator.world.World.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.io.Workers.Lane;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.wire.PeerMessage;
import io.lhstore.protocol.wire.SnapshotPart;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Host;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Parts of a snapshot that take long to read or to arrive. Each test ends with a comparison of the replicas. */
class LatePartsTest extends Script {
    private final List<SnapshotPart> sent = new ArrayList<>();
    private Host sender;

    @BeforeEach
    void beginACopy() {
        controlNodes = 3;
        settings = settings.with(Setting.BATCH_BYTES, 1024).with(Setting.DISK_STALL_MILLIS, 60_000);
        start(3, 1);
        for (int row = 0; row < 20; row++) {
            put(row + "/", "v".repeat(1000));
        }
        sender = leader(0);
        cluster.wires.tap((_, _, frame) -> {
            frame.getPeerList().stream()
                    .filter(PeerMessage::hasSnapshotPart)
                    .forEach(message -> sent.add(message.getSnapshotPart()));
            return frame;
        });
        restartEmpty(followers(0).getFirst());
        until("rows are on their way", () -> !sent.isEmpty() && hasRows(sent.getLast()));
        sent.removeIf(part -> !hasRows(part));
    }

    @Test
    void aPartThatWaitsOnASlowLinkIsSentOnce() {
        Hold<PeerMessage> link = hold(PeerMessage.class, PeerMessage::hasSnapshotPart);
        world.run(3000 * MILLI);
        link.release();

        assertEndsAsOneCopy();
        assertThat(numbersWithRows()).doesNotHaveDuplicates();
    }

    @Test
    void partsThatEachTakeTenSecondsArriveToo() {
        for (int part = 0; part < 40 && sent.stream().noneMatch(LatePartsTest::endsTheBucket); part++) {
            AtomicBoolean busy = new AtomicBoolean();
            Hold<PeerMessage> link = hold(PeerMessage.class, message -> {
                busy.compareAndSet(false, hasRows(message.getSnapshotPart()));
                return busy.get() && message.hasSnapshotPart();
            });
            seconds(10);
            link.release();
        }

        assertThat(sent).filteredOn(LatePartsTest::endsTheBucket).isNotEmpty();
        awaitRest();
    }

    @Test
    void aLostPartIsSentAgain() {
        Hold<PeerMessage> loss = hold(PeerMessage.class, message -> hasRows(message.getSnapshotPart()));
        until("a part is lost", loss::hasCaught);
        loss.stopCatching();

        assertEndsAsOneCopy();
        int lost = loss.caught.getFirst().message().getSnapshotPart().getNumber();
        assertThat(numbersWithRows()).filteredOn(number -> number == lost).hasSize(2);
    }

    @Test
    void aCopyOutlastsAPartThatTakesLongToRead() {
        sender.hang(List.of(Lane.BULK));
        seconds(8);
        sender.hang(List.of());

        assertEndsAsOneCopy();
    }

    private void assertEndsAsOneCopy() {
        awaitRest();
        assertThat(sent)
                .extracting(SnapshotPart::getTransfer)
                .containsOnly(sent.getFirst().getTransfer());
    }

    private List<Integer> numbersWithRows() {
        return sent.stream()
                .filter(LatePartsTest::hasRows)
                .map(SnapshotPart::getNumber)
                .toList();
    }

    private static boolean endsTheBucket(SnapshotPart part) {
        return part.getGroup() == 0 && part.getLast();
    }

    private static boolean hasRows(SnapshotPart part) {
        return !part.getRows().isEmpty();
    }
}
