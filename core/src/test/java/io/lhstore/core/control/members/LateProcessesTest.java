package io.lhstore.core.control.members;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.settings.Setting;
import io.lhstore.core.settings.Settings;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.Member.Role;
import io.lhstore.protocol.wire.Vitals;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.Test;

/** The verdicts on written reports. Nodes are numbered from 1, and each reports five times a second. */
@NullMarked
class LateProcessesTest {
    private static final long REPORT_MILLIS = Settings.DEFAULTS.get(Setting.REPORT_MILLIS);

    private static final class Judged {
        final Roster roster;
        final SlowNodes slowNodes;
        final Set<Integer> everAside = new TreeSet<>();
        long passMillis = 50;
        long now;

        Judged(int storing, int relays) {
            roster = new Roster(
                    IntStream.rangeClosed(1, storing + relays)
                            .mapToObj(id -> Member.newBuilder()
                                    .setId(id)
                                    .setAddress("host" + id + ":7400")
                                    .setState(Member.State.UP)
                                    .setRole(id <= storing ? Role.ANY : Role.RELAY)
                                    .build())
                            .toList(),
                    Settings.DEFAULTS);
            slowNodes = new SlowNodes(roster, Settings.DEFAULTS);
        }

        Judged hear(long millis, IntFunction<Vitals.Builder> reports) {
            for (long end = now + millis; now < end; ) {
                now += 10;
                for (NodeLoad host : now % REPORT_MILLIS == 10 ? roster.all() : List.<NodeLoad>of()) {
                    host.heardAt = now;
                    slowNodes.hear(host, reports.apply(host.id).build(), now);
                }
                if (now % passMillis == 0) {
                    slowNodes.review(now);
                    roster.all().stream().filter(NodeLoad::isSlow).forEach(host -> everAside.add(host.id));
                }
            }
            return this;
        }
    }

    private static Vitals.Builder prompt() {
        return Vitals.newBuilder().setProbesAnswered(10).setBusy(0.1f);
    }

    private static Vitals.Builder still(int millis) {
        return prompt().setStillMillis(millis).setStalledMillis(millis * 3 / 4);
    }

    private static IntFunction<Vitals.Builder> pausing(int node) {
        return id -> id == node ? still(70) : prompt();
    }

    /** It has found that node 40 ms late, ten times. */
    private static Vitals.Builder accusing(int node) {
        return prompt().addLags(
                        Vitals.Lag.newBuilder().setNode(node).setMillis(400).setSquares(16_000));
    }

    @Test
    void reportsCountThoughPassesAreAsRareAsAmongThreeThousandLoops() {
        Judged cluster = new Judged(7, 0);
        cluster.passMillis = 350;

        assertThat(cluster.hear(1100, pausing(3)).everAside).containsExactly(3);
    }

    @Test
    void twoPausesAreNotThreeThoughTheNextReportIsLate() {
        Judged cluster = new Judged(7, 0).hear(400, pausing(3));
        cluster.slowNodes.review(cluster.now + 50);
        cluster.slowNodes.review(cluster.now + 100);
        cluster.now += REPORT_MILLIS;

        assertThat(cluster.hear(1000, _ -> prompt()).everAside).isEmpty();
    }

    @Test
    void pausesThatAreNoWorseThanAllHaveJustHadAreNotChased() {
        Judged cluster = new Judged(7, 0);
        IntStream.rangeClosed(1, 7).forEach(node -> cluster.hear(400, pausing(node)));
        cluster.hear(1000, id -> id == 3 ? still(40) : prompt());

        assertThat(cluster.everAside).isEmpty();
        assertThat(cluster.hear(1000, id -> id == 3 ? still(90) : prompt()).everAside)
                .containsExactly(3);
    }

    @Test
    void idleNodesAreNoMeasureForThoseThatServe() {
        IntFunction<Vitals.Builder> reports = id -> id <= 3 ? accusing(id % 3 + 1) : Vitals.newBuilder();

        assertThat(new Judged(7, 0).hear(3000, reports).everAside).isEmpty();
    }

    @Test
    void relaysAreNoMeasureForStorage() {
        assertThat(new Judged(3, 5).hear(3000, id -> id <= 3 ? still(140) : prompt()).everAside)
                .isEmpty();
    }

    /** So it is on a crowded machine during an upgrade from 0.6.0, whose nodes report only their late ticks. */
    @Test
    void nobodyIsSetAsideWhileTheOthersTicksAreLate() {
        IntFunction<Vitals.Builder> reports =
                id -> id == 3 ? still(70) : still(70).clearStillMillis();

        assertThat(new Judged(7, 0).hear(10_000, reports).everAside).isEmpty();
    }

    @Test
    void aSmallClusterTakesLongerToDecide() {
        Judged cluster = new Judged(3, 0);

        assertThat(cluster.hear(4000, pausing(3)).everAside).isEmpty();
        assertThat(cluster.hear(3000, pausing(3)).everAside).containsExactly(3);
    }

    @Test
    void aSmallClusterKeepsANodeThatTheOthersHaveNoRoomFor() {
        Judged cluster =
                new Judged(3, 0).hear(20_000, id -> pausing(3).apply(id).setBusy(0.6f));

        assertThat(cluster.everAside).isEmpty();
    }

    /** Its collections or its quota may be the cause, and would go with its leaders. */
    @Test
    void aSmallClusterKeepsANodeThatPausesUnderMoreWork() {
        Judged cluster = new Judged(3, 0).hear(20_000, id -> id == 3 ? still(70).setBusy(0.4f) : prompt());

        assertThat(cluster.everAside).isEmpty();
    }

    @Test
    void aNodeThatKeepsPausingNeedsNoPlace() {
        Judged cluster = new Judged(7, 0).hear(1000, pausing(3));
        IntFunction<Vitals.Builder> both = id -> id == 3 || id == 5 ? still(70) : prompt();

        assertThat(cluster.hear(3000, both).everAside).containsExactly(3);
        assertThat(cluster.hear(4000, both).everAside).containsExactly(3, 5);
    }

    @Test
    void oneBadSecondInALongProbationMovesNoData() {
        Judged cluster = new Judged(7, 0);
        NodeLoad host = cluster.roster.get(3);
        for (int probation = 20; probation < 320; probation *= 2) {
            cluster.hear(1000, pausing(3)).hear(1000L * (probation + 2), _ -> prompt());
            assertThat(host.isSlow()).isFalse();
        }
        cluster.hear(1000, pausing(3)).hear(310_000, _ -> prompt());
        assertThat(host.isSlow()).isTrue();

        cluster.hear(1000, pausing(3));
        assertThat(host.staysSlow).isFalse();
        cluster.hear(301_000, pausing(3));
        assertThat(host.staysSlow).isTrue();
    }
}
