package io.lhstore.client.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.lhstore.client.engine.Script.Sent;
import io.lhstore.client.engine.observe.Feed;
import io.lhstore.protocol.wire.Response;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A worker with slow runs, and three nodes of which each is further away than the one before. */
class FeedTurnsTest {
    private static final int RUN_MILLIS = 2100;

    private final Script script = new Script();
    private final List<Integer> suppliers = new ArrayList<>();
    private long tickets;
    private long farthestMillis = 30;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 8})
    void everyNodeWithWorkGetsRuns(int concurrency) {
        start(concurrency);
        serve(20 * RUN_MILLIS, 1, 2, 3);
        for (int node = 1; node <= 3; node++) {
            assertThat(Collections.frequency(suppliers, node))
                    .as("%s", suppliers)
                    .isGreaterThan(suppliers.size() / 6);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 8})
    void aNodeWhoseWorkHasGoneElsewhereHoldsUpNoOther(int concurrency) {
        start(concurrency);
        serve(RUN_MILLIS - 100, 1, 2, 3);
        suppliers.clear();
        serve(10 * RUN_MILLIS, 1);
        assertThat(suppliers).hasSizeGreaterThanOrEqualTo(9 * concurrency);
    }

    @ParameterizedTest
    @ValueSource(ints = {600, 800, 1000, 1200, 1500, 2000})
    void soDoesOneThatIsSlowToAnswer(int millis) {
        farthestMillis = millis;
        start(1);
        serve(20 * RUN_MILLIS, 1, 3);
        assertThat(Collections.frequency(suppliers, 3)).as("%s", suppliers).isGreaterThan(suppliers.size() / 4);
    }

    private void start(int concurrency) {

        script.pass(100);
        new Feed(script.engine, "slow", 1, concurrency, notice -> {
                    suppliers.add((int) notice.byteAt(0));
                    CompletableFuture<Void> run = new CompletableFuture<>();
                    script.engine.timers.after(RUN_MILLIS, () -> run.complete(null));
                    return run;
                })
                .start();
    }

    private void serve(int millis, Integer... withWork) {
        for (long end = script.now + millis; script.now < end; script.pass(1)) {
            for (Sent sent : script.sent()) {
                int limit = sent.request().getTakeWork().getLimit();
                boolean hasWork = List.of(withWork).contains(sent.node());
                Response.Builder answer = Response.newBuilder();
                for (int i = 0; i < limit && hasWork; i++) {
                    answer.addWorkBuilder()
                            .setTicket(++tickets)
                            .setNotice(ByteString.copyFrom(new byte[] {(byte) sent.node()}));
                }
                long delay = sent.node() == 3 ? farthestMillis : 10L * sent.node();
                script.engine.timers.after(limit > 0 && !hasWork ? 2000 : delay, () -> script.answer(sent, answer));
            }
        }
    }
}
