package io.lhstore.simulator.sweep;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.lhstore.client.engine.Writes;
import io.lhstore.core.testing.KnownIssue;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.RowCounts;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.SweepTask.Action;
import io.lhstore.simulator.script.LostSweepsScript;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.NullMarked;

/** Where a recipe's key is taken for an ordinary one, or the other way round. */
@NullMarked
class MistakenRecipesTest extends LostSweepsScript {
    /** As stored, with one byte that says that it is not compressed. */
    private static final ByteString NUMBER = ByteString.copyFrom(new byte[1 + Long.BYTES]);

    @KnownIssue("the keys that are left")
    void anIndexThatHasLostItsNumberOfRowsIsSpared() {
        start(3, 1);
        ByteString term = key("site#index//0", "contents");
        put(term, key("site", "contents"));

        end(submit(task(Action.DELETE)));

        assertThat(left()).as("the keys that are left").containsExactly(term);
    }

    @KnownIssue("the keys that are left")
    void soIsOneWhoseNameLooksLikeTheRowsOfFourOthers() {
        start(3, 1);
        String three = "site" + "#index/".repeat(3);
        List<ByteString> spared = List.of(count(three), key(three + "#index//0", "contents"));
        put(spared.toArray(ByteString[]::new));
        end(submit(task(Action.DELETE)));
        assertThat(left()).containsExactlyInAnyOrderElementsOf(spared);
        String four = "site2" + "#index/".repeat(4);
        ByteString term = key(four + "#index//0", "contents");
        put(count(four), term);

        end(submit(task(Action.DELETE)));

        assertThat(left()).as("the keys that are left").contains(term);
    }

    @KnownIssue("the keys that are back")
    void aRefillLeavesOutADeletedPageThatIsNamedLikeATerm() {
        controlNodes = 3;
        start(3, 1);
        ByteString plain = key("site/page/2", "content");
        put(plain, key("site/#index/page/2", "content"));
        long backup = timestamp();
        List<Response.Entry> entries = scan(backup);
        end(submit(task(Action.DELETE)));
        assertThat(left()).isEmpty();
        loseWithoutSurvivor();

        refill(backup, entries);
        seconds(10);

        assertThat(left()).doesNotContain(plain);
        assertThat(left()).as("the keys that are back").isEmpty();
    }

    /** Releases up to 0.7.0 fold a counter into its empty column. */
    @KnownIssue("the counter's columns")
    void aRefillKeepsTheOldSumOfACounterInUse() {
        controlNodes = 3;
        start(3, 1);
        ByteString sum = key("site/counter", "");
        put(sum);
        seconds(100);
        ByteString addition = Keys.encode(
                Keys.row(sum), ByteBuffer.allocate(16).putLong(timestamp()).array());
        put(addition);
        long backup = timestamp();
        List<Response.Entry> entries = scan(backup);
        expireOnce(90_000);
        assertThat(left()).containsExactly(sum, addition);
        loseWithoutSurvivor();

        refill(backup, entries);

        assertThat(left()).contains(addition);
        assertThat(left()).as("the counter's columns").contains(sum);
    }

    private void put(ByteString... keys) {
        Writes writes = new Writes();
        List.of(keys).forEach(key -> writes.put(key, NUMBER));
        await(on(someone, () -> someone.engine.begin().commit(writes)));
    }

    private List<ByteString> left() {
        return scan(timestamp()).stream().map(Response.Entry::getKey).toList();
    }

    private static ByteString count(String index) {
        return key(index + RowCounts.INDEX, RowCounts.COLUMN);
    }

    private static ByteString key(String row, String column) {
        return Keys.encode(Keys.utf8(row), Keys.utf8(column));
    }
}
