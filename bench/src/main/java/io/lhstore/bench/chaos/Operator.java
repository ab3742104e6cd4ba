package io.lhstore.bench.chaos;

import io.lhstore.client.Store;
import io.lhstore.client.admin.Admin;
import io.lhstore.client.admin.Status;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Gives commands as an operator does: each over a new connection, to the addresses that the cluster has by then. */
record Operator(Supplier<Store.Builder> cluster) {
    Store connect() {
        return cluster.get().timeout(Patience.LIMIT).connect();
    }

    void command(Consumer<Admin> command) {
        try (Store store = connect()) {
            command.accept(store.admin());
        }
    }

    Status status() {
        try (Store store = connect()) {
            return store.admin().status();
        }
    }

    /** Then every replica is proven, so one more disk may be lost. */
    void awaitHealth() {
        Patience.await("health", () -> {
            Status status = status();
            return status.healthy() ? null : status.problems().toString();
        });
    }
}
