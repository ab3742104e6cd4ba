package io.lhstore.server.application;

import io.lhstore.client.CommitUnknownException;
import io.lhstore.client.Key;
import io.lhstore.client.Observers;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import io.lhstore.client.Transaction;
import io.lhstore.client.UnavailableException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import org.jspecify.annotations.NullMarked;
import org.jspecify.annotations.Nullable;

/**
 * An application whose heap another of its requests fills for a moment, while it writes, scans and observes. It ends only
 * if all of those go on after each shortage, and prints whether any commit was misreported.
 */
@NullMarked
final class ShortOfMemory {
    private static final int WRITERS = 12;
    private static final int FULL_MILLIS = 300;

    private static final List<AtomicLong> PROGRESS = new ArrayList<>();
    private static volatile Object @Nullable [] hoard;
    private static volatile boolean misreported;

    private ShortOfMemory() {}

    /** Takes the addresses, and the number of shortages. */
    public static void main(String[] arguments) {
        Store store = Store.builder()
                .addresses(arguments[0])
                .timeout(Duration.ofSeconds(2))
                .connect();
        String run = Long.toString(System.nanoTime());
        try (Store patient = Store.connect(arguments[0])) {
            patient.observers().define("watcher", "watched");
        }
        for (int i = 0; i < WRITERS; i++) {
            repeat(new Writer(store, run + "/" + i));
        }
        repeat(round -> {
            try (Snapshot snapshot = store.snapshot()) {
                var _ = snapshot.scan().count();
            }
        });
        repeat(round -> store.transactAsync(tx -> tx.get(Key.of(run))).join());
        AtomicLong runs = new AtomicLong();
        PROGRESS.add(runs);
        observe(store.observers(), runs);
        awaitProgress();
        for (int shortage = Integer.parseInt(arguments[1]); shortage > 0; shortage--) {
            fillHeap();
            awaitProgress();
        }
        System.out.println(misreported ? "a commit was misreported" : "all goes on");
        Runtime.getRuntime().halt(0);
    }

    private static void observe(Observers observers, AtomicLong runs) {
        while (true) {
            try {
                observers.run("watcher", 2, Duration.ofSeconds(2), (tx, key) -> runs.incrementAndGet());
                return;
            } catch (UnavailableException busyMachine) {
                System.err.println(busyMachine);
            }
        }
    }

    /** Writes the number of each round. What it reads is the last that committed, or a later one that may have. */
    private static final class Writer implements IntConsumer {
        private final Store store;
        private final Key first;
        private final Key second;
        private final boolean[] mayHaveCommitted = new boolean[100_000];
        private int committed;

        Writer(Store store, String row) {
            this.store = store;
            first = Key.of(row, "watched");
            second = Key.of(row + "/copy");
            mayHaveCommitted[0] = true;
        }

        @Override
        public void accept(int round) {
            if (round >= mayHaveCommitted.length) {
                return;
            }
            byte[] number = ByteBuffer.allocate(Integer.BYTES).putInt(round).array();
            try {
                store.transact(tx -> {
                    int found = read(tx, first);
                    if (found < committed || !mayHaveCommitted[found] || found != read(tx, second)) {
                        misreported = true;
                    }
                    tx.put(first, number);
                    tx.put(second, number);
                    return null;
                });
                committed = round;
                mayHaveCommitted[round] = true;
            } catch (CommitUnknownException e) {
                mayHaveCommitted[round] = true;
                throw e;
            }
        }

        private static int read(Transaction tx, Key key) {
            return tx.get(key).map(value -> ByteBuffer.wrap(value).getInt()).orElse(0);
        }
    }

    private static void repeat(IntConsumer work) {
        AtomicLong done = new AtomicLong();
        PROGRESS.add(done);
        new Thread(() -> {
                    for (int round = 1; ; round++) {
                        try {
                            work.accept(round);
                            done.incrementAndGet();
                        } catch (Throwable failure) {
                            report(failure);
                        }
                    }
                })
                .start();
    }

    private static void report(Throwable failure) {
        try {
            rest(10);
            if (hoard == null) {
                System.err.println(failure);
            }
        } catch (Throwable noMemory) {
            // The next failure may find some.
        }
    }

    /** Twice, since the first may be from before. */
    private static void awaitProgress() {
        for (AtomicLong done : PROGRESS) {
            for (long before = done.get(); done.get() < before + 2; ) {
                rest(1);
            }
        }
    }

    /** Unlike {@link Thread#sleep}, this needs no memory once it has been called. */
    private static void rest(long millis) {
        LockSupport.parkNanos(millis * 1_000_000);
    }

    private static void fillHeap() {
        try {
            while (true) {
                hoard = new Object[] {hoard, new byte[200]};
            }
        } catch (OutOfMemoryError expected) {
            rest(FULL_MILLIS);
        } finally {
            hoard = null;
        }
    }
}
