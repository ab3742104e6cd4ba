package io.lhstore.bench.workload;

import io.lhstore.protocol.Timestamps;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Asks the oracle for timestamps. Each must be above every one that any client of this process had before it was asked
 * for, and none may be issued twice.
 */
public final class Stamps implements Workload {
    private final Clients clients;
    private final int batch;
    private final Checks checks = new Checks();
    private final AtomicLong highest = new AtomicLong();
    private final List<Received> received;

    /** Timestamps as runs of consecutive ones, each from one of {@code firsts} to one of {@code lasts}. */
    @SuppressWarnings("ArrayRecordComponent") // Only carried, never compared.
    public record Runs(long[] firsts, long[] lasts) {
        /** Runs are disjoint exactly if, with both ends sorted apart, each ends before the next begins. */
        public static void checkDistinct(List<Runs> all, Checks checks) {
            long[] firsts = all.stream()
                    .flatMapToLong(runs -> LongStream.of(runs.firsts))
                    .toArray();
            long[] lasts = all.stream()
                    .flatMapToLong(runs -> LongStream.of(runs.lasts))
                    .toArray();
            Arrays.parallelSort(firsts);
            Arrays.parallelSort(lasts);
            for (int i = 1; i < firsts.length; i++) {
                long first = firsts[i];
                checks.expect(first > lasts[i - 1], () -> "timestamp " + first + " was issued twice");
            }
        }
    }

    /** One client's. */
    private static final class Received {
        private final LongStream.Builder firsts = LongStream.builder();
        private final LongStream.Builder lasts = LongStream.builder();
        private @Nullable Runs runs;

        synchronized void add(long[] timestamps) {
            for (int i = 0; i < timestamps.length; i++) {
                if (i == 0 || timestamps[i] != timestamps[i - 1] + 1) {
                    firsts.add(timestamps[i]);
                }
                if (i == timestamps.length - 1 || timestamps[i + 1] != timestamps[i] + 1) {
                    lasts.add(timestamps[i]);
                }
            }
        }

        synchronized Runs close() {
            if (runs == null) {
                runs = new Runs(firsts.build().toArray(), lasts.build().toArray());
            }
            return runs;
        }
    }

    public Stamps(Clients clients, int batch) {
        if (batch < 1) {
            throw new IllegalArgumentException("a batch has at least one timestamp");
        }
        this.clients = clients;
        this.batch = batch;
        received = Stream.generate(Received::new).limit(clients.stores().size()).toList();
    }

    @Override
    public void load(Shard shard, Consumer<String> progress) {}

    @Override
    public int run(long sequence, SplittableRandom random) {
        long floor = highest.get();
        long[] timestamps = Stream.generate(clients.store(sequence)::timestampAsync).limit(batch).toList().stream()
                .mapToLong(CompletableFuture::join)
                .sorted()
                .toArray();
        checks.expect(timestamps[0] > floor, () -> "timestamp " + timestamps[0] + " came after " + floor);
        highest.accumulateAndGet(timestamps[batch - 1], Math::max);
        received.get((int) (sequence % received.size())).add(timestamps);
        return 0;
    }

    @Override
    public Checks checks() {
        return checks;
    }

    @Override
    public Verdict audit(boolean alone) {
        Runs.checkDistinct(received.stream().map(Received::close).toList(), checks);
        return checks.verdict();
    }

    /** Those from one millisecond in {@code every}: the same ones in each generator, so that repeats still meet. */
    public Runs export(int every) {
        LongStream.Builder firsts = LongStream.builder();
        LongStream.Builder lasts = LongStream.builder();
        for (Received client : received) {
            Runs runs = client.close();
            for (int i = 0; i < runs.firsts.length; i++) {
                if (Timestamps.millis(runs.firsts[i]) % every == 0) {
                    firsts.add(runs.firsts[i]);
                    lasts.add(runs.lasts[i]);
                }
            }
        }
        return new Runs(firsts.build().toArray(), lasts.build().toArray());
    }
}
