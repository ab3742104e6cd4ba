package io.lhstore.simulator.control;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.settings.Setting;
import io.lhstore.core.settings.Settings;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.Impairment;
import io.lhstore.protocol.wire.Member;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node is written as its zone's letter and its machine's digit. A capital letter is a dedicated control node. */
class ZonesTest {
    private Settings settings = Settings.DEFAULTS;
    private ModelCluster cluster;

    @ParameterizedTest(name = "{1} and then {2}")
    @CsvSource({
        "3, a1 b1 c1, a2 a3, 3",
        "3, a1 a2 a3 b1 c1, '', 3",
        "3, a1 a2 a3 a4 a5, b1 c1, 3",
        "3, a1 a2 a3 b1 c1, b2, 5",
        "3, a1 b1 c1, A2 A3, 3",
        "3, a1 b1 c1, A2 A3 A4, 3",
        "3, a1 b1 c1, A2 A3 B2 B3 C2, 5",
        "5, a1 a2 a3 b1 c1, b1, 3"
    })
    void noZoneHoldsAMajorityOfAnyGroup(int replicas, String first, String added, int oracleVoters) {
        start(replicas, first);
        members(added, cluster.nodes.size()).forEach(cluster::add);
        assertSpread();
        assertThat(cluster.layout.replicas(Groups.ORACLE)).hasSize(oracleVoters);
    }

    @Test
    void aLostNodeIsNotReplacedByAThirdInOneZone() {
        start(3, "a1 a2 a3 b1 b2 c1");
        cluster.setAlive(5, false);
        cluster.run(60_000);
        assertSpread();

        cluster.setAlive(5, true);
        assertSpread();
        assertThat(cluster.layout.replicas(Groups.ORACLE)).hasSize(5);
    }

    @ParameterizedTest(name = "{0} times for {1} ms")
    @CsvSource({"3, 14000", "10, 5000", "40, 2500"})
    void aZoneThatKeepsComingBackKeepsItsReplicas(int times, long silenceMillis) {
        start(3, "a1 b1 c1 a2 b2 c2");
        flap(times, silenceMillis, 3, 6);
        assertSpreadNow();
        assertThat(cluster.layout.member(3).getImpairment()).isEqualTo(Impairment.FLAPPING);
        assertThat(cluster.layout.member(3).getLost()).isFalse();
    }

    @Test
    void aNodeThatGoesOnWithThatAloneIsRepaired() {
        start(3, "a1 b1 c1 a2 b2 c2");
        flap(3, 14_000, 3, 6);
        flap(3, 14_000, 3);
        assertThat(cluster.layout.member(3).getLost()).isTrue();
    }

    @Test
    void theLastNodeOfAZoneThatComesBackHasItsOwnGracePeriod() {
        start(3, "a1 b1 c1 a2 b2 c2");
        flap(2, 4000, 3, 6);
        cluster.setAlive(3, false);
        cluster.setAlive(6, false);
        cluster.run(40_000);
        cluster.setAlive(3, true);
        cluster.run(25_000);
        assertSpreadNow();
        assertThat(cluster.layout.member(6).getLost()).isFalse();

        cluster.run(10_000);
        assertThat(cluster.layout.member(6).getLost()).isTrue();
    }

    @Test
    void aZoneIsWaitedForThoughASingleNodeIsNot() {
        settings = settings.with(Setting.REPAIR_MILLIS, 0);
        start(3, "a1 b1 c1 a2 b2 c2");
        cluster.setAlive(3, false);
        // Their last reports are not of the same moment.
        cluster.run(1000);
        cluster.setAlive(6, false);
        cluster.run(15_000);
        assertSpreadNow();
    }

    @Test
    void aDeadNodeIsRepairedThoughItsNeighbourPauses() {
        start(3, "a1 b1 c1 a2 b2 c2");
        cluster.setAlive(6, false);
        flap(8, 1800, 3);
        assertThat(cluster.layout.member(6).getLost()).isTrue();
    }

    private void flap(int times, long silenceMillis, Integer... nodes) {
        for (int time = 0; time < times; time++) {
            List.of(nodes).forEach(node -> cluster.setAlive(node, false));
            cluster.run(silenceMillis);
            List.of(nodes).forEach(node -> cluster.setAlive(node, true));
            cluster.run(5000);
        }
    }

    private void start(int replicas, String nodes) {
        AdminRequest.Init.Builder init = ModelCluster.init(members(nodes, 0), 16, 1 << 20, 0).toBuilder();
        init.getParametersBuilder().setReplicas(replicas);
        cluster = new ModelCluster(init.build(), settings, 1);
        cluster.settle(900_000);
    }

    private static List<Member> members(String nodes, int before) {
        List<Member> members = new ArrayList<>();
        for (int at = 0; at < nodes.length(); at += 3) {
            String zone = Character.toString(Character.toLowerCase(nodes.charAt(at)));
            members.add(ModelCluster.member(before + members.size() + 1, 1, 1).toBuilder()
                    .setZone(zone)
                    .setMachine(zone + nodes.charAt(at + 1))
                    .setRole(Character.isUpperCase(nodes.charAt(at)) ? Member.Role.CONTROL : Member.Role.ANY)
                    .build());
        }
        return members;
    }

    private void assertSpread() {
        assertThat(cluster.settle(900_000)).isNotNegative();
        assertSpreadNow();
    }

    private void assertSpreadNow() {
        for (int group = Groups.ORACLE; group < cluster.layout.buckets(); group++) {
            List<Integer> voters = cluster.file.group(group).voters;
            assertThat(voters.stream()
                            .collect(groupingBy(id -> cluster.layout.member(id).getZone(), counting()))
                            .values())
                    .as("%s on %s", Groups.name(group), voters)
                    .allMatch(inOneZone -> 2 * inOneZone < voters.size());
        }
    }
}
