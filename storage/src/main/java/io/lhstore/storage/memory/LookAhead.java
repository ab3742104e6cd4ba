package io.lhstore.storage.memory;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.RowChange;
import io.lhstore.core.io.RowChange.Version;
import io.lhstore.storage.record.FlatKey;
import io.lhstore.storage.record.Stored;
import java.util.Arrays;
import java.util.List;

/**
 * Brings what the next few writes need into the processor's cache. Loads that do not depend on each other wait for
 * memory together, where the writes would wait one by one, so each short loop here takes one step for all of them.
 */
public final class LookAhead {
    /**
     * Loads what writes of the first keys will look at. The result means nothing. The loop is the table's own, since a
     * call for each key would leave the processor room for only one or two loads at a time.
     */
    public interface Table {
        long touch(FlatKey[] keys, int count);
    }

    public static final int CHANGES = 32;

    private static final int CACHE_LINE = 64;
    private static final int TOUCHED_VALUE_BYTES = 2048;

    private final List<Table> tables;

    private final Version[] versions = new Version[CHANGES];
    private final FlatKey[] keys = new FlatKey[CHANGES];
    private int next;

    @SuppressWarnings("UnusedVariable") // It keeps the compiler from dropping the loads.
    private long touched;

    public LookAhead(List<Table> tables) {
        this.tables = tables;
    }

    public void prepare(List<RowChange> changes) {
        int count = 0;
        for (RowChange change : changes) {
            if (change instanceof Version version) {
                versions[count++] = version;
            }
        }
        long sum = 0;
        for (int i = 0; i < count; i++) {
            sum += Stored.bytesOf(versions[i]);
        }
        for (int i = 0; i < count; i++) {
            sum += touch(versions[i].key());
            ByteString value = versions[i].value();
            sum += value == null ? 0 : touch(value);
        }
        for (int i = 0; i < count; i++) {
            keys[i] = new FlatKey(versions[i].key());
        }
        for (Table table : tables) {
            sum += table.touch(keys, count);
        }
        // The values may be large.
        Arrays.fill(versions, null);
        touched = sum;
        next = 0;
    }

    /** The key of the next version among the prepared changes. */
    public FlatKey nextKey() {
        return keys[next++];
    }

    private static long touch(ByteString bytes) {
        long sum = 0;
        for (int at = Math.min(bytes.size(), TOUCHED_VALUE_BYTES) - 1; at >= 0; at -= CACHE_LINE) {
            sum += bytes.byteAt(at);
        }
        return sum;
    }
}
