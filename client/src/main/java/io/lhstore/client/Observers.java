package io.lhstore.client;

import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Range;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Functions that run after keys change, each in a transaction of its own.
 *
 * <p>A change leaves a notification for its key. For each change, at least one run that sees it commits, and for one
 * notification at most one does. Several changes of a key may be handled by one run, and a change during a run leads to
 * another. Two runs of one observer for one key never both commit unless the later sees the earlier.
 *
 * <pre>{@code
 * store.observers().define("links", "content");
 * try (var worker = store.observers().run("links", 64, (tx, key) -> invertLinks(tx, key))) {
 *     store.observers().awaitIdle(Duration.ofMinutes(5));
 * }
 * }</pre>
 */
public interface Observers {
    /** How long a run may take, unless {@link #run(String, int, Duration, BiConsumer)} is given another time. */
    Duration DEFAULT_RUN_DEADLINE = Duration.ofMinutes(2);

    /**
     * Has every put or delete of a column that starts with the prefix, in the default table, notify this observer, whichever client makes it.
     * Returns once that holds in the whole cluster. Keys that exist already are not notified. To repeat a definition
     * changes nothing, and needs no admin certificate. The keys of indexes, queues and combiners don't notify it.
     *
     * @param name 1 to 100 ASCII letters, digits or signs
     * @throws RefusedException if the name is defined with another prefix
     */
    void define(String name, byte[] columnPrefix);

    /** As {@link #define(String, byte[])}, from UTF-8. */
    void define(String name, String columnPrefix);

    /**
     * As {@link #define(String, byte[])}, for that table's keys in place of the default table's. The observer is dropped
     * with its table.
     */
    void define(String name, Table table, byte[] columnPrefix);

    /** As {@link #define(String, Table, byte[])}, from UTF-8. */
    default void define(String name, Table table, String columnPrefix) {
        define(name, table, Keys.utf8(columnPrefix));
    }

    /** Defines an observer that only triggers notify, with keys of that table. */
    void define(String name, Table table);

    /**
     * As {@link #define(String, byte[])}, but the keys of indexes, queues and combiners notify it too. If it was defined
     * without them, it keeps its notifications. Only a drop undoes that.
     */
    void defineWithRecipes(String name, byte[] columnPrefix);

    /** As {@link #defineWithRecipes(String, byte[])}, from UTF-8. */
    void defineWithRecipes(String name, String columnPrefix);

    /**
     * Defines an observer that only {@link Transaction#trigger} notifies. If a combiner of this name has additions
     * queued, the observer is notified of them.
     */
    void define(String name);

    /** Removes the observer, if there is one, and its pending notifications. */
    void drop(String name);

    /**
     * Runs the function for this observer's notifications, on the store's executor if it has one, until the worker is closed. Any
     * number of processes may do so. As in {@link Store#transact}, it may be run again, so it should change nothing but
     * the transaction. If it throws, that key is tried again later, and the others go on.
     *
     * @param concurrency how many runs this worker has in progress at most. Without an executor, 4,096 is the most.
     * @throws IllegalArgumentException if no observer has this name
     */
    default Worker run(String name, int concurrency, BiConsumer<Transaction, Key> function) {
        return run(name, concurrency, DEFAULT_RUN_DEADLINE, function);
    }

    /**
     * The same with a deadline for each run, its reruns included. A run that passes it has failed: its transaction is
     * rolled back unless its commit has begun, its thread is interrupted, and it no longer counts as in progress.
     */
    default Worker run(String name, int concurrency, Duration deadline, BiConsumer<Transaction, Key> function) {
        return run(name, concurrency, deadline, Isolation.SNAPSHOT, function);
    }

    /** The same with another isolation for each run's transaction. */
    Worker run(
            String name,
            int concurrency,
            Duration deadline,
            Isolation isolation,
            BiConsumer<Transaction, Key> function);

    /** How many notifications are pending, those being run included. It is 0 for a name that is not defined. It waits for buckets that have just split to count theirs, and takes their estimates after half of the timeout. */
    long backlog(String name);

    /**
     * Returns once there was a moment in this call at which no observer had anything pending, and no lock or backfill
     * was left that could notify one.
     *
     * @throws UnavailableException if there was none in that time
     */
    void awaitIdle(Duration timeout);

    /**
     * How many notifications of each observer a recovery has parked, since their runs may have committed before their bucket
     * was lost. They are not run, and {@link #awaitIdle} does not wait for them. The other calls show them as those of an
     * observer named {@code NAME (parked)}.
     *
     * @throws UnavailableException if more may yet be parked
     */
    SortedMap<String, Long> parked();

    /**
     * Notifies the observer again of the parked keys that are wanted, and drops the rest. If it fails, call it again: no key
     * is notified twice. It needs the admin certificate.
     */
    void unpark(String name, Predicate<Key> wanted);

    /** Drops all that is parked for the observer. It needs the admin certificate. */
    void dropParked(String name);

    /** Every observer, in the order of their names. Like {@link #backlog}, this asks every bucket. */
    List<Status> status();

    /**
     * How many workers of that name have been heard from in the last few seconds. Unlike {@link #status}, it waits until
     * a new leader of the control group has had that long to hear from them.
     */
    int workers(String name);

    /** Every observer's definition. */
    List<Definition> definitions();

    /**
     * The notifications that were pending in the snapshot, which must stay open meanwhile. One that was pending twice
     * may come twice. A copy of the snapshot is complete once they are triggered in it.
     *
     * <p>The stream throws a {@link RefusedException} at a notification of an observer that was being dropped when the
     * snapshot was taken, since only a part of its backlog is left.
     */
    default Stream<Notification> pending(Snapshot snapshot) {
        return pending(snapshot, Range.ALL);
    }

    /** The same for one range, which is or was a bucket's. */
    Stream<Notification> pending(Snapshot snapshot, Range bucket);

    /** One call of {@link #run}. */
    interface Worker extends AutoCloseable {
        /** Gives back the work that has not begun, and waits for the runs in progress, until their deadlines. */
        @Override
        void close();
    }

    /** An observer. It has no column prefix if only triggers notify it. */
    record Definition(String name, Optional<byte[]> columnPrefix, boolean withRecipes, Table table) {}

    record Notification(String observer, Key key) {}

    /**
     * How one observer is doing.
     *
     * @param age of the oldest change that is pending
     * @param runs that have committed since it was defined
     * @param workers that have been heard from in the last few seconds
     * @param failing how many keys' last run failed
     * @param failures some of those
     */
    record Status(
            Definition definition,
            long backlog,
            Duration age,
            long runs,
            int workers,
            long failing,
            List<Failure> failures) {}

    /** A key, with how many of its runs in a row have failed under the bucket's present leader. */
    record Failure(Key key, int count, String message) {}
}
