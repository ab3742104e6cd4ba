package io.lhstore.examples;

import io.lhstore.client.RefusedException;
import io.lhstore.client.Store;
import io.lhstore.client.Table;
import java.util.function.Consumer;

/** The indexer's tables. {@link Indexer} says what they hold. */
record Tables(Table pages, Table index, Table copies) {
    static Tables open(Store store) {
        return new Tables(store.table("pages"), store.table("index"), store.table("copies"));
    }

    /** Any number of processes may do this at once. */
    static void createIfNeeded(Store store) {
        createIfNeeded(store, "pages", store.admin().tables()::createOrdered);
        createIfNeeded(store, "index", store.admin().tables()::create);
        createIfNeeded(store, "copies", store.admin().tables()::create);
    }

    private static void createIfNeeded(Store store, String name, Consumer<String> create) {
        try {
            create.accept(name);
        } catch (RefusedException e) {
            if (store.admin().tables().list().stream()
                    .noneMatch(table -> table.name().equals(name))) {
                throw e;
            }
        }
    }
}
