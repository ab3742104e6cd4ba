package io.lhstore.simulator;

import static io.lhstore.simulator.world.World.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.lhstore.client.engine.calls.Calls;
import io.lhstore.client.engine.reads.Spans;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.LoadPage;
import io.lhstore.protocol.RowSpan;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.RaftMessage;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.Response.Code;
import io.lhstore.simulator.load.Recorded;
import io.lhstore.simulator.world.Host;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Pages of several keys that commit in one phase. The seeds have those of one key. */
class ImportFaultsTest extends Script {
    private static final String ROW = keyIn(0, 2, "row");
    private static final String A = ROW + "a";
    private static final String B = ROW + "b";
    private static final String C = ROW + "c";

    @BeforeEach
    void startWithTheOracleApart() {
        controlNodes = 3;
        start(3, 2);
    }

    private Request.Builder page(String value, String... keys) {
        return LoadPage.put(Stream.of(keys)
                        .map(Recorded::encode)
                        .sorted(Keys.ORDER)
                        .flatMap(key -> Stream.of(key, ByteString.copyFromUtf8(value)))
                        .toList())
                .setTimestamp(timestamp());
    }

    private String valueOf(String key) {
        return send(getAt(key, timestamp())).getValue().toStringUtf8();
    }

    /** So that the leader could answer by itself. */
    private void takeLease() {
        for (int i = 0; i < 5; i++) {
            valueOf(A);
            world.run(100 * MILLI);
        }
    }

    @Test
    void aRecoveryRevivesNoPageThatReadersHaveGoneWithout() {
        Host survivor = leader(0);
        var others = followers(0);
        takeLease();
        var near = List.of(survivor.port());
        var far = others.stream().map(Host::port).toList();
        cluster.wires.cut(near, far, false);
        cluster.wires.cut(far, near, false);
        var _ = ask(survivor, page("never committed", A));
        eventually(
                "another leads",
                () -> others.stream()
                        .anyMatch(host -> host.inspect().getLeadsList().contains(0)));
        assertThat(valueOf(A)).as("before the loss").isEmpty();
        others.forEach(Host::destroy);
        others.forEach(_ -> cluster.add(Member.Role.ANY));
        seconds(5);

        new Rescuer(cluster).recover();

        assertThat(valueOf(A)).as("after the recovery").isEmpty();
    }

    @Test
    void aPageLeavesOutLockedKeysAndThoseOfOtherBuckets() {
        String elsewhere = keyIn(1, 2, "row");
        long start = timestamp();
        send(prewrite(B, start, B, "locked"));

        Response answer = send(page("imported", A, B, C, elsewhere));

        assertThat(answer.getLeftOutList()).containsExactly(1, 3);
        send(rollback(B, start));
        assertThat(Stream.of(A, B, C, elsewhere).map(this::valueOf)).containsExactly("imported", "", "imported", "");
    }

    @ParameterizedTest
    @ValueSource(strings = {"at once", "once it is forgotten", "under another leader"})
    void aLateCopyUndoesNoLaterPage(String when) {
        Request.Builder answered = page("first", A);
        Request.Builder delayed = page("first", B);
        send(answered);
        send(page("second", A, B));
        if (when.equals("under another leader")) {
            Host leader = leader(0);
            leader.crash();
            leader.start();
        }
        seconds(when.equals("at once") ? 0 : 8);

        send(answered);
        assertThat(send(delayed).getCode()).isEqualTo(Code.CONFLICT);

        assertThat(Stream.of(A, B).map(this::valueOf)).containsOnly("second");
    }

    @Test
    void readersAndEarlierWritersWaitForAPageThatIsNotCommittedYet() {
        long earlier = timestamp();
        takeLease();
        Request.Builder page = page("imported", A, B);
        Hold<RaftMessage> entries = hold(RaftMessage.class, message -> message.getGroup() == 0);
        CompletableFuture<Response> put = ask(leader(0), page);
        world.run(10 * MILLI);

        long later = timestamp();
        CompletableFuture<Response> copy = ask(leader(0), page);
        CompletableFuture<Response> read = ask(leader(0), getAt(A, later));
        CompletableFuture<Response> listing = ask(
                leader(0), request(ROW, later).setScan(Request.Scan.newBuilder().setPrefix(Recorded.encode(ROW))));
        CompletableFuture<Response> lock = ask(leader(0), prewrite(B, earlier, B, "lost update"));
        world.run(10 * MILLI);
        entries.release();

        assertThat(await(copy).getTimestamp())
                .isEqualTo(await(put).getTimestamp())
                .isBetween(earlier, later);
        assertThat(await(read).getValue().toStringUtf8()).isEqualTo("imported");
        assertThat(await(listing).getEntriesCount()).isEqualTo(2);
        assertThat(await(lock).getCode()).isEqualTo(Code.CONFLICT);
    }

    @Test
    void aKeyThatWasReadAboveTheCommitIsLeftOut() {
        Request.Builder page = page("imported", A, B);
        Host leader = leader(0);
        Hold<Response> timestamps = hold(Response.class, _ -> true).to(leader.port());
        CompletableFuture<Response> put = ask(leader, page);
        until("the commit timestamp is issued", timestamps::hasCaught);
        assertThat(valueOf(B)).isEmpty();
        timestamps.release();

        assertThat(await(put).getLeftOutList()).containsExactly(1);
    }

    @Test
    void aRowWhoseTurnASerializableReaderHasIsLeftOut() {
        String other = keyIn(0, 2, "other");
        send(Calls.request(RowSpan.rowTurn(Recorded.encode(A)), timestamp())
                .setTurn(Request.Turn.getDefaultInstance()));

        send(page("imported", A, other));

        assertThat(Stream.of(A, other).map(this::valueOf)).containsExactly("", "imported");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRecheckFindsAPageThatIsNotCommittedYet(boolean listed) {
        long start = timestamp();
        takeLease();
        Request.Builder page = page("imported", A);
        Hold<RaftMessage> entries = hold(RaftMessage.class, message -> message.getGroup() == 0);
        CompletableFuture<Response> put = ask(leader(0), page);
        world.run(10 * MILLI);
        long commit = timestamp();
        RowSpan read = new RowSpan(Recorded.encode(listed ? ROW : A), listed ? ByteString.EMPTY : null);
        CompletableFuture<Response> recheck = ask(leader(0), Spans.recheck(read, start, commit));
        world.run(10 * MILLI);
        entries.release();

        assertThat(await(put).getTimestamp()).isBetween(start, commit);
        assertThat(await(recheck).getCode()).isEqualTo(Code.CONFLICT);
    }
}
