package io.lhstore.simulator.operation;

import static io.lhstore.simulator.world.World.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.client.Key;
import io.lhstore.client.admin.Slow;
import io.lhstore.protocol.request.ClientTag;
import io.lhstore.protocol.wire.Coordinate;
import io.lhstore.protocol.wire.KeyName;
import io.lhstore.protocol.wire.NodeInfo;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.SlowCall;
import io.lhstore.simulator.load.Recorded;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Host;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What {@code lhstore slow} and {@code onSlow} learn from the nodes. */
class SlowCallsTest extends Script {
    private static final String KEY = "row/";

    @ParameterizedTest(name = "at the leader: {0}, coordinated: {1}")
    @CsvSource({"true, false", "false, false", "true, true", "false, true"})
    void aWaitForALockNamesItsOwnerThroughAnyNode(boolean atLeader, boolean coordinated) {
        start(3, 1);
        long start = timestamp();
        await(ask(leader(0), by("holder", prewrite(KEY, start, KEY, "never"))));
        Request.Builder read = coordinated ? coordinatedRead() : getAt(KEY, timestamp());
        CompletableFuture<Response> waiting =
                ask(atLeader ? leader(0) : followers(0).getFirst(), by("reader", read));

        world.run(300 * MILLI);
        send(rollback(KEY, start));

        SlowCall told = await(waiting).getSlowCalls(0);
        assertThat(told.getMillis()).isBetween(290, 400);
        assertThat(told.getCause()).contains("by holder on", "transaction " + start);
        assertThat(slow()).singleElement().satisfies(slow -> {
            assertThat(slow.client()).isEqualTo("reader");
            assertThat(slow.slowest().step()).isEqualTo("get");
            assertThat(slow.slowest().key()).isEqualTo(Key.decode(Recorded.encode(KEY)));
            assertThat(slow.slowest().duration()).hasMillis(told.getMillis());
            assertThat(slow.slowest().cause()).isEqualTo(told.getCause());
        });
    }

    @Test
    void aWaitForATurnNamesItsHolder() {
        start(3, 1);
        Request.Turn turn = Request.Turn.getDefaultInstance();
        await(ask(leader(0), by("holder", request(KEY, timestamp()).setTurn(turn))));

        await(ask(leader(0), by("next", request(KEY, timestamp()).setTurn(turn))));

        assertThat(slow()).singleElement().satisfies(slow -> {
            assertThat(slow.slowest().step()).isEqualTo("turn");
            assertThat(slow.slowest().cause()).startsWith("holder on").contains("has the turn");
        });
    }

    @ParameterizedTest(name = "coordinated: {0}")
    @CsvSource({"true", "false"})
    void aLockThatWaitsForItsReplicasIsSlowToo(boolean coordinated) {
        start(3, 1);
        put("other/", "warm");
        Host leader = leader(0);
        long start = timestamp();
        List<Runnable> heal =
                followers(0).stream().map(host -> isolate(host.port())).toList();
        Request.Builder write = prewrite(KEY, start, KEY, "v");
        if (coordinated) {
            write = Request.newBuilder().setTimestamp(start);
            write.getCoordinateBuilder()
                    .setTimeoutMillis(10_000)
                    .getCommitBuilder()
                    .addWritesBuilder()
                    .setKey(name());
        }
        CompletableFuture<Response> waiting = ask(leader, by("writer", write));

        world.run(150 * MILLI);
        heal.forEach(Runnable::run);

        assertThat(await(waiting).getSlowCallsList())
                .extracting(SlowCall::getStep)
                .contains("prewrite");
        assertThat(slow()).extracting(Slow::client).containsExactly("writer");
        if (!coordinated) {
            send(rollback(KEY, start));
        }
    }

    @Test
    void quickTransactionsLeaveNothing() {
        start(3, 2);
        put(KEY, "1");
        long before = counter("slow_calls");

        for (int i = 0; i < 50; i++) {
            put(KEY, get(KEY) + i);
        }

        assertThat(counter("slow_calls")).isEqualTo(before);
    }

    private static KeyName.Builder name() {
        return KeyName.newBuilder().setEncoded(Recorded.encode(KEY));
    }

    private static Request.Builder coordinatedRead() {
        return Request.newBuilder()
                .setCoordinate(Coordinate.newBuilder()
                        .setTimeoutMillis(10_000)
                        .setRead(Coordinate.Read.newBuilder().addKeys(name())));
    }

    private static Request.Builder by(String client, Request.Builder request) {
        return request.setClient(new ClientTag(client, "host", false).pack());
    }

    /** Of the clients that this test has named. */
    private List<Slow> slow() {
        Request.Builder inspect =
                Request.newBuilder().setInspect(Request.Inspect.newBuilder().setSlowCalls(true));
        List<NodeInfo> nodes = cluster.running().stream()
                .map(host -> await(ask(host, inspect)).getInfo())
                .toList();
        return Slow.of(nodes, 100).stream()
                .filter(slow -> slow.host().equals("host"))
                .toList();
    }
}
