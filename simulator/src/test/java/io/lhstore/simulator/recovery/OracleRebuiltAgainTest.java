package io.lhstore.simulator.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.client.admin.Recovery;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.Timestamps;
import io.lhstore.protocol.wire.PeerMessage;
import io.lhstore.protocol.wire.RaftMessage;
import io.lhstore.protocol.wire.RecoveryPlan;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.simulator.Rescuer;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Disk;
import io.lhstore.simulator.world.Host;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** More faults while a recovery's plan still says to rebuild the oracle. */
class OracleRebuiltAgainTest extends Script {
    private Host host;
    private Rescuer rescuer;
    private Recovery.Plan plan;
    private Hold<RaftMessage> moves;
    private Hold<Response> timing;
    private Hold<PeerMessage> news;

    /** Ends with the oracle rebuilt once, and the table unaware of it. */
    private void rebuildOnce() {
        controlNodes = 3;
        start(3, 1);
        put("k/", "old");
        host = cluster.host(3);
        cluster.hosts().subList(0, 2).forEach(Host::destroy);
        seconds(10);
        Hold<Request> gauges = hold(Request.class, request -> request.getAdmin().hasRecoveryReport());
        rescuer = new Rescuer(cluster);
        plan = rescuer.recovery.plan(List.of(1, 2)).orElseThrow();
        rescuer.begin(plan);
        eventually(
                "control has spread",
                () -> cluster.layout.replicas(Groups.CONTROL).size() >= 3);
        seconds(2);
        host.crash();
        seconds(5);
        moves = hold(RaftMessage.class, sent -> sent.getKind() == RaftMessage.Kind.TAKE_OVER);
        timing = hold(Response.class, response -> response.getTimestamp() != 0)
                .to(leader(Groups.CONTROL).port());
        host.start();
        seconds(2);
        hideOracle();
        gauges.release();
        seconds(5);
        assertThat(cluster.layout.recovery().getStage()).isEqualTo(RecoveryPlan.Stage.TIMING);
    }

    private void hideOracle() {
        news = hold(
                PeerMessage.class,
                message -> message.getReport().getGroupsList().stream()
                        .anyMatch(group -> group.getGroup() == Groups.ORACLE));
    }

    private void restartWith(Disk disk) {
        host.crash();
        host.replaceDisk(disk);
        host.start();
    }

    private void letGo() {
        news.stopCatching();
        timing.stopCatching();
        moves.stopCatching();
    }

    private void finishAbove(long before, String name) {
        letGo();
        long after = timestamp();
        say(name, before, after);
        assertThat(after).isGreaterThan(before);
        rescuer.await(plan);
        assertThat(get("k/")).isEqualTo("old");
    }

    private void say(String name, long before, long after) {
        System.out.println("SAW " + name + " ms=" + (Timestamps.millis(after) - Timestamps.millis(before)) + " step="
                + cluster.layout.recovery().getStep() + " "
                + cluster.layout.recovery().getStage());
    }

    private long fromHost() {
        eventually(
                "it leads the oracle",
                () -> host.isUp() && host.inspect().getLeadsList().contains(Groups.ORACLE));
        Request.Builder request = Request.newBuilder();
        request.getTimestampsBuilder().setCount(1);
        long timestamp = await(ask(host, request)).getTimestamp();
        assertThat(timestamp).isPositive();
        return timestamp;
    }

    /** The table must hear from an emptied node before it goes on. */
    private long rebuildAgain() {
        host.crash();
        news.stopCatching();
        host.replaceDisk(Disk.empty());
        host.start();
        hideOracle();
        return fromHost();
    }

    @Test
    void threeMoreRebuilds() {
        rebuildOnce();
        long before = fromHost();
        for (int i = 0; i < 3; i++) {
            long after = rebuildAgain();
            say("again" + i, before, after);
            assertThat(after).isGreaterThan(before);
            seconds(3);
            before = fromHost();
        }
        finishAbove(before, "third");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void theControlLeaderRestarts(int step) {
        rebuildOnce();
        long before = fromHost();
        Host control = leader(Groups.CONTROL);
        Hold<Request> reports = hold(
                Request.class,
                request -> request.getAdmin().hasRecoveryReport()
                        && request.getAdmin().getRecoveryReport().getStep() == step);
        restartWith(Disk.empty());
        until("that step is reported", reports::hasCaught);
        if (step == 1) {
            // The emptied host must be a full voter again, or the control group waits by the restart rule.
            seconds(8);
        }
        control.crash();
        control.start();
        reports.release();
        finishAbove(before, "leader" + step);
    }

    @Test
    void theTableIsConfirmedLate() {
        rebuildOnce();
        long before = fromHost();
        Hold<Request> asks = hold(
                        Request.class, request -> request.getFetchTable().getConfirmed())
                .from(host.port());
        restartWith(Disk.empty());
        seconds(10);
        asks.release();
        finishAbove(before, "unconfirmed");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCopyThatHasTheRebuiltOracleComesBack(boolean rebuiltBetween) {
        rebuildOnce();
        fromHost();
        host.crash();
        Disk copy = host.disk().copy();
        host.start();
        if (rebuiltBetween) {
            rebuildAgain();
        }
        for (int i = 0; i < 8; i++) {
            seconds(1);
            fromHost();
        }
        long before = fromHost();
        restartWith(copy);
        letGo();
        seconds(10);
        plan = rescuer.recovery.plan(rescuer.recovery.suspects()).orElseThrow();
        rescuer.begin(plan);
        finishAbove(before, "copy" + rebuiltBetween);
    }

    @ParameterizedTest
    @ValueSource(strings = {"0 unread", "1 unread", "2 unread", "2 read"})
    void theHostIsLostAndTheCommandRunsAgain(String how) {
        rebuildOnce();
        for (int i = 0; i < how.charAt(0) - '0'; i++) {
            rebuildAgain();
        }
        long before = fromHost();
        if (how.endsWith(" read")) {
            assertValueOrRetry(await(ask(leader(0), getAt("k/", before))), "old");
        }
        host.destroy();
        letGo();
        plan = rescuer.recovery.plan(List.of(1, 2, 3)).orElseThrow();
        rescuer.begin(plan);
        finishAbove(before, "rerun " + how);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void aSnapshotOfTheLostOracleIsUsedLater(int again) {
        rebuildOnce();
        for (int i = 0; i < again; i++) {
            rebuildAgain();
        }
        long before = fromHost();
        var reader = client();
        var txn = begin(reader);
        System.out.println("SAW held ms="
                + (Timestamps.millis((Long) (Object) await(on(reader, txn::start))) - Timestamps.millis(before)));
        host.destroy();
        letGo();
        plan = rescuer.recovery.plan(List.of(1, 2, 3)).orElseThrow();
        rescuer.begin(plan);
        rescuer.await(plan);
        say("held" + again, before, timestamp());
        try {
            System.out.println("SAW first " + await(on(reader, () -> txn.get(List.of("k/")))));
        } catch (RuntimeException e) {
            System.out.println("SAW refused " + e);
        }
        put("k/", "new");
        say("after put", before, timestamp());
        reader.submit(txn::close);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void anEmptiedHostThatIsListedAsLostRestarts(int loops) {
        loopsEach = loops;
        controlNodes = 3;
        start(3, 1);
        put("k/", "old");
        long before = timestamp();
        List<Host> voters = cluster.layout.replicas(Groups.ORACLE).stream()
                .map(cluster::host)
                .toList();
        host = voters.get(2);
        voters.subList(0, 2).forEach(voter -> voter.loops().forEach(Host::destroy));
        host.loops().forEach(Host::crash);
        host.loops().forEach(loop -> loop.replaceDisk(Disk.empty()));
        host.loops().stream().filter(loop -> !loop.isUp()).forEach(Host::start);
        seconds(10);
        rescuer = new Rescuer(cluster);
        plan = rescuer.recovery.plan(rescuer.recovery.suspects()).orElseThrow();
        Hold<Request> gauges = hold(Request.class, request -> request.getAdmin().hasRecoveryReport());
        rescuer.begin(plan);
        seconds(5);
        System.out.println("SAW listed " + cluster.layout.recovery().getLostList() + " hosts "
                + cluster.layout.recovery().getGroupsList().stream()
                        .map(g -> g.getGroup() + "@" + g.getHost())
                        .toList());
        host.loops().forEach(Host::crash);
        gauges.release();
        seconds(5);
        host.loops().stream().filter(loop -> !loop.isUp()).forEach(Host::start);
        rescuer.await(plan);
        say("listed" + loops, before, timestamp());
        assertThat(timestamp()).isGreaterThan(before);
        assertThat(get("k/")).isEqualTo("old");
    }
}
