package io.lhstore.checker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Interleaves clients on a store that is correct by construction, and then on one that lies once. */
class RandomHistoryTest {
    private static final int KEYS = 6;

    @Test
    void aCorrectStoreIsNeverAccused() {
        for (int seed = 0; seed < 500; seed++) {
            assertThat(new Model(seed, 0.3, -1).run(2_000)).as("seed %d", seed).isEmpty();
        }
    }

    @Test
    void oneWrongReadIsAlwaysCaught() {
        for (int seed = 0; seed < 500; seed++) {
            assertThat(new Model(seed, 0, 50 + seed / 5).run(2_000))
                    .as("seed %d", seed)
                    .isNotEmpty();
        }
    }

    @Test
    void memoryIsLevel() {
        Model model = new Model(1, 0.3, -1);
        assertThat(model.run(300_000)).isEmpty();
        assertThat(model.history.readsChecked()).isGreaterThan(50_000);
        assertThat(model.history.writesRemembered()).isLessThan(100);
    }

    private record Running(Attempt attempt, long start, Map<String, String> writes) {}

    private static final class Model {
        final History history = new History();
        final Map<String, TreeMap<Long, String>> versions = new TreeMap<>();
        final List<Running> running = new ArrayList<>();
        final List<Runnable> handles = new ArrayList<>();
        final Random random;
        final double unknownShare;
        int readsBeforeLie;
        long clock;

        Model(int seed, double unknownShare, int readsBeforeLie) {
            this.random = new Random(seed);
            this.unknownShare = unknownShare;
            this.readsBeforeLie = readsBeforeLie;
            for (int key = 0; key < KEYS; key++) {
                versions.put("k" + key, new TreeMap<>());
                versions.get("k" + key).put(0L, null);
            }
        }

        List<Violation> run(int steps) {
            for (int step = 0; step < steps; step++) {
                while (running.size() < 4) {
                    Attempt attempt = history.begin("client");
                    attempt.started(++clock);
                    running.add(new Running(attempt, clock, new TreeMap<>()));
                }
                Running client = running.get(random.nextInt(running.size()));
                String key = "k" + random.nextInt(KEYS);
                switch (random.nextInt(10)) {
                    case 0, 1, 2 -> read(client, key);
                    case 3, 4, 5 -> {
                        client.writes.put(key, random.nextInt(4) == 0 ? null : "v" + step);
                        client.attempt.write(key, client.writes.get(key));
                    }
                    case 6 -> scan(client);
                    case 7, 8 -> commit(client);
                    default -> history.forgetBelow(clock - random.nextInt(20));
                }
                if (!handles.isEmpty() && random.nextInt(50) == 0) {
                    handles.remove(random.nextInt(handles.size())).run();
                }
            }
            return history.finish();
        }

        String value(Running client, String key) {
            return client.writes.getOrDefault(
                    key, versions.get(key).lowerEntry(client.start).getValue());
        }

        void read(Running client, String key) {
            String right = value(client, key);
            List<String> others = versions.get(key).values().stream()
                    .filter(other -> readsBeforeLie == 0 && !Objects.equals(other, right))
                    .toList();
            if (readsBeforeLie > 0 || !others.isEmpty()) {
                readsBeforeLie--;
            }
            client.attempt.read(key, others.isEmpty() ? right : others.getLast());
        }

        void scan(Running client) {
            client.attempt.scanned(versions.keySet().stream()
                    .filter(key -> value(client, key) != null)
                    .map(key -> Map.entry(key, value(client, key)))
                    .toList());
        }

        void commit(Running client) {
            running.remove(client);
            client.attempt.committing();
            long commit = ++clock;
            boolean wins = random.nextInt(5) > 0
                    && client.writes.keySet().stream()
                            .allMatch(key -> versions.get(key).lastKey() < client.start);
            if (wins) {
                client.writes.forEach((key, value) -> versions.get(key).put(commit, value));
            }
            Runnable outcome = wins ? () -> client.attempt.committed(commit) : client.attempt::aborted;
            if (random.nextDouble() < unknownShare) {
                client.attempt.unknown();
                handles.add(outcome);
            } else {
                outcome.run();
            }
        }
    }
}
