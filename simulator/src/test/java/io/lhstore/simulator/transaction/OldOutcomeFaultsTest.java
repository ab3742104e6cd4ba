package io.lhstore.simulator.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.protocol.Limits;
import io.lhstore.protocol.Timestamps;
import io.lhstore.protocol.table.FeatureLevel;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.Response.Code;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Host;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Owners that ask for an outcome when clean-up has taken the primary's version. The history hears nothing of them. */
class OldOutcomeFaultsTest extends Script {
    /** In the upper half of the first split. */
    private final String primary = keyIn(1, 2, "p");

    private record Attempt(long start, long commit) {}

    @BeforeEach
    void keepLittle() {
        retentionMillis = 1000;
    }

    @Test
    void theyAreToldForAQuarterOfAnHourAndThenNothing() {
        start(3, 1);
        // More than a page, so that some are in the rows and some in the bucket's state.
        List<Attempt> commits =
                IntStream.range(0, 60).mapToObj(_ -> commitRaw()).toList();
        Attempt failed = failRaw();
        cleanUp();
        jump(Limits.OUTCOME_MILLIS - 120_000);
        cleanUp();

        commits.forEach(this::assertKnown);
        assertKnown(failed);
        assertThat(outcome("borrower/", commits.getFirst().start).getCode()).isEqualTo(Code.ROLLED_BACK);

        jump(120_000);
        cleanUp();
        assertThat(outcome(primary, commits.getFirst().start).getCode()).isEqualTo(Code.TOO_OLD);
        assertThat(outcome(primary, failed.start).getCode()).isEqualTo(Code.TOO_OLD);
    }

    @Test
    void aCommitFarFromItsNeighboursIsFound() {
        start(3, 1);
        Attempt early = commitRaw();
        seconds(5);
        Attempt late = commitRaw();
        seconds(5);
        commitRaw();
        cleanUp();

        assertKnown(early);
        assertKnown(late);
    }

    @Test
    void aChildAsksTheBucketThatItCameFrom() {
        start(3, 1);
        List<Attempt> commits =
                IntStream.range(0, 50).mapToObj(_ -> commitRaw()).toList();
        Attempt failed = failRaw();
        growTo(4);
        cleanUp();

        commits.forEach(this::assertKnown);
        assertKnown(failed);
    }

    @Test
    void theyOutlastTheReplacementOfEveryDisk() {
        start(3, 1);
        List<Attempt> commits =
                IntStream.range(0, 50).mapToObj(_ -> commitRaw()).toList();
        Attempt failed = failRaw();
        cleanUp();
        for (Host host : cluster.hosts()) {
            restartEmpty(host);
            seconds(1);
            awaitRest();
        }

        commits.forEach(this::assertKnown);
        assertKnown(failed);
    }

    @Test
    void aCommitFromBeforeTheUpgradeIsNotCalledUncommitted() {
        featureLevel = FeatureLevel.OLDEST;
        start(3, 1);
        Attempt before = commitRaw();
        for (Host host : cluster.hosts()) {
            host.crash();
            host.install(FeatureLevel.SUPPORTED);
            host.start();
            awaitRest();
        }
        eventually("the level rises", () -> cluster.layout.featureLevel() == FeatureLevel.SUPPORTED);
        seconds(1);
        Attempt after = commitRaw();
        cleanUp();

        assertThat(outcome(primary, before.start).getCode()).isEqualTo(Code.TOO_OLD);
        assertKnown(after);
    }

    private Attempt commitRaw() {
        long start = timestamp();
        assertThat(send(prewrite(primary, start, primary, "v")).getCode()).isEqualTo(Code.OK);
        return new Attempt(start, send(commit(primary, start, timestamp())).getTimestamp());
    }

    private Attempt failRaw() {
        long start = timestamp();
        send(prewrite(primary, start, primary, "v"));
        send(rollback(primary, start));
        return new Attempt(start, 0);
    }

    /** Until nothing of the earlier transactions is left at the primary. */
    private void cleanUp() {
        long replaced = commitRaw().commit;
        eventually("clean-up passes", () -> cluster.layout.safePoint() > replaced);
        seconds(3);
    }

    private void jump(long millis) {
        send(Request.newBuilder()
                .setAdmin(AdminRequest.newBuilder().setAdvanceOracle(timestamp() + Timestamps.ofMillis(millis))));
    }

    private void assertKnown(Attempt attempt) {
        Response told = outcome(primary, attempt.start);
        assertThat(told.getCode()).isEqualTo(attempt.commit == 0 ? Code.ROLLED_BACK : Code.OK);
        assertThat(told.getTimestamp()).isEqualTo(attempt.commit);
    }

    private Response outcome(String key, long start) {
        return send(request(key, start).setCheck(Request.Check.newBuilder().setAbort(Request.Check.Abort.ALWAYS)));
    }
}
