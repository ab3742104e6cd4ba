package io.lhstore.client.engine.coordinator;

import com.google.protobuf.ByteString;
import io.lhstore.client.RefusedException;
import io.lhstore.client.engine.Engine;
import io.lhstore.client.engine.Txn;
import io.lhstore.client.engine.Writes;
import io.lhstore.client.engine.reads.Reads;
import io.lhstore.protocol.CounterColumns;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Limits;
import io.lhstore.protocol.RowSpan;
import io.lhstore.protocol.StoredValues;
import io.lhstore.protocol.table.SweepPlans;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response.Entry;
import io.lhstore.protocol.wire.SweepPlan;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** Has one step of an expiry rule take a {@linkplain CounterColumns counter} as a whole, once all of its columns are due. */
final class IdleCounters {
    /** Nearly every row that is no counter's shows that in so many columns, and so does a counter that is in use. */
    private static final int FIRST_COLUMNS = 16;

    private static final int LATER_COLUMNS = 1024;

    private final Txn txn;
    private final Writes writes;
    private final SweepPlan plan;
    private @Nullable Reads reads;

    IdleCounters(Txn txn, Writes writes, SweepPlan plan) {
        this.txn = txn;
        this.writes = writes;
        this.plan = plan;
    }

    /** The page, without the columns of counters that are in use, and with the rest of an idle one. */
    CompletableFuture<List<Entry>> amend(List<Entry> page) {
        Map<ByteString, List<Entry>> byRow = new LinkedHashMap<>();
        page.forEach(entry -> byRow.computeIfAbsent(RowSpan.rowOf(entry.getKey()), row -> new ArrayList<>())
                .add(entry));
        List<CompletableFuture<List<Entry>>> rows = new ArrayList<>();
        byRow.forEach((row, due) -> rows.add(
                due.stream().allMatch(IdleCounters::fits)
                        ? new Row(row, due).readBelow(ByteString.EMPTY).exceptionally(IdleCounters::leave)
                        : CompletableFuture.completedFuture(due)));
        return CompletableFuture.allOf(rows.toArray(CompletableFuture[]::new))
                .thenApply(
                        all -> rows.stream().flatMap(row -> row.join().stream()).toList());
    }

    private static boolean fits(Entry entry) {
        return CounterColumns.includes(entry.getKey(), entry.getCommit());
    }

    /** A row that can't be read may be a counter in use. The next pass looks again. */
    private static List<Entry> leave(Throwable failure) {
        if (Engine.cause(failure) instanceof RefusedException) {
            return List.of();
        }
        throw new CompletionException(Engine.cause(failure));
    }

    /** It is read backwards, since the latest additions come last, and without values, which may be large. */
    private final class Row {
        private final ByteString row;
        private final List<Entry> due;
        private final NavigableMap<ByteString, Entry> seen = new TreeMap<>(Keys.ORDER);

        Row(ByteString row, List<Entry> due) {
            this.row = row;
            this.due = due;
        }

        CompletableFuture<List<Entry>> readBelow(ByteString end) {
            Request.Scan.Builder listing = listing(end.isEmpty() ? FIRST_COLUMNS : LATER_COLUMNS)
                    .setKeysOnly(true)
                    .setBackwards(true)
                    .setEnd(end);
            return txn.scan(RowSpan.after(row), listing).thenCompose(page -> {
                page.entries().forEach(entry -> seen.put(entry.getKey(), entry));
                if (!page.entries().stream().allMatch(IdleCounters::fits)) {
                    return CompletableFuture.completedFuture(due);
                } else if (!page.resume().isEmpty() && isIdle() && !isFull()) {
                    return readBelow(page.resume());
                } else if (!seen.isEmpty()) {
                    return readFirst(row);
                }
                // Its one column goes whatever it holds, but that may be a counter's sum.
                failIfWritten();
                return CompletableFuture.completedFuture(due);
            });
        }

        /** That one has the sum of those that were folded. */
        private CompletableFuture<List<Entry>> readFirst(ByteString from) {
            return txn.scan(from, listing(1))
                    .thenCompose(page -> page.entries().isEmpty()
                            ? readFirst(page.resume())
                            : CompletableFuture.completedFuture(
                                    judge(page.entries().get(0))));
        }

        private List<Entry> judge(Entry first) {
            seen.put(first.getKey(), first);
            if (!fits(first) || StoredValues.unpack(first.getValue()).length != Long.BYTES) {
                return due;
            } else if (!isIdle()) {
                return List.of();
            } else if (plan.getTask().getDryRun()) {
                // The other pages count the rest.
                return due;
            }
            failIfWritten();
            due.forEach(entry -> seen.put(entry.getKey(), entry));
            return List.copyOf(seen.values());
        }

        /** An addition that comes before the step commits makes it fail. */
        private void failIfWritten() {
            reads = reads == null ? writes.dependOnReads() : reads;
            reads.listed(new RowSpan(row, ByteString.EMPTY));
        }

        private Request.Scan.Builder listing(int limit) {
            return Request.Scan.newBuilder().setPrefix(row).setDated(true).setLimit(limit);
        }

        private boolean isIdle() {
            return seen.values().stream().allMatch(entry -> SweepPlans.covers(plan, entry.getCommit()));
        }

        /** One that nobody has folded for so long goes in several transactions. */
        private boolean isFull() {
            return seen.size() >= Math.min(Limits.TRANSACTION_KEYS, Limits.TRANSACTION_BYTES / row.size()) / 4;
        }
    }
}
