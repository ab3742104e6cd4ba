package io.lhstore.simulator.time;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.protocol.Groups;
import io.lhstore.protocol.Timestamps;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.HoldOrder;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.simulator.Rescuer;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Host;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No number that is accepted, and no single wrong clock, ends history or uses up the timestamps. */
class NumbersAndClocksTest extends Script {
    @ParameterizedTest
    @ValueSource(longs = {999_999L * 86_400_000, 200_000L * 86_400_000, Long.MAX_VALUE})
    void aHugeRetentionKeepsEverything(long millis) {
        retentionMillis = millis;
        start(3, 1);
        put("a/", "old");
        long then = timestamp();
        put("a/", "new");

        seconds(150);

        assertThat(send(getAt("a/", then)).getValue().toStringUtf8()).isEqualTo("old");
        assertThat(get("a/")).isEqualTo("new");
    }

    @Test
    void theOracleRefusesToJumpToTheEndOfTheTimestamps() {
        start(3, 1);
        Request.Builder advance =
                Request.newBuilder().setAdmin(AdminRequest.newBuilder().setAdvanceOracle((1L << 62) - 10));

        assertThat(await(ask(leader(Groups.ORACLE), advance)).getCode()).isEqualTo(Response.Code.INVALID);
        seconds(1);
        put("a/", "value");
    }

    @Test
    void aFastClockDoesNotShortenAHold() {
        retentionMillis = 1000;
        start(3, 1);
        Host control = leader(Groups.CONTROL);
        control.clock().setRate(200);
        hold(timestamp(), 40_000);

        seconds(37);
        assertThat(leader(Groups.CONTROL)).isEqualTo(control);
        assertThat(cluster.layout.holds()).hasSize(1);
        seconds(8);
        assertThat(cluster.layout.holds()).isEmpty();
        control.clock().setRate(100);
    }

    @Test
    void aRebuiltOracleBelievesNoClockOrHoldThatWouldUseUpTheTimestamps() {
        start(3, 1);
        put("a/", "value");
        hold(Timestamps.ofMillis(Duration.ofDays(365L * 139).toMillis()), 600_000);
        List<Host> lost = followers(Groups.ORACLE);
        List<Integer> ids = lost.stream().map(this::id).toList();
        leader(Groups.ORACLE).clock().shiftWall(Duration.ofDays(365 * 200).toMillis());
        long before = timestamp();
        seconds(1);
        lost.forEach(Host::destroy);
        cluster.add(Member.Role.ANY);
        cluster.add(Member.Role.ANY);

        new Rescuer(cluster).recover(ids);

        assertThat(timestamp()).isBetween(before, before + Timestamps.ofMillis(3_600_000));
    }

    @Test
    void aFastClockOnTheOraclesLeaderDoesNotShortenTheRetentionTime() {
        retentionMillis = 60_000;
        start(3, 1);
        put("a/", "old");
        long then = timestamp();
        put("a/", "new");
        Host oracle = leader(Groups.ORACLE);
        oracle.clock().setRate(200);
        seconds(50);
        oracle.clock().setRate(100);

        assertThat(send(getAt("a/", then)).getCode())
                .as("a read within the retention time")
                .isEqualTo(Response.Code.OK);
        seconds(30);
        assertThat(send(getAt("a/", then)).getCode()).isEqualTo(Response.Code.TOO_OLD);
    }

    @Test
    void norDoesItWhileOnlyOneOtherNodeIsUp() {
        retentionMillis = 60_000;
        start(3, 1);
        put("a/", "old");
        long then = timestamp();
        put("a/", "new");
        Host oracle = leader(Groups.ORACLE);
        Host down = followers(Groups.ORACLE).getFirst();
        down.crash();
        oracle.clock().setRate(200);
        seconds(50);
        oracle.clock().setRate(100);

        assertThat(send(getAt("a/", then)).getCode()).isEqualTo(Response.Code.OK);
        down.start();
        seconds(40);
        assertThat(send(getAt("a/", then)).getCode()).isEqualTo(Response.Code.TOO_OLD);
    }

    private void hold(long timestamp, long millis) {
        HoldOrder.Builder order =
                HoldOrder.newBuilder().setName("h").setTimestamp(timestamp).setMillis(millis);
        send(Request.newBuilder().setAdmin(AdminRequest.newBuilder().setHold(order)));
    }
}
