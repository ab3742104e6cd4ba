package io.lhstore.client.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.client.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class AsyncCallsTest {
    @Test
    void aStoreRefusesMoreThanItsLimitUntilOneEnds() {
        List<Runnable> queued = new ArrayList<>();
        try (Store store =
                Store.builder().maxTransactions(1).executor(queued::add).connect()) {
            List<CompletableFuture<Integer>> calls = new ArrayList<>();
            for (int i = 0; i < AsyncCalls.LIMIT + 2; i++) {
                calls.add(store.transactAsync(tx -> 1));
            }
            assertThat(queued).hasSize(AsyncCalls.LIMIT + 1);
            assertThat(calls.get(calls.size() - 1)).isCompletedExceptionally();
            calls.get(0).cancel(false);
            assertThat(store.transactAsync(tx -> 1)).isNotDone();
        }
    }
}
