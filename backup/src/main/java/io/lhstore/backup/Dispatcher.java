package io.lhstore.backup;

import io.lhstore.client.CommitUnknownException;
import io.lhstore.client.ConflictException;
import io.lhstore.client.UnavailableException;
import io.lhstore.client.admin.Copying.SilentNodeException;
import io.lhstore.protocol.wire.Errand;
import io.lhstore.protocol.wire.ErrandState;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Gets every part done. Each goes to the worker that has its rows, and one that runs out takes over from the slowest.
 * A worker that fails sits out the round, and another round takes what is left, with whoever is up by then.
 */
final class Dispatcher {
    private static final int PARTS_PER_WORKER = 4;
    private static final int FRUITLESS_ROUNDS = 2;
    private static final int BEAT_SECONDS = 2;

    /** Each attempt asks for an errand of its own. */
    record Part(long position, Supplier<Errand.Builder> errand) {}

    /** The file that an attempt wrote or read, and how that ended. */
    record Result(String file, ErrandState state) {}

    private final Crew crew;
    private final Errand job;
    private final Tally tally;
    private final List<Part> parts;
    private final Map<Integer, Result> results = new ConcurrentHashMap<>();
    private final Map<String, Deque<Integer>> queues = new HashMap<>();
    private volatile @Nullable Exception failure;
    private volatile boolean stopped;

    Dispatcher(Crew crew, Errand job, Tally tally, List<Part> parts) {
        this.crew = crew;
        this.job = job;
        this.tally = tally;
        this.parts = parts;
    }

    /** @param beat is called every few seconds with the results so far, by the parts' indexes */
    List<Result> run(Consumer<Map<Integer, Result>> beat) throws IOException {
        tally.update(state -> state.setKeys(0).setBytes(0).setPartsDone(0).setParts(parts.size()));
        for (int round = 0, fruitless = 0; results.size() < parts.size(); round++) {
            int before = results.size();
            round(round == 0, beat);
            fruitless = results.size() > before ? 0 : fruitless + 1;
            if (stopped || fruitless == FRUITLESS_ROUNDS) {
                switch (failure) {
                    case IOException e -> throw e;
                    case RuntimeException e -> throw e;
                    case null, default -> throw new UnavailableException("no storage node is up");
                }
            }
        }
        return IntStream.range(0, parts.size()).mapToObj(results::get).toList();
    }

    /** After the first round, the nearest worker is the one that has just failed, as likely as not. */
    private void round(boolean byNearness, Consumer<Map<Integer, Result>> beat) throws InterruptedIOException {
        Crew.Roll roll = crew.roll();
        List<Integer> left = new ArrayList<>(IntStream.range(0, parts.size())
                .filter(part -> !results.containsKey(part))
                .boxed()
                .toList());
        // Neighbours would all be loaded into one bucket of a cluster that has yet to split.
        Collections.shuffle(left);
        queues.clear();
        for (int part : left) {
            String worker = byNearness ? roll.nearest().apply(parts.get(part).position()) : "";
            queues.computeIfAbsent(worker, _ -> new ArrayDeque<>()).add(part);
        }
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            List<String> workers = new ArrayList<>(roll.workers());
            Collections.shuffle(workers);
            for (int slot = 0; slot < PARTS_PER_WORKER; slot++) {
                for (String worker : workers) {
                    Integer first = take(worker, !byNearness);
                    threads.execute(() -> work(worker, first));
                }
            }
            threads.shutdown();
            try {
                while (!threads.awaitTermination(BEAT_SECONDS, TimeUnit.SECONDS)) {
                    beatSafely(beat);
                }
            } catch (InterruptedException e) {
                stopped = true;
                throw new InterruptedIOException();
            }
        }
    }

    private void beatSafely(Consumer<Map<Integer, Result>> beat) {
        try {
            beat.accept(results);
        } catch (UnavailableException | ConflictException | CommitUnknownException e) {
            // The next beat makes up for it.
        } catch (RuntimeException e) {
            fail(e, true);
        }
    }

    private void work(String worker, @Nullable Integer first) {
        for (Integer part = first != null ? first : take(worker, true); part != null; part = take(worker, true)) {
            Attempt attempt = new Attempt();
            try {
                Errand errand = parts.get(part)
                        .errand()
                        .get()
                        .setId(ThreadLocalRandom.current().nextLong())
                        .setUrl(job.getUrl())
                        .setSkipUnavailable(job.getSkipUnavailable())
                        .build();
                ErrandState end = crew.run(worker, errand, attempt);
                attempt.accept(end);
                results.put(
                        part,
                        new Result(
                                errand.hasSave()
                                        ? errand.getSave().getFile()
                                        : errand.getRead().getFile(),
                                end));
                tally.update(state -> state.setPartsDone(results.size()));
            } catch (IOException | UnavailableException | SilentNodeException e) {
                fail(
                        e instanceof SilentNodeException ? new UnavailableException(String.valueOf(e.getMessage())) : e,
                        false);
                tally.subtract(attempt.counted);
                return;
            } catch (RuntimeException e) {
                fail(e, true);
            }
        }
    }

    private synchronized @Nullable Integer take(String worker, boolean fromAnybody) {
        Deque<Integer> own = queues.get(worker);
        if (stopped) {
            return null;
        } else if (own != null && !own.isEmpty()) {
            return own.remove();
        }
        return fromAnybody
                ? queues.values().stream()
                        .max(Comparator.comparingInt(Deque::size))
                        .map(Deque::pollLast)
                        .orElse(null)
                : null;
    }

    private synchronized void fail(Exception cause, boolean forGood) {
        if (!stopped) {
            failure = cause;
            stopped = forGood;
        }
    }

    /** Adds one attempt's progress to the job's. */
    private final class Attempt implements Consumer<ErrandState> {
        private ErrandState counted = ErrandState.getDefaultInstance();

        @Override
        public void accept(ErrandState state) {
            if (stopped) {
                throw new CancellationException();
            }
            tally.add(state.getKeys() - counted.getKeys(), state.getBytes() - counted.getBytes());
            counted = state;
        }
    }
}
