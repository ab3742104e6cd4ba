package io.lhstore.client.engine.calls;

import static io.lhstore.client.engine.Script.failureOf;
import static io.lhstore.client.engine.Script.key;
import static io.lhstore.client.engine.Script.writes;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.client.UnavailableException;
import io.lhstore.client.engine.Script;
import io.lhstore.client.engine.Txn;
import io.lhstore.protocol.wire.Request;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class BusyNodesTest {
    private Script script = new Script();

    @Test
    void aNewTransactionWaitsBeforeItTakesItsTimestamp() {
        leaderAsksFor(1000);
        var unused = script.engine.beginRerunnable().get(List.of(key("a")));
        script.pass(499);
        script.expect();
        script.pass(1001);
        assertThat(script.engine.statistics().delayedMillis()).isBetween(500L, 1500L);
        script.expectOne("2 timestamps 1");
    }

    @Test
    void oneThatHasWaitedToReadDoesNotWaitToLock() {
        leaderAsksFor(1000);
        Txn txn = script.engine.beginRerunnable();
        var read = txn.get(List.of(key("a")));
        script.pass(1500);
        script.issueTimestamps();
        script.accept("1 get a");
        assertThat(read).isCompleted();
        var unused = txn.commit(writes("a"));
        script.expectPrewrites("1 prewrite a");
    }

    @Test
    void aBlindWriteWaitsToo() {
        leaderAsksFor(1000);
        var unused = script.engine.begin().commit(writes("a"));
        script.pass(499);
        script.expect();
    }

    @Test
    void aNodesWordIsForgotten() {
        leaderAsksFor(1000);
        script.pass(2500);
        var unused = script.engine.begin().get(List.of(key("a")));
        script.expectOne("2 timestamps 1");
    }

    @Test
    void aWaitEndsWithinTheTimeoutAndNamesTheNode() {
        script = new Script(new Options(1000, true, false, true, 4096));
        leaderAsksFor(5000);
        CompletableFuture<?> read = script.engine.begin().get(List.of(key("a")));
        script.pass(1000);
        assertThat(failureOf(read))
                .isInstanceOf(UnavailableException.class)
                .hasMessage("overloaded: 1 asks new transactions to wait 5000 ms");
        script.expect();
    }

    @Test
    void aNodeThatSaysItIsOverloadedIsGivenLongerToAnswer() {
        leaderAsksFor(1000);
        script.paused.add(1);
        var unused = script.engine.call(
                null,
                Calls.request(key("a"), 1)
                        .setGet(Request.Get.getDefaultInstance())
                        .build(),
                30_000);
        script.expectOne("1 get a");
        script.pass(1300);
        script.expect();
        script.pass(200);
        script.expectOne("2 get a");
    }

    @Test
    void closingEndsAWait() {
        leaderAsksFor(5000);
        CompletableFuture<?> read = script.engine.begin().get(List.of(key("a")));
        var unused = script.engine.close();
        script.pass(1);
        assertThat(failureOf(read)).hasMessage("the store is closed");
    }

    private void leaderAsksFor(int millis) {
        script.startDelayMillis = millis;
        Txn snapshot = script.engine.begin();
        var unused = snapshot.get(List.of(key("a")));
        script.issueTimestamps();
        script.accept("1 get a");
        snapshot.close();
    }
}
