package io.lhstore.simulator.identity;

import static io.lhstore.simulator.world.World.MILLI;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lhstore.client.UnavailableException;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.table.FeatureLevel;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.Member.Role;
import io.lhstore.protocol.wire.RaftMessage;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.simulator.Rescuer;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Disk;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.Wires;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An old copy of a disk is caught by any node that has heard something later from it, and no other disk is. */
class OldCopiesTest extends Script {
    private static final String KEY = "k/";

    /** The one that lags has restarted too, so it knows only what its log or its checkpoint says. */
    @ParameterizedTest(name = "a checkpoint every {0} bytes")
    @ValueSource(ints = {1, 1 << 20})
    void twoOldCopiesOfThreeWaitForTheTrueDisks(int checkpointBytes) {
        settings = settings.with(Setting.CHECKPOINT_BYTES, checkpointBytes);
        List<Disk> current = replaceDisks(commitAfterCopies());
        cluster.hosts().forEach(Host::start);

        assertNoAnswer();
        assertThat(counter("old_copies_caught")).isEqualTo(2);
        assertThat(cluster.host(1).inspect().getCondition().getWarningsList())
                .anyMatch(text -> text.contains("old copy"));
        replaceDisks(current);
        cluster.hosts().forEach(Host::start);
        assertThat(get(KEY)).isEqualTo("acknowledged");
    }

    @Test
    void aCopyFromBeforeTheUpgradeIsCaughtAndTheUpgradeAccusesNobody() {
        featureLevel = FeatureLevel.OLDEST;
        start(3, 1);
        put(KEY, "value");
        Host old = cluster.host(1);
        Disk copy = old.disk().copy();
        cluster.hosts().forEach(this::upgrade);
        cluster.hosts().forEach(Host::crash);
        cluster.hosts().forEach(Host::start);
        seconds(5);
        assertThat(counter("old_copies_caught")).isZero();

        old.crash();
        old.replaceDisk(copy);
        old.start();
        seconds(5);

        assertThat(counter("old_copies_caught")).isOne();
    }

    /** Its log is longer than the true disk's last start found it, and it has no history that names that start. */
    @ParameterizedTest(name = "copied while running: {0}, a checkpoint every {1} bytes")
    @CsvSource({"true, 1048576", "false, 1048576", "false, 1"})
    void aCopyFromTheTimeOfTheUpgradeIsCaughtAndCatchesUp(boolean running, int checkpointBytes) {
        settings = settings.with(Setting.CHECKPOINT_BYTES, checkpointBytes);
        featureLevel = FeatureLevel.OLDEST;
        start(3, 1);
        put(KEY, "old");
        Host old = cluster.host(1);
        Disk before = old.disk().copy();
        holders().forEach(this::upgrade);
        Disk copy = running ? old.disk().copy() : before;
        upgrade(cluster.host(3));
        put(KEY, "acknowledged");
        seconds(5);

        old.crash();
        old.replaceDisk(copy);
        if (!running) {
            Runnable reconnect = isolate(old.port());
            old.start();
            seconds(5);
            old.crash();
            reconnect.run();
        }
        old.start();
        seconds(5);

        assertThat(counter("old_copies_caught")).isOne();
        awaitRest();
        assertThat(get(KEY)).isEqualTo("acknowledged");
    }

    @ParameterizedTest(name = "restarted before that: {0}")
    @ValueSource(booleans = {false, true})
    void formerDisksAreCaughtOnceTheirReplacementsWereFilled(boolean restarted) {
        start(3, 1);
        put(KEY, "old");
        List<Disk> former = holders().stream().map(Host::disk).toList();
        for (Host host : holders()) {
            restartEmpty(host);
            if (restarted) {
                Hold<RaftMessage> filling = hold(RaftMessage.class, _ -> true).to(host.port());
                seconds(2);
                host.crash();
                filling.stopCatching();
                host.start();
            }
            seconds(10);
            awaitRest();
        }

        assertTheyWaitForTheTrueDisks(former);
    }

    /** No folder's id is logged before the upgrade ends. */
    @ParameterizedTest(name = "the former disks: {0}, a checkpoint every {1} bytes")
    @CsvSource({"true, 1048576", "true, 1", "false, 1048576", "false, 1"})
    void twoDisksAreReplacedDuringTheUpgrade(boolean formerReturn, int checkpointBytes) {
        settings = settings.with(Setting.CHECKPOINT_BYTES, checkpointBytes);
        featureLevel = FeatureLevel.OLDEST;
        start(3, 1);
        put(KEY, "old");
        holders().forEach(this::upgrade);
        List<Disk> former = holders().stream().map(Host::disk).toList();
        for (Host host : holders()) {
            restartEmpty(host);
            seconds(20);
        }
        List<Disk> copies = holders().stream().map(host -> host.disk().copy()).toList();
        upgrade(cluster.host(3));

        assertTheyWaitForTheTrueDisks(formerReturn ? former : copies);
    }

    @Test
    void formerDisksAreCaughtIfTheirReplacementsWereFilledInPart() {
        start(3, 2);
        List<Disk> former = holders().stream().map(Host::disk).toList();
        Hold<RaftMessage> other = hold(RaftMessage.class, sent -> sent.getGroup() == 1);
        for (Host host : holders()) {
            restartEmpty(host);
            seconds(20);
        }
        assertThat(holders()).allMatch(host -> replica(host, 0).orElseThrow().getProven());

        replaceDisks(former);
        other.stopCatching();
        cluster.hosts().forEach(Host::start);
        seconds(5);

        assertThat(counter("old_copies_caught"))
                .as("the former disks that are caught")
                .isEqualTo(2);
        new Rescuer(cluster).recover();
    }

    @Test
    void trueDisksReturnAfterEmptyOnesThatWereNotFilled() {
        commitAfterCopies();
        List<Disk> current = replaceDisks(List.of(Disk.empty(), Disk.empty()));
        cluster.hosts().forEach(Host::start);
        seconds(10);
        cluster.hosts().forEach(this::trust);
        assertNoAnswer();

        replaceDisks(current);
        cluster.hosts().forEach(Host::start);

        assertThat(get(KEY)).isEqualTo("acknowledged");
        assertThat(counter("old_copies_caught")).isZero();
    }

    @Test
    void runningUnheardAndRestartingDoesNotMakeThemLookCurrent() {
        List<Disk> current = replaceDisks(commitAfterCopies());
        for (int start = 0; start < 3; start++) {
            holders().forEach(Host::crash);
            holders().forEach(Host::start);
            seconds(60);
        }
        cluster.host(3).start();

        assertNoAnswer();
        replaceDisks(current);
        cluster.hosts().forEach(Host::start);
        assertThat(get(KEY)).isEqualTo("acknowledged");
    }

    /** Such a start has a lower number than the one that was heard, and makes the log longer than that one found it. */
    @ParameterizedTest(name = "within reach of the witness: {0}")
    @ValueSource(booleans = {false, true})
    void norDoesAStartWithAClockThatIsBehind(boolean isRefused) {
        start(3, 1);
        put(KEY, "old");
        holders().forEach(Host::crash);
        List<Disk> copies = holders().stream().map(host -> host.disk().copy()).toList();
        holders().forEach(Host::start);
        seconds(10);
        cluster.host(3).crash();
        put(KEY, "acknowledged");
        List<Disk> current = replaceDisks(copies);
        if (isRefused) {
            cluster.host(3).start();
        }
        holders().forEach(host -> host.clock().shiftWall(-300_000));
        holders().forEach(Host::start);
        seconds(3);
        cluster.hosts().forEach(Host::crash);
        holders().forEach(host -> host.clock().correctWall());
        cluster.hosts().forEach(Host::start);

        assertNoAnswer();
        assertThat(counter("old_copies_caught")).isEqualTo(2);
        replaceDisks(current);
        cluster.hosts().forEach(Host::start);
        assertThat(get(KEY)).isEqualTo("acknowledged");
    }

    /** Each has heard the other get much further than the true disks did. */
    @Test
    void whatOldCopiesSaidDoesNotTellAgainstATrueDisk() {
        List<Disk> current = replaceDisks(commitAfterCopies());
        holders().forEach(Host::start);
        seconds(200);
        replaceDisks(List.of(current.getFirst(), cluster.host(2).disk()));
        cluster.hosts().forEach(Host::start);
        trustBesideEmptied(_ -> true);

        assertThat(cluster.host(1).inspect().getCountersOrDefault("old_copies_caught", 0))
                .isZero();
        assertThat(get(KEY)).isEqualTo("acknowledged");
    }

    @ParameterizedTest(name = "at every start: {0}")
    @ValueSource(booleans = {false, true})
    void trustInAnOldCopyLosesNothing(boolean bySetting) {
        settings = settings.with(Setting.TRUST_DISK, bySetting ? 1 : 0);
        Disk copy = commitAfterCopies().getFirst();
        Host old = cluster.host(1);
        holders().forEach(Host::crash);
        old.replaceDisk(copy);
        old.start();
        seconds(1);
        assertThat(trust(old).getCode()).isEqualTo(Response.Code.OK);
        cluster.host(3).start();
        seconds(1);
        trust(cluster.host(3));

        assertNoAnswer();
        assertThat(trust(old).getDetail()).contains("old copy");
        cluster.host(2).start();
        trustBesideEmptied(_ -> true);
        assertThat(get(KEY)).isEqualTo("acknowledged");
    }

    @Test
    void aCopyFromWhenTheClusterHadOneNodeStopsServingAtFirstContact() {
        replicas = 1;
        start(1, 1);
        put(KEY, "old");
        Host first = cluster.host(1);
        Disk copy = first.disk().copy();
        List<Host> others = List.of(cluster.add(Role.ANY), cluster.add(Role.ANY));
        seconds(10);
        awaitRest();
        put(KEY, "acknowledged");
        seconds(2);
        cluster.hosts().forEach(Host::crash);
        Disk current = first.disk();
        first.replaceDisk(copy);
        first.start();
        seconds(5);
        others.forEach(Host::start);
        seconds(5);

        assertThat(first.inspect().getLeadsList()).doesNotContain(0);
        first.crash();
        first.replaceDisk(current);
        first.start();
        assertThat(get(KEY)).isEqualTo("acknowledged");
    }

    @Test
    void aRecoveryTakesTheDataOfAnOldCopyThatIsTheOnlyReplica() {
        controlNodes = 3;
        replicas = 1;
        start(1, 1);
        put(KEY, "copied");
        seconds(2);
        Host only = leader(0);
        Disk copy = only.disk().copy();
        seconds(3);
        only.crash();
        only.replaceDisk(copy);
        only.start();
        seconds(2);
        assertNoAnswer();

        new Rescuer(cluster).recover();

        assertThat(get(KEY)).isEqualTo("copied");
    }

    /** With an old copy of the other one of its pair, it would be a quorum. */
    @ParameterizedTest(name = "it was only cut off: {0}")
    @ValueSource(booleans = {false, true})
    void aDiskThatWasDeclaredLostReturnsAsEmptied(boolean cutOff) {
        start(3, 1);
        Host lost = cluster.host(2);
        cluster.host(3).kill();
        seconds(5);
        Runnable comeBack = cutOff ? isolate(lost.port()) : lost::start;
        if (!cutOff) {
            lost.crash();
        }
        cluster.host(3).start();
        seconds(2);
        for (int node : List.of(1, 3)) {
            cluster.admin(
                    cluster.host(node), AdminRequest.newBuilder().setTrust(true).addLost(2));
        }
        put(KEY, "acknowledged");

        comeBack.run();
        awaitRest();

        assertThat(lost.inspect().getCountersMap()).containsEntry("old_copies_caught", 1L);
        assertThat(get(KEY)).isEqualTo("acknowledged");
    }

    /** A frame from the time that the machine was rolled back from. */
    @Test
    void aRunningNodeThatLacksWhatItWasHeardToHaveCountsAsEmptied() {
        start(3, 1);
        Host rolledBack = leader(0);
        Wires.Tap future = (from, _, frame) -> from.equals(rolledBack.port()) && frame.getStart() != 0
                ? frame.toBuilder()
                        .setFolder(frame.getFolder().toBuilder().setBatch(1_000_000))
                        .build()
                : frame;
        cluster.wires.tap(future);
        seconds(1);
        cluster.wires.untap(future);
        seconds(1);

        assertThat(counter("old_copies_caught")).isOne();
    }

    @Test
    void noCrashOfASlowDiskOrOfAllLoopsMakesAFolderLookOld() {
        loopsEach = 2;
        start(3, 4);
        Runnable speedUp = cluster.host(1).slowLog(300 * MILLI);
        for (int millis = 1; millis < 5000; millis += 1 + millis / 3) {
            (millis % 2 == 0 ? cluster.hosts() : List.of(cluster.host(1))).forEach(Host::crash);
            cluster.hosts().forEach(Host::start);
            world.run(millis * MILLI);

            assertThat(counter("old_copies_caught")).isZero();
        }
        speedUp.run();
    }

    /** A node must tick before it reads a frame. If it logged a table first, its folder would have no id. */
    @Test
    void aNewDiskThatCrashesAsItJoinsIsNoOldCopy() {
        settings = settings.with(Setting.TICK_MILLIS, 50);
        loopsEach = 3;
        start(3, 1);
        Host host = cluster.host(1);
        for (int millis = 10; millis < 50; millis++) {
            seconds(5);
            restartEmpty(host);
            world.run(millis * MILLI);
            host.crash();
            host.start();
            awaitRest();

            assertThat(counter("old_copies_caught"))
                    .as("new disks taken for old copies")
                    .isZero();
        }
    }

    /** Node 3 is down, and lacks the commit. Returns the copies of the others, which it has heard since. */
    private List<Disk> commitAfterCopies() {
        start(3, 1);
        put(KEY, "old");
        List<Disk> copies = holders().stream().map(host -> host.disk().copy()).toList();
        seconds(4);
        cluster.host(3).crash();
        put(KEY, "acknowledged");
        return copies;
    }

    private void assertTheyWaitForTheTrueDisks(List<Disk> old) {
        seconds(4);
        cluster.host(3).crash();
        put(KEY, "acknowledged");
        List<Disk> current = replaceDisks(old);
        cluster.hosts().forEach(Host::start);

        assertNoAnswer();
        replaceDisks(current);
        cluster.hosts().forEach(Host::start);
        assertThat(get(KEY)).isEqualTo("acknowledged");
    }

    private void upgrade(Host host) {
        host.crash();
        host.install(FeatureLevel.SUPPORTED);
        host.start();
        seconds(10);
    }

    private List<Host> holders() {
        return cluster.hosts().subList(0, 2);
    }

    /** Leaves them stopped, and returns the disks that they had. */
    private List<Disk> replaceDisks(List<Disk> disks) {
        holders().forEach(Host::crash);
        List<Disk> before = holders().stream().map(Host::disk).toList();
        holders().forEach(host -> host.replaceDisk(disks.get(holders().indexOf(host))));
        return before;
    }

    private Response trust(Host host) {
        return await(ask(
                host, Request.newBuilder().setAdmin(AdminRequest.newBuilder().setTrust(true))));
    }

    private void assertNoAnswer() {
        assertThatThrownBy(() -> await(read(client(impatient(10_000)), KEY))).isInstanceOf(UnavailableException.class);
    }
}
