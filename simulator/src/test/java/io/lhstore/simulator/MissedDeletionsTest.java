package io.lhstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.io.RowChange.Version;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.Range;
import io.lhstore.simulator.world.Host;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.params.ParameterizedTest;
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
