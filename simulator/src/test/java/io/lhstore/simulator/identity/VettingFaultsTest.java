package io.lhstore.simulator.identity;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.table.FeatureLevel;
import io.lhstore.protocol.wire.Member.Role;
import io.lhstore.protocol.wire.Response.Code;
import io.lhstore.simulator.Rescuer;
import io.lhstore.simulator.script.CopyScript;
import io.lhstore.simulator.world.Disk;
import io.lhstore.simulator.world.Host;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Several of a bucket's nodes restart, and only the control group can tell whether their disks are old copies. */
class VettingFaultsTest extends CopyScript {
    private List<Host> control;
    private List<Host> holders;
    private List<Host> pair;
    private Host lagging;

    @BeforeEach
    void giveTheControlGroupItsOwnNodes() {
        controlNodes = 3;
    }

    @ParameterizedTest(name = "the copies have the bench: {0}")
    @ValueSource(booleans = {false, true})
    void twoOldCopiesServeNeitherBeforeNorAfterItReturns(boolean benched) {
        open(3);
        lagging.kill();
        seconds(benched ? 10 : 0);
        List<Disk> copies = copiesOf(pair);
        long now = commitAndWait();
        control.forEach(Host::crash);
        List<Disk> current = restartOn(pair, copies);
        lagging.start();

        assertRefused(holders, now);
        control.forEach(Host::start);
        assertWaitsFor(pair, current, now);
    }

    /** Its followers hear no reports. */
    @ParameterizedTest(name = "a checkpoint every {0} bytes")
    @ValueSource(ints = {1, 1 << 20})
    void norIfItsLeaderIsAnother(int checkpointBytes) {
        settings = settings.with(Setting.CHECKPOINT_BYTES, checkpointBytes);
        open(3);
        lagging.crash();
        List<Disk> copies = copiesOf(pair);
        long now = commitAndWait();
        Host former = leader(Groups.CONTROL);
        pair.forEach(Host::crash);
        former.kill();
        seconds(5);
        restart(followers(Groups.CONTROL).stream().filter(Host::isUp).toList());
        restart(List.of(leader(Groups.CONTROL)));
        List<Disk> current = restartOn(pair, copies);
        lagging.start();

        assertWaitsFor(pair, current, now);
        former.start();
    }

    @Test
    void norIfTheirReportsWentThroughRelaysThatAreDown() {
        relays = 2;
        settings = settings.with(Setting.NODES_PER_RELAY, 4);
        open(3);
        seconds(5);
        lagging.crash();
        List<Disk> copies = copiesOf(pair);
        long direct = counter("reports_past_relay");
        long now = commitAndWait();
        assertThat(counter("reports_relayed")).isPositive();
        assertThat(counter("reports_past_relay")).isLessThanOrEqualTo(direct);
        pair.forEach(Host::crash);
        cluster.hosts().subList(6, 8).forEach(Host::crash);
        List<Disk> current = restartOn(pair, copies);
        lagging.start();

        assertWaitsFor(pair, current, now);
        cluster.hosts().forEach(Host::start);
    }

    /** Their tables don't say that there are marks to ask for. */
    @Test
    void norDoCopiesFromBeforeTheUpgrade() {
        featureLevel = FeatureLevel.OLDEST;
        open(3);
        List<Disk> copies = copiesOf(holders);
        for (Host host : cluster.hosts()) {
            host.terminate();
            eventually("it has stopped", () -> !host.isUp());
            host.install(FeatureLevel.SUPPORTED);
            host.start();
            seconds(5);
        }

        assertOnlyMarksTellAgainst(copies);
    }

    @Test
    void norDoDisksThatHaveAllBeenReplaced() {
        open(3);
        List<Disk> former = copiesOf(holders);
        for (Host host : holders) {
            restartEmpty(host);
            seconds(5);
            awaitRest();
        }

        assertOnlyMarksTellAgainst(former);
    }

    /** Only the control group knows of the later start. */
    @Test
    void norDoCopiesWhoseClocksAreBehind() {
        open(3);
        List<Disk> copies = copiesOf(holders);
        commitUnrecorded(KEY, "later");
        seconds(1);
        restartAndSetClocksBack();

        assertOnlyMarksTellAgainst(copies);
    }

    /** A node that knows only of the copy's low start would take that for the earlier one. Both found the same log. */
    @Test
    void aCopyThatStartsWithItsClockBehindTellsNothingAgainstTheTrueDisk() {
        open(3);
        List<Disk> copies = copiesOf(holders);
        restartAndSetClocksBack();
        commitAndWait();
        holders.forEach(Host::crash);
        leader(Groups.CONTROL).kill();
        List<Disk> current = restartOn(holders, copies);
        seconds(15);

        restartOn(holders, current);
        cluster.hosts().forEach(Host::start);
        seconds(15);

        assertThat(counter("old_copies_caught")).isZero();
        assertThat(valueOf(KEY)).isEqualTo("acknowledged");
    }

    private void restartAndSetClocksBack() {
        restart(holders);
        awaitRest();
        holders.forEach(host -> host.clock().shiftWall(-300_000));
    }

    /** A rebuilt control group has no marks. */
    @Test
    void norIfOnlyAFollowerOfTheControlGroupSurvives() {
        open(3);
        lagging.crash();
        List<Disk> copies = copiesOf(pair);
        long now = commitAndWait();
        List<Host> lost =
                List.of(leader(Groups.CONTROL), followers(Groups.CONTROL).getFirst());
        List<Integer> ids = lost.stream().map(this::id).toList();
        pair.forEach(Host::crash);
        lost.forEach(Host::destroy);
        List<Disk> current = restartOn(pair, copies);
        lagging.start();

        assertRefused(holders, now);
        assertThat(pair).allMatch(host -> host.inspect().getCondition().getCaught());
        restartOn(pair, current);
        seconds(10);
        new Rescuer(cluster).recover(ids);
        assertThat(valueOf(KEY)).isEqualTo("acknowledged");
        cluster.add(Role.CONTROL);
        cluster.add(Role.CONTROL);
    }

    @Test
    void trueDisksWaitForItAndStatusAdvisesNoTrust() {
        open(3);
        long now = commitAndWait();
        control.forEach(Host::crash);
        restart(pair);

        assertRefused(holders, now);
        assertThat(status().problems())
                .anyMatch(problem -> problem.startsWith("bucket 0: waiting for the control group"))
                .noneMatch(problem -> problem.contains("node trust"));
        control.forEach(Host::start);
        assertThat(valueOf(KEY)).isEqualTo("acknowledged");
        assertThat(counter("old_copies_caught")).isZero();
    }

    @Test
    void trueDisksServeOnceItIsRecovered() {
        open(3);
        commitAndWait();
        List<Host> lost = control.subList(0, 2);
        List<Integer> ids = lost.stream().map(this::id).toList();
        lost.forEach(Host::destroy);
        restart(holders);
        seconds(10);

        Rescuer rescuer = new Rescuer(cluster);
        rescuer.recover(ids);

        assertThat(valueOf(KEY)).isEqualTo("acknowledged");
        assertThat(cluster.layout.recovery().getGroupsList()).noneMatch(group -> Groups.isBucket(group.getGroup()));
        cluster.add(Role.CONTROL);
        cluster.add(Role.CONTROL);
    }

    /** It may have been released, and have forgotten that. */
    @Test
    void aRestartBesideABenchedNodeWaitsForTheControlGroupAndNoLonger() {
        open(3);
        bench(lagging);
        long now = commitAndWait();
        control.forEach(Host::crash);
        restart(List.of(pair.getFirst()));
        seconds(5);
        assertThat(status().problems())
                .anyMatch(problem -> problem.startsWith("bucket 0: waiting for the control group"));

        control.forEach(Host::start);

        seconds(5);
        assertThat(await(ask(cluster.leader(0).orElseThrow(), getAt(KEY, now))).getCode())
                .isEqualTo(Code.OK);
        lagging.start();
    }

    @Test
    void oneRestartAtATimeNeedsNoControlGroup() {
        open(3);
        long now = commitAndWait();
        control.forEach(Host::crash);

        for (Host host : pair) {
            restart(List.of(host));
            seconds(5);
            assertThat(await(ask(leader(0), getAt(KEY, now))).getCode()).isEqualTo(Code.OK);
        }
        cluster.hosts().forEach(Host::start);
    }

    @Test
    void marksTakeOneEntryASecondAndLeaveTheTableAlone() {
        controlNodes = 0;
        open(3);
        seconds(10);
        long entries = controlEntries();
        long version = cluster.layout.version();

        seconds(20);

        assertThat(controlEntries() - entries).isLessThanOrEqualTo(20);
        assertThat(cluster.layout.version()).isEqualTo(version);
    }

    private long controlEntries() {
        return replica(leader(Groups.CONTROL), Groups.CONTROL).orElseThrow().getLastIndex();
    }

    private void open(int nodes) {
        start(nodes, 1);
        commitUnrecorded(KEY, "old");
        seconds(1);
        control = List.copyOf(cluster.hosts().subList(0, controlNodes));
        lagging = followers(0).getFirst();
        pair = List.of(leader(0), followers(0).getLast());
        holders = List.of(pair.getFirst(), pair.getLast(), lagging);
    }

    /** Returns a snapshot that has the commit. */
    private long commitAndWait() {
        commitUnrecorded(KEY, "acknowledged");
        long now = timestamp();
        seconds(3);
        return now;
    }

    /** The control group's leader, which alone has heard the holders' frames, is down when they return. */
    private void assertOnlyMarksTellAgainst(List<Disk> old) {
        long now = commitAndWait();
        Host former = leader(Groups.CONTROL);
        holders.forEach(Host::crash);
        former.kill();
        List<Disk> current = restartOn(holders, old);

        assertWaitsFor(holders, current, now);
        former.start();
    }

    private void assertWaitsFor(List<Host> hosts, List<Disk> current, long timestamp) {
        seconds(5);
        assertRefused(holders, timestamp);
        assertThat(hosts).allMatch(host -> host.inspect().getCondition().getCaught());
        restartOn(hosts, current);
        assertThat(valueOf(KEY)).isEqualTo("acknowledged");
    }
}
