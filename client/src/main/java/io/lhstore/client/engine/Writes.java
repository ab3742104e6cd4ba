package io.lhstore.client.engine;

import com.google.protobuf.ByteString;
import io.lhstore.client.LimitExceededException;
import io.lhstore.client.engine.reads.Reads;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Limits;
import io.lhstore.protocol.RecipeKeys;
import io.lhstore.protocol.ReservedRows;
import io.lhstore.protocol.RowSpan;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A transaction's buffered writes, by encoded key. They belong to the caller's thread until it commits them. A write
 * that would break a limit throws {@link LimitExceededException} and changes nothing.
 */
public final class Writes {
    private final NavigableMap<ByteString, Optional<ByteString>> values = new TreeMap<>(Keys.ORDER);
    private long bytes;
    private boolean hasRecipeKeys;
    private boolean trustsNames;
    private @Nullable ByteString primary;
    private @Nullable Reads reads;
    /** What takes back each write of the {@link #allOrNone} in progress. */
    private @Nullable List<Runnable> undo;

    /** Makes the transaction serializable: these writes commit only if all that is noted in the result is unchanged. */
    public Reads dependOnReads() {
        reads = new Reads();
        return reads;
    }

    List<RowSpan> readsToCheck() {
        return reads == null ? List.of() : reads.toCheck(values.keySet());
    }

    /**
     * The commit does not look for {@link Lookalikes}. A sweep has done so, and an import may write an index's terms before
     * the keys that tell them apart.
     */
    public void trustNames() {
        trustsNames = true;
    }

    boolean mayHaveLookalikes() {
        return hasRecipeKeys && !trustsNames;
    }

    public void put(ByteString key, ByteString value) {
        LimitExceededException.check("a value", value.size(), Limits.VALUE_BYTES, "bytes");
        ReservedRows.refuse(key);
        write(key, Optional.of(value));
    }

    public void delete(ByteString key) {
        write(key, Optional.empty());
    }

    /** If the steps throw, the writes that they have made are taken back. */
    public void allOrNone(Runnable steps) {
        List<Runnable> outer = undo;
        List<Runnable> own = new ArrayList<>();
        long bytesBefore = bytes;
        undo = own;
        try {
            steps.run();
            if (outer != null) {
                outer.addAll(own);
            }
        } catch (Throwable failure) {
            Collections.reverse(own);
            own.forEach(Runnable::run);
            bytes = bytesBefore;
            throw failure;
        } finally {
            undo = outer;
        }
    }

    /** Deletes the key, and has the transaction decided there. */
    public void deleteAsPrimary(ByteString key) {
        delete(key);
        primary = key;
    }

    /** Writes what the key once had, in the form that is stored. */
    public void copy(ByteString key, Optional<ByteString> stored) {
        write(key, stored);
    }

    /** Puts the values in the form that is sent. The limits applied to them as they were given. */
    public void encode(UnaryOperator<ByteString> encoding) {
        values.replaceAll((key, value) -> value.map(encoding));
    }

    /** In key order. An empty value is a deletion. */
    public NavigableMap<ByteString, Optional<ByteString>> view() {
        return Collections.unmodifiableNavigableMap(values);
    }

    public int size() {
        return values.size();
    }

    /** In key order. */
    WriteList toList() {
        WriteList list = new WriteList(values.size());
        values.forEach((key, value) -> list.add(key, value.orElse(null)));
        return list;
    }

    @Nullable
    ByteString primary() {
        return primary;
    }

    long bytes() {
        return bytes;
    }

    private void write(ByteString key, Optional<ByteString> value) {
        Optional<ByteString> old = values.get(key);
        boolean fresh = old == null;
        long newBytes = bytes + size(value) + (old == null ? key.size() - Keys.HEADER_BYTES : -size(old));
        LimitExceededException.check("a transaction", values.size() + (fresh ? 1 : 0), Limits.TRANSACTION_KEYS, "keys");
        LimitExceededException.check("a transaction", newBytes, Limits.TRANSACTION_BYTES, "bytes");
        if (undo != null) {
            undo.add(() -> values.compute(key, (same, written) -> old));
        }
        values.put(key, value);
        bytes = newBytes;
        hasRecipeKeys |= RecipeKeys.includes(key);
    }

    private static int size(Optional<ByteString> value) {
        return value.orElse(ByteString.EMPTY).size();
    }
}
