package io.lhstore.client.driver;

import com.google.protobuf.ByteString;
import io.lhstore.client.Change;
import io.lhstore.client.Columns;
import io.lhstore.client.CommitUnknownException;
import io.lhstore.client.ConflictException;
import io.lhstore.client.Count;
import io.lhstore.client.Cursor;
import io.lhstore.client.DatedEntry;
import io.lhstore.client.Entry;
import io.lhstore.client.Isolation;
import io.lhstore.client.Key;
import io.lhstore.client.RefusedException;
import io.lhstore.client.Scan;
import io.lhstore.client.Snapshot;
import io.lhstore.client.SnapshotTooOldException;
import io.lhstore.client.StoreException;
import io.lhstore.client.Table;
import io.lhstore.client.Transaction;
import io.lhstore.client.UnavailableException;
import io.lhstore.client.engine.CommitStage;
import io.lhstore.client.engine.Engine;
import io.lhstore.client.engine.Mishaps;
import io.lhstore.client.engine.Txn;
import io.lhstore.client.engine.Writes;
import io.lhstore.client.engine.reads.Reads;
import io.lhstore.client.process.StackRoom;
import io.lhstore.client.process.Threads;
import io.lhstore.protocol.KeyKind;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Limits;
import io.lhstore.protocol.Notices;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.ReservedRows;
import io.lhstore.protocol.RowMarks;
import io.lhstore.protocol.RowOrder;
import io.lhstore.protocol.RowSpan;
import io.lhstore.protocol.ScanFilters;
import io.lhstore.protocol.table.FeatureLevel;
import io.lhstore.protocol.wire.Response;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/** A {@link Txn} as its caller sees it. Writes are buffered on the caller's thread, and reads look there first. */
public final class BlockingTransaction implements Transaction {
    private static final long COMPRESSION_KNOWN_NANOS = 1_000_000_000;

    private final Session session;
    private final Txn txn;
    private final Writes writes = new Writes();
    /** Present if it is serializable. */
    private final @Nullable Reads reads;

    /** Made beforehand, since the first use of a lambda takes more stack than a caller that unwinds may have. */
    private final Consumer<Engine> closing;

    private @Nullable LongConsumer check;
    private volatile long start;
    private volatile long committed;
    private volatile boolean ended;
    /** Why its commit failed, until the caller gives it up by a rollback. */
    private volatile @Nullable RuntimeException failure;

    private BlockingTransaction(Session session, Txn txn, Isolation isolation) {
        this.session = session;
        this.txn = txn;
        closing = engine -> txn.close();
        reads = isolation == Isolation.SERIALIZABLE ? writes.dependOnReads() : null;
    }

    /** Nothing else could close the transaction. */
    private static BlockingTransaction of(Session session, Txn txn, Isolation isolation) {
        try {
            return new BlockingTransaction(session, txn, isolation);
        } catch (Error failure) {
            session.lose(failure);
            throw failure;
        }
    }

    public static Transaction begin(Driver driver) {
        return begin(driver, Isolation.SNAPSHOT);
    }

    /** The start is taken now: the caller may do other things before its first read, and expects not to see them. */
    public static Transaction begin(Driver driver, Isolation isolation) {
        return started(driver, Engine::begin, isolation);
    }

    public static Snapshot snapshot(Driver driver) {
        return started(driver, Engine::snapshot, Isolation.SNAPSHOT);
    }

    private static Transaction started(Driver driver, Function<Engine, Txn> kind, Isolation isolation) {
        Session session = driver.session();
        BlockingTransaction transaction = new BlockingTransaction(session, kind.apply(session.engine), isolation);
        transaction.timestamp();
        return transaction;
    }

    public static Snapshot at(Driver driver, long timestamp) {
        Session session = driver.session();
        return of(session, session.awaitInTime(engine -> engine.snapshotAt(timestamp)), Isolation.SNAPSHOT);
    }

    public static <T extends @Nullable Object> T transact(
            Driver driver, Isolation isolation, Function<? super Transaction, ? extends T> function) {
        Session session = driver.session();
        return transact(session, session.engine.beginRerunnable(), isolation, function);
    }

    static <T extends @Nullable Object> T transact(
            Session session, Txn first, Isolation isolation, Function<? super Transaction, ? extends T> function) {
        StackRoom.require();
        Txn next = first;
        while (true) {
            Txn txn = next;
            BlockingTransaction attempt = of(session, txn, isolation);
            boolean passedOn = false;
            try {
                T result = function.apply(attempt);
                if (!attempt.ended) {
                    attempt.commit();
                }
                RuntimeException caught = attempt.failure;
                if (caught != null) {
                    throw caught;
                }
                return result;
            } catch (ConflictException | SnapshotTooOldException e) {
                attempt.ended = true;
                next = session.awaitInTime(engine -> txn.rerun(e));
                passedOn = true;
            } finally {
                attempt.ended = true;
                if (!passedOn && attempt.committed == 0) {
                    attempt.release();
                }
            }
        }
    }

    @Override
    public long timestamp() {
        if (start == 0) {
            start = session.awaitInTime(engine -> txn.start());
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
                unwritten.isEmpty() ? List.of() : session.awaitInTime(engine -> txn.get(unwritten));
        if (reads != null) {
            reads.got(unwritten);
        }
        Map<Key, byte[]> found = new LinkedHashMap<>();
        int read = 0;
        for (Key key : wanted) {
            Optional<ByteString> written = own.get(key.encoded());
            Optional<byte[]> value = written != null
                    ? written.map(ByteString::toByteArray)
                    : stored.get(read++).map(ValueCodec::unpack);
            value.ifPresent(bytes -> found.put(key, bytes));
        }
        return found;
    }

    /** It is a listing of one key, since the answer to a get has no commit. */
    @Override
    public Optional<DatedEntry> getEntry(Key key) {
        checkOpen();
        ByteString encoded = key.encoded();
        if (writes.view().containsKey(encoded)) {
            return get(key).map(value -> new DatedEntry(key, value, 0));
        }
        RowPages pages = new RowPages(
                RowSpan.rowOf(encoded),
                new RowSpan(encoded, RowSpan.after(encoded)),
                Columns.all().limit(1),
                (from, scan) -> session.submit(engine -> txn.scan(from, scan.setDated(true))));
        pages.open(0);
        List<Response.Entry> page;
        do {
            page = pages.next();
        } while (page != null && page.isEmpty());
        Optional<Response.Entry> found = page == null ? Optional.empty() : Optional.of(page.get(0));
        if (found.isPresent() && found.get().getCommit() == 0) {
            throw new RefusedException(FeatureLevel.advice(FeatureLevel.DATED_LISTINGS));
        } else if (reads != null) {
            reads.got(List.of(encoded));
        }
        return found.map(entry -> new DatedEntry(key, ValueCodec.unpack(entry.getValue()), entry.getCommit()));
    }

    @Override
    public Stream<Entry> list(Table table, byte[] row, Columns columns) {
        checkOpen();
        return columns.in(table, row)
                .map(span -> list(table.key(row, columns.prefix()).encoded(), span, columns))
                .orElseGet(Stream::empty);
    }

    /** Also for internal keys. */
    Stream<Entry> list(ByteString prefix) {
        return list(prefix, new RowSpan(prefix, ByteString.EMPTY), Columns.all());
    }

    private Stream<Entry> list(ByteString prefix, RowSpan span, Columns columns) {
        boolean backwards = columns.isBackwards();
        RowPages pages = new RowPages(prefix, span, columns, (from, scan) -> {
            checkOpen();
            return session.submit(engine -> txn.scan(from, scan));
        });
        RowSpan listed = span.within(prefix);
        List<Map.Entry<ByteString, Optional<ByteString>>> own =
                own(span.from(), key -> key.startsWith(prefix) && span.contains(key), key -> true);
        pages.open(own.size());
        Consumer<@Nullable ByteString> trail = reads == null ? key -> {} : reads.new Trail(listed, backwards)::reached;
        return StreamSupport.stream(new Listing(pages::next, own, columns, Keys.ORDER, trail), false);
    }

    @Override
    public Stream<Entry> scan(Scan scan) {
        checkMayScan();
        if (!scan.isInOrder()) {
            scan.checkResumesByHash();
        }
        UnaryOperator<Pager.Pages> notingAge =
                pages -> (from, limit) -> pages.fetch(from, limit).whenComplete((page, failure) -> {
                    if (failure != null && Engine.cause(failure) instanceof SnapshotTooOldException) {
                        session.post(engine -> txn.noteTooOld());
                    }
                });
        UnaryOperator<Pager.Pages> whileOpen = pages -> (next, limit) -> {
            checkOpen();
            return pages.fetch(next, limit);
        };
        long timestamp = timestamp();
        Stream<Pager.Stretch> stretches = scan.isInOrder()
                ? OrderedPages.of(session, txn, scan)
                : ScanPages.plain(session, timestamp, scan, false).map(stretch -> stretch.through(notingAge));
        Pager pager = new Pager(stretches.map(stretch -> stretch.through(whileOpen)));
        return StreamSupport.stream(new Listing(pager, own(scan), scan), false);
    }

    /** The nodes know neither its own writes nor which gaps its client will meet. */
    @Override
    public Count count(Scan scan) {
        checkMayScan();
        timestamp();
        return own(scan).isEmpty() && scan.gaps() == null
                ? Counts.onNodes(session, txn, scan, this::checkOpen)
                : Counts.of(scan(scan.keysOnly()));
    }

    private List<Map.Entry<ByteString, Optional<ByteString>>> own(Scan scan) {
        ByteString first = scan.fromInOrder();
        return own(
                        scan.isInOrder()
                                ? Keys.startOf(
                                        scan.positions().orElse(Range.ALL).first())
                                : scan.from(),
                        key -> scan.positions().isPresent() && !ScanFilters.isBeyond(scan.filter(), key),
                        key -> KeyKind.of(key) == KeyKind.USER
                                && ScanFilters.accepts(scan.filter(), key)
                                && (!scan.isInOrder() || first.isEmpty() || RowOrder.KEYS.compare(key, first) >= 0))
                .stream()
                .sorted(Map.Entry.comparingByKey(Listing.orderOf(scan)))
                .toList();
    }

    @Override
    public Stream<Change> changes(long sinceTimestamp, Scan scan) {
        checkMayReadChanges(sinceTimestamp);
        return changesSince(sinceTimestamp, scan);
    }

    @Override
    public Map<Key, Long> changedSince(long sinceTimestamp, Collection<Key> keys) {
        Map<Key, Long> commits = new HashMap<>();
        commitsSince(sinceTimestamp, keys.stream().map(Key::encoded).toList())
                .forEach((key, commit) -> commits.put(Key.decode(key), commit));
        return commits;
    }

    @Override
    public Set<Key> inRowsDeletedSince(long sinceTimestamp, Collection<Key> keys) {
        requireRowMarks();
        List<ByteString> marks =
                keys.stream().map(key -> RowMarks.deletion(key.encoded())).toList();
        Map<ByteString, Long> deletions = commitsSince(sinceTimestamp, marks);
        Set<Key> deleted = new HashSet<>();
        allOrNone(() -> keys.forEach(key -> {
            if (deletions.containsKey(RowMarks.deletion(key.encoded()))) {
                deleted.add(key);
            } else {
                writes.delete(RowMarks.guard(key.encoded()));
            }
        }));
        return deleted;
    }

    /** The answer with its start has told the level. */
    private void requireRowMarks() {
        checkOpen();
        if (session.awaitInTime(engine -> txn.start().thenApply(start -> engine.featureLevel())) < RowMarks.LEVEL) {
            throw new RefusedException(FeatureLevel.advice(RowMarks.LEVEL));
        }
    }

    private Map<ByteString, Long> commitsSince(long sinceTimestamp, List<ByteString> keys) {
        checkMayReadChanges(sinceTimestamp);
        ScanPages.requireOrder(sinceTimestamp, timestamp());
        return readChanges(() -> KeyChanges.find(session, sinceTimestamp, timestamp(), keys));
    }

    private void checkMayReadChanges(long sinceTimestamp) {
        checkMayScan();
        if (sinceTimestamp > 0
                && sinceTimestamp <= timestamp()
                && !session.awaitInTime(engine -> engine.owns(sinceTimestamp))) {
            throw new SnapshotTooOldException("timestamp " + sinceTimestamp + " is too old, or may be: nodes that a"
                    + " recovery gave up may have issued it. Give its cursor, or start again from 0");
        }
    }

    @Override
    public Stream<Change> changes(Cursor since, Scan scan) {
        checkMayScan();
        since.requireHistoryOf(this);
        return changesSince(since.timestamp(), scan);
    }

    Stream<Change> changesSince(long sinceTimestamp, Scan scan) {
        Pager pages = ScanPages.changes(session, sinceTimestamp, timestamp(), scan, scan.isKeysOnly());
        Changes changes = new Changes(scan.isKeysOnly(), () -> {
            checkOpen();
            return this.<@Nullable List<Response.Entry>>readChanges(pages::next);
        });
        return StreamSupport.stream(changes, false);
    }

    /** Either snapshot may be the one that is too old, and a rerun helps only if it is this one. */
    private <T extends @Nullable Object> T readChanges(Supplier<T> changes) {
        try {
            return changes.get();
        } catch (SnapshotTooOldException e) {
            session.awaitInTime(engine -> txn.noteIfTooOld().exceptionally(unanswered -> null));
            throw e;
        }
    }

    /** For a serializable one: its commit checks these as if it had read them. */
    void dependOn(List<RowSpan> spans) {
        for (RowSpan span : spans) {
            if (span.end() == null) {
                Objects.requireNonNull(reads).got(List.of(span.from()));
            } else {
                Objects.requireNonNull(reads).listed(span);
            }
        }
    }

    /** Whatever it has written itself. */
    Optional<ByteString> storedValue(ByteString key) {
        return session.awaitInTime(engine -> txn.get(List.of(key))).get(0);
    }

    /** They are copied, so a stream does not change if the caller writes while reading it. */
    private List<Map.Entry<ByteString, Optional<ByteString>>> own(
            ByteString from, Predicate<ByteString> within, Predicate<ByteString> wanted) {
        return writes.view().tailMap(from, true).entrySet().stream()
                .takeWhile(write -> within.test(write.getKey()))
                .filter(write -> wanted.test(write.getKey()))
                .map(write -> Map.entry(write.getKey(), write.getValue()))
                .toList();
    }

    private void checkMayScan() {
        checkOpen();
        if (reads != null) {
            throw new RefusedException(
                    "a serializable transaction can't scan or read changes, since its commit could not"
                            + " check them: list rows or keep an Index, or scan a separate snapshot");
        }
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
    public int deleteRow(Table table, byte[] row) {
        ByteString first = table.key(row).encoded();
        ReservedRows.refuse(first);
        requireRowMarks();
        List<Key> keys = list(table, row, Columns.all().keysOnly().limit(Limits.TRANSACTION_KEYS + 1))
                .map(Entry::key)
                .toList();
        allOrNone(() -> {
            keys.forEach(this::delete);
            writes.delete(RowMarks.deletion(first));
            writes.delete(RowMarks.guard(first));
        });
        return keys.size();
    }

    @Override
    public void trigger(String observer, Key key) {
        checkOpen();
        writes.delete(Notices.trigger(ClusterObservers.checked(observer), key.encoded(), timestamp()));
    }

    @Override
    public void allOrNone(Runnable steps) {
        checkOpen();
        writes.allOrNone(steps);
    }

    @Override
    public long commit() {
        seal();
        try {
            committed = check == null ? awaitCommit() : awaitCheckedCommit(check);
            return committed;
        } catch (RuntimeException e) {
            failure = e;
            throw e;
        }
    }

    private long awaitCommit() {
        Errand.Awaited<Long> commit = session.begin(engine -> txn.commit(writes), session.timeoutMillis());
        if (commit.isAbandoned() && commit.dueAt != 0) {
            throw cutShort(commit.dueAt);
        }
        return commit.result();
    }

    /**
     * The committing thread runs the check once the keys are locked and the commit timestamp, which it gets, is chosen. So what it finds
     * has not happened yet comes after the commit. If it throws, so does the commit, which is rolled back.
     */
    public void checkAtCommit(LongConsumer check) {
        checkOpen();
        LongConsumer earlier = this.check;
        this.check = earlier == null || earlier.equals(check) ? check : earlier.andThen(check);
    }

    /** See {@link Writes#trustNames}. */
    public void trustNames() {
        writes.trustNames();
    }

    private long awaitCheckedCommit(LongConsumer check) {
        CompletableFuture<Long> chosen = new CompletableFuture<>();
        CompletableFuture<Boolean> verdict = new CompletableFuture<>();
        CompletableFuture<Long> result = session.submit(engine -> txn.commit(
                writes,
                commit -> commit.runIf(timestamp -> {
                    chosen.complete(timestamp);
                    return verdict;
                })));
        boolean passed = false;
        try {
            joinCommit(CompletableFuture.anyOf(chosen, result));
            if (chosen.isDone()) {
                check.accept(chosen.join());
                passed = true;
            }
        } finally {
            boolean decided = passed;
            session.post(engine -> verdict.complete(decided));
        }
        return joinCommit(result);
    }

    /** For a commit whose engine has stopped for good. Without a handle, it has sent nothing. */
    private StoreException cutShort(long deadline) {
        while (true) {
            try {
                Optional<String> handle = txn.handle();
                return handle.isPresent()
                        ? new CommitUnknownException(handle.get(), session.whyOver())
                        : session.whyOver();
            } catch (Throwable shortage) {
                if (session.millis() >= deadline) {
                    return session.lane.unknownWithoutHandle;
                }
                Threads.awaitMemory();
            }
        }
    }

    /** See {@code Crashes.dieAt}. */
    public String dieAt(CommitStage stage) {
        if (writes.view().isEmpty()) {
            throw new IllegalArgumentException("a transaction with no writes has no commit to die in");
        }
        return joinCommit(end(() -> Mishaps.dieAt(txn, writes, stage)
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
            session.post(engine -> verdict.complete(decided));
        }
        committed = proceed ? joinCommit(result) : 0;
        return committed;
    }

    private <T> CompletableFuture<T> end(Supplier<CompletableFuture<T>> commit) {
        seal();
        return session.submit(engine -> commit.get());
    }

    private <T> T joinCommit(CompletableFuture<T> result) {
        try {
            return Driver.join(result);
        } catch (UnavailableException e) {
            throw session.isLost() ? cutShort(session.millis() + session.timeoutMillis()) : e;
        }
    }

    private void seal() {
        checkOpen();
        StackRoom.require();
        ended = true;
        try {
            writes.encode(this::pack);
        } catch (RuntimeException e) {
            failure = e;
            release();
            throw e;
        } catch (Error e) {
            release();
            throw e;
        }
    }

    /** A transaction may have only written, in a store that has heard no node yet, or none for long. */
    private ByteString pack(ByteString value) {
        if (value.size() < ValueCodec.SMALLEST_ZSTD) {
            return ValueCodec.pack(value);
        }
        Lane lane = session.lane;
        long now = System.nanoTime();
        if (now - lane.compressionKnownUntil >= 0) {
            timestamp();
            lane.compressionKnownUntil = now + COMPRESSION_KNOWN_NANOS;
        }
        return lane.cluster.usesZstd() ? ValueCodec.packWithZstd(value) : ValueCodec.pack(value);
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
        failure = null;
        if (!ended) {
            StackRoom.require();
            ended = true;
            release();
        }
    }

    /** It throws nothing, which would hide how the commit ended. */
    private void release() {
        try {
            session.post(closing);
        } catch (Error failure) {
            session.lose(failure);
        }
    }

    @Override
    public void close() {
        rollback();
    }

    private void checkOpen() {
        if (ended) {
            throw new IllegalStateException("the transaction or snapshot has ended");
        } else if (session.isLost()) {
            throw new SnapshotTooOldException("the snapshot is lost, so take a new one: "
                    + session.whyOver().getMessage());
        }
    }
}
