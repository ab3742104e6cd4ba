package io.lhstore.simulator.cleanup;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.io.RowChange.CommitMarker;
import io.lhstore.core.io.RowChange.Version;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.KeyKind;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.wire.RaftMessage;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Host;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a node tells erasure about the deletions that it may lack. */
@NullMarked
class MissedDeletionsTest extends Script {
    @ParameterizedTest
    @ValueSource(strings = {"crash", "pause", "cut"})
    void aNodeVouchesForTheTimeOfItsAbsenceOnlyOnceItHasTheDeletions(String fault) {
        settings = settings.with(Setting.ERASE_MILLIS, 8000);
        retentionMillis = 5000;
        start(3, 1);
        put("k/", "secret");
        Host away = followers(0).getFirst();
        until("it has caught up", () -> caughtUpMillis(away) > 0);
        long before = caughtUpMillis(away);
        Runnable bringBack = takeAway(away, fault);
        seconds(10);
        await(on(someone, begin(someone).write("k/", null)::commit));
        seconds(10);
        bringBack.run();

        until("it has caught up again", () -> caughtUpMillis(away) > before + 10_000);
        assertThat(away.disk().rows().everything(Range.ALL))
                // A page of outcomes has neither keys nor values.
                .filteredOn(row -> !(row instanceof CommitMarker page && KeyKind.of(page.key()) == KeyKind.OUTCOMES))
                .as("the key is collected already, or ends in its deletion")
                .satisfiesAnyOf(
                        rows -> assertThat(rows).isEmpty(),
                        rows -> assertThat(rows)
                                .anyMatch(row -> row instanceof Version version && version.value() == null));
    }

    @ParameterizedTest
    @ValueSource(strings = {"crash", "pause", "cut"})
    void norWhileItsLogHasAValueThatIsPastTheDeadline(String fault) {
        settings = settings.with(Setting.ERASE_MILLIS, 240_000);
        retentionMillis = 5000;
        start(3, 1);
        Host away = followers(0).getFirst();
        until("it has caught up", () -> caughtUpMillis(away) > 0);
        put("k/", "secret");
        until("it has logged the value", () -> away.disk().log().holds("secret"));
        long before = caughtUpMillis(away);
        Runnable bringBack = takeAway(away, fault);
        await(on(someone, begin(someone).write("k/", null)::commit));
        seconds(260);
        bringBack.run();

        until("it has caught up again", () -> caughtUpMillis(away) > before + 250_000);
        assertThat(away.disk().log().holds("secret")).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"crash, 0", "crash, 8", "pause, 0", "cut, 0"})
    void norWhileItKeepsSuchAValueOnDiskForAReplicaThatLags(String fault, int quietSeconds) {
        settings = settings.with(Setting.ERASE_MILLIS, 240_000)
                .with(Setting.TAIL_BYTES, 20_000)
                .with(Setting.TRUST_DISK, 1);
        retentionMillis = 5000;
        start(3, 1);
        Host lagging = followers(0).getFirst();
        Host away = followers(0).getLast();
        List<Host> pair = List.of(leader(0), away);
        until("it has caught up", () -> caughtUpMillis(away) > 0);
        Hold<RaftMessage> entries = hold(
                        RaftMessage.class, message -> message.getGroup() == 0 && message.getEntriesCount() > 0)
                .to(lagging.port());
        put("k/", "secret");
        await(on(someone, begin(someone).write("k/", null)::commit));
        if (!fault.equals("crash")) {
            overflowMemory();
            assertThat(away.hasSpilled("secret")).isTrue();
        }
        long before = caughtUpMillis(away);
        List<Runnable> returns =
                pair.stream().map(host -> takeAway(host, fault)).toList();
        seconds(260);
        returns.forEach(Runnable::run);
        seconds(quietSeconds);
        overflowMemory();

        until("it has caught up again", () -> caughtUpMillis(away) > before + 250_000);
        assertThat(pair).noneMatch(host -> host.hasSpilled("secret"));
        entries.stopCatching();
    }

    private void overflowMemory() {
        IntStream.range(0, 30).forEach(i -> put("other/", i + ".".repeat(1000)));
        seconds(1);
    }

    private Runnable takeAway(Host host, String fault) {
        return switch (fault) {
            case "pause" -> host.pause();
            case "cut" -> isolate(host.port());
            default -> {
                host.crash();
                yield host::start;
            }
        };
    }

    private static long caughtUpMillis(Host host) {
        return host.disk().rows().caughtUpMillis();
    }
}
