package io.lhstore.simulator.recovery;

import static io.lhstore.simulator.world.World.MILLI;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.lhstore.client.CommitUnknownException;
import io.lhstore.client.SnapshotTooOldException;
import io.lhstore.client.UnavailableException;
import io.lhstore.core.io.Workers.Lane;
import io.lhstore.core.settings.Setting;
import io.lhstore.core.testing.KnownIssue;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.table.Lineages;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.Lineage;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.Response.Code;
import io.lhstore.simulator.Rescuer;
import io.lhstore.simulator.cluster.Client;
import io.lhstore.simulator.load.Recorded;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Host;
import io.lhstore.simulator.world.Wires;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Generations by themselves, with no group rebuilt. {@link RecoveryFaultsTest} has them within recoveries. */
class GenerationFaultsTest extends Script {
    private boolean leftInPieces;

    @Override
    @AfterEach
    public void everyPromiseHolds() {
        if (!leftInPieces) {
            awaitRest();
        }
        assertThat(history.finish()).isEmpty();
    }

    @ParameterizedTest(name = "by a checkpoint: {0}")
    @ValueSource(booleans = {false, true})
    void aGenerationSpreadsAndOutlastsRestarts(boolean checkpointed) {
        settings = checkpointed ? settings.with(Setting.CHECKPOINT_BYTES, 20_000) : settings;
        start(5, 4);
        put("k/", "old");
        Lineage lineage = begin(cluster.host(1), 77, List.of());
        seconds(1);
        assertThat(cluster.hosts()).allMatch(host -> lineageOf(host).equals(lineage));
        assertThat(get("k/")).isEqualTo("old");
        growTo(checkpointed ? 6 : 4);

        cluster.hosts().forEach(Host::crash);
        cluster.hosts().forEach(Host::start);
        assertThat(cluster.hosts()).allMatch(host -> lineageOf(host).equals(lineage));
    }

    @Test
    void itIsConfirmedOnlyOnceItIsOnTheDisk() {
        start(3, 1);
        Host host = cluster.host(2);
        Runnable reconnect = isolate(host.port());
        Lineage lineage = begin(host, 77, List.of());
        host.crash();
        host.start();
        assertThat(lineageOf(host)).isEqualTo(lineage);
        reconnect.run();
    }

    @Test
    void soANodeWhoseLogHangsDoesNotConfirmIt() {
        start(3, 1);
        Host host = cluster.host(2);
        Runnable reconnect = isolate(host.port());
        host.hang(List.of(Lane.LOG));
        Lineage lineage = Lineages.extend(lineageOf(host), 77, List.of(), 3);
        assertThat(await(ask(host, adopt(lineage))).getCode()).isEqualTo(Code.RETRY);
        host.crash();
        host.start();
        reconnect.run();
    }

    @Test
    void anEmptyFolderJoinsTheNewestGenerationEvenUnderAGivenUpId() {
        start(3, 1);
        put("k/", "kept");
        cluster.host(3).crash();
        // No table records this generation, so it has to reach as far as the node that is added.
        Lineage lineage = adopt(cluster.host(1), Lineages.extend(lineageOf(cluster.host(1)), 77, List.of(3), 4));
        restartEmpty(cluster.host(3));
        Host added = cluster.add(Member.Role.ANY);
        awaitRest();
        assertThat(List.of(cluster.host(3), added))
                .allMatch(host -> lineageOf(host).equals(lineage));
    }

    @Test
    void givenUpNodesThatNeedNobodyStopSoonAfterTheNetworkHeals() {
        controlNodes = 3;
        start(6, 1);
        List<Host> givenUp = selfSufficient();
        // The survivors are alive but have nothing to say, so the contact is up to the others.
        Runnable heal = part(givenUp);
        begin(rest(givenUp).getFirst(), 77, givenUp);
        seconds(10);
        assertThat(givenUp).allMatch(Host::isUp);
        cluster.wires.tap((from, to, frame) ->
                frame.getPeerList().stream().anyMatch(peer -> peer.hasReport()) && frame.getCluster() == 77
                        ? frame.toBuilder().clear().build()
                        : frame);

        heal.run();
        seconds(2);
        assertThat(givenUp).noneMatch(Host::isUp);
        assertThat(rest(givenUp)).allMatch(Host::isUp);
    }

    @Test
    void soTheyDoIfEveryNodeThatTheyKnowHasGone() {
        start(3, 1);
        put("k/", "old");
        List<Host> givenUp = List.copyOf(cluster.hosts().subList(0, 2));
        Host survivor = cluster.host(3);
        List<Wires.Port> away = givenUp.stream().map(Host::port).toList();
        boolean[] healed = {false};
        cluster.wires.tap((from, to, frame) -> healed[0] || away.contains(from) == away.contains(to)
                ? frame
                : frame.toBuilder().clear().build());
        seconds(5);
        new Rescuer(cluster).recover(List.of(1, 2));
        List<Host> added =
                List.of(cluster.add(Member.Role.ANY), cluster.add(Member.Role.ANY), cluster.add(Member.Role.ANY));
        seconds(30);
        survivor.destroy();
        seconds(30);
        leftInPieces = true;

        healed[0] = true;
        seconds(3);

        assertThat(givenUp).noneMatch(Host::isUp);
        assertThat(added).allMatch(Host::isUp);
    }

    @Test
    void aGivenUpAddressIsFreeForANewCluster() {
        start(3, 1);
        Host reused = cluster.host(1);
        reused.crash();
        cluster.host(2).destroy();
        seconds(5);
        new Rescuer(cluster).recover(List.of(1, 2));
        seconds(30);
        leftInPieces = true;
        // As if its --join led elsewhere.
        cluster.wires.tap((from, _, frame) ->
                from.equals(reused.port()) ? frame.toBuilder().clear().build() : frame);

        restartEmpty(reused);
        seconds(10);

        assertThat(reused.inspect().getMember().getId()).isZero();
        assertThat(reused.inspect().getCondition().getAgainstInit()).isEmpty();
    }

    @Test
    void soTheyDoIfTheyTakeTheOnlySurvivorToBeDraining() {
        start(4, 1);
        Host survivor = cluster.host(4);
        drain(survivor);
        seconds(20);
        List<Host> givenUp = cluster.hosts().subList(0, 3);
        Runnable heal = part(givenUp);
        begin(survivor, 77, givenUp);
        seconds(10);
        // It speaks only when it is spoken to, as it would once it has removed them.
        boolean[] greeted = {false};
        cluster.wires.tap((from, to, frame) -> {
            greeted[0] |=
                    to.equals(survivor.port()) && frame.getPeerList().stream().anyMatch(peer -> peer.hasJoin());
            return from.equals(survivor.port()) && !greeted[0]
                    ? frame.toBuilder().clear().build()
                    : frame;
        });

        heal.run();
        seconds(2);
        assertThat(givenUp).noneMatch(Host::isUp);
    }

    @Test
    void aNodeThatTheOldSideAdmittedStopsToo() {
        controlNodes = 3;
        start(6, 1);
        List<Host> givenUp = selfSufficient();
        Runnable heal = part(givenUp);
        begin(rest(givenUp).getFirst(), 77, givenUp);
        Host late = cluster.add(Member.Role.ANY);
        Runnable healLate = cut(
                List.of(late),
                rest(givenUp).stream().filter(host -> !host.equals(late)).toList());
        eventually("it joins the old side", () -> late.inspect().getTableVersion() > 0);

        heal.run();
        healLate.run();
        seconds(5);
        assertThat(late.isUp()).isFalse();
    }

    @Test
    void itStopsThoughTheOldSideHasStoppedBeforeIt() {
        controlNodes = 3;
        start(6, 1);
        List<Host> givenUp = selfSufficient();
        List<Host> survivors = rest(givenUp);
        part(givenUp);
        begin(survivors.getFirst(), 77, givenUp);
        Host late = cluster.add(Member.Role.ANY);
        Runnable heal = cut(List.of(late), survivors);
        eventually("it joins the old side", () -> late.inspect().getMember().getId() > 0);
        // Its table still has the survivors up, so it does not greet them.
        givenUp.forEach(Host::crash);

        heal.run();
        seconds(5);
        assertThat(late.isUp()).isFalse();
    }

    @Test
    void anEmptyFolderTakesNoIdThatOnlyTheOldSideGaveOut() {
        Host late = admitOnTheOldSide();
        restartEmpty(late);
        seconds(5);

        assertThat(late.inspect().getMember().getId()).isZero();
    }

    @ParameterizedTest(name = "the nodes restart: {0}")
    @ValueSource(booleans = {false, true})
    void theStartOfSuchAnIdIsNotPassedOn(boolean restart) {
        admitOnTheOldSide();
        if (restart) {
            List<Host> running = cluster.running();
            running.forEach(Host::crash);
            running.forEach(Host::start);
            seconds(5);
        }
        Set<Integer> mentioned = new TreeSet<>();
        cluster.wires.tap((from, to, frame) -> {
            frame.getStartsList().forEach(start -> mentioned.add(start.getNode()));
            return frame;
        });
        restartEmpty(followers(0).getFirst());
        seconds(5);

        assertThat(mentioned).containsExactly(1, 2, 3);
    }

    /** Node 4, which is down. The others are in a generation that began without it, and have the table that lists it. */
    private Host admitOnTheOldSide() {
        start(3, 1);
        leftInPieces = true;
        Host late = cluster.add(Member.Role.ANY);
        eventually("it has joined", () -> cluster.member(late).isPresent());
        seconds(3);
        late.crash();
        adopt(cluster.host(1), Lineages.extend(lineageOf(cluster.host(1)), 77, List.of(), 3));
        seconds(2);
        return late;
    }

    @Test
    void rivalsRefuseEachOtherAndKeepAllThatTheyHave() {
        controlNodes = 3;
        start(6, 1);
        put("k/", "old");
        List<Host> one = selfSufficient();
        List<Host> other = rest(one);
        Runnable heal = part(one);
        Lineage founding = lineageOf(one.getFirst());
        begin(one.getFirst(), 77, other);
        Lineage rival = begin(other.getFirst(), 78, one);
        seconds(10);
        long version = other.getFirst().inspect().getTableVersion();

        heal.run();
        seconds(10);
        assertThat(cluster.hosts()).allMatch(Host::isUp);
        assertThat(other).allMatch(host -> host.inspect().getTableVersion() == version);
        assertThat(one.getFirst().inspect().getCondition().getWarningsList())
                .anyMatch(warning -> warning.contains("recovered apart"));
        assertThat(await(ask(one.getFirst(), adopt(rival))).getCode()).isEqualTo(Code.INVALID);
        assertThat(await(ask(one.getFirst(), adopt(founding))).getCode()).isEqualTo(Code.OK);
        assertThat(get("k/")).isEqualTo("old");
    }

    @Test
    void aClientThatHasSeenTheNewGenerationRefusesTheOldAndTellsIt() {
        controlNodes = 3;
        start(6, 1);
        Client client = client(impatient(3000));
        await(write(client, "old", "k/"));
        List<Host> givenUp = selfSufficient();
        part(givenUp);
        Host survivor = rest(givenUp).getFirst();
        begin(survivor, 77, givenUp);
        assertThat(await(read(client, "k/"))).isEqualTo("old");

        ping(client, survivor);
        assertThatThrownBy(() -> await(read(client, "k/"))).isInstanceOf(UnavailableException.class);
        assertThat(cluster.host(cluster.layout.replicas(Groups.ORACLE).getFirst())
                        .isUp())
                .isFalse();
    }

    @KnownIssue("the generations of new clients")
    void aNewClientThatReachesBothSidesTakesTheNewer() {
        controlNodes = 3;
        start(6, 1);
        List<Host> givenUp = selfSufficient();
        part(givenUp);
        begin(rest(givenUp).getFirst(), 77, givenUp);
        seconds(10);

        List<Long> generations = IntStream.range(0, 10)
                .mapToObj(_ -> client(impatient(3000)))
                .map(client -> await(on(client, () -> client.engine.timestamp().handle((_, _) -> client.known.id()))))
                .toList();

        assertThat(generations).as("the generations of new clients").containsOnly(77L);
    }

    @Test
    void whatBeganInAnEarlierGenerationGoesNoFurther() {
        start(3, 1);
        put("k/", "old");
        Recorded snapshot = begin(someone);
        Recorded writer = begin(someone);
        begin(cluster.host(1), 77, List.of());
        seconds(3);

        assertThatThrownBy(() -> await(on(someone, () -> snapshot.get(List.of("k/")))))
                .isInstanceOf(SnapshotTooOldException.class);
        writer.write("k/", "new");
        assertThatThrownBy(() -> await(on(someone, writer::commit))).isInstanceOf(SnapshotTooOldException.class);
        assertThat(get("k/")).isEqualTo("old");
    }

    @ParameterizedTest(name = "the oracle is kept: {0}")
    @ValueSource(booleans = {true, false})
    void aCommitInFlightOnASoundBucketLearnsItsOutcome(boolean keepsOracle) {
        start(3, 1);
        Recorded writer = begin(someone);
        writer.write("k/", "new");
        Hold<Request> decision = hold(Request.class, Request::hasCommit);
        CompletableFuture<Long> commit = on(someone, writer::commit);
        until("the decision is on its way", decision::hasCaught);
        Lineage.Builder next = Lineages.extend(lineageOf(cluster.host(1)), 77, List.of(), 3).toBuilder();
        next.getGenerationsBuilder(0).setKeepsOracle(keepsOracle);
        adopt(cluster.host(1), next.build());
        ping(someone, cluster.host(1));
        decision.release();
        until("the commit ends", commit::isDone);

        assertThat(catchThrowable(() -> await(commit)) instanceof CommitUnknownException)
                .as("whether the outcome is unknown")
                .isFalse();
    }

    @Test
    void workersRunThroughNewGenerations() {
        start(5, 4);
        for (int generation = 0; generation < 20; generation++) {
            List<CompletableFuture<Long>> writes = new ArrayList<>();
            for (int i = 0; i < 4; i++) {
                writes.add(write(someone, "v" + generation + "-" + i, "a" + i + "/", "bb" + i + "/"));
            }
            world.run(generation * MILLI / 5);
            begin(cluster.host(1 + generation % 5), 100 + generation, List.of());
            until("all end", () -> writes.stream().allMatch(CompletableFuture::isDone));
            seconds(1);
            assertThat(get("a0/")).isEqualTo(get("bb0/"));
        }
    }

    @Test
    void aMalformedLineageIsRefused() {
        start(3, 1);
        Lineage founding = lineageOf(cluster.host(1));
        Lineage.Builder orphan = Lineages.extend(founding, 77, List.of(), 3).toBuilder();
        orphan.getGenerationsBuilder(0).setParent(5);
        for (Lineage bad : List.of(
                orphan.build(),
                Lineages.extend(founding, 0, List.of(), 3),
                Lineages.extend(founding, 77, List.of(), 0),
                Lineages.extend(Lineages.founding(5), 77, List.of(1), 3))) {
            assertThat(await(ask(cluster.host(1), adopt(bad))).getCode()).isEqualTo(Code.INVALID);
        }
        assertThat(lineageOf(cluster.host(1))).isEqualTo(founding);
    }

    /** The control nodes and those of the only bucket. */
    private List<Host> selfSufficient() {
        List<Host> side = new ArrayList<>(cluster.hosts().subList(0, controlNodes));
        cluster.layout.replicas(0).forEach(id -> side.add(cluster.host(id)));
        return side;
    }

    private List<Host> rest(List<Host> side) {
        return cluster.hosts().stream().filter(host -> !side.contains(host)).toList();
    }

    /** Clients still reach both sides. Returns the repair. */
    private Runnable part(List<Host> side) {
        leftInPieces = true;
        return cut(side, rest(side));
    }

    private Runnable cut(List<Host> one, List<Host> other) {
        List<Wires.Port> these = one.stream().map(Host::port).toList();
        List<Wires.Port> those = other.stream().map(Host::port).toList();
        List<Wires.Cut> cuts = List.of(cluster.wires.cut(these, those, false), cluster.wires.cut(those, these, false));
        return () -> cuts.forEach(Wires.Cut::repair);
    }

    private Lineage begin(Host host, long id, List<Host> givenUp) {
        Lineage lineage = Lineages.extend(
                lineageOf(host),
                id,
                givenUp.stream().map(this::id).toList(),
                cluster.layout.members().size());
        return adopt(host, lineage);
    }

    private Lineage adopt(Host host, Lineage lineage) {
        Response answer;
        do {
            answer = await(ask(host, adopt(lineage)));
        } while (answer.getCode() == Code.RETRY);
        assertThat(answer.getCode()).isEqualTo(Code.OK);
        return lineage;
    }

    private void ping(Client client, Host host) {
        await(on(client, () -> client.engine.call(host.self().getAddress(), Request.getDefaultInstance(), 1000)));
    }

    private static Request.Builder adopt(Lineage lineage) {
        return Request.newBuilder().setAdmin(AdminRequest.newBuilder().setAdopt(lineage));
    }

    private static Lineage lineageOf(Host host) {
        return host.inspect().getLineage();
    }
}
