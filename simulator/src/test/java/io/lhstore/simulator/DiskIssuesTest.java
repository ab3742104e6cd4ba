package io.lhstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.RowChange;
import io.lhstore.core.settings.Setting;
import io.lhstore.core.testing.KnownIssue;
import io.lhstore.protocol.Range;
import io.lhstore.simulator.world.Host;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.NullMarked;

/** Open bugs in what a node keeps on its disk. */
@NullMarked
class DiskIssuesTest extends Script {
    private static final String SECRET = "a value that is deleted";

    DiskIssuesTest() {
        controlNodes = 3;
    }

    @KnownIssue("the bytes logged on a full disk")
    void rollbacksTakeNoMoreOfTheReserveThanDeletionsMay() {
        start(3, 1);
        Host full = followers(0).getFirst();
        cluster.hosts().forEach(host -> host.disk().log().setFull(true));
        full.disk().rows().setFreeingSpace(true);
        seconds(1);
        long before = full.inspect().getCountersOrThrow("log_bytes");

        Random random = new Random(1);
        for (int row = 0; row < 400; row++) {
            StringBuilder key = new StringBuilder();
            random.ints(3000, 'A', 'z').forEach(key::appendCodePoint);
            await(ask(leader(0), rollback(key + "/", timestamp())));
        }
        long logged = full.inspect().getCountersOrThrow("log_bytes") - before;
        cluster.hosts().forEach(host -> host.disk().log().setFull(false));
        full.disk().rows().setFreeingSpace(false);

        assertThat(logged).as("the bytes logged on a full disk").isLessThan(500_000);
    }

    @KnownIssue("the markers written on a disk without room")
    void aLostBucketMakesNoFullNodeWriteMarkers() {
        retentionMillis = 2000;
        settings = settings.with(Setting.FENCE_MILLIS, 500).with(Setting.REPAIR_MILLIS, 6000);
        start(3, 1);
        Host left = leader(0);
        List<Host> others = followers(0);
        IntStream.range(0, 20).forEach(row -> put(row + "/", "v"));
        left.disk().log().setFreeBytes(0);
        others.forEach(Host::crash);
        long before = markers(left);
        eventually("it is excused", () -> cluster.layout.excused().contains(0));
        seconds(5);
        long written = markers(left) - before;
        left.disk().log().setFull(false);
        others.forEach(Host::start);

        assertThat(written).as("the markers written on a disk without room").isNotPositive();
    }

    private static long markers(Host host) {
        return host.disk().rows().everything(Range.ALL).stream()
                .filter(RowChange.CommitMarker.class::isInstance)
                .count();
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
