package io.lhstore.checker;

import static io.lhstore.checker.Violation.Promise.P1;
import static io.lhstore.checker.Violation.Promise.P2;
import static io.lhstore.checker.Violation.Promise.P3;
import static io.lhstore.checker.Violation.Promise.P4;
import static io.lhstore.checker.Violation.Promise.P6;
import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.checker.Violation.Promise;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One small history for each anomaly. A writer puts its start timestamp, as text, into each of its keys. */
class HistoryTest {
    private final History history = new History();

    private Attempt begin(long start) {
        Attempt attempt = history.begin("client");
        attempt.started(start);
        return attempt;
    }

    private Attempt writer(long start, String... keys) {
        Attempt attempt = begin(start);
        for (String key : keys) {
            attempt.write(key, Long.toString(start));
        }
        attempt.committing();
        return attempt;
    }

    private void read(long start, String key, String value) {
        try (Attempt reader = begin(start)) {
            reader.read(key, value);
        }
        history.check();
    }

    private void expect(Promise... broken) {
        assertThat(history.finish().stream().map(Violation::promise).distinct())
                .as("%s", history.check())
                .containsExactly(broken);
    }

    @Test
    void writeSkewIsAllowed() {
        Attempt first = writer(1, "x");
        Attempt second = writer(2, "y");
        first.read("y", null);
        second.read("x", null);
        first.committed(3);
        second.committed(4);
        expect();
    }

    private Attempt serializable(long start, String... keys) {
        Attempt attempt = writer(start, keys);
        attempt.serializable();
        return attempt;
    }

    @Test
    void writeSkewAmongSerializableTransactionsIsACycle() {
        Attempt first = serializable(1, "row/x");
        Attempt second = serializable(2, "y");
        first.read("y", null);
        second.listed("row/", List.of());
        first.committed(3);
        second.committed(4);
        expect(P3);
        assertThat(history.check().toString()).contains("a cycle", "client@1 wrote row/x unseen by client@2");
    }

    @Test
    void aCycleNeedsNoCommitTimestamps() {
        Attempt first = begin(1);
        Attempt second = serializable(2, "y");
        first.serializable();
        first.read("y", null);
        second.read("x", null);
        first.write("x", "1");
        first.committing();
        first.unknown();
        second.unknown();
        read(9, "x", "1");
        expect();
        read(10, "y", "2");
        expect(P3);
    }

    @Test
    void aCycleMayGoThroughATransactionThatOnlyReads() {
        Attempt slow = serializable(1, "x");
        slow.read("y", null);
        serializable(2, "y").committed(3);
        Attempt reader = serializable(4);
        reader.read("y", "2");
        reader.read("x", null);
        reader.committed(4);
        slow.committed(5);
        expect(P3);
        assertThat(history.check().toString()).contains("a cycle", "client@4 saw y of client@2");
    }

    @Test
    void aReadMayChangeOnlyAfterTheCommitOrBeyondItsBounds() {
        Attempt first = serializable(1, "x");
        first.listed("row/", key -> key.compareTo("row/m") < 0, List.of());
        writer(2, "row/z").committed(3);
        Attempt later = writer(4, "row/a");
        first.committed(5);
        later.committed(6);
        expect();
        Attempt second = serializable(7, "x");
        second.read("y", null);
        writer(8, "y").committed(9);
        second.committed(10);
        expect(P3);
    }

    @Test
    void aWriteIsVisibleOnlyAboveItsCommit() {
        writer(1, "x").committed(5);
        history.beginAt("client", 5).read("x", null);
        history.beginAt("client", 6).read("x", "1");
        expect();
        history.beginAt("client", 5).read("x", "1");
        expect(P2);
    }

    @Test
    void lostCommit() {
        writer(1, "x").committed(2);
        writer(3, "x").committed(4);
        read(5, "x", "1");
        expect(P1);
        assertThat(history.check().getFirst().toString()).contains("P1", "client@5 read x = 1", "client@3", "commit 4");
    }

    @Test
    void readPassesALock() {
        Attempt writer = writer(1, "x");
        read(3, "x", null);
        writer.committed(2);
        expect(P2);
    }

    @Test
    void abortedRead() {
        writer(1, "x").aborted();
        read(2, "x", "1");
        expect(P2);
    }

    @Test
    void inventedValue() {
        read(2, "x", "1");
        expect(P2);
    }

    @Test
    void lostUpdate() {
        Attempt first = writer(1, "x");
        Attempt second = writer(2, "x");
        first.committed(3);
        second.committed(4);
        expect(P3);
    }

    @Test
    void lostUpdateByAnUnknownWriter() {
        Attempt first = writer(1, "x", "y");
        writer(2, "x").committed(3);
        first.unknown();
        read(5, "y", "1");
        expect(P2);
    }

    @Test
    void lostUpdateShownByTheHandle() {
        Attempt first = writer(1, "x");
        Attempt second = writer(2, "x");
        first.unknown();
        second.committed(4);
        expect();
        first.committed(3);
        expect(P3);
    }

    @Test
    void ownWritesAreRead() {
        Attempt attempt = begin(1);
        attempt.write("r/a", "1");
        attempt.read("r/a", "1");
        expect();
        attempt.listed("r/", List.of());
        expect(P2);
    }

    @Test
    void anUnknownWriterMayGoEitherWay() {
        writer(1, "x").unknown();
        writer(3, "y").unknown();
        read(5, "x", "1");
        read(6, "y", null);
        expect();
    }

    @Test
    void halfOfAnUnknownWriter() {
        writer(1, "x", "y").unknown();
        read(3, "x", "1");
        read(4, "y", null);
        expect(P2);
    }

    @Test
    void anUnknownWriterAppearsLate() {
        writer(1, "x").unknown();
        read(3, "x", null);
        read(5, "x", "1");
        expect(P2);
    }

    @Test
    void theHandleContradictsAReadLongAgo() {
        Attempt writer = writer(1, "x");
        writer.unknown();
        read(3, "x", "1");
        writer(4, "x").committed(5);
        history.forgetBelow(6);
        writer.aborted();
        expect(P2);
    }

    @Test
    void aDeadWorkersLocksBecomeVisible() {
        writer(1, "x").died(false);
        read(3, "x", "1");
        expect(P2);
    }

    @Test
    void aDeadWorkersCommitIsRolledBack() {
        writer(1, "x").died(true);
        read(3, "x", null);
        expect(P1);
    }

    @Test
    void aDeletedKeyReturns() {
        writer(1, "x").committed(2);
        Attempt deleter = begin(3);
        deleter.write("x", null);
        deleter.committing();
        deleter.committed(4);
        history.forgetBelow(5);
        read(5, "x", null);
        expect();
        read(6, "x", "1");
        expect(P2);
    }

    @Test
    void aScanMissesAKey() {
        writer(1, "x", "y").committed(2);
        begin(3).scanned(List.of(entry("y", "1"), entry("x", "1")));
        expect();
        begin(4).scanned(List.of(entry("y", "1")));
        expect(P1);
    }

    @Test
    void aScanRepeatsAKey() {
        writer(1, "x").committed(2);
        begin(3).scanned(List.of(entry("x", "1"), entry("x", "1")));
        expect(P2);
    }

    @Test
    void aListingOutOfOrder() {
        writer(1, "r/a", "r/b", "s/a").committed(2);
        begin(3).listed("r/", List.of(entry("r/a", "1"), entry("r/b", "1")));
        expect();
        begin(4).listed("r/", List.of(entry("r/b", "1"), entry("r/a", "1")));
        expect(P2);
    }

    @Test
    void overlappingRequestsMayGetTimestampsInAnyOrder() {
        Attempt slow = history.begin("slow");
        begin(2);
        slow.started(1);
        expect();
    }

    @Test
    void aTimestampRepeats() {
        Attempt slow = history.begin("slow");
        begin(2);
        slow.started(2);
        expect(P6);
    }

    @Test
    void aStartGoesBack() {
        begin(5);
        begin(4);
        expect(P6);
    }

    @Test
    void aCommitTimestampWasFetchedEarly() {
        Attempt writer = begin(1);
        begin(3);
        writer.write("x", "1");
        writer.committing();
        writer.committed(2);
        expect(P6);
    }

    @Test
    void aThirdForward() {
        history.forwarded("get x", 2);
        expect();
        history.forwarded("get x", 3);
        expect(P4);
    }
}
