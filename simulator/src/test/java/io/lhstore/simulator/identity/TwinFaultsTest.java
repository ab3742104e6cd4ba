package io.lhstore.simulator.identity;

import static io.lhstore.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.protocol.table.FeatureLevel;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.Start;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Disk;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.Wires;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Two processes run as one node. The address leads to the newer, unless a test says otherwise. */
class TwinFaultsTest extends Script {
    /** How the replica that never hears the newer process comes by its marker. */
    enum Witness {
        FROM_THE_LOG,
        AND_RESTARTS,
        FROM_A_SNAPSHOT
    }

    private boolean twinned;

    @Override
    @AfterEach
    public void everyPromiseHolds() {
        if (!twinned) {
            awaitRest();
        }
        assertThat(history.finish()).isEmpty();
    }

    @ParameterizedTest
    @EnumSource
    void theOlderFormsNoQuorumWithAReplicaThatNeverHeardTheNewer(Witness how) {
        controlNodes = 3;
        start(3, 1);
        put("k/", "old");
        Host leader = leader(0);
        Host older = followers(0).get(0);
        Host witness = followers(0).get(1);
        isolate(older.port());
        Host newer = twinOf(older);
        cut(newer, witness);
        if (how == Witness.FROM_A_SNAPSHOT) {
            // The marker commits with the witness, which then loses its disk.
            eventually("the newer is proven", () -> isProven(newer));
            restartEmpty(witness);
        }
        eventually("the newer is proven", () -> isProven(newer));
        if (how == Witness.AND_RESTARTS) {
            seconds(1);
            witness.crash();
            witness.start();
        }
        seconds(1);
        eventually("the witness is proven", () -> isProven(witness));

        // From here on the witness hears only the older, and reaches it at the shared address.
        isolate(witness.port());
        link(witness, older, newer);
        put("k/", "new");
        assertThat(isProven(leader)).isTrue();
        for (int i = 0; i < 30; i++) {
            world.run(SECOND / 10);
            assertThat(witness.inspect().getLeadsList()).isEmpty();
            assertThat(older.isUp() ? older.inspect().getLeadsList() : List.of())
                    .isEmpty();
        }
    }

    /** Only the control nodes have heard the newer, and the older does not reach them. An operator's word on it is wrong. */
    @ParameterizedTest
    @ValueSource(ints = {FeatureLevel.OLDEST, FeatureLevel.SUPPORTED})
    void norWithAnOldCopyOfItsPartnerInAPair(int level) {
        featureLevel = level;
        controlNodes = 3;
        start(3, 1);
        put("k/", "old");
        Host older = leader(0);
        Host partner = followers(0).getFirst();
        followers(0).getLast().kill();
        seconds(8);
        Disk copy = partner.disk().copy();
        Host newer = twinOf(older);
        newer.crash();
        newer.replaceDisk(older.disk().copy());
        isolate(older.port());
        newer.start();
        seconds(5);
        put("k/", "acknowledged");

        isolate(newer.port());
        partner.crash();
        partner.replaceDisk(copy);
        partner.start();
        seconds(2);
        link(partner, older, newer);

        for (int i = 0; i < 30; i++) {
            if (i == 10) {
                cluster.admin(older, AdminRequest.newBuilder().setTrust(true));
            }
            world.run(SECOND / 10);
            assertThat(partner.inspect().getLeadsList()).isEmpty();
            assertThat(older.inspect().getLeadsList()).isEmpty();
        }
    }

    @Test
    void norWithAnEmptiedPartnerAndABenchedNodeThatRestarted() {
        assertThat(leadsBesideAnEmptiedPartner(true, _ -> {})).isFalse();
    }

    @Test
    void norWithAnEmptiedPartnerAndABenchedNodeThatWasCutOff() {
        assertThat(leadsBesideAnEmptiedPartner(false, _ -> {}))
                .as("the older leads without a commit")
                .isFalse();
    }

    /** No operator is asked then: the control group tells the empty disk of the newer. */
    @Test
    void norWithAnEmptiedPartnerThatHasRegistered() {
        controlNodes = 3;
        assertThat(leadsBesideAnEmptiedPartner(false, _ -> {})).isFalse();
    }

    @Test
    void norOnAWordThatAnOperatorGaveBeforeTheNewerRan() {
        assertThat(leadsBesideAnEmptiedPartner(false, older -> {
                    cluster.admin(older, AdminRequest.newBuilder().setTrust(true));
                    seconds(1);
                }))
                .isFalse();
    }

    @Test
    void norWithAPartnerThatItCatchesAsAnOldCopy() {
        assertThat(leadsBesideAPartner(Disk::copy, false, _ -> {})).isFalse();
    }

    private boolean leadsBesideAnEmptiedPartner(boolean benchedRestarts, Consumer<Host> beforehand) {
        return leadsBesideAPartner(_ -> Disk.empty(), benchedRestarts, beforehand);
    }

    /**
     * Only the partner has heard the newer, and has committed with it. Then it loses its disk.
     *
     * @param nextDisk is given that disk before the bench
     */
    private boolean leadsBesideAPartner(
            UnaryOperator<Disk> nextDisk, boolean benchedRestarts, Consumer<Host> beforehand) {
        start(3, 1);
        put("k/", "old");
        Host older = leader(0);
        Host partner = followers(0).getFirst();
        Host benched = followers(0).getLast();
        Disk next = nextDisk.apply(partner.disk());
        Runnable reconnectBenched = isolate(benched.port());
        seconds(17);
        beforehand.accept(older);
        Host newer = twinOf(older);
        cut(newer, benched);
        newer.crash();
        newer.replaceDisk(older.disk().copy());
        isolate(older.port());
        newer.start();
        seconds(5);
        put("k/", "acknowledged");

        isolate(newer.port());
        partner.crash();
        partner.replaceDisk(next);
        partner.start();
        if (benchedRestarts) {
            benched.crash();
            benched.start();
        }
        reconnectBenched.run();
        link(partner, older, newer);
        link(benched, older, newer);

        return world.runUntil(
                () -> older.isUp() && older.inspect().getLeadsList().contains(0), 10 * SECOND);
    }

    @Test
    void theOlderStopsAndTheNewerGoesOn() {
        start(3, 1);
        put("k/", "old");
        Host older = cluster.host(3);
        Host newer = twinOf(older);
        seconds(5);
        assertThat(older.isDestroyed()).isTrue();
        eventually("the newer is proven", () -> isProven(newer));
    }

    @Test
    void aClockThatWasSetBackCostsOnlyAnotherStart() {
        start(3, 1);
        put("k/", "kept");
        Host host = cluster.host(3);
        host.crash();
        host.clock().shiftWall(-3_600_000);
        host.replaceDisk(Disk.empty());
        host.start();
        awaitRest();
        assertThat(world.counts()).containsEntry("starts with too low a number", 1L);

        host.crash();
        host.start();
        awaitRest();
        assertThat(world.counts()).containsEntry("starts with too low a number", 1L);
    }

    @Test
    void lateCopiesOfADeadStartsFramesAreNoSignOfATwin() {
        start(3, 1);
        Host host = cluster.host(3);
        boolean[] echoing = {true};
        cluster.wires.tap((from, to, frame) -> {
            if (echoing[0] && from.equals(host.port())) {
                world.after(3 * SECOND, () -> cluster.wires.inject(from, to, frame));
            }
            return frame;
        });
        seconds(3);
        echoing[0] = false;
        host.crash();
        host.clock().shiftWall(-3_600_000);
        host.replaceDisk(Disk.empty());
        host.start();
        awaitRest();

        assertThat(world.counts()).containsEntry("starts with too low a number", 1L);
    }

    @Test
    void norAreItsLastFramesWhenPeersReadThemLate() {
        start(5, 8);
        Host host = cluster.host(5);
        List<Wires.Cut> asleep = Stream.of(cluster.host(2), cluster.host(3))
                .map(peer -> cluster.wires.cut(List.of(host.port()), List.of(peer.port()), true))
                .toList();
        seconds(12);
        host.crash();
        host.clock().shiftWall(-3_600_000);
        host.replaceDisk(Disk.empty());
        Hold<Start> refusals = hold(Start.class, start -> start.getNode() == 5).to(host.port());
        host.start();
        until("it is refused", refusals::hasCaught);
        refusals.release();
        for (Wires.Cut cut : asleep) {
            world.run(SECOND / 5);
            cut.repair();
            world.run(2 * SECOND);
        }

        awaitRest();
        assertThat(world.counts()).containsEntry("starts with too low a number", 1L);
    }

    @Test
    void norAreRefusalsThatAreReadLate() {
        start(3, 1);
        Host host = cluster.host(3);
        host.crash();
        host.clock().shiftWall(-3_600_000);
        host.replaceDisk(Disk.empty());
        boolean[] late = {true};
        cluster.wires.tap((from, to, frame) -> {
            if (late[0] && frame.getStart() == 0 && frame.getStartsCount() > 0 && to.equals(host.port())) {
                late[0] = false;
                world.after(SECOND, () -> cluster.wires.inject(from, to, frame));
                world.after(3 * SECOND, () -> cluster.wires.inject(from, to, frame));
            }
            return frame;
        });
        host.start();
        awaitRest();

        assertThat(world.counts()).containsEntry("starts with too low a number", 1L);
    }

    /** On an empty disk. */
    private Host twinOf(Host older) {
        twinned = true;
        return cluster.twin(older);
    }

    /** Whatever is cut, those two reach each other. */
    private void link(Host peer, Host older, Host newer) {
        cluster.wires.tap((from, to, frame) -> {
            if (from.equals(older.port()) && to.equals(peer.port())) {
                world.after(200, () -> cluster.wires.inject(from, to, frame));
            } else if (from.equals(peer.port()) && (to.equals(newer.port()) || to.equals(older.port()))) {
                world.after(200, () -> cluster.wires.inject(from, older.port(), frame));
            }
            return frame;
        });
    }

    private void cut(Host one, Host other) {
        cluster.wires.cut(List.of(one.port()), List.of(other.port()), false);
        cluster.wires.cut(List.of(other.port()), List.of(one.port()), false);
    }

    private static boolean isProven(Host host) {
        return replica(host, 0).filter(replica -> replica.getProven()).isPresent();
    }
}
