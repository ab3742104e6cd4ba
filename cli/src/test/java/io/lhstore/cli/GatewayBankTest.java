package io.lhstore.cli;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.lhstore.cli.Gateway.Reply;
import io.lhstore.server.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The short form of examples/node. Every commit is also sent twice at once. */
class GatewayBankTest {
    private static final int ACCOUNTS = 16;
    private static final int TELLERS = 4;
    private static final int TRANSFERS_BETWEEN_FAULTS = 30;
    private static final String ALL = IntStream.range(0, ACCOUNTS)
            .mapToObj("{'row': 'account:%d'}"::formatted)
            .collect(Collectors.joining(", ", "{'keys': [", "]}"));

    @TempDir
    Path folder;

    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final List<Gateway> gateways = new ArrayList<>();
    private final AtomicLongArray expected = new AtomicLongArray(ACCOUNTS);
    private final List<Future<?>> tellers = new ArrayList<>();
    private final Semaphore transfers = new Semaphore(0);
    private volatile boolean isOver;

    @Test
    void noTransferIsLostOrDoubledWhileANodeAndAGatewayAreKilled() throws Exception {
        try (LocalCluster cluster = LocalCluster.at(folder.resolve("cluster"))
                        .up(LocalCluster.Options.forTests().nodes(3).buckets(4));
                Gateway first = new Gateway(folder, cluster);
                Gateway second = new Gateway(folder, cluster)) {
            gateways.addAll(List.of(first, second));
            IntStream.range(0, TELLERS).forEach(seed -> tellers.add(threads.submit(() -> work(new Random(seed)))));
            awaitTransfers();
            cluster.kill(1);
            awaitTransfers();
            second.kill();
            awaitTransfers();
            isOver = true;
            for (Future<?> teller : tellers) {
                teller.get(2, MINUTES);
            }
            assertThat(balances(call(0, "read", ALL).ok()))
                    .isEqualTo(IntStream.range(0, ACCOUNTS)
                            .mapToLong(expected::get)
                            .toArray());
        } finally {
            threads.shutdownNow();
        }
    }

    private void awaitTransfers() throws Exception {
        transfers.drainPermits();
        boolean goesOn = transfers.tryAcquire(TRANSFERS_BETWEEN_FAULTS, 2, MINUTES);
        for (Future<?> teller : tellers) {
            if (teller.isDone()) {
                teller.get();
            }
        }
        assertThat(goesOn).isTrue();
    }

    private boolean work(Random random) throws Exception {
        try {
            while (!isOver) {
                int from = random.nextInt(ACCOUNTS);
                transfer(from, (from + random.nextInt(1, ACCOUNTS)) % ACCOUNTS, random.nextInt(1, 1000));
            }
            return true;
        } finally {
            // A failure ends the wait.
            transfers.release(TRANSFERS_BETWEEN_FAULTS);
        }
    }

    private void transfer(int from, int to, long amount) throws Exception {
        JsonNode read = call(from, "read", ALL).ok();
        long[] balances = balances(read);
        assertThat(Arrays.stream(balances).sum()).as("a snapshot's total").isZero();
        String commit =
                "{'snapshot': '%s', 'writes': [{'row': 'account:%d', 'value': '%d'}, {'row': 'account:%d', 'value': '%d'}]}"
                        .formatted(
                                read.get("snapshot").asText(),
                                from,
                                balances[from] - amount,
                                to,
                                balances[to] + amount);
        Future<Reply> copy = threads.submit(() -> call(0, "commit", commit));
        Reply reply = call(1, "commit", commit);
        assertThat(reply.status())
                .as(reply.text())
                .isIn(200, 409)
                .isEqualTo(copy.get().status());
        if (reply.status() == 200) {
            assertThat(reply.ok().has("timestamp") && copy.get().ok().has("timestamp"))
                    .as("both copies have committed")
                    .isFalse();
            expected.addAndGet(from, -amount);
            expected.addAndGet(to, amount);
            transfers.release();
        }
    }

    private static long[] balances(JsonNode read) {
        return read.get("entries")
                .valueStream()
                .mapToLong(entry -> entry.path("value").asLong(0))
                .toArray();
    }

    /** Sends it to each gateway in turn, until one has a final answer. */
    private Reply call(int firstGateway, String path, String json) throws InterruptedException {
        for (int gateway = firstGateway; ; gateway++) {
            try {
                Reply reply = gateways.get(gateway % gateways.size()).post(path, json);
                if (reply.status() < 500) {
                    return reply;
                }
            } catch (IOException killed) {
                Thread.sleep(10);
            }
        }
    }
}
