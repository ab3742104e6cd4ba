package io.lhstore.simulator.transaction;

import static io.lhstore.simulator.world.World.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.Response.Code;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Host;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Nodes have room for a transaction's locks, so its end must not need as much again. */
class LongKeysTest extends Script {
    private static final int KEY_BYTES = 8000;
    private static final List<String> KEYS = IntStream.range(0, 10)
            .mapToObj(i -> "k".repeat(KEY_BYTES) + i + "/")
            .toList();

    @Test
    void aDeadOwnersKeysAreNotLoggedAgain() {
        start(3, 1);
        long start = lockAll();
        long logged = loggedBytes();

        eventually("the locks expire", () -> locks() == 0);

        assertThat(loggedBytes() - logged).isLessThan(KEYS.size() * KEY_BYTES / 2);
        assertMarkersRefuseLatePrewrites(start);
    }

    @Test
    void norAreThoseThatTheirOwnerRollsBack() {
        settings = settings.with(Setting.LOCK_EXPIRY_MILLIS, 20_000);
        start(3, 1);
        long start = lockAll();
        long logged = loggedBytes();

        KEYS.forEach(key -> send(rollback(key, start)));
        KEYS.forEach(key -> send(rollback("never locked " + key, start)));

        assertThat(loggedBytes() - logged).isLessThan(KEYS.size() * KEY_BYTES / 2);
        assertThat(locks()).isZero();
        assertMarkersRefuseLatePrewrites(start);
    }

    @Test
    void aLateLockExpiresAndThenCannotCommit() {
        start(3, 1);
        String key = KEYS.getFirst();
        long start = timestamp();
        send(rollback(key, start));
        send(prewrite(key, start, key, "value"));

        eventually("the lock expires", () -> locks() == 0);

        assertThat(send(commit(key, start, timestamp())).getCode()).isEqualTo(Code.ROLLED_BACK);
    }

    @Test
    void aKeyAsLongAsAUrlAlwaysGetsItsMarker() {
        start(3, 1);
        String key = "u".repeat(1000) + "/";
        long start = timestamp();

        send(rollback(key, start));

        assertThat(send(prewrite(key, start, key, "value")).getCode()).isEqualTo(Code.CONFLICT);
    }

    @Test
    void soDoesALongOneWhosePrewriteWaitsForTheDisk() {
        settings = settings.with(Setting.RECENT_WRITE_SLOTS, 2);
        start(3, 1);
        String key = KEYS.getFirst();
        long start = timestamp();
        IntStream.range(0, 20).forEach(i -> put("other" + i + "/", "value"));
        long checks = counter("disk_conflict_checks");
        Host leader = leader(0);
        Runnable resume = leader.pause();
        CompletableFuture<Response> locked = ask(leader, prewrite(key, start, key, "value"));
        world.run(5 * MILLI);
        CompletableFuture<Response> rolledBack = ask(leader, rollback(key, start));
        world.run(5 * MILLI);

        resume.run();

        assertThat(await(rolledBack).getCode()).isEqualTo(Code.OK);
        assertThat(await(locked).getCode()).isEqualTo(Code.CONFLICT);
        assertThat(counter("disk_conflict_checks")).isGreaterThan(checks);
    }

    @Test
    void aLeaderKeepsNoSecondaryCommitsOrRollbacksWaiting() {
        start(3, 1);
        Host leader = leader(0);
        long start = lockAll();
        Runnable repair = isolate(leader.port());

        List<CompletableFuture<Response>> answers = KEYS.stream()
                .flatMap(key -> Stream.of(rollback(key, start), secondaryCommit(key, start)))
                .map(request -> ask(leader, request))
                .toList();
        world.run(50 * MILLI);
        repair.run();

        assertThat(answers).allMatch(answer -> answer.isDone() && answer.join().getCode() == Code.OK);
    }

    /** It is late, and changes nothing. */
    private static Request.Builder secondaryCommit(String key, long start) {
        return request(key, start - 2)
                .setCommit(Request.Commit.newBuilder().setCommit(start - 1).setSecondary(true));
    }

    private long lockAll() {
        long start = timestamp();
        for (String key : KEYS) {
            assertThat(send(prewrite(key, start, "primary/", "value")).getCode())
                    .isEqualTo(Code.OK);
        }
        return start;
    }

    private long loggedBytes() {
        world.run(500 * MILLI);
        return counter("log_bytes");
    }

    /** On the next leader, which has only what it has applied. */
    private void assertMarkersRefuseLatePrewrites(long start) {
        Host leader = leader(0);
        leader.crash();
        for (String key : KEYS) {
            assertThat(send(prewrite(key, start, "primary/", "value")).getCode())
                    .isEqualTo(Code.CONFLICT);
        }
        leader.start();
    }
}
