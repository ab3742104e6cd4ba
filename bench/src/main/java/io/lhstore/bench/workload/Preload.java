package io.lhstore.bench.workload;

import io.lhstore.bench.load.Parallel;
import io.lhstore.client.Key;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Writes a dataset's pages, with their links, and its policies. Scores start absent. */
final class Preload {
    private static final int BATCH_PAGES = 100;
    private static final int CONCURRENCY = 32;
    private static final Duration POLL = Duration.ofSeconds(1);

    private Preload() {}

    static void ensure(Target target, Dataset data, Shard shard, Consumer<String> progress) {
        if (marked(target, data, List.of(Shard.ONLY))) {
            return;
        }
        if (!marked(target, data, List.of(shard))) {
            write(target, data, shard, progress);
            mark(target, data, shard);
        }
        if (shard.count() > 1) {
            progress.accept("waiting for the other shards to load their parts");
            List<Shard> all = IntStream.rangeClosed(1, shard.count())
                    .mapToObj(number -> new Shard(number, shard.count()))
                    .toList();
            while (!marked(target, data, all)) {
                LockSupport.parkNanos(POLL.toNanos());
            }
            if (shard.number() == 1) {
                mark(target, data, Shard.ONLY);
            }
        }
    }

    private static void write(Target target, Dataset data, Shard shard, Consumer<String> progress) {
        long start = System.nanoTime();
        int size = data.inPlaceOf(BATCH_PAGES);
        int batches = Math.ceilDiv(Math.ceilDiv(data.pages(), size) - shard.number() + 1, shard.count());
        var done = new AtomicInteger();
        Parallel.forEach(batches, CONCURRENCY, index -> {
            target.writeAll(index, batch(data, (index * shard.count() + shard.number() - 1) * size, size));
            int count = done.incrementAndGet();
            if (count * 4 / batches > (count - 1) * 4 / batches) {
                progress.accept("loading %,d pages: %d%% after %.1f s"
                        .formatted(data.pages(), count * 100 / batches, (System.nanoTime() - start) / 1e9));
            }
        });
    }

    private static Map<Key, byte[]> batch(Dataset data, int first, int size) {
        var random = new SplittableRandom(first);
        Map<Key, byte[]> rows = new HashMap<>();
        for (int id = first; id < Math.min(first + size, data.pages()); id++) {
            Key page = data.page(id);
            rows.put(page, data.freshPage(page, random));
            for (Key link : data.firstLinks(id)) {
                rows.put(link, data.freshLink(link, random));
            }
            Key policy = data.policy(id);
            rows.put(policy, Values.fresh(policy, Dataset.SMALL_BYTES, random));
        }
        return rows;
    }

    private static boolean marked(Target target, Dataset data, List<Shard> shards) {
        return target.readAll(0, shards.stream().map(data::marker).toList()).size() == shards.size();
    }

    private static void mark(Target target, Dataset data, Shard shard) {
        target.writeAll(0, Map.of(data.marker(shard), Values.number(0)));
    }
}
