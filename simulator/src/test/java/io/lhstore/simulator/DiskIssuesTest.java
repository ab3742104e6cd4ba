package io.lhstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.RowChange;
import io.lhstore.core.settings.Setting;
import io.lhstore.core.testing.KnownIssue;
import io.lhstore.protocol.Range;
import io.lhstore.simulator.world.Host;
import java.util.List;
import org.jspecify.annotations.NullMarked;

/** Open bugs in what a node keeps on its disk. */
@NullMarked
class DiskIssuesTest extends Script {
    private static final String SECRET = "a value that is deleted";

    DiskIssuesTest() {
        controlNodes = 3;
    }

    @KnownIssue("the rows with the deleted value")
    void aBucketWithoutALeaderIsErasedToo() {
        retentionMillis = 1000;
        settings = settings.with(Setting.ERASE_MILLIS, 8000);
        start(3, 1);
        Host left = followers(0).getFirst();
        List<Host> others = List.of(leader(0), followers(0).getLast());
        put("k/", SECRET);
        seconds(1);
        await(on(someone, begin(someone).write("k/", null)::commit));
        others.forEach(Host::crash);
        seconds(60);
        List<RowChange> kept = left.disk().rows().everything(Range.ALL);
        others.forEach(Host::start);

        assertThat(kept)
                .as("the rows with the deleted value")
                .noneMatch(row -> row instanceof RowChange.Version version
                        && ByteString.copyFromUtf8(SECRET).equals(version.value()));
    }
}
