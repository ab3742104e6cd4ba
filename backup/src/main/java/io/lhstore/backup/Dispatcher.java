package io.lhstore.backup;

import io.lhstore.backup.format.Tally;
import io.lhstore.client.CommitUnknownException;
import io.lhstore.client.ConflictException;
import io.lhstore.client.RefusedException;
import io.lhstore.client.UnavailableException;
import io.lhstore.client.admin.Copying.SilentNodeException;
import io.lhstore.client.admin.UnfitNodeException;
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
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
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
 * A worker that fails sits out the round, and another round takes what is left, with whoever is up by then. One that
 * the place does not let in sits out the job. A part that two workers have given up on ends the job.
 */
final class Dispatcher {
    private static final int PARTS_PER_WORKER = 4;
    private static final int FRUITLESS_ROUNDS = 5;
    private static final int BEAT_SECONDS = 2;

    /** Each attempt asks for an errand of its own. Without a URL, it gets the job's. */
    record Part(long position, Supplier<Errand.Builder> errand) {}

    /** The file that an attempt wrote or read, and how that ended. */
    record Result(String file, ErrandState state) {}

    private final Crew crew;
    private final Errand job;
    private final Tally tally;
    private final List<Part> parts;
    private final Map<Integer, Result> results = new ConcurrentHashMap<>();
    private final Map<String, Deque<Integer>> queues = new HashMap<>();
    /** The parts that a worker has given up on, and which worker that was. */
    private final Map<Integer, String> givenUp = new HashMap<>();

    private final Deque<Integer> secondTries = new ArrayDeque<>();
    private final Set<String> unfit = ConcurrentHashMap.newKeySet();
    private final Map<String, String> troubles = new ConcurrentSkipListMap<>();
    private int partsPerWorker = PARTS_PER_WORKER;
    private volatile boolean alone;
    private volatile @Nullable Exception failure;
    private volatile boolean stopped;

    Dispatcher(Crew crew, Errand job, Tally tally, List<Part> parts) {
        this.crew = crew;
        this.job = job;
        this.tally = tally;
        this.parts = parts;
    }

    /** For work that goes on all day, and must leave room for the cluster's own and for other backups. */
    Dispatcher gently(int parts) {
        partsPerWorker = parts;
        return this;
    }

    /** @param beat is called every few seconds with the results so far, by the parts' indexes */
    List<Result> run(Consumer<Map<Integer, Result>> beat) throws IOException {
        tally.update(state -> state.setKeys(0).setBytes(0).setPartsDone(0).setParts(parts.size()));
        for (int round = 0, fruitless = 0; results.size() < parts.size(); round++) {
            int before = results.size();
            Crew.Roll roll = crew.roll();
            round(roll, round == 0, beat);
            fruitless = results.size() > before ? 0 : fruitless + 1;
            if (stopped || fruitless == FRUITLESS_ROUNDS || (fruitless > 0 && unfit.containsAll(roll.workers()))) {
                switch (failure) {
                    case UnfitNodeException e -> throw new RefusedException(String.valueOf(e.getMessage()));
                    case IOException e -> throw e;
                    case RuntimeException e -> throw e;
                    case null, default -> throw new UnavailableException("no storage node is up");
                }
            }
        }
        tally.update(state -> state.addAllWarnings(troubles.values()));
        return IntStream.range(0, parts.size()).mapToObj(results::get).toList();
    }

    /** After the first round, the nearest worker is the one that has just failed, as likely as not. */
    private void round(Crew.Roll roll, boolean byNearness, Consumer<Map<Integer, Result>> beat)
            throws InterruptedIOException {
        List<Integer> left = new ArrayList<>(IntStream.range(0, parts.size())
                .filter(part -> !results.containsKey(part) && !secondTries.contains(part))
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
            List<String> workers = new ArrayList<>(byNearness ? roll.workers() : crew.answering(roll.workers()));
            workers.removeAll(unfit);
            alone = workers.size() == 1;
            Collections.shuffle(workers);
            for (int slot = 0; slot < partsPerWorker; slot++) {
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
                Errand errand = Errand.newBuilder()
                        .setUrl(job.getUrl())
                        .mergeFrom(parts.get(part).errand().get().build())
                        .setId(ThreadLocalRandom.current().nextLong())
                        .setSkipUnavailable(job.getSkipUnavailable())
                        .setOthersMayTake(job.getOthersMayTake())
                        // Two tries share the timeout. What may be skipped gets only one.
                        .setTimeoutMillis(
                                Math.ceilDiv(job.getTimeoutMillis(), alone || job.getSkipUnavailable() ? 1 : 2))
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
                continue;
            } catch (SilentNodeException e) {
                fail(new UnavailableException(String.valueOf(e.getMessage())), false);
            } catch (UnfitNodeException e) {
                unfit.add(worker);
                troubles.put(worker, String.valueOf(e.getMessage()));
                fail(e, false);
            } catch (IOException | UnavailableException e) {
                giveUp(worker, part, e);
            } catch (RuntimeException e) {
                fail(e, true);
            }
            tally.subtract(attempt.counted);
            return;
        }
    }

    /** The worker has waited as long as it may, for a bucket or for the place. The cause may still lie with itself. */
    private synchronized void giveUp(String worker, int part, Exception cause) {
        troubles.put(worker, String.valueOf(cause.getMessage()));
        fail(cause, givenUp.put(part, worker) != null || alone);
        secondTries.add(part);
    }

    private synchronized @Nullable Integer take(String worker, boolean fromAnybody) {
        Deque<Integer> own = queues.get(worker);
        if (stopped) {
            return null;
        }
        for (Integer part : secondTries) {
            if (alone || !worker.equals(givenUp.get(part))) {
                secondTries.remove(part);
                return part;
            }
        }
        if (own != null && !own.isEmpty()) {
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
