package io.lhstore.simulator;

import static io.lhstore.simulator.world.World.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.wire.RaftMessage;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.Response.Code;
import io.lhstore.simulator.world.Host;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A restore's page against the transactions around it. The history hears of none of this. */
class LoadTest extends Script {
    @Test
    void aSnapshotSeesAPageAlwaysOrNever() {
        start(3, 1);
        long before = timestamp();
        assertThat(send(getAt("a/", before)).hasValue()).isFalse();
        Hold<RaftMessage> entries =
                hold(RaftMessage.class, message -> message.getGroup() == 0 && message.getEntriesCount() > 0);
        CompletableFuture<Response> load = ask(leader(0), load("a/", "b/"));
        world.run(50 * MILLI);
        long during = timestamp();
        CompletableFuture<Response> read = ask(leader(0), getAt("a/", during));
        world.run(50 * MILLI);
        assertThat(read).as("the page's timestamp is below this snapshot").isNotDone();
        entries.release();

        assertThat(await(load).getCode()).isEqualTo(Code.OK);
        assertThat(await(read).getValue().toStringUtf8()).isEqualTo("loaded");
        assertThat(send(getAt("a/", before)).hasValue()).isFalse();
        assertThat(send(prewrite("b/", before, "b/", "late")).getCode()).isEqualTo(Code.CONFLICT);
    }

    @Test
    void aPageWaitsForALockAndKeepsWhatItCommits() {
        start(3, 1);
        long start = timestamp();
        assertThat(send(prewrite("a/", start, "a/", "written")).getCode()).isEqualTo(Code.OK);
        assertThat(await(ask(leader(0), load("a/", "b/"))).getCode()).isEqualTo(Code.RETRY);
        assertThat(send(commit("a/", start, timestamp())).getCode()).isEqualTo(Code.OK);

        assertThat(send(load("a/", "b/")).getCode()).isEqualTo(Code.OK);
        leader(0).crash();
        assertThat(send(getAt("a/", timestamp())).getValue().toStringUtf8()).isEqualTo("written");
        assertThat(send(getAt("b/", timestamp())).getValue().toStringUtf8()).isEqualTo("loaded");
        cluster.hosts().forEach(Host::start);
    }

    @Test
    void aPrewriteThatWasAskingAboutALockDoesNotSlipUnderAPage() {
        controlNodes = 3;
        start(3, 2);
        String key = keyIn(1, 2, "secondary");
        long earlier = timestamp();
        assertThat(send(prewrite(key, earlier, keyIn(0, 2, "p"), "undone")).getCode())
                .isEqualTo(Code.OK);
        Hold<Request> question = hold(Request.class, Request::hasCheck);
        CompletableFuture<Response> write = ask(leader(1), prewrite(key, timestamp(), key, "written"));
        until("the primary is asked", question::hasCaught);
        assertThat(send(rollback(key, earlier)).getCode()).isEqualTo(Code.OK);
        world.run(200 * MILLI);

        Hold<Request> timestamps = hold(Request.class, Request::hasTimestamps);
        CompletableFuture<Response> load = ask(leader(1), load(key));
        world.run(20 * MILLI);
        question.release();
        world.run(20 * MILLI);
        timestamps.release();

        assertThat(await(load).getCode()).isEqualTo(Code.OK);
        assertThat(await(write).getCode()).isEqualTo(Code.CONFLICT);
    }

    private static Request.Builder load(String... keys) {
        Request.Load.Builder load = Request.Load.newBuilder();
        Stream.of(keys)
                .map(Recorded::encode)
                .sorted(Keys.ORDER)
                .forEach(key -> load.addEntries(
                        Response.Entry.newBuilder().setKey(key).setValue(ByteString.copyFromUtf8("loaded"))));
        return Request.newBuilder()
                .setKey(load.getEntries(0).getKey())
                .setTimestamp(1)
                .setLoad(load);
    }
}
