package io.lhstore.client.engine;

import static io.lhstore.client.engine.Script.failureOf;
import static io.lhstore.client.engine.Script.writes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lhstore.client.CommitUnknownException;
import io.lhstore.client.ConflictException;
import io.lhstore.client.Outcome;
import io.lhstore.client.UnavailableException;
import io.lhstore.client.engine.Script.Sent;
import io.lhstore.protocol.KeyKind;
import io.lhstore.protocol.Notices;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.Response.Code;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class CommitTest {
    private final Script script = new Script();
    private final Txn txn = script.engine.beginRerunnable();

    /** "a" is the primary, being the shorter key. */
    private CompletableFuture<Long> lockBoth() {
        CompletableFuture<Long> commit = txn.commit(writes("a", "bb"));
        script.issueTimestamps();
        script.expectPrewrites("1 prewrite a", "1 prewrite bb").forEach(script::grant);
        return commit;
    }

    @Test
    void aCommitTimestampAboveALateReadFollowsEveryLockAndSecondariesFollowThePrimary() {
        CompletableFuture<Long> commit = txn.commit(writes("a", "bb"));
        script.issueTimestamps();
        List<Sent> prewrites = script.expectPrewrites("1 prewrite a", "1 prewrite bb");
        script.answer(prewrites.get(0), Response.newBuilder().setTimestamp(script.lastTimestamp()));
        script.expect();
        script.grant(prewrites.get(1));
        long timestamp = script.issueTimestamps();
        Sent primary = script.expectOne("1 commit a");
        script.pass(10);
        script.expect();
        assertThat(commit).isNotDone();

        script.answer(primary, Code.OK);
        assertThat(commit).isCompletedWithValue(timestamp);
        assertThat(script.expectOne("1 secondary bb").request().getCommit().getCommit())
                .isEqualTo(timestamp);
    }

    @ParameterizedTest
    @EnumSource(names = {"USER", "STAND_IN"})
    void aTriggerIsNeverThePrimarySinceItsOutcomeWouldBeForgotten(KeyKind primary) {
        Writes writes = primary == KeyKind.USER ? writes("long".repeat(50)) : writes();
        writes.delete(Notices.trigger("rank", Script.key("a"), 1));
        var unused = txn.commit(writes);
        script.issueTimestamps();

        assertThat(script.sent())
                .filteredOn(sent -> sent.request().hasPrewrite())
                .map(sent -> KeyKind.of(sent.request().getPrewrite().getPrimary()))
                .containsExactly(primary, primary);
    }

    @Test
    void aRefusedPrewriteRollsBackThePrimaryAndEveryKeyThatMayBeLocked() {
        CompletableFuture<Long> commit = txn.commit(writes("a", "bb", "cc"));
        script.issueTimestamps();
        script.answer(
                script.expectPrewrites("1 prewrite bb", "1 prewrite a", "1 prewrite cc")
                        .get(0),
                Code.CONFLICT);
        assertThat(failureOf(commit)).isInstanceOf(ConflictException.class).hasMessageContaining("bb");
        script.expect("1 rollback a", "1 rollback cc");
    }

    @Test
    void aLostCommitReplyEndsUnknownWithNothingRolledBackOrRerun() {
        CompletableFuture<Long> commit = lockBoth();
        long timestamp = script.lastTimestamp();
        script.pass(31_000);
        assertThat(script.sent())
                .map(Sent::toString)
                .allMatch(line -> line.matches(". (commit a|renew a|timestamps 1)"));
        CommitUnknownException unknown = (CommitUnknownException) failureOf(commit);
        assertThat(failureOf(txn.rerun(unknown))).isSameAs(unknown);
        // Nor may a function that turns the error into a conflict get itself rerun.
        assertThat(txn.rerun(new ConflictException("wrapped"))).isCompletedExceptionally();

        Script other = new Script();
        CompletableFuture<Outcome> outcome = other.engine.outcome(unknown.handle());
        other.issueTimestamps();
        other.answer(other.expectOne("1 check a"), Response.newBuilder().setTimestamp(timestamp));
        assertThat(outcome).isCompletedWithValue(new Outcome(true, timestamp));
    }

    @Test
    void aHandleThatIsCutShortOrChangedIsRefused() {
        var unused = txn.commit(writes("a row with a long name"));
        script.issueTimestamps();
        String handle = txn.handle().orElseThrow();
        for (int i = 0; i < handle.length(); i++) {
            String cut = handle.substring(0, i);
            String changed = cut + (handle.charAt(i) == 'A' ? 'B' : 'A') + handle.substring(i + 1);
            for (String wrong : List.of(cut, changed, handle.substring(i + 1), cut + '?' + handle.substring(i))) {
                assertThatThrownBy(() -> script.engine.outcome(wrong)).hasMessageContaining("not the whole handle");
            }
        }
        assertThat(script.engine.outcome(handle + "\r\n")).isNotDone();
    }

    @Test
    void aHandleFromAnotherClusterIsRefusedBeforeAnyPrimaryIsAsked() {
        String handle = new Handle(script.cluster + 1, 50, 0, Script.key("a")).text();
        CompletableFuture<Outcome> outcome = script.engine.outcome(handle);
        script.issueTimestamps();
        script.expect();
        assertThat(failureOf(outcome))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining("another cluster");
    }

    @ParameterizedTest
    @EnumSource(names = {"TOO_OLD", "INVALID", "CONFLICT"})
    void noOtherAnswerFromThePrimaryCountsAsARollback(Code code) {
        CompletableFuture<Long> commit = lockBoth();
        script.answer(script.expectOne("1 commit a"), code);
        script.pass(1000);
        script.expect();
        assertThat(failureOf(commit)).isInstanceOf(CommitUnknownException.class);
    }

    @Test
    void aPrimaryThatWasRolledBackTakesTheSecondariesWithIt() {
        CompletableFuture<Long> commit = lockBoth();
        script.answer(script.expectOne("1 commit a"), Code.ROLLED_BACK);
        script.expect("1 rollback a", "1 rollback bb");
        assertThat(failureOf(commit)).isInstanceOf(ConflictException.class);
    }

    @Test
    void aSlowCommitRenewsItsPrimary() {
        var unused = txn.commit(writes("a", "bb"));
        script.issueTimestamps();
        script.expectPrewrites("1 prewrite a", "1 prewrite bb");
        for (int i = 0; i < 3; i++) {
            script.pass(300);
            script.sent().stream()
                    .filter(sent -> sent.toString().equals("1 renew a"))
                    .findFirst()
                    .ifPresentOrElse(renew -> script.answer(renew, Code.OK), () -> {
                        throw new AssertionError("no renewal");
                    });
        }
    }

    @Test
    void aDeadTransactionSendsNothingMore() {
        CompletableFuture<Long> death = Mishaps.dieAt(txn, writes("a", "bb"), CommitStage.PRIMARY_COMMITTED);
        script.issueTimestamps();
        script.expectPrewrites("1 prewrite a", "1 prewrite bb").forEach(script::grant);
        long timestamp = script.lastTimestamp();
        script.accept("1 commit a");
        txn.close();
        script.pass(5000);
        script.expect();
        assertThat(death).isCompletedWithValue(timestamp);
    }

    @Test
    void aLargeCommitIsWindowedAndRollsBackOnlyWhatItSent() {
        var unused = txn.commit(
                writes(IntStream.range(0, 5000).mapToObj(String::valueOf).toArray(String[]::new)));
        script.issueTimestamps();
        List<Sent> window = script.sent().stream()
                .filter(sent -> !sent.request().hasTimestamps())
                .toList();
        assertThat(window).hasSize(1024);
        script.answer(window.get(0), Code.CONFLICT);
        List<Sent> rollbacks = script.sent();
        assertThat(rollbacks).allMatch(sent -> sent.request().hasRollback());
        // The first gives up the room that it had asked for.
        assertThat(rollbacks.subList(1, rollbacks.size()))
                .map(sent -> sent.request().getKey())
                .isEqualTo(window.stream().map(sent -> sent.request().getKey()).toList());
    }

    @Test
    void closingWaitsForADecisionAndItsSecondaries() {
        CompletableFuture<Long> commit = lockBoth();
        Sent primary = script.expectOne("1 commit a");
        CompletableFuture<Void> closed = script.engine.close();
        script.answer(primary, Code.OK);
        Sent secondary = script.expectOne("1 secondary bb");
        assertThat(commit).isCompleted();
        assertThat(closed).isNotDone();
        script.answer(secondary, Code.OK);
        script.expect();
        assertThat(closed).isCompleted();
        assertThat(script.closed).containsExactlyInAnyOrder("1", "2");
    }

    @Test
    void closingRollsBackACommitThatIsStillLocking() {
        CompletableFuture<Long> commit = txn.commit(writes("a", "bb"));
        script.issueTimestamps();
        script.expect("1 prewrite a", "1 prewrite bb", "2 timestamps 1")
                .subList(0, 2)
                .forEach(script::grant);
        CompletableFuture<Void> closed = script.engine.close();
        script.accept("1 rollback a", "1 rollback bb");
        script.expect();
        assertThat(failureOf(commit)).isInstanceOf(UnavailableException.class);
        assertThat(closed).isCompleted();
    }
}
