package io.lhstore.client.driver;

import com.google.protobuf.ByteString;
import io.lhstore.client.Change;
import io.lhstore.client.ConflictException;
import io.lhstore.client.Cursor;
import io.lhstore.client.Entry;
import io.lhstore.client.Key;
import io.lhstore.client.Scan;
import io.lhstore.client.Snapshot;
import io.lhstore.client.SnapshotTooOldException;
import io.lhstore.client.Transaction;
import io.lhstore.client.engine.CommitStage;
import io.lhstore.client.engine.Engine;
import io.lhstore.client.engine.Mishaps;
import io.lhstore.client.engine.Txn;
import io.lhstore.client.engine.Writes;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Notices;
import io.lhstore.protocol.ScanFilters;
import io.lhstore.protocol.wire.Response;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/** A {@link Txn} as its caller sees it. Writes are buffered on the caller's thread, and reads look there first. */
public final class BlockingTransaction implements Transaction {
    private final Driver driver;
    private final Txn txn;
    private final Writes writes = new Writes();
    private volatile long start;
    private volatile long committed;
    private volatile boolean ended;

    private BlockingTransaction(Driver driver, Txn txn) {
        this.driver = driver;
        this.txn = txn;
    }

    /** The start is taken now: the caller may do other things before its first read, and expects not to see them. */
    public static Transaction begin(Driver driver) {
        BlockingTransaction transaction =
                new BlockingTransaction(driver, driver.engine().begin());
        transaction.timestamp();
        return transaction;
    }

    public static Snapshot at(Driver driver, long timestamp) {
        return new BlockingTransaction(driver, driver.await(engine -> engine.snapshotAt(timestamp)));
    }

    public static <T extends @Nullable Object> T transact(
            Driver driver, Function<? super Transaction, ? extends T> function) {
        return transact(driver, driver.engine().beginRerunnable(), function);
    }

    static <T extends @Nullable Object> T transact(
            Driver driver, Txn first, Function<? super Transaction, ? extends T> function) {
        Txn next = first;
        while (true) {
            Txn txn = next;
            BlockingTransaction attempt = new BlockingTransaction(driver, txn);
            boolean passedOn = false;
            try {
                T result = function.apply(attempt);
                if (!attempt.ended) {
                    attempt.commit();
                }
                return result;
            } catch (ConflictException | SnapshotTooOldException e) {
                attempt.ended = true;
                next = driver.await(engine -> txn.rerun(e));
                passedOn = true;
            } finally {
                attempt.ended = true;
                if (!passedOn && attempt.committed == 0) {
                    driver.post(engine -> txn.close());
                }
            }
        }
    }

    @Override
    public long timestamp() {
        if (start == 0) {
            start = driver.await(engine -> txn.start());
        }
        return start;
    }

    @Override
    public Cursor cursor() {
        return new Cursor(timestamp(), txn.generation());
    }

    @Override
    public Optional<byte[]> get(Key key) {
        return Optional.ofNullable(getAll(List.of(key)).get(key));
    }

    @Override
    public Map<Key, byte[]> getAll(Collection<Key> keys) {
        checkOpen();
        Map<ByteString, Optional<ByteString>> own = writes.view();
        List<Key> wanted = List.copyOf(keys);
        List<ByteString> unwritten = new ArrayList<>(wanted.size());
        for (Key key : wanted) {
            if (!own.containsKey(key.encoded())) {
                unwritten.add(key.encoded());
            }
        }
        List<Optional<ByteString>> stored =
                unwritten.isEmpty() ? List.of() : driver.await(engine -> txn.get(unwritten));
        Map<Key, byte[]> found = new LinkedHashMap<>();
        int read = 0;
        for (Key key : wanted) {
            Optional<ByteString> written = own.get(key.encoded());
            Optional<byte[]> value = own.containsKey(key.encoded())
                    ? Objects.requireNonNull(written).map(ByteString::toByteArray)
                    : stored.get(read++).map(ValueCodec::unpack);
            value.ifPresent(bytes -> found.put(key, bytes));
        }
        return found;
    }

    @Override
    public Stream<Entry> list(byte[] row, byte[] columnPrefix) {
        ByteString prefix = Key.of(row, columnPrefix).encoded();
        return list(prefix, prefix);
    }

    @Override
    public Stream<Entry> list(byte[] row, byte[] columnPrefix, byte[] afterColumn) {
        return list(
                Key.of(row, columnPrefix).encoded(),
                Scan.all().after(Key.of(row, afterColumn)).from());
    }

    Stream<Entry> list(ByteString prefix, ByteString after) {
        ByteString from = Keys.ORDER.compare(after, prefix) > 0 ? after : prefix;
        Pager.Pages pages = (same, next, limit) -> driver.submit(engine -> txn.scan(prefix, next, limit));
        return stream(
                pages,
                from.startsWith(prefix) ? List.of(prefix) : List.of(),
                from,
                key -> key.startsWith(prefix),
                key -> true);
    }

    @Override
    public Stream<Entry> scan(Scan scan) {
        checkOpen();
        ScanPages pages = new ScanPages(driver, timestamp(), scan);
        return stream(
                (prefix, from, limit) -> pages.fetch(prefix, from, limit).whenComplete((page, failure) -> {
                    if (failure != null && Engine.cause(failure) instanceof SnapshotTooOldException) {
                        driver.post(engine -> txn.noteTooOld());
                    }
                }),
                ScanPages.prefixes(scan),
                scan.from(),
                key -> !ScanFilters.isBeyond(scan.filter(), key),
                key -> ScanFilters.accepts(scan.filter(), key));
    }

    @Override
    public Stream<Change> changes(long sinceTimestamp, Scan scan) {
        checkOpen();
        if (sinceTimestamp > 0
                && sinceTimestamp <= timestamp()
                && !driver.await(engine -> engine.owns(sinceTimestamp))) {
            throw new SnapshotTooOldException("timestamp " + sinceTimestamp + " is too old, or may be: nodes that a"
                    + " recovery gave up may have issued it. Give its cursor, or start again from 0");
        }
        return changesSince(sinceTimestamp, scan);
    }

    @Override
    public Stream<Change> changes(Cursor since, Scan scan) {
        checkOpen();
        since.requireHistoryOf(this);
        return changesSince(since.timestamp(), scan);
    }

    private Stream<Change> changesSince(long sinceTimestamp, Scan scan) {
        Pager pages = ScanPages.changes(driver, sinceTimestamp, timestamp(), scan, false);
        return Stream.iterate(List.<Response.Entry>of(), Objects::nonNull, page -> {
                    checkOpen();
                    try {
                        return pages.next();
                    } catch (SnapshotTooOldException e) {
                        driver.await(engine -> txn.noteIfTooOld().exceptionally(unanswered -> null));
                        throw e;
                    }
                })
                .flatMap(List::stream)
                .map(entry -> new Change(
                        Key.decode(entry.getKey()),
                        entry.getDeleted() ? Optional.empty() : Optional.of(ValueCodec.unpack(entry.getValue())),
                        entry.getCommit()));
    }

    /** Own writes are copied, so the stream does not change if the caller writes while reading it. */
    private Stream<Entry> stream(
            Pager.Pages pages,
            List<ByteString> prefixes,
            ByteString from,
            Predicate<ByteString> within,
            Predicate<ByteString> wanted) {
        checkOpen();
        List<Map.Entry<ByteString, Optional<ByteString>>> own = writes.view().tailMap(from, true).entrySet().stream()
                .takeWhile(write -> within.test(write.getKey()))
                .filter(write -> wanted.test(write.getKey()))
                .map(write -> Map.entry(write.getKey(), write.getValue()))
                .toList();
        Pager.Pages whileOpen = (prefix, next, limit) -> {
            checkOpen();
            return pages.fetch(prefix, next, limit);
        };
        return StreamSupport.stream(new Listing(new Pager(whileOpen, prefixes, from), own), false);
    }

    @Override
    public void put(Key key, byte[] value) {
        checkOpen();
        writes.put(key.encoded(), ByteString.copyFrom(value));
    }

    @Override
    public void delete(Key key) {
        checkOpen();
        writes.delete(key.encoded());
    }

    @Override
    public void trigger(String observer, Key key) {
        checkOpen();
        writes.delete(Notices.trigger(ClusterObservers.checked(observer), key.encoded(), timestamp()));
    }

    @Override
    public long commit() {
        committed = Driver.join(end(() -> txn.commit(writes)));
        return committed;
    }

    /** See {@code Crashes.dieAt}. */
    public String dieAt(CommitStage stage) {
        if (writes.view().isEmpty()) {
            throw new IllegalArgumentException("a transaction with no writes has no commit to die in");
        }
        return Driver.join(end(() -> Mishaps.dieAt(txn, writes, stage)
                .thenApply(timestamp -> txn.handle().orElseThrow())));
    }

    /** See {@code Crashes.stallAtLocks}. */
    public long stallAtLocks(BooleanSupplier stall) {
        CompletableFuture<Void> locked = new CompletableFuture<>();
        CompletableFuture<Boolean> verdict = new CompletableFuture<>();
        CompletableFuture<Long> result = end(() -> Mishaps.stallAtLocks(txn, writes, () -> {
            locked.complete(null);
            return verdict;
        }));
        Driver.join(CompletableFuture.anyOf(locked, result));
        boolean proceed = false;
        try {
            proceed = stall.getAsBoolean();
        } finally {
            boolean decided = proceed;
            driver.post(engine -> verdict.complete(decided));
        }
        committed = proceed ? Driver.join(result) : 0;
        return committed;
    }

    private <T> CompletableFuture<T> end(Supplier<CompletableFuture<T>> commit) {
        checkOpen();
        ended = true;
        writes.encode(ValueCodec::pack);
        return driver.submit(engine -> commit.get());
    }

    @Override
    public long commitTimestamp() {
        if (committed == 0) {
            throw new IllegalStateException("the transaction has not committed");
        }
        return committed;
    }

    @Override
    public void rollback() {
        if (!ended) {
            ended = true;
            driver.post(engine -> txn.close());
        }
    }

    @Override
    public void close() {
        rollback();
    }

    private void checkOpen() {
        if (ended) {
            throw new IllegalStateException("the transaction or snapshot has ended");
        }
    }
}
