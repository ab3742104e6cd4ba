package io.lhstore.simulator.transaction;

import static io.lhstore.simulator.world.World.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.Limits;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.Response.Code;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Host;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a new leader does with the locks that it finds. */
class TakeOverFaultsTest extends Script {
    private static final int EXPIRY_SECONDS = 5;

    /** Each of the three replicas then leads for longer than two expiries in all, even if they don't take equal turns. */
    private static final int TENURES = 30;

    private static final List<String> COLUMNS =
            IntStream.range(1000, 1300).mapToObj(i -> "log/" + i).toList();

    @BeforeEach
    void startWithSmallSlices() {
        settings = settings.with(Setting.BATCH_BYTES, 2 << 10).with(Setting.LOCK_EXPIRY_MILLIS, EXPIRY_SECONDS * 1000);
        start(3, 1);
    }

    @Test
    void nobodyPassesALockThatTheNewLeaderHasYetToEnter() {
        long start = timestamp();
        COLUMNS.forEach(column -> send(prewrite(column, start, COLUMNS.getFirst(), "v")));
        long rival = timestamp();
        List<Host> successors = followers(0);
        Runnable repair = isolate(leader(0).port());
        long passed = successors.stream().mapToLong(TakeOverFaultsTest::passed).sum();
        until("a successor begins", () -> successors.stream().anyMatch(host -> passed(host) > passed));
        Host successor = successors.stream()
                .filter(host -> passed(host) > passed)
                .findFirst()
                .orElseThrow();

        assertThat(passed(successor) - passed).as("one turn's work").isLessThan(COLUMNS.size() / 4);
        List<CompletableFuture<Response>> answers = COLUMNS.stream()
                .map(column -> ask(successor, prewrite(column, rival, column, "rival")))
                .toList();
        assertThat(answers).allMatch(answer -> await(answer).getCode() != Code.OK);
        repair.run();
    }

    @Test
    void shortTenuresDoNotKeepADeadOwnersLocks() {
        long start = timestamp();
        send(prewrite("a/", start, "a/", "v"));
        send(prewrite("bb/", start, "a/", "v"));

        changeLeaders(() -> {});

        assertThat(locks()).isZero();
    }

    @Test
    void norThoseWhosePrimaryNeverCame() {
        send(prewrite("bb/", timestamp(), "a/", "v"));

        changeLeaders(() -> {});

        assertThat(locks()).isZero();
    }

    @Test
    void aLiveOwnerKeepsItsLocksThroughThem() {
        long start = timestamp();
        send(prewrite("a/", start, "a/", "v"));
        send(prewrite("bb/", start, "a/", "v"));

        changeLeaders(() -> send(request("a/", start).setRenew(Request.Renew.getDefaultInstance())));

        assertThat(locks()).isEqualTo(2);
        send(rollback("a/", start));
    }

    /** No tenure lasts as long as the expiry. */
    private void changeLeaders(Runnable renewal) {
        for (int tenure = 0; tenure < TENURES; tenure++) {
            Host old = leader(0);
            Runnable repair = isolate(old.port());
            eventually(
                    "another leads",
                    () -> cluster.leader(0).filter(host -> !host.equals(old)).isPresent());
            repair.run();
            for (int i = 0; i < 4; i++) {
                renewal.run();
                world.run(Limits.LOCK_RENEWAL_MILLIS * MILLI);
            }
        }
    }

    private static long passed(Host host) {
        return host.inspect().getCountersOrThrow("memory_keys_passed");
    }
}
