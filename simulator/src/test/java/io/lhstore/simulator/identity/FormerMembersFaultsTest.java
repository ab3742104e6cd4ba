package io.lhstore.simulator.identity;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lhstore.client.UnavailableException;
import io.lhstore.client.admin.Status;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.wire.Directive;
import io.lhstore.protocol.wire.Member.Role;
import io.lhstore.protocol.wire.RaftMessage;
import io.lhstore.protocol.wire.Response;
import io.lhstore.simulator.Rescuer;
import io.lhstore.simulator.cluster.Advice;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Disk;
import io.lhstore.simulator.world.Host;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A group's former voters must not stand in for it, when those who saw it move have an old disk or an empty one. */
class FormerMembersFaultsTest extends Script {
    /** With no control nodes, the control group and the oracle have moved too. */
    @ParameterizedTest(name = "{0} replicas, {1} control nodes, the old copy is a present member''s: {2}")
    @CsvSource({"3, 0, true", "3, 0, false", "5, 0, true", "5, 0, false", "3, 3, true", "3, 3, false", "5, 3, true"})
    void formerVotersElectNobody(int count, int control, boolean presentMember) {
        List<Host> former = startOn(count, control);
        List<Host> witnesses = former.subList(0, count / 2 + 1);
        List<Host> absent = former.subList(witnesses.size(), count);
        Host old = presentMember ? witnesses.getFirst() : witnesses.getLast();
        Disk copy = old.disk().copy();
        absent.forEach(Host::crash);
        List<Host> newcomers = moveAllBut(former);

        newcomers.forEach(Host::crash);
        forget(witnesses, old, copy);
        former.forEach(Host::start);

        assertNobodyServes(control);
        newcomers.forEach(Host::start);
        trustBesideEmptied(host -> !host.equals(old));
        assertThat(get("k/")).isEqualTo("after");
    }

    /** It is still proven and in its term, so it needs no election. */
    @Test
    void aFormerLeaderThatWasCutOffAnswersNothing() {
        List<Host> former = startOn(3, 3);
        Host deposed = leader(0);
        former.remove(deposed);
        former.add(deposed);
        Disk copy = former.getFirst().disk().copy();
        deposed.clock().setRate(0);
        Runnable reconnect = isolate(deposed.port());
        List<Host> newcomers = moveAllBut(former);
        long snapshot = timestamp();

        newcomers.forEach(Host::crash);
        forget(former.subList(0, 2), former.getFirst(), copy);
        former.get(1).start();
        seconds(2);
        // Neither may learn from the table that the bucket has moved.
        Hold<Directive> tables = hold(Directive.class, _ -> true);
        former.getFirst().start();
        reconnect.run();
        deposed.clock().setRate(100);
        CompletableFuture<Response> answer = ask(deposed, getAt("k/", snapshot));
        seconds(10);

        assertValueOrRetry(await(answer), "after");
        tables.stopCatching();
        newcomers.forEach(Host::start);
        trustBesideEmptied(newcomers::contains);
        assertThat(get("k/")).isEqualTo("after");
    }

    /** The three can't tell this from the above. */
    @Test
    void threeNodesThatRestartWithOneEmptyDiskWaitForTheTrustThatStatusAdvises() {
        List<Host> nodes = startOn(3, 0);
        nodes.forEach(Host::crash);
        nodes.getFirst().replaceDisk(Disk.empty());
        nodes.forEach(Host::start);

        assertNobodyServes(0);
        assertThat(Status.of(cluster.layout, nodes.stream().map(Host::inspect).toList())
                        .problems())
                .singleElement()
                .asString()
                .contains("node 1 came back empty", "node trust 2", "node trust 3");
        Advice.trust(cluster, cluster.running());
        assertThat(get("k/")).isEqualTo("before");
    }

    @ParameterizedTest(name = "{0} nodes, {1} control nodes")
    @CsvSource({"3, 3", "5, 0"})
    void soDoBucketsIfTheControlGroupCanDoWithoutThatDisk(int nodes, int control) {
        controlNodes = control;
        start(nodes, 4);
        put("k/", "before");
        Host emptied = leader(0);
        cluster.hosts().forEach(Host::crash);
        emptied.replaceDisk(Disk.empty());
        cluster.hosts().forEach(Host::start);
        seconds(10);

        assertThat(cluster.leader(0)).isEmpty();
        trustBesideEmptied(_ -> true);
        assertThat(get("k/")).isEqualTo("before");
    }

    @ParameterizedTest(name = "{0} control nodes")
    @ValueSource(ints = {0, 3})
    void aCopyOfARecoverysOnlyVoterServesNothing(int control) {
        Host survivor = recoverOnOne(control);
        Disk copy = survivor.disk().copy();
        List<Host> newcomers = List.of(cluster.add(Role.ANY), cluster.add(Role.ANY));
        awaitRest();
        put("k/", "after");

        newcomers.forEach(Host::crash);
        forget(List.of(survivor), survivor, copy);
        // It must not learn from the table that the bucket has grown.
        Hold<Directive> tables = hold(Directive.class, _ -> true);
        survivor.start();

        assertNobodyServes(control);
        tables.stopCatching();
        newcomers.forEach(Host::start);
        trustBesideEmptied(newcomers::contains);
        assertThat(get("k/")).isEqualTo("after");
    }

    /** The second voter has a true disk, but was away when the first added the third. */
    @Test
    void aCopyFromBetweenTwoStepsOfARepairServesNothing() {
        Host survivor = recoverOnOne(0);
        Host second = cluster.add(Role.ANY);
        awaitVoters(survivor, 2);
        Disk first = survivor.disk().copy();
        Hold<RaftMessage> growth = hold(
                        RaftMessage.class,
                        message -> message.getEntriesList().stream()
                                .anyMatch(entry -> entry.getConfiguration().getVotersCount() == 3))
                .to(second.port());
        Host third = cluster.add(Role.ANY);
        awaitVoters(survivor, 3);
        second.crash();
        growth.stopCatching();
        put("k/", "after");

        third.crash();
        forget(List.of(survivor), survivor, first);
        survivor.start();
        second.start();

        assertNobodyServes(0);
        third.start();
        trustBesideEmptied(host -> !host.equals(survivor));
        assertThat(get("k/")).isEqualTo("after");
    }

    @Test
    void aRecoverysOnlyVoterWaitsAfterARestartForTheTrustThatStatusAdvises() {
        Host survivor = recoverOnOne(0);
        survivor.crash();
        survivor.start();

        assertNobodyServes(0);
        Advice.trust(cluster, cluster.running());
        assertThat(get("k/")).isEqualTo("before");
        cluster.add(Role.ANY);
        cluster.add(Role.ANY);
    }

    @Test
    void aRecoverysOnlyVoterNeedsNoOperatorIfTheControlGroupIsWhole() {
        recoverOnOne(3);
        cluster.running().forEach(host -> {
            host.crash();
            host.start();
        });

        assertThat(get("k/")).isEqualTo("before");
        cluster.add(Role.ANY);
        cluster.add(Role.ANY);
    }

    @ParameterizedTest(name = "{0} nodes and replicas")
    @ValueSource(ints = {1, 2})
    void fewReplicasByDesignRestartUnaided(int count) {
        List<Host> nodes = startOn(count, 0);
        nodes.forEach(Host::crash);
        nodes.forEach(Host::start);

        assertThat(get("k/")).isEqualTo("before");
    }

    private Host recoverOnOne(int control) {
        List<Host> holders = startOn(3, control);
        holders.subList(1, 3).forEach(Host::destroy);
        seconds(5);
        new Rescuer(cluster).recover();
        assertThat(get("k/")).isEqualTo("before");
        seconds(2);
        return holders.getFirst();
    }

    private void awaitVoters(Host host, int voters) {
        eventually(
                "all groups have " + voters + " voters",
                () -> host.inspect().getReplicasList().stream()
                        .allMatch(replica -> replica.getConfiguration().getVotersCount() == voters));
        seconds(2);
    }

    private List<Host> startOn(int count, int control) {
        controlNodes = control;
        replicas = count;
        settings = settings.with(Setting.REPAIR_MILLIS, 3000);
        start(count, 1);
        put("k/", "before");
        seconds(2);
        return new ArrayList<>(cluster.hosts().subList(control, control + count));
    }

    /** Of these, only the first keeps its replicas. Returns the nodes that replace the others. */
    private List<Host> moveAllBut(List<Host> former) {
        List<Host> leaving = former.subList(1, former.size());
        List<Integer> ids = leaving.stream().map(this::id).toList();
        List<Host> newcomers =
                leaving.stream().map(_ -> cluster.add(Role.ANY, featureLevel)).toList();
        eventually(
                "they have joined",
                () -> newcomers.stream().allMatch(host -> cluster.member(host).isPresent()));
        leaving.forEach(this::drain);
        eventually(
                "all groups have moved",
                () -> List.of(Groups.ORACLE, Groups.CONTROL, 0).stream()
                        .allMatch(
                                group -> cluster.layout.replicas(group).stream().noneMatch(ids::contains)));
        put("k/", "after");
        seconds(2);
        return newcomers;
    }

    private static void forget(List<Host> witnesses, Host old, Disk copy) {
        witnesses.forEach(Host::crash);
        witnesses.forEach(host -> host.replaceDisk(host.equals(old) ? copy : Disk.empty()));
    }

    private void assertNobodyServes(int control) {
        assertThatThrownBy(() -> await(read(client(impatient(10_000)), "k/"))).isInstanceOf(UnavailableException.class);
        assertThat(cluster.leader(0)).isEmpty();
        if (control == 0) {
            assertThat(cluster.leader(Groups.CONTROL)).isEmpty();
            assertThat(cluster.leader(Groups.ORACLE)).isEmpty();
        }
    }
}
