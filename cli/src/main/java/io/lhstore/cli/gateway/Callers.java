package io.lhstore.cli.gateway;

import io.lhstore.client.RefusedException;
import io.lhstore.client.Store;
import io.lhstore.client.Table;
import io.lhstore.client.UnavailableException;
import io.lhstore.client.driver.Driver;
import io.lhstore.server.http.Exchange;
import io.lhstore.server.http.Room;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;

/** A store for each caller's certificate, so that the nodes themselves judge its rights, and know when it is revoked. */
final class Callers implements AutoCloseable {
    /** Each has a connection to every node. */
    private static final int MOST_IDLE = 32;

    private final Store.Builder builder;
    private final Duration timeout;

    /** Least recently used first. */
    private final SequencedMap<Optional<X509Certificate>, Caller> known = new LinkedHashMap<>();

    Callers(Store.Builder builder, Duration timeout) {
        this.builder = builder.patience(Deadline::millisLeftOnThisThread);
        this.timeout = timeout;
    }

    /** The requests that come while it connects share that attempt, and its failure. */
    private final class Caller {
        final Map<String, Table> tables = new ConcurrentHashMap<>();
        final Optional<X509Certificate> certificate;
        final CompletableFuture<Store> store;
        int requests;

        Caller(Optional<X509Certificate> certificate) {
            this.certificate = certificate;
            store = CompletableFuture.supplyAsync(
                    () -> certificate.map(builder::connectFor).orElseGet(builder::connect), Thread::startVirtualThread);
        }

        Store store(Deadline deadline) {
            return Driver.join(store.copy()
                    .orTimeout(deadline.millisLeft(), TimeUnit.MILLISECONDS)
                    .exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                            failure instanceof TimeoutException ? deadline.passed() : failure)));
        }

        void close() {
            var _ = store.thenAcceptAsync(Store::close, Thread::startVirtualThread);
        }
    }

    <T> T serve(Exchange request, Function<Calls, T> call) {
        Deadline deadline = new Deadline(request, timeout);
        Caller caller = enter(Optional.ofNullable(request.caller()));
        try {
            Store store = caller.store(deadline);
            return deadline.bound(() -> serve(store, caller.tables, request.room(), call));
        } catch (RefusedException refused) {
            if (!refused.reason().equals(Optional.of(RefusedException.REPLACED))) {
                throw refused;
            }
            forget(caller);
            throw new UnavailableException("another cluster has taken the place of the gateway's: send it again");
        } finally {
            leave(caller);
        }
    }

    /** A name may have passed to a new table, perhaps of another kind. A refused call has done nothing, so it is then made again. */
    private static <T> T serve(Store store, Map<String, Table> known, Room.Share room, Function<Calls, T> call) {
        Map<String, Table> used = new HashMap<>();
        Function<String, Table> tables = name -> used.computeIfAbsent(name, _ -> {
            Table kept = known.get(name);
            Table table = kept == null ? store.table(name) : kept;
            known.put(name, table);
            return table;
        });
        try {
            return call.apply(new Calls(store, tables, room));
        } catch (RefusedException | IllegalArgumentException refused) {
            Map<String, Table> earlier = new HashMap<>(used);
            known.keySet().removeAll(used.keySet());
            used.clear();
            if (earlier.keySet().stream().allMatch(name -> tables.apply(name).equals(earlier.get(name)))) {
                throw refused;
            }
            return call.apply(new Calls(store, tables, room));
        }
    }

    private synchronized Caller enter(Optional<X509Certificate> certificate) {
        Caller caller = known.get(certificate);
        if (caller == null || caller.store.isCompletedExceptionally()) {
            caller = new Caller(certificate);
        }
        known.putLast(certificate, caller);
        caller.requests++;
        return caller;
    }

    /** Its next request gets a new store, and the last of those in progress closes this one. */
    private synchronized void forget(Caller caller) {
        known.remove(caller.certificate, caller);
    }

    private synchronized void leave(Caller caller) {
        if (--caller.requests == 0 && !caller.equals(known.get(caller.certificate))) {
            caller.close();
        }
        for (var oldest = known.values().iterator(); known.size() > MOST_IDLE && oldest.hasNext(); ) {
            Caller next = oldest.next();
            if (next.requests == 0) {
                next.close();
                oldest.remove();
            }
        }
    }

    @Override
    public synchronized void close() {
        for (Caller caller : known.values()) {
            var _ = caller.store.thenAccept(Store::close);
        }
    }
}
