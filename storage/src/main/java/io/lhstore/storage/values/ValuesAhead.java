package io.lhstore.storage.values;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.Range;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import org.jspecify.annotations.NullMarked;

/**
 * Has the disk read ahead for one who wants all values of a range, by key. They lie in the order of their writing, so
 * one by one they would take a request each. Where most of a file is wanted, each brings its neighbours along.
 */
@NullMarked
public final class ValuesAhead {
    private static final int STRETCH_BYTES = 64 << 10;
    private static final int MOST_REMEMBERED = 1 << 14;

    private final ValueLog values;
    private final Range range;
    private final LongSet begun = new LongOpenHashSet();

    public ValuesAhead(ValueLog values, Range range) {
        this.values = values;
        this.range = range;
    }

    public void willRead(long address, ByteString key, int valueBytes) {
        ValueFile file = values.fileOf(address);
        if (file == null || valueBytes > STRETCH_BYTES || halfWidth(file.range) / 4 > halfWidth(range)) {
            values.willRead(address, key, valueBytes);
            return;
        }
        if (begun.size() >= MOST_REMEMBERED) {
            begun.clear();
        }
        long end = address + ValueFile.HEADER_BYTES + key.size() + valueBytes;
        for (long stretch = address & -STRETCH_BYTES; stretch < end; stretch += STRETCH_BYTES) {
            if (begun.add(stretch)) {
                file.willRead((int) stretch, STRETCH_BYTES);
            }
        }
    }

    private static long halfWidth(Range range) {
        return (range.last() - range.first()) >>> 1;
    }
}
