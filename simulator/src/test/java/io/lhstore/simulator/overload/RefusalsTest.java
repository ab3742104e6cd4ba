package io.lhstore.simulator.overload;

import static io.lhstore.simulator.world.World.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.client.ConflictException;
import io.lhstore.client.UnavailableException;
import io.lhstore.client.engine.Engine;
import io.lhstore.client.engine.calls.Options;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.wire.RaftMessage;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.Response.Code;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.script.Script;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A refusal names what was short, and is counted under that name. */
class RefusalsTest extends Script {
    private static final String LARGE = ".".repeat(10_000);

    private void assertRefused(Request.Builder request, Code code, String reason) {
        long before = counter("refused_" + reason);
        Response response = await(ask(leader(0), request));
        assertThat(response.getCode()).isEqualTo(code);
        assertThat(response.getReason()).isEqualTo(reason);
        assertThat(counter("refused_" + reason)).isEqualTo(before + 1);
    }

    private void setFull(boolean full) {
        cluster.hosts().forEach(host -> host.disk().log().setFull(full));
        seconds(1);
    }

    @Test
    void aFullDiskRefusesAPut() {
        start(3, 1);
        setFull(true);
        assertRefused(prewrite("k/", timestamp(), "k/", "v"), Code.DISK_FULL, "disk_space");
        setFull(false);
    }

    @ParameterizedTest
    @EnumSource(names = {"DIRECT", "COORDINATED"})
    void theReasonReachesTheClientsError(Options.Path path) {
        start(3, 1);
        setFull(true);
        assertThat(failureOfAPut(path, "v"))
                .isInstanceOfSatisfying(
                        UnavailableException.class, e -> assertThat(e.reason()).contains("disk_space"));
        setFull(false);
    }

    @ParameterizedTest
    @EnumSource(names = {"DIRECT", "COORDINATED"})
    void aTransactionThatIsTurnedBackForMemoryIsToldSo(Options.Path path) {
        startWithLocksFull();
        seconds(4);
        assertThat(failureOfAPut(path, LARGE))
                .hasMessageContaining("no memory")
                .isInstanceOfSatisfying(
                        ConflictException.class, e -> assertThat(e.reason()).contains("lock_memory"));
    }

    private Throwable failureOfAPut(Options.Path path, String value) {
        return await(
                write(client(impatient(2000).with(path)), value, "k/").handle((_, failure) -> Engine.cause(failure)));
    }

    /** Leaves the memory for locks over its limit, with two transactions in it. */
    private void startWithLocksFull() {
        settings = settings.with(Setting.LOCK_BYTES, 25_000)
                .with(Setting.LOCK_EXPIRY_MILLIS, 60_000)
                .with(Setting.WAIT_MILLIS, 6000);
        start(3, 1);
        long first = timestamp();
        await(ask(leader(0), prewrite("a/", first, "a/", LARGE)));
        await(ask(leader(0), prewrite("b/", timestamp(), "b/", LARGE)));
        await(ask(leader(0), prewrite("c/", first, "a/", LARGE)));
        assertThat(locks()).isEqualTo(3);
        seconds(1);
    }

    @Test
    void aFullMemoryFirstHoldsYoungerTransactionsUpAndThenTurnsThemBack() {
        startWithLocksFull();
        assertRefused(prewrite("k/", timestamp(), "k/", LARGE), Code.OVERLOADED, "lock_memory");
        seconds(4);
        assertRefused(prewrite("k/", timestamp(), "k/", LARGE), Code.CONFLICT, "lock_memory");
    }

    @Test
    void aLeaderRunsOnlySoFarAheadOfItsReplicas() {
        settings = settings.with(Setting.BACKLOG_BYTES, 16_000);
        start(3, 1);
        long start = timestamp();
        Hold<RaftMessage> entries = hold(RaftMessage.class, message -> message.getEntriesCount() > 0);
        var first = ask(leader(0), prewrite("a/", start, "a/", LARGE));
        until("its entry is held", entries::hasCaught);
        assertRefused(prewrite("b/", start, "a/", "v"), Code.OVERLOADED, "replication");
        entries.release();
        await(first);
        await(ask(leader(0), rollback("a/", start)));
    }

    @Test
    void readsAreRefusedBeyondTheLimitOnRequests() {
        settings = settings.with(Setting.REQUEST_LIMIT, 8);
        start(3, 1);
        long start = timestamp();
        Hold<RaftMessage> entries = hold(RaftMessage.class, message -> message.getEntriesCount() > 0);
        var rollbacks = IntStream.range(0, 8)
                .mapToObj(key -> ask(leader(0), rollback(key + "/", start)))
                .toList();
        assertRefused(getAt("k/", start), Code.OVERLOADED, "requests");
        var beyond = ask(leader(0), rollback("k/", start));
        world.run(10 * MILLI);
        entries.release();
        assertThat(await(beyond).getCode()).as("what ends a transaction").isEqualTo(Code.OK);
        rollbacks.forEach(answer -> assertThat(await(answer).getCode()).isEqualTo(Code.OK));
    }

    @Test
    void readsThatWaitForALockLeaveRoomForItsEnd() {
        settings = settings.with(Setting.REQUEST_LIMIT, 8).with(Setting.WAIT_MILLIS, 6000);
        start(3, 1);
        long start = timestamp();
        await(ask(leader(0), prewrite("k/", start, "k/", "v")));
        long later = timestamp();
        for (int read = 0; read < 8; read++) {
            var _ = ask(leader(0), getAt("k/", later));
        }
        Response refusal = await(ask(leader(0), getAt("k/", later)));
        assertThat(refusal.getReason()).isEqualTo("waiting");
        assertThat(refusal.getDetail()).contains("has been locked");
        assertThat(await(ask(leader(0), rollback("k/", start))).getCode()).isEqualTo(Code.OK);
    }
}
