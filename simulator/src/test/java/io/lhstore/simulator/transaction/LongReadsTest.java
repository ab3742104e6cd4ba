package io.lhstore.simulator.transaction;

import static io.lhstore.simulator.world.World.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Timestamps;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.Response.Code;
import io.lhstore.simulator.load.Recorded;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Host;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LongReadsTest extends Script {
    @Test
    void waitingReadsOfLongKeysAreBoundedByTheirBytes() {
        settings = settings.with(Setting.BACKLOG_BYTES, 100_000);
        start(3, 1);
        String key = "k".repeat(8000) + "/";
        Host leader = leader(0);
        long start = timestamp();
        assertThat(await(ask(leader, prewrite(key, start, key, "value"))).getCode())
                .isEqualTo(Code.OK);
        long snapshot = timestamp();

        List<CompletableFuture<Response>> reads = Stream.generate(() -> ask(leader, getAt(key, snapshot)))
                .limit(40)
                .toList();
        world.run(50 * MILLI);

        assertThat(reads.stream().filter(read -> !read.isDone()))
                .as("an eighth of the room")
                .hasSize(2);
        assertThat(reads.stream().filter(CompletableFuture::isDone))
                .allMatch(read -> read.join().getCode() == Code.OVERLOADED);
        assertThat(await(ask(leader, getAt("short/", snapshot))).getCode()).isEqualTo(Code.OK);
    }

    @Test
    void soAreReadsThatWaitForNoLock() {
        settings = settings.with(Setting.BACKLOG_BYTES, 100_000);
        start(3, 1);
        Host leader = leader(0);
        long beyondAnyLease = timestamp() + Timestamps.ofMillis(60_000);
        Runnable repair = isolate(leader.port());

        List<CompletableFuture<Response>> reads = Stream.generate(() ->
                        ask(leader, getAt("k".repeat(8000) + "/", beyondAnyLease)))
                .limit(40)
                .toList();
        var ofShortKey = ask(leader, getAt("short/", beyondAnyLease));
        world.run(50 * MILLI);
        repair.run();

        assertThat(ofShortKey).as("is let in").isNotDone();
        assertThat(reads.stream().filter(read -> !read.isDone())).hasSizeBetween(12, 14);
        assertThat(reads.stream().filter(CompletableFuture::isDone))
                .allMatch(read -> read.join().getCode() == Code.OVERLOADED);
    }

    @Test
    void soAreWaitingCommits() {
        settings = settings.with(Setting.BACKLOG_BYTES, 100_000);
        start(3, 1);
        Host leader = leader(0);
        long start = timestamp();
        long commit = timestamp();
        Runnable repair = isolate(leader.port());

        List<CompletableFuture<Response>> commits = IntStream.range(0, 40)
                .mapToObj(i -> ask(leader, commit("k".repeat(8000) + i + "/", start, commit)))
                .toList();
        world.run(50 * MILLI);
        repair.run();

        assertThat(commits.stream().filter(answer -> !answer.isDone())).hasSizeBetween(25, 28);
    }

    @Test
    void shortPrewritesPassLongOnesWithinAShare() {
        settings = settings.with(Setting.BACKLOG_BYTES, 100_000);
        start(3, 1);
        Host forwarder = followers(0).getFirst();
        long start = timestamp();
        Hold<Request> slow =
                hold(Request.class, request -> request.getKey().size() > 8000).from(forwarder.port());
        List<CompletableFuture<Response>> large = IntStream.range(0, 20)
                .mapToObj(i -> ask(forwarder, prewrite("k".repeat(8000) + i + "/", start, "p/", "value")))
                .toList();
        assertThat(await(large.getLast()).getCode()).isEqualTo(Code.OVERLOADED);

        List<Code> codes = IntStream.range(0, 6)
                .mapToObj(i -> await(ask(forwarder, prewrite(i + "/", start, "p/", "v".repeat(1000)))))
                .map(Response::getCode)
                .toList();
        slow.release();

        assertThat(codes).containsExactly(Code.OK, Code.OK, Code.OK, Code.OK, Code.OK, Code.OVERLOADED);
    }

    @Test
    void aPageEndsWhenItsGapsFillIt() {
        settings = settings.with(Setting.BATCH_BYTES, 20_000).with(Setting.LOCK_EXPIRY_MILLIS, 30_000);
        start(3, 1);
        List<String> written =
                IntStream.range(0, 20).mapToObj(i -> "w" + i + "/").toList();
        written.forEach(key -> put(key, "value"));
        List<String> locked =
                IntStream.range(0, 20).mapToObj(i -> "k".repeat(8000) + i + "/").toList();
        long start = timestamp();
        locked.forEach(key -> send(prewrite(key, start, locked.getFirst(), "value")));
        seconds(11);

        List<ByteString> entries = new ArrayList<>();
        List<ByteString> gaps = new ArrayList<>();
        Request.Builder scan = Request.newBuilder().setKey(Keys.startOf(0)).setTimestamp(timestamp());
        scan.getScanBuilder().getFilterBuilder().setSkipUndecided(true);
        while (!scan.getKey().isEmpty()) {
            Response page = send(scan);
            assertThat(page.getSerializedSize()).isLessThan(40_000);
            page.getEntriesList().forEach(entry -> entries.add(entry.getKey()));
            page.getGapsList().forEach(gap -> gaps.add(gap.getKey()));
            scan.setKey(page.getResume());
        }

        assertThat(entries).isEqualTo(inOrder(written));
        assertThat(gaps).isEqualTo(inOrder(locked));
    }

    @ParameterizedTest
    @ValueSource(ints = {800, 5000})
    void aSkippingScanWithAShortTimeoutLeavesOutOnlyTheLockedKey(int timeoutMillis) {
        settings = settings.with(Setting.LOCK_EXPIRY_MILLIS, 30_000);
        start(3, 1);
        put("free/", "value");
        send(prewrite("locked/", timestamp(), "locked/", "value"));
        Request.Builder scan = Request.newBuilder().setKey(Keys.startOf(0)).setTimestamp(timestamp());
        scan.getScanBuilder().getFilterBuilder().setSkipUndecided(true).setUndecidedMillis(timeoutMillis / 2);

        Response page = await(on(someone, () -> someone.engine.call(null, scan.build(), timeoutMillis)));

        assertThat(page.getEntriesList()).map(Response.Entry::getKey).containsExactly(Recorded.encode("free/"));
        assertThat(page.getGapsList()).map(gap -> gap.getKey()).containsExactly(Recorded.encode("locked/"));
    }

    private static List<ByteString> inOrder(List<String> keys) {
        return keys.stream().map(Recorded::encode).sorted(Keys.ORDER).toList();
    }
}
