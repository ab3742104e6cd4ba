package io.lhstore.backup;

import io.lhstore.backup.archive.PlaceRefusedException;
import io.lhstore.backup.format.Tally;
import io.lhstore.client.Store;
import io.lhstore.client.StoreException;
import io.lhstore.client.admin.Copying;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.Errand;
import io.lhstore.protocol.wire.ErrandState;
import io.lhstore.protocol.wire.JobProgress;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.RestorePlan;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadFactory;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A node's share in backups and restores. Each errand has a thread, for as long as somebody keeps asking about it. */
public final class NodeErrands implements AutoCloseable {
    /** Each holds up to 20 MiB. */
    private static final int MOST_PARTS = 6;

    private record Try(long round, int number, RestorePlan plan) {}

    private final String address;
    private final Supplier<Store.Builder> client;
    private final ThreadFactory threads;
    private final FolderWatch watch;
    private final Map<Long, Running> errands = new HashMap<>();
    private final Map<Try, Thread> carriers = new HashMap<>();

    /** It outlasts the tries at a continuous backup, which a full place ends every few seconds. */
    private final Map<String, Long> marksSeen = new ConcurrentHashMap<>();

    /** By their timeout in milliseconds. That of 0 has the default one, and stays open. */
    private final Map<Long, Store> stores = new ConcurrentHashMap<>();

    /** No store is opened after the closing has taken this. */
    private final Object connecting = new Object();

    private volatile boolean closed;

    /** @param client describes a client of this node's cluster */
    public NodeErrands(String address, Supplier<Store.Builder> client, ThreadFactory threads) {
        this.address = address;
        this.client = client;
        this.threads = threads;
        watch = new FolderWatch(threads);
    }

    /** Starts the errand unless it has been started, and says how far it is. It never blocks. */
    public synchronized Response.Builder ask(Errand errand) {
        Running running = errands.get(errand.getId());
        if (running != null && !running.lease.renew()) {
            running.abandon();
            errands.remove(errand.getId());
            running = null;
        }
        if (running == null) {
            if (isPart(errand)
                    && errands.values().stream()
                                    .filter(other -> other.end == null && isPart(other.errand))
                                    .count()
                            >= MOST_PARTS) {
                return Response.newBuilder()
                        .setCode(Response.Code.OVERLOADED)
                        .setDetail(address + " is busy with another backup");
            }
            running = new Running(errand);
            errands.put(errand.getId(), running);
            running.thread.start();
        }
        Response end = running.end;
        return end != null ? end.toBuilder() : Response.newBuilder().setErrand(running.tally.state());
    }

    /** Makes a try at the job, unless one is under way. It never blocks. */
    public synchronized void carry(ClusterJob job) {
        carriers.values().removeIf(thread -> !thread.isAlive());
        carriers.computeIfAbsent(new Try(job.getRound(), job.getTries(), job.getRestore()), _ -> {
            Thread thread = threads.newThread(() -> {
                try {
                    Crew crew = new Nodes(() -> {});
                    new Carrier(
                                    store().admin().restores(),
                                    job,
                                    new WatchedWork(
                                            job.hasContinuous()
                                                    ? new ContinuousWork(store(), crew, threads, marksSeen)
                                                    : new RestoreWork(crew)),
                                    _ -> requireOpen())
                            .run();
                } catch (StoreException e) {
                    // The control group can't be reached. This node is told again if it is still the one.
                } catch (IllegalStateException e) {
                    if (!closed) {
                        throw e;
                    }
                }
            });
            thread.start();
            return thread;
        });
    }

    /** Call about once a second. */
    public synchronized void sweep() {
        errands.values().removeIf(running -> {
            boolean abandoned = running.lease.hasEnded();
            if (abandoned) {
                running.abandon();
            }
            return abandoned;
        });
        stores.forEach((millis, store) -> {
            if (millis != 0
                    && errands.values().stream().noneMatch(other -> other.errand.getTimeoutMillis() == millis)) {
                stores.remove(millis);
                threads.newThread(store::close).start();
            }
        });
    }

    /** Ends all work, which the cluster takes as it would a crash. It waits for none, since a place may hang. */
    @Override
    public synchronized void close() {
        closed = true;
        errands.values().forEach(Running::abandon);
        threads.newThread(this::closeStores).start();
    }

    private void closeStores() {
        synchronized (connecting) {
            stores.values().forEach(Store::close);
        }
    }

    private void requireOpen() {
        if (closed) {
            throw new CancellationException();
        }
    }

    private static boolean isPart(Errand errand) {
        return errand.hasSave() || errand.hasRead() || errand.hasMerge();
    }

    private Store store() {
        return store(0);
    }

    private Store store(long timeoutMillis) {
        synchronized (connecting) {
            requireOpen();
            return stores.computeIfAbsent(
                    timeoutMillis,
                    millis -> (millis == 0 ? client.get() : client.get().timeout(Duration.ofMillis(millis))).connect());
        }
    }

    private final class Running implements Runnable {
        final Errand errand;
        final Tally tally = new Tally();
        final Lease lease = new Lease(System::nanoTime);
        final Thread thread = threads.newThread(this);
        volatile @Nullable Response end;

        Running(Errand errand) {
            this.errand = errand;
        }

        void abandon() {
            if (isPart(errand) && errand.getUrl().startsWith("s3:")) {
                // A request may be tried again for minutes.
                thread.interrupt();
            }
            tally.abandon();
        }

        @Override
        public void run() {
            try {
                Crew crew = new Nodes(lease::awaitAsking);
                ErrandState done = watch.run(
                        errand.getUrl(),
                        errand.getOthersMayTake(),
                        tally,
                        () -> Errands.run(errand, store(errand.getTimeoutMillis()), crew, tally));
                end = Response.newBuilder().setErrand(done).build();
            } catch (NoSuchFileException e) {
                String cause =
                        e.getMessage() + ": no such file or folder at " + address + ", and every node must see it";
                // A new backup must fail, since it may be its director that has made the folder on an empty mount
                // point.
                end = errand.getOthersMayTake() || errand.hasRead() ? trouble(cause, true) : refusal(cause);
            } catch (PlaceRefusedException | AccessDeniedException | FolderWatch.StuckException e) {
                end = trouble(Errands.explain(e), true);
            } catch (IOException | RuntimeException | Error e) {
                String cause = Errands.explain(e);
                end = Errands.isRefusal(e) ? refusal(cause) : trouble(cause, false);
            }
        }

        /** A director passes on its workers' troubles, which name them already. */
        private Response trouble(String cause, boolean unfit) {
            boolean named = !isPart(errand) && !unfit;
            return Response.newBuilder()
                    .setErrand(ErrandState.newBuilder()
                            .setTrouble(named ? cause : address + ": " + cause)
                            .setUnfit(unfit))
                    .build();
        }

        private static Response refusal(String reason) {
            return Response.newBuilder()
                    .setCode(Response.Code.INVALID)
                    .setDetail(reason)
                    .build();
        }
    }

    private final class WatchedWork implements Carrier.Work {
        private final Carrier.Work work;

        WatchedWork(Carrier.Work work) {
            this.work = work;
        }

        @Override
        public void run(ClusterJob job, Tally tally) throws IOException {
            watch.run(job.getRestore().getUrl(), job.hasContinuous(), tally, () -> {
                work.run(job, tally);
                return job;
            });
        }

        @Override
        public JobProgress.Builder progress(ErrandState state) {
            return work.progress(state);
        }
    }

    private final class Nodes implements Crew {
        private final Runnable beforeAsking;

        Nodes(Runnable beforeAsking) {
            this.beforeAsking = beforeAsking;
        }

        @Override
        public Roll roll() {
            Layout layout = store().admin().copying().layout();
            return new Roll(Copying.workers(layout), position -> {
                Member leader = layout.member(
                        layout.replicas(layout.owner(Long.reverse(position))).getFirst());
                return Objects.requireNonNull(leader).getAddress();
            });
        }

        @Override
        public List<String> answering(List<String> workers) {
            return store().admin().copying().answering(workers);
        }

        @Override
        public ErrandState run(String worker, Errand part, Consumer<ErrandState> progress)
                throws Copying.SilentNodeException {
            beforeAsking.run();
            return store().admin().copying().run(worker, part, progress.andThen(_ -> beforeAsking.run()));
        }
    }
}
