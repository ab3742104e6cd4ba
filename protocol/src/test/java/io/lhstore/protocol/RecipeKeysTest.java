package io.lhstore.protocol;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.table.Deletions;
import io.lhstore.protocol.table.SweepPlans;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.SweepPlan;
import io.lhstore.protocol.wire.SweepTask;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecipeKeysTest {
    @ParameterizedTest
    @CsvSource({
        "words#index//0, contents, words#, words#index",
        "words#index/https://a/#index/b/1023, '', words#, words#index",
        "a#b#index/g/7, x, a#b#, a#b#index",
        "'#index//3', x, #, #index",
        "words#index, rows, words#, words#index",
        "words#index/copy#index, rows, words#, words#index",
        "jobs#queue, rows, jobs#, jobs#queue",
        "jobs#queue/15, due:0000000003e8:1a.2:0, jobs#, jobs#queue",
        "jobs#queue/0, claimed:fffffffff000:due:0000000003e8:1a.2:31, jobs#, jobs#queue",
        "combiner:a:b:4095, 123456789012345678901234, combiner:, combiner:a:b"
    })
    void aRecipesKeyIsTakenOnlyWhenAskedFor(String row, String column, String naming, String recipe) {
        ByteString key = key(row, column);
        SweepTask tooShort = rewind(naming.substring(0, naming.length() - 1));

        assertThat(RecipeKeys.recipeOf(key).toStringUtf8()).isEqualTo(recipe);
        assertThat(SweepPlans.takes(tooShort, key)).isFalse();
        assertThat(SweepPlans.takes(tooShort.toBuilder().setWithRecipes(true).build(), key))
                .isTrue();
        assertThat(SweepPlans.takes(rewind(naming), key)).isTrue();
    }

    @ParameterizedTest
    @CsvSource({
        "'', ''",
        "7, rows",
        "/7, content",
        "https://a/#index, content",
        "https://a/#index/7, content",
        "https://a/#index/b/c, content",
        "https://a/#index/b/1024, content",
        "https://a/#index/b/007, content",
        "https://a/#index/b/10001, content",
        "https://a/index/b/7, content",
        "https://a/#queue/7, content",
        "https://a/#queue/7, due:tomorrow",
        "combiner:harvester, content",
        "combiner:harvester:3, content"
    })
    void aRowThatOnlyResemblesOneIsOrdinary(String row, String column) {
        assertThat(RecipeKeys.includes(key(row, column))).isFalse();
        assertThat(SweepPlans.takes(rewind(""), key(row, column))).isTrue();
    }

    @Test
    void aRewindThatLeftAnIndexAloneHasNotUndoneItsDeletion() {
        SweepPlan.Builder deletion = SweepPlan.newBuilder().setTimestamp(20).setEnded(30);
        deletion.getTaskBuilder().setAction(SweepTask.Action.DELETE).setRowPrefix(copyFromUtf8("words#"));
        ClusterJob rewind = ClusterJob.newBuilder()
                .setSweep(SweepPlan.newBuilder()
                        .setTask(rewind("w"))
                        .setTimestamp(40)
                        .setEnded(50))
                .build();

        assertThat(new Deletions(List.of(rewind)).lessRewinds(deletion.build(), 0))
                .anyMatch(left -> Deletions.took(left, key("words#index//0", "term"), 15));
    }

    @Test
    void aRecoveryDoesNotTakeACountersOlderAdditionsForExpired() {
        long now = Timestamps.ofMillis(1_800_000_000_000L);
        ByteString addition = Keys.encode(
                Keys.utf8("host"), ByteBuffer.allocate(16).putLong(now).array());
        SweepTask.Builder task = SweepTask.newBuilder().setRowPrefix(copyFromUtf8("h"));
        SweepPlan deletion = Deletions.reach(task.build(), now + 2, List.of());
        SweepPlan rule = Deletions.reach(task.setName("idle").build(), now + 2, List.of());

        assertThat(Deletions.took(deletion, addition, now + 1)).isTrue();
        assertThat(Deletions.took(rule, addition, now + 1)).isFalse();
        assertThat(Deletions.took(rule, key("host", "sixteen letters."), now + 1))
                .isTrue();
    }

    private static SweepTask rewind(String rowPrefix) {
        return SweepTask.newBuilder()
                .setAction(SweepTask.Action.REWIND)
                .setTo(10)
                .setRowPrefix(copyFromUtf8(rowPrefix))
                .build();
    }

    private static ByteString key(String row, String column) {
        return Keys.encode(Keys.utf8(row), Keys.utf8(column));
    }
}
