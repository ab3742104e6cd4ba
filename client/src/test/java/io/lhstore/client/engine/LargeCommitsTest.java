package io.lhstore.client.engine;

import static io.lhstore.client.engine.Script.failureOf;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.lhstore.client.UnavailableException;
import io.lhstore.client.engine.Script.Sent;
import io.lhstore.client.engine.calls.Options;
import io.lhstore.protocol.Limits;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LargeCommitsTest {
    private static final ByteString VALUE = ByteString.copyFrom(new byte[Limits.VALUE_BYTES]);

    private Script script = new Script();

    @Test
    void theyGoInOrderAsRoomComesFreeAndSmallOnesPass() {
        start("a", "b", "c", "d");
        List<Sent> first = script.expect("1 prewrite a", "1 prewrite b", "2 timestamps 2");
        script.issue(first.get(2));

        var unused = script.engine.begin().commit(Script.writes("small"));
        script.issueTimestamps();
        script.expectPrewrites("1 prewrite small");

        script.grant(first.get(1));
        script.accept("1 commit b");
        script.expectPrewrites("1 prewrite c");
    }

    @Test
    void thoseThatStandStillHoldUpTheOthersOnlyForAWhile() {
        start("a", "b", "c");
        script.pass(2500);
        assertThat(script.sent()).map(Sent::toString).doesNotContain("1 prewrite c");
        script.pass(1000);
        assertThat(script.sent()).map(Sent::toString).contains("1 prewrite c");
    }

    @Test
    void aQueueForABucketThatStandsStillHoldsUpNoOtherBucket() {
        LargeCommits commits = new LargeCommits(script.engine.timers);
        List<Integer> begun = new ArrayList<>();
        for (int bucket : new int[] {0, 0, 0, 0, 0, 0, 0, 0, 1}) {
            var unused = commits.run(Limits.VALUE_BYTES, bucket, Long.MAX_VALUE, CompletableFuture::new, () -> {
                begun.add(bucket);
                return new CompletableFuture<>();
            });
        }
        commits.admit();
        assertThat(begun).containsExactly(0, 0, 0);

        script.pass(3500);
        commits.admit();

        assertThat(begun).containsExactly(0, 0, 0, 0, 0, 0, 1);
    }

    @Test
    void oneThatWaitsFailsAtItsTimeout() {
        script = new Script(new Options(1000, true, false, true, 4096));
        CompletableFuture<Long> last = start("a", "b", "c").get(2);
        script.pass(1100);
        assertThat(failureOf(last)).isInstanceOf(UnavailableException.class).hasMessageContaining("large commits");
        assertThat(script.sent()).map(Sent::toString).doesNotContain("1 prewrite c");
    }

    @Test
    void oneThatWaitsFailsWhenTheStoreCloses() {
        CompletableFuture<Long> last = start("a", "b", "c").get(2);
        script.expect("1 prewrite a", "1 prewrite b", "2 timestamps 2");
        var unused = script.engine.close();
        assertThat(failureOf(last)).hasMessageContaining("closed");
    }

    private List<CompletableFuture<Long>> start(String... rows) {
        List<CompletableFuture<Long>> commits = Stream.of(rows)
                .map(row -> {
                    Writes writes = new Writes();
                    writes.put(Script.key(row), VALUE);
                    return script.engine.begin().commit(writes);
                })
                .toList();
        script.issue(script.expectOne("2 timestamps " + rows.length));
        return commits;
    }
}
