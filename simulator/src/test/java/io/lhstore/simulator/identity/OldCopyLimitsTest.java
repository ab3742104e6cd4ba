package io.lhstore.simulator.identity;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.protocol.Groups;
import io.lhstore.simulator.script.CopyScript;
import io.lhstore.simulator.world.Disk;
import io.lhstore.simulator.world.Host;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What is still promised of the old copies that no node can tell, and where they end. */
class OldCopyLimitsTest extends CopyScript {
    private static final String EARLIER = "earlier/";

    @Test
    void twoCopiesThatNobodyHasHeardSinceKeepAllThatWasCommittedBeforeThem() {
        start(3, 1);
        put(EARLIER, "kept");
        Host away = followers(0).getFirst();
        List<Host> others = List.of(leader(0), followers(0).getLast());
        away.crash();
        List<Disk> copies = copiesOf(others);
        commitUnrecorded(KEY, "acknowledged");

        restartOn(others, copies);
        away.start();

        assertThat(get(EARLIER)).isEqualTo("kept");
    }

    @ParameterizedTest(name = "{0} replicas")
    @ValueSource(ints = {1, 2, 3})
    void copiesOfAllReplicasAreRefusedTwoSecondsAfterACommitThatTheyLack(int count) {
        controlNodes = 3;
        replicas = count;
        start(count, 1);
        List<Host> holders =
                cluster.layout.replicas(0).stream().map(cluster::host).toList();
        List<Disk> copies = copiesOf(holders);
        commitUnrecorded(KEY, "acknowledged");
        long now = timestamp();
        seconds(2);
        cluster.hosts().forEach(Host::crash);

        List<Disk> current = restartOn(holders, copies);
        cluster.hosts().forEach(Host::start);

        assertRefused(holders, now);
        restartOn(holders, current);
        assertThat(valueOf(KEY)).isEqualTo("acknowledged");
    }

    @Test
    void aCopyThatNobodyHasHeardSinceServesOnlyOnAnOperatorsWordAfterAWarning() {
        start(3, 1);
        put(EARLIER, "kept");
        List<Host> pair = cluster.hosts().subList(0, 2);
        cluster.host(3).crash();
        Disk copy = pair.getFirst().disk().copy();
        commitUnrecorded(KEY, "acknowledged");
        long now = timestamp();

        restartOn(pair, List.of(copy, Disk.empty()));
        cluster.host(3).start();

        assertRefused(cluster.hosts(), now);
        assertThat(status().problems())
                .anyMatch(problem -> problem.contains("could be an old copy that lacks commits"));
        trustBesideEmptied(_ -> true);
        assertThat(get(EARLIER)).isEqualTo("kept");
    }

    @Test
    void aCopyOfTheOnlyNodeKeepsAllThatWasCommittedBeforeIt() {
        replicas = 1;
        start(1, 1);
        put(EARLIER, "kept");
        List<Disk> copy = copiesOf(cluster.hosts());
        commitUnrecorded(KEY, "acknowledged");

        restartOn(cluster.hosts(), copy);

        assertThat(get(EARLIER)).isEqualTo("kept");
    }

    @Test
    void aCopyOfAControlGroupWithOneReplicaIsNoticedAtItsFirstContact() {
        replicas = 1;
        start(2, 2);
        List<Host> control = List.of(leader(Groups.CONTROL));
        Host other = cluster.hosts().stream()
                .filter(host -> !control.contains(host))
                .findFirst()
                .orElseThrow();
        List<Disk> copy = copiesOf(control);
        put(keyIn(0, 2, "k"), "acknowledged");
        put(keyIn(1, 2, "k"), "acknowledged");
        seconds(3);
        other.crash();
        List<Disk> current = restartOn(control, copy);
        seconds(3);

        other.start();
        seconds(3);

        assertThat(control.getFirst().inspect().getLeadsList()).isEmpty();
        assertThat(control.getFirst().inspect().getCondition().getCaught()).isTrue();
        restartOn(control, current);
        assertThat(get(keyIn(0, 2, "k"))).isEqualTo("acknowledged");
    }
}
