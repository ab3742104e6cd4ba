package io.lhstore.client.engine;

import static io.lhstore.client.engine.Script.failureOf;
import static io.lhstore.client.engine.Script.key;
import static io.lhstore.client.engine.Script.writes;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.client.ConflictException;
import io.lhstore.client.engine.Script.Sent;
import io.lhstore.client.engine.calls.Options;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.Response.Code;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@SuppressWarnings("FutureReturnValueIgnored")
class RerunTest {
    private final Script script = new Script(new Options(30_000, true, false, true, 1));

    /** Reads the keys, hears that they are contended, and tries to write them. */
    private CompletableFuture<Txn> meetOn(String... rows) {
        Txn txn = script.engine.beginRerunnable();
        txn.get(List.of(rows).stream().map(Script::key).toList());
        script.issueTimestamps();
        script.sent().forEach(get -> script.answer(get, Response.newBuilder().setContended(true)));
        return txn.rerun(failureOf(txn.commit(writes(rows))));
    }

    @Test
    void afterAConflictTheTurnComesBeforeTheSnapshotAndItsKeyIsThePrimary() {
        Txn txn = script.engine.beginRerunnable();
        CompletableFuture<Long> commit = txn.commit(writes("a", "hot"));
        long ticket = script.issueTimestamps();
        script.answer(script.expectPrewrites("1 prewrite hot", "1 prewrite a").get(0), Code.CONFLICT);
        CompletableFuture<Txn> next = txn.rerun(failureOf(commit));
        Sent turn = script.expect("1 turn hot", "1 rollback a").get(0);
        assertThat(turn.request().getTimestamp()).isEqualTo(ticket);
        assertThat(next).isNotDone();

        script.answer(turn, Code.OK);
        long start = script.issueTimestamps();
        next.join().commit(writes("a", "hot"));
        Sent prewrite = script.expect("1 prewrite hot", "1 prewrite a", "2 timestamps 1")
                .get(0);
        assertThat(prewrite.request().getTimestamp()).isEqualTo(start);
        assertThat(prewrite.request().getPrewrite().getTurn()).isEqualTo(ticket);
        assertThat(prewrite.request().getPrewrite().getPrimary()).isEqualTo(key("hot"));
    }

    @Test
    void twoHotKeysAreQueuedForOneAtATimeInKeyOrderWithNoPrewrite() {
        boolean xFirst = Keys.ORDER.compare(key("x"), key("y")) < 0;
        CompletableFuture<Txn> next = meetOn("x", "y");
        script.accept(xFirst ? "1 turn x" : "1 turn y");
        script.accept(xFirst ? "1 turn y" : "1 turn x");
        assertThat(next).isCompleted();
    }

    @Test
    void aHolderStartsAtTheTimestampThatCameWithItsTurnAndPassesOneOn() {
        CompletableFuture<Txn> next = meetOn("hot");
        script.answer(
                script.expectOne("1 turn hot"),
                Response.newBuilder().setTimestamp(77).setGrant(7));
        next.join().commit(writes("hot"));
        List<Sent> sent = script.expect("1 prewrite hot", "2 timestamps 2");
        Sent prewrite = sent.get(0);
        assertThat(prewrite.request().getTimestamp()).isEqualTo(77);
        script.grant(prewrite);
        long commit = script.issue(sent.get(1));
        assertThat(script.expectOne("1 commit hot").request().getCommit().getSpare())
                .isEqualTo(commit + 1);
    }

    @Test
    void aTurnThatGoesUnusedIsReleased() {
        CompletableFuture<Txn> next = meetOn("hot");
        script.accept("1 turn hot");
        script.issueTimestamps();
        next.join().commit(writes("other"));
        script.expectPrewrites("1 release hot", "1 prewrite other");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onlyAnObserversRunThatIsSlowerThanTheTimeoutIsRerunAndKeepsItsTurn(boolean observer) {
        Txn txn = observer ? script.engine.beginRun() : script.engine.beginRerunnable();
        txn.get(List.of(key("hot")));
        script.issueTimestamps();
        script.answer(script.expectOne("1 get hot"), Response.newBuilder().setContended(true));
        script.pass(31_000);
        CompletableFuture<Txn> next = txn.rerun(failureOf(txn.commit(writes("hot"))));
        assertThat(next.isCompletedExceptionally()).isEqualTo(!observer);

        script.sent().stream()
                .filter(sent -> sent.request().hasTurn())
                .forEach(turn -> script.answer(turn, Response.newBuilder().setTimestamp(77)));
        script.pass(35_000);
        script.sent();
        script.pass(1000);
        assertThat(script.sent().stream()
                        .anyMatch(sent -> sent.request().getRenew().getTurn()))
                .isEqualTo(observer);
    }

    @Test
    void anotherTransactionsConflictIsNotRerun() {
        Txn txn = script.engine.beginRerunnable();
        txn.start();
        script.issueTimestamps();
        assertThat(txn.rerun(new ConflictException("nested"))).isCompletedExceptionally();
    }

    @Test
    void aSnapshotThatGrewTooOldIsRerun() {
        Txn txn = script.engine.beginRerunnable();
        CompletableFuture<?> read = txn.get(List.of(key("a")));
        script.issueTimestamps();
        script.answer(script.expectOne("1 get a"), Code.TOO_OLD);
        CompletableFuture<Txn> next = txn.rerun(failureOf(read));
        assertThat(script.issueTimestamps()).isEqualTo(next.join().start().join());
    }

    @Test
    void aNewTransactionWaitsForRoomAndARerunKeepsItsPlace() {
        CompletableFuture<Txn> next = meetOn("hot");
        CompletableFuture<Long> newcomer = script.engine.beginRerunnable().start();
        script.accept("1 turn hot");
        script.issueTimestamps();
        assertThat(newcomer).isNotDone();
        next.join().close();
        script.issue(script.expect("2 timestamps 1", "1 release hot").get(0));
        assertThat(newcomer).isCompleted();
    }
}
