package io.lhstore.simulator.load;

import static io.lhstore.simulator.world.World.MILLI;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.lhstore.checker.Attempt;
import io.lhstore.client.CommitUnknownException;
import io.lhstore.client.Count;
import io.lhstore.client.Outcome;
import io.lhstore.client.SnapshotTooOldException;
import io.lhstore.client.engine.CommitStage;
import io.lhstore.client.engine.Engine;
import io.lhstore.client.engine.Mishaps;
import io.lhstore.client.engine.Txn;
import io.lhstore.client.engine.Writes;
import io.lhstore.client.engine.reads.CountRound;
import io.lhstore.client.engine.reads.Reads;
import io.lhstore.protocol.CombinerQueues;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.RowSpan;
import io.lhstore.protocol.ScanFilters;
import io.lhstore.protocol.StoredValues;
import io.lhstore.protocol.TableIds;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.ScanFilter;
import io.lhstore.protocol.wire.ScanPart;
import io.lhstore.simulator.cluster.Client;
import io.lhstore.simulator.world.FrameText;
import io.lhstore.simulator.world.Violation;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One snapshot or attempt, told to the history checker as it goes. Keys are written row/column; reads come first. */
public final class Recorded {
    private final Client client;
    private final Txn txn;
    private final Attempt attempt;
    private final Writes writes = new Writes();
    private @Nullable Reads reads;
    private @Nullable CompletableFuture<Long> start;

    /** When it was begun, unless it is at a given timestamp. */
    private @Nullable Long askedAt;

    private Recorded(Client client, Txn txn, Attempt attempt) {
        this.client = client;
        this.txn = txn;
        this.attempt = attempt;
    }

    public static Recorded begin(Client client, boolean rerunnable) {
        Txn txn = rerunnable ? client.engine.beginRerunnable() : client.engine.begin();
        return new Recorded(client, txn, client.history.begin(client.name())).askedAt(client.world.now());
    }

    /** Call before it reads. */
    public Recorded serializable() {
        reads = writes.dependOnReads();
        attempt.serializable();
        return this;
    }

    private Recorded askedAt(long time) {
        askedAt = time;
        return this;
    }

    private void judge(@Nullable Throwable failure) {
        boolean tooOld = Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
                .anyMatch(SnapshotTooOldException.class::isInstance);
        if (tooOld && askedAt != null && client.promise.holdsFor(askedAt)) {
            String complaint = "%s of %s was too old after being open for %d ms: %s"
                    .formatted(attempt, client.name(), (client.world.now() - askedAt) / MILLI, failure);
            // Outside the future, which would swallow what is thrown.
            client.world.after(0, () -> Violation.unless(false, () -> complaint));
        }
    }

    public static CompletableFuture<Recorded> at(Client client, long timestamp) {
        return client.engine.snapshotAt(timestamp).thenApply(txn -> {
            Recorded snapshot = new Recorded(client, txn, client.history.beginAt(client.name(), timestamp));
            snapshot.start = txn.start();
            return snapshot;
        });
    }

    /** What the keys of that table have in front. */
    public static String in(long table) {
        return table == TableIds.DEFAULT ? "" : "@" + TableIds.text(table) + ":";
    }

    public static ByteString encode(String key) {
        int slash = key.indexOf('/');
        int rowAt = key.startsWith("@") ? key.indexOf(':') + 1 : 0;
        return Keys.encode(
                rowAt == 0 ? TableIds.DEFAULT : HexFormat.fromHexDigitsToLong(key, 1, rowAt - 1),
                key.substring(rowAt, slash).getBytes(UTF_8),
                key.substring(slash + 1).getBytes(UTF_8));
    }

    public CompletableFuture<Long> start() {
        if (start == null) {
            start = txn.start().thenApply(timestamp -> {
                attempt.started(timestamp);
                if (askedAt != null) {
                    client.promise.waited(askedAt);
                }
                return timestamp;
            });
        }
        return start;
    }

    /** The read comes first, as from a real caller, so that it can use the oracle's preview. */
    private <T> CompletableFuture<T> afterStart(CompletableFuture<T> read) {
        return start().thenCompose(started -> read).whenComplete((result, failure) -> judge(failure));
    }

    /** The keys that are present. */
    public CompletableFuture<Map<String, String>> get(List<String> keys) {
        return afterStart(txn.get(keys.stream().map(Recorded::encode).toList())).thenApply(values -> {
            Map<String, String> present = new TreeMap<>();
            for (int i = 0; i < keys.size(); i++) {
                String key = keys.get(i);
                values.get(i).ifPresent(value -> present.put(key, value.toStringUtf8()));
                attempt.read(key, present.get(key));
                if (reads != null) {
                    reads.got(List.of(encode(key)));
                }
            }
            return present;
        });
    }

    public CompletableFuture<List<Map.Entry<String, String>>> list(String prefix, int pageSize) {
        return pages(encode(prefix), encode(prefix), -1, pageSize, new ArrayList<>())
                .thenApply(entries -> {
                    attempt.listed(prefix, entries);
                    if (reads != null) {
                        reads.listed(new RowSpan(encode(prefix), ByteString.EMPTY).within(encode(prefix)));
                    }
                    return entries;
                });
    }

    /** The first keys of a span, in that direction. */
    public CompletableFuture<List<Map.Entry<String, String>>> page(RowSpan span, boolean backwards, int limit) {
        ByteString row = RowSpan.rowOf(span.from());
        Request.Scan.Builder scan = Request.Scan.newBuilder()
                .setPrefix(row)
                .setEnd(Objects.requireNonNull(span.end()))
                .setBackwards(backwards)
                .setLimit(limit);
        return afterStart(txn.scan(span.from(), scan)).thenCompose(page -> {
            RowSpan passed = page.resume().isEmpty()
                    ? span
                    : backwards ? new RowSpan(page.resume(), span.end()) : new RowSpan(span.from(), page.resume());
            List<Map.Entry<String, String>> entries =
                    page.entries().stream().map(Recorded::text).toList();
            attempt.listed(
                    FrameText.key(row), key -> passed.contains(encode(key)), backwards ? entries.reversed() : entries);
            if (reads != null) {
                reads.listed(passed);
            }
            if (page.resume().isEmpty() || entries.size() == limit) {
                return CompletableFuture.completedFuture(entries);
            }
            RowSpan rest = backwards ? new RowSpan(span.from(), page.resume()) : new RowSpan(page.resume(), span.end());
            return page(rest, backwards, limit - entries.size())
                    .thenApply(more ->
                            Stream.concat(entries.stream(), more.stream()).toList());
        });
    }

    private static Map.Entry<String, String> text(Response.Entry entry) {
        return Map.entry(
                in(Keys.table(entry.getKey())) + FrameText.key(entry.getKey()),
                entry.getValue().toStringUtf8());
    }

    public CompletableFuture<List<Map.Entry<String, String>>> scan(int pageSize) {
        return Stretches.read(client, (from, last) -> pages(ByteString.EMPTY, from, last, pageSize, new ArrayList<>()))
                .thenApply(stretches -> {
                    List<Map.Entry<String, String>> entries = new ArrayList<>();
                    stretches.forEach(entries::addAll);
                    attempt.scanned(entries);
                    return entries;
                });
    }

    CompletableFuture<Void> scanTable(long table, int pageSize) {
        return entries(ScanFilter.newBuilder().setTable(table), pageSize)
                .thenAccept(entries -> attempt.listed(
                        in(table),
                        entries.stream()
                                .map(Recorded::text)
                                .sorted(Map.Entry.comparingByKey())
                                .toList()));
    }

    /**
     * The keys of an ordered table whose rows are from one on and below another, in pages of that size.
     */
    public CompletableFuture<List<String>> scanInOrder(long table, String from, String to, int pageSize) {
        ScanFilter filter = ScanFilter.newBuilder()
                .setTable(table)
                .setFromRow(ByteString.copyFromUtf8(from))
                .setToRow(ByteString.copyFromUtf8(to))
                .build();
        Request.Scan scan =
                Request.Scan.newBuilder().setFilter(filter).setLimit(pageSize).build();
        return inOrder(scan, ByteString.EMPTY, new ArrayList<>()).thenApply(entries -> {
            attempt.listed(in(table), key -> ScanFilters.accepts(filter, encode(key)), entries);
            return entries.stream().map(Map.Entry::getKey).toList();
        });
    }

    private CompletableFuture<List<Map.Entry<String, String>>> inOrder(
            Request.Scan scan, ByteString from, List<Map.Entry<String, String>> found) {
        return afterStart(txn.scanInOrder(scan, Range.ALL, from, found.size() % 2 == 0))
                .thenCompose(page -> {
                    page.entries().forEach(entry -> found.add(text(entry)));
                    return page.resume().isEmpty()
                            ? CompletableFuture.completedFuture(found)
                            : inOrder(scan, page.resume(), found);
                });
    }

    /** As the nodes count them, in pages of that size. The history is not told. */
    public CompletableFuture<Count> count(ScanFilter filter, boolean inOrder, int pageSize) {
        return count(
                Request.Scan.newBuilder().setFilter(filter).setLimit(pageSize).build(),
                inOrder,
                inOrder
                        ? CountRound.inOrder(client.engine.layout(), filter, Range.ALL, ByteString.EMPTY)
                        : CountRound.byHash(Keys.startOf(0), Range.ALL.last()));
    }

    private CompletableFuture<Count> count(Request.Scan scan, boolean inOrder, List<ScanPart> parts) {
        return parts.isEmpty()
                ? CompletableFuture.completedFuture(new Count(0, 0))
                : afterStart(txn.count(scan, inOrder, parts))
                        .thenCompose(round -> count(scan, inOrder, round.getRestList())
                                .thenApply(rest ->
                                        new Count(round.getKeys() + rest.keys(), round.getRows() + rest.rows())));
    }

    /** Those of all tables, dropped ones too. The history knows no sweep, so it is not told. */
    public CompletableFuture<List<ByteString>> allKeys() {
        return entries(ScanFilter.newBuilder().setAllTables(true), 1000)
                .thenApply(
                        entries -> entries.stream().map(Response.Entry::getKey).toList());
    }

    private CompletableFuture<List<Response.Entry>> entries(
            ByteString from, Request.Scan scan, List<Response.Entry> found) {
        return afterStart(txn.scan(from, scan.toBuilder())).thenCompose(page -> {
            found.addAll(page.entries());
            return page.resume().isEmpty()
                    ? CompletableFuture.completedFuture(found)
                    : entries(page.resume(), scan, found);
        });
    }

    private CompletableFuture<List<Response.Entry>> entries(ScanFilter.Builder filter, int pageSize) {
        return entries(
                Keys.startOf(0),
                Request.Scan.newBuilder().setFilter(filter).setLimit(pageSize).build(),
                new ArrayList<>());
    }

    /** All the keys of this snapshot, as they were learned some other way. */
    void saw(Map<String, String> keys) {
        attempt.scanned(List.copyOf(keys.entrySet()));
    }

    private CompletableFuture<List<Map.Entry<String, String>>> pages(
            ByteString prefix, ByteString from, long last, int pageSize, List<Map.Entry<String, String>> entries) {
        Predicate<ByteString> isWithin = key -> Stretches.isThrough(key, last);
        return afterStart(txn.scan(prefix, from, pageSize)).thenCompose(page -> {
            for (Response.Entry entry : page.entries()) {
                if (isWithin.test(entry.getKey()) && !Sweeping.owns(entry.getKey())) {
                    entries.add(text(entry));
                }
            }
            return page.resume().isEmpty() || !isWithin.test(page.resume())
                    ? CompletableFuture.completedFuture(entries)
                    : pages(prefix, page.resume(), last, pageSize, entries);
        });
    }

    /** A null value deletes. */
    public Recorded write(String key, @Nullable String value) {
        attempt.write(key, value);
        if (value == null) {
            writes.delete(encode(key));
        } else {
            writes.put(encode(key), ByteString.copyFromUtf8(value));
        }
        return this;
    }

    /** Queues an addition to that key. The history does not hear of it, so the commit must be one that fails. */
    Recorded addTo(String key, long number) {
        byte[] column =
                ByteBuffer.allocate(CombinerQueues.COLUMN_BYTES).putLong(number).array();
        byte[] record = CombinerQueues.Form.INTEGERS.addition(encode(key), new byte[Long.BYTES]);
        writes.put(
                Keys.encode(CombinerQueues.row("sums", 0), column),
                ByteString.copyFrom(new byte[] {StoredValues.PLAIN}).concat(ByteString.copyFrom(record)));
        return this;
    }

    public CompletableFuture<Long> commit() {
        return commit(() -> txn.commit(writes));
    }

    /** Takes its locks, and decides only after the stall. */
    public CompletableFuture<Long> commitAfter(Supplier<CompletableFuture<?>> stall) {
        return commit(() -> Mishaps.stallAtLocks(txn, writes, () -> stall.get().thenApply(_ -> true)));
    }

    private CompletableFuture<Long> commit(Supplier<CompletableFuture<Long>> commit) {
        return start().thenCompose(started -> {
            attempt.committing();
            return commit.get().whenComplete((timestamp, failure) -> {
                if (failure == null) {
                    attempt.committed(timestamp);
                } else {
                    failed(failure);
                }
                trace(
                        failure == null
                                ? "committed at " + timestamp
                                : Engine.cause(failure).toString());
            });
        });
    }

    public CompletableFuture<Long> dieAt(CommitStage stage) {
        return start().thenCompose(started -> {
            attempt.committing();
            return Mishaps.dieAt(txn, writes, stage).whenComplete((timestamp, failure) -> {
                if (failure != null) {
                    failed(failure);
                } else if (timestamp == 0) {
                    attempt.aborted();
                } else {
                    attempt.committed(timestamp);
                }
                trace(
                        failure == null
                                ? "died at " + stage
                                : Engine.cause(failure).toString());
            });
        });
    }

    private void failed(Throwable failure) {
        judge(failure);
        if (Engine.cause(failure) instanceof CommitUnknownException) {
            noteHandOver();
            attempt.unknown();
        } else {
            attempt.aborted();
        }
    }

    private void noteHandOver() {
        if (txn.wasHandedOver()) {
            attempt.handedOver();
        }
    }

    /** Whether its commit has sent anything. */
    boolean hasHandle() {
        return txn.handle().isPresent();
    }

    /** Asks the primary for the outcome, through any client. */
    public CompletableFuture<Outcome> settle(Client asker) {
        return asker.engine.outcome(txn.handle().orElseThrow()).thenApply(outcome -> {
            if (outcome.committed()) {
                attempt.committed(outcome.commitTimestamp());
            } else {
                attempt.aborted();
            }
            trace("has the outcome " + outcome);
            return outcome;
        });
    }

    /** The next attempt, if the engine allows one after this failure. */
    CompletableFuture<Recorded> rerun(Throwable failure) {
        attempt.close();
        // The engine asks for the next start by itself, so the record must be open by then.
        Attempt next = client.history.begin(client.name());
        long now = client.world.now();
        return txn.rerun(failure).thenApply(again -> new Recorded(client, again, next).askedAt(now));
    }

    public void close() {
        noteHandOver();
        txn.close();
        attempt.close();
    }

    private void trace(String what) {
        client.world.trace(client.name(), () -> "** " + attempt + " " + what);
    }
}
