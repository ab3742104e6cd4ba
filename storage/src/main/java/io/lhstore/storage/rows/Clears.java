package io.lhstore.storage.rows;

import io.lhstore.protocol.Range;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;

/**
 * The recent clears, against which every lookup checks what it finds. RocksDB still shows what a clear removed while
 * the clear is staged, and afterwards to a read at an earlier stamp.
 */
public final class Clears {
    record Clear(Range range, long stamp) {}

    /** Oldest first. */
    private volatile List<Clear> recent = List.of();

    public Clears(ByteBuffer saved) {
        while (saved.hasRemaining()) {
            add(new Clear(new Range(saved.getLong(), saved.getLong()), saved.getLong()));
        }
    }

    public synchronized void add(Clear clear) {
        recent = Stream.concat(recent.stream(), Stream.of(clear)).toList();
    }

    /** Reads below this stamp are now refused. */
    synchronized void forgetBelow(long stamp) {
        recent = recent.stream().filter(clear -> clear.stamp >= stamp).toList();
    }

    Stream<Range> since(long stamp) {
        return recent.stream().filter(clear -> clear.stamp > stamp).map(Clear::range);
    }

    List<Clear> through(long stamp) {
        return recent.stream().filter(clear -> clear.stamp <= stamp).toList();
    }

    /** The stamp of the position's last clear, or 0. */
    long stampAt(long position) {
        return stampAt(recent, position);
    }

    static long stampAt(List<Clear> clears, long position) {
        for (int i = clears.size() - 1; i >= 0; i--) {
            if (clears.get(i).range.contains(position)) {
                return clears.get(i).stamp;
            }
        }
        return 0;
    }

    byte[] save() {
        List<Clear> clears = recent;
        ByteBuffer out = ByteBuffer.allocate(clears.size() * 3 * Long.BYTES);
        for (Clear clear : clears) {
            out.putLong(clear.range.first()).putLong(clear.range.last()).putLong(clear.stamp);
        }
        return out.array();
    }
}
