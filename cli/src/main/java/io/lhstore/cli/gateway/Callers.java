package io.lhstore.cli.gateway;

import io.lhstore.cli.gateway.Calls.Named;
import io.lhstore.client.RefusedException;
import io.lhstore.client.Store;
import io.lhstore.server.http.Exchange;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A store for each caller's certificate, so that the nodes themselves judge its rights, and know when it is revoked. */
final class Callers implements AutoCloseable {
    /** Each has a connection to every node. */
    private static final int MOST_IDLE = 32;

    private final Store.Builder builder;

    /** Least recently used first. */
    private final SequencedMap<Optional<X509Certificate>, Caller> known = new LinkedHashMap<>();

    Callers(Store.Builder builder) {
        this.builder = builder;
    }

    private final class Caller {
        final Map<String, Named> tables = new ConcurrentHashMap<>();
        int requests;
        private @Nullable Store store;

        synchronized Store store(@Nullable X509Certificate certificate) {
            if (store == null) {
                store = certificate == null ? builder.connect() : builder.connectFor(certificate);
            }
            return store;
        }

        synchronized void close() {
            if (store != null) {
                store.close();
            }
        }
    }

    /** A name may have passed to a new table. A refused call has done nothing, so it is then made again. */
    <T> T serve(Exchange request, Function<Calls, T> call) {
        X509Certificate certificate = request.caller();
        Caller caller = enter(Optional.ofNullable(certificate));
        try {
            Store store = caller.store(certificate);
            Map<String, Named> used = new HashMap<>();
            Function<String, Named> tables = name -> used.computeIfAbsent(name, _ -> {
                Named kept = caller.tables.get(name);
                Named table = kept == null ? Named.find(store, name) : kept;
                caller.tables.put(name, table);
                return table;
            });
            try {
                return call.apply(new Calls(store, tables, request.room()));
            } catch (RefusedException refused) {
                Map<String, Named> earlier = new HashMap<>(used);
                caller.tables.keySet().removeAll(used.keySet());
                used.clear();
                if (earlier.keySet().stream()
                        .allMatch(name -> tables.apply(name).equals(earlier.get(name)))) {
                    throw refused;
                }
                return call.apply(new Calls(store, tables, request.room()));
            }
        } finally {
            leave(caller).forEach(idle -> Thread.startVirtualThread(idle::close));
        }
    }

    private synchronized Caller enter(Optional<X509Certificate> certificate) {
        Caller caller = known.computeIfAbsent(certificate, _ -> new Caller());
        known.putLast(certificate, caller);
        caller.requests++;
        return caller;
    }

    /** Returns those that are to be closed. */
    private synchronized List<Caller> leave(Caller caller) {
        caller.requests--;
        List<Caller> idle = new ArrayList<>(0);
        for (var oldest = known.values().iterator(); known.size() > MOST_IDLE && oldest.hasNext(); ) {
            Caller next = oldest.next();
            if (next.requests == 0) {
                idle.add(next);
                oldest.remove();
            }
        }
        return idle;
    }

    @Override
    public synchronized void close() {
        known.values().forEach(Caller::close);
    }
}
