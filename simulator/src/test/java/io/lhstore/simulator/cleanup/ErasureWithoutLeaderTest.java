package io.lhstore.simulator.cleanup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.RowChange.Version;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.Range;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Host;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.NullMarked;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The last replica of a bucket erases what it knows to be deleted, and vouches for nothing else. */
@NullMarked
class ErasureWithoutLeaderTest extends Script {
    private static final String SECRET = "a value that is deleted";

    ErasureWithoutLeaderTest() {
        controlNodes = 3;
        retentionMillis = 5000;
        settings = settings.with(Setting.ERASE_MILLIS, 8000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDeletionThatItHasAppliedIsErased(boolean wasLeader) {
        start(3, 1);
        Host left = wasLeader ? leader(0) : followers(0).getFirst();
        List<Host> others =
                wasLeader ? followers(0) : List.of(leader(0), followers(0).getLast());
        put("k/", SECRET);
        delete();
        until("it has the deletion", () -> hasVersion(left, null));
        others.forEach(Host::crash);
        assertThat(hasSecret(left)).isTrue();

        seconds(90);

        assertThat(hasSecret(left)).isFalse();
        others.forEach(Host::start);
    }

    /** Its disk is the same as if the deletion had failed, and it had the last copy of a confirmed value. */
    @Test
    void oneWhoseCommitItHasMissedIsReportedAndErasedOnceThereIsALeader() {
        start(3, 1);
        Host left = followers(0).getFirst();
        List<Host> others = List.of(leader(0), followers(0).getLast());
        put("k/", SECRET);
        seconds(10);
        long before = caughtUpMillis(left);
        assertThat(before).isPositive();
        delete();
        others.forEach(Host::crash);

        seconds(90);

        assertThat(hasVersion(left, ByteString.copyFromUtf8(SECRET))).isTrue();
        assertThat(caughtUpMillis(left))
                .as("erasure counts only up to when it missed its leader, and so is late")
                .isLessThan(before + 5000);

        others.forEach(Host::start);
        until("it vouches again", () -> caughtUpMillis(left) > before + 90_000);
        seconds(8);
        assertThat(hasSecret(left)).isFalse();
    }

    private void delete() {
        await(on(someone, begin(someone).write("k/", null)::commit));
    }

    private static boolean hasSecret(Host host) {
        return hasVersion(host, ByteString.copyFromUtf8(SECRET))
                || host.disk().log().holds(SECRET)
                || host.hasSpilled(SECRET)
                || host.disk().rows().checkpoint().toStringUtf8().contains(SECRET);
    }

    private static boolean hasVersion(Host host, @Nullable ByteString value) {
        return host.disk().rows().everything(Range.ALL).stream()
                .anyMatch(row -> row instanceof Version version && Objects.equals(value, version.value()));
    }

    private static long caughtUpMillis(Host host) {
        return host.disk().rows().caughtUpMillis();
    }
}
