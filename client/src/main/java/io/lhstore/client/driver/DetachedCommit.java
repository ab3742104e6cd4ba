package io.lhstore.client.driver;

import com.google.protobuf.ByteString;
import io.lhstore.client.ConflictException;
import io.lhstore.client.Cursor;
import io.lhstore.client.Isolation;
import io.lhstore.client.Key;
import io.lhstore.client.Scan;
import io.lhstore.client.Table;
import io.lhstore.client.UnavailableException;
import io.lhstore.client.engine.Engine;
import io.lhstore.client.engine.calls.Batch;
import io.lhstore.client.engine.reads.Spans;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Plants;
import io.lhstore.protocol.ReservedRows;
import io.lhstore.protocol.RowSpan;
import io.lhstore.protocol.table.FeatureLevel;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Commits writes that were worked out from an earlier snapshot, perhaps in another process, at most once however often
 * and wherever this is run.
 *
 * <p>A start names its transaction, and the caller might send different writes with one snapshot. So each run is a new
 * transaction, which first checks that nothing has changed since that snapshot. It also deletes a <em>receipt</em>: a
 * reserved key that is named after the snapshot and the writes. A change of that key shows that another run has committed.
 */
public final class DetachedCommit {
    private final Session session;
    private final Cursor snapshot;
    private final SortedMap<ByteString, Optional<byte[]>> writes = new TreeMap<>(Keys.ORDER);
    private final List<RowSpan> reads;
    private final ByteString receipt;

    /** What the last attempt has found changed. */
    private Optional<Key> changed = Optional.empty();

    private boolean isRepeat;

    /** The nodes know {@code Recheck.detached}. */
    private boolean detached;

    public DetachedCommit(
            Driver driver, String client, Cursor snapshot, Map<Key, Optional<byte[]>> writes, List<RowSpan> reads) {
        session = driver.session();
        this.snapshot = snapshot;
        this.reads = List.copyOf(reads);
        writes.forEach((key, value) -> this.writes.put(key.encoded(), value));
        receipt = ReservedRows.standIn(digest(), client);
    }

    /** See {@code Store.commitOnce}. */
    public OptionalLong run() {
        if (snapshot.timestamp() <= 0) {
            throw new IllegalArgumentException(snapshot + " is not a snapshot");
        } else if (writes.isEmpty()) {
            return OptionalLong.of(snapshot.timestamp());
        }
        BlockingTransaction last;
        try {
            Isolation isolation = reads.isEmpty() ? Isolation.SNAPSHOT : Isolation.SERIALIZABLE;
            last = BlockingTransaction.transact(
                    session, session.engine.beginRerunnable(), isolation, tx -> attempt((BlockingTransaction) tx));
        } catch (ConflictException untilTheTimeout) {
            // What was in the way may yet roll back, and another run commit.
            throw new UnavailableException(String.valueOf(untilTheTimeout.getMessage()), untilTheTimeout);
        }
        if (changed.isPresent()) {
            throw new ConflictException("another transaction has written " + changed.get() + " since the snapshot");
        }
        return isRepeat ? OptionalLong.empty() : OptionalLong.of(last.commitTimestamp());
    }

    private BlockingTransaction attempt(BlockingTransaction tx) {
        // First, so that a broken limit costs no request.
        tx.delete(Key.decode(receipt));
        writes.forEach((key, value) ->
                value.ifPresentOrElse(bytes -> tx.put(Key.decode(key), bytes), () -> tx.delete(Key.decode(key))));
        tx.dependOn(reads);
        snapshot.requireHistoryOf(tx);
        if (snapshot.timestamp() > tx.timestamp()) {
            throw new IllegalArgumentException("the snapshot " + snapshot + " is in the future");
        } else if (snapshot.timestamp() < tx.timestamp()) {
            // On a standby they can be equal, and its nodes then say why they take no write.
            check(tx);
        }
        if (isRepeat || changed.isPresent()) {
            tx.rollback();
        }
        return tx;
    }

    /** A recheck also suspects what is only locked, or not yet durable. A read at the new start waits until that is settled. */
    private void check(BlockingTransaction tx) {
        List<RowSpan> spans = new ArrayList<>();
        writes.keySet().forEach(key -> spans.add(new RowSpan(key, null)));
        spans.addAll(Plants.isOn("detached-commit-skips-reads") ? List.of() : reads);
        long deadline = session.millis() + session.timeoutMillis();
        // Older nodes would take the snapshot for this transaction's own start, and miss what else has that timestamp.
        int level = session.awaitInTime(engine -> CompletableFuture.completedFuture(engine.featureLevel()));
        detached = level >= FeatureLevel.DETACHED_RECHECKS;
        List<RowSpan> suspects = detached ? suspects(spans, tx) : spans;
        // Another run would have changed the written keys too.
        isRepeat = !suspects.isEmpty() && !Plants.isOn("detached-commit-ignores-receipt") && hasReceipt(tx);
        while (!isRepeat && !suspects.isEmpty()) {
            changed = firstChange(suspects, tx);
            if (changed.isPresent()) {
                return;
            } else if (session.millis() > deadline) {
                throw new UnavailableException("other transactions keep locking "
                        + Key.decode(suspects.get(0).from()));
            }
            suspects = suspects(suspects, tx);
        }
    }

    private boolean hasReceipt(BlockingTransaction tx) {
        List<RowSpan> own = List.of(new RowSpan(receipt, null));
        if (suspects(own, tx).isEmpty()) {
            return false;
        }
        var unused = tx.storedValue(receipt);
        return !suspects(own, tx).isEmpty();
    }

    /** All others are unchanged between the snapshot and the transaction's start. */
    private List<RowSpan> suspects(List<RowSpan> spans, BlockingTransaction tx) {
        long start = tx.timestamp();
        boolean[] suspect = new boolean[spans.size()];
        session.awaitInTime(engine -> Batch.run(
                engine.calls,
                spans.size(),
                engine.deadline(),
                index -> recheck(spans.get(index), start),
                (index, answer) -> {
                    suspect[index] = answer.getCode() == Response.Code.CONFLICT;
                    return suspect[index] || answer.getCode() == Response.Code.OK ? null : Engine.failure(answer);
                }));
        return IntStream.range(0, spans.size())
                .filter(index -> suspect[index])
                .mapToObj(spans::get)
                .toList();
    }

    private Request.Builder recheck(RowSpan span, long start) {
        Request.Builder request = Spans.recheck(span, snapshot.timestamp(), start);
        request.getRecheckBuilder().setDetached(detached);
        return request;
    }

    private Optional<Key> firstChange(List<RowSpan> spans, BlockingTransaction tx) {
        List<ByteString> keys = spans.stream()
                .filter(span -> span.end() == null)
                .map(RowSpan::from)
                .toList();
        return KeyChanges.find(session, snapshot.timestamp(), tx.timestamp(), keys).keySet().stream()
                .min(Keys.ORDER)
                .map(Key::decode)
                .or(() -> spans.stream()
                        .filter(span -> span.end() != null)
                        .flatMap(listed -> firstChangeIn(listed, tx).stream())
                        .findFirst());
    }

    private Optional<Key> firstChangeIn(RowSpan span, BlockingTransaction tx) {
        Key first = Key.decode(span.from());
        long position = Keys.position(span.from());
        Scan row = new Table("", first.tableId())
                .scan()
                .positions(position, position)
                .rowPrefix(first.row());
        return tx.changesSince(snapshot.timestamp(), row.keysOnly())
                .map(change -> change.key())
                .filter(key -> span.contains(key.encoded()))
                .findFirst();
    }

    private long digest() {
        MessageDigest digest;
        try {
            digest = MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new AssertionError("every Java has it", e);
        }
        digest.update(ByteBuffer.allocate(Long.BYTES).putLong(0, snapshot.timestamp()));
        writes.forEach((key, value) -> {
            digest.update(ByteBuffer.allocate(2 * Integer.BYTES)
                    .putInt(key.size())
                    .putInt(value.map(bytes -> bytes.length).orElse(-1))
                    .flip());
            digest.update(key.asReadOnlyByteBuffer());
            value.ifPresent(digest::update);
        });
        return ByteBuffer.wrap(digest.digest()).getLong();
    }
}
