package io.lhstore.simulator.placement;

import static io.lhstore.simulator.world.World.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.wire.Impairment;
import io.lhstore.protocol.wire.Member;
import io.lhstore.simulator.cluster.Limps;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Dice;
import io.lhstore.simulator.world.Host;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.Test;

/** A node that reports, and so is live, but whose table stands still. */
@NullMarked
class LateTableTest extends Script {
    private boolean stopped;

    @Test
    void itGetsTheTableFromAPeer() {
        start(5, 10);
        Host control = leader(Groups.CONTROL);
        Host late = followers(Groups.CONTROL).getLast();
        Runnable cure = new Limps(cluster).withholdTables(late, from -> from.equals(control.port()));
        Host joiner = cluster.add(Member.Role.RELAY);
        until("the table changes", () -> cluster.member(joiner).isPresent());
        long version = cluster.layout.version();
        seconds(2);
        long had = late.inspect().getTableVersion();
        cure.run();

        assertThat(had).isGreaterThanOrEqualTo(version);
    }

    @Test
    void aBucketMovesAgainAndAgainWithoutItAndNoRequestNeedsAThirdForward() {
        settings = settings.with(Setting.LEADERS_PER_NODE, 0);
        controlNodes = 3;
        start(10, 1);
        Host late = followers(Groups.CONTROL).getLast();
        askAgainAndAgain(late, world.newDice(), timestamp());
        Runnable cure = new Limps(cluster).withholdTables(late, _ -> true);
        for (int move = 0; move < 6; move++) {
            Host drained = leader(0);
            drain(drained);
            eventually("the drain ends", () -> drained.inspect().getReplicaCount() == 0);
            assertThat(cluster.member(late).orElseThrow().getState()).isEqualTo(Member.State.UP);
        }
        cure.run();
        stopped = true;

        assertThat(counter("forwards_refused_third")).isZero();
        assertThat(counter("forwards_withheld")).isPositive();
    }

    @Test
    void itKeepsABucketThatComesBeforeTheNewsThatItIsSlowNoMore() {
        controlNodes = 3;
        start(4, 16);
        Host late = cluster.hosts().getLast();
        seconds(15);
        Runnable clear = new Limps(cluster).slander(late);
        eventually("it is set aside", () -> late.inspect().getLeaderCount() == 0);
        seconds(3);
        Runnable cure = new Limps(cluster).withholdTables(late, _ -> true);
        long won = late.inspect().getCountersOrThrow("elections_won");
        long given = late.inspect().getCountersOrThrow("leader_transfers");
        clear.run();
        eventually("the table calls it sound", () -> isSound(late));
        Runnable clearOther = new Limps(cluster).slander(leader(0));
        eventually("it is handed a bucket", () -> late.inspect().getCountersOrThrow("elections_won") > won);
        seconds(1);
        long passedOn = late.inspect().getCountersOrThrow("leader_transfers") - given;
        cure.run();
        clearOther.run();

        assertThat(passedOn).isZero();
    }

    private boolean isSound(Host host) {
        return cluster.member(host).orElseThrow().getImpairment() == Impairment.UNIMPAIRED;
    }

    private void askAgainAndAgain(Host host, Dice dice, long timestamp) {
        if (!stopped) {
            cluster.probe.ask(host, getAt("k" + dice.nextInt(1000) + "/", timestamp), _ -> {});
            world.after(2 * MILLI, () -> askAgainAndAgain(host, dice, timestamp));
        }
    }
}
