package io.lhstore.simulator.transaction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lhstore.client.SnapshotTooOldException;
import io.lhstore.client.engine.CommitStage;
import io.lhstore.client.engine.calls.Options;
import io.lhstore.protocol.Limits;
import io.lhstore.protocol.Timestamps;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.Request;
import io.lhstore.simulator.cluster.Client;
import io.lhstore.simulator.load.Recorded;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.script.Script;
import java.util.List;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The outcomes of transactions whose starts clean-up has passed. */
@NullMarked
class LongTransactionsTest extends Script {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOutcomeIsKnownForTheRetentionTimeFromItsCommitOn(boolean commits) {
        retentionMillis = 40_000;
        start(3, 1);
        Recorded txn = begin(someone);
        await(on(someone, () -> txn.get(List.of("k/"))));
        long started = timestamp();
        seconds(40);
        await(on(
                someone,
                () -> txn.write("k/", "long").dieAt(commits ? CommitStage.PRIMARY_COMMITTED : CommitStage.ALL_LOCKS)));
        assertThat(get("k/")).isEqualTo(commits ? "long" : null);
        put("k/", "later");
        long replaced = timestamp();

        eventually("clean-up passes its start", () -> leader(0).inspect().getSafePoint() > started);
        seconds(15);
        assertThat(await(on(someone, () -> txn.settle(someone))).committed()).isEqualTo(commits);

        eventually("clean-up passes its commit", () -> leader(0).inspect().getSafePoint() > replaced);
        seconds(10);
        assertThat(await(on(someone, () -> txn.settle(someone))).committed()).isEqualTo(commits);

        long later = timestamp() + Timestamps.ofMillis(Limits.OUTCOME_MILLIS);
        send(Request.newBuilder().setAdmin(AdminRequest.newBuilder().setAdvanceOracle(later)));
        eventually("clean-up passes its page", () -> leader(0).inspect().getSafePoint() > later);
        assertThatThrownBy(() -> await(on(someone, () -> txn.settle(someone))))
                .isInstanceOf(SnapshotTooOldException.class);
    }

    @Test
    void aCommitOnASnapshotThatIsTooOldFailsForCertain() {
        retentionMillis = 1000;
        start(3, 1);
        Client thin = client(Options.DEFAULT.with(Options.Path.COORDINATED));
        Recorded txn = begin(thin);
        await(on(thin, () -> txn.get(List.of("k/", "other/"))));
        long started = timestamp();
        Hold<Request> reports =
                hold(Request.class, request -> request.getTimestamps().getOldestOpen() != 0);
        eventually("clean-up passes its start", () -> leader(0).inspect().getSafePoint() > started);
        reports.stopCatching();

        assertThatThrownBy(() -> await(on(thin, txn.write("k/", "late")::commit)))
                .isInstanceOf(SnapshotTooOldException.class);
    }
}
