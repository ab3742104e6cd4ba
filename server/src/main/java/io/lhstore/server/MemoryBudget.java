package io.lhstore.server;

import com.sun.management.OperatingSystemMXBean;
import io.lhstore.core.settings.Setting;
import io.lhstore.core.settings.Settings;
import io.lhstore.protocol.table.Loops;
import io.lhstore.storage.DataFolder;
import java.lang.management.ManagementFactory;
import java.util.List;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Divides all the memory that a node's process may use. The page cache comes on top. */
public record MemoryBudget(long bytes) {
    private static final long MIB = 1L << 20;
    /** The small-node profile. */
    public static final long MINIMUM = 512 * MIB;
    /** Classes, compiled code, the compiler's own memory, thread stacks, libraries and the allocators' slack. */
    private static final long JVM_BYTES = 224 * MIB;

    /** Measured: see journal/bugs/too-many-buckets-end-nodes.md. */
    private static final long REPLICA_BYTES = 5 << 10;

    /** Reads a size, or a share of this machine's or container's memory. */
    static final class Amounts implements ITypeConverter<Long> {
        @Override
        public Long convert(String text) {
            if (!text.endsWith("%")) {
                return new Sizes().convert(text);
            } else if (!text.matches("([1-9][0-9]?|100)%")) {
                throw new TypeConversionException("'" + text + "' is not a share from 1% to 100%");
            }
            return Math.max(MINIMUM, machineBytes() * Integer.parseInt(text.replace("%", "")) / 100);
        }
    }

    public MemoryBudget {
        if (bytes < MINIMUM) {
            throw new IllegalArgumentException("--memory must be at least 512MiB");
        }
    }

    /** For one of this many nodes on this machine or in this container: half is left to the page cache and others. */
    static MemoryBudget shareOfMachine(int nodes) {
        return new MemoryBudget(Math.clamp(machineBytes() / 2 / Math.max(2, nodes), MINIMUM, 8208 * MIB));
    }

    /** No more than this machine or container has, since the kernel would kill the node without a word. */
    MemoryBudget withinMachine() {
        return new MemoryBudget(Math.clamp(machineBytes(), MINIMUM, bytes));
    }

    private static long machineBytes() {
        return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    }

    long mebibytes() {
        return bytes / MIB;
    }

    private long shared() {
        return bytes - JVM_BYTES;
    }

    long heapBytes() {
        return Math.max(208 * MIB, shared() * 45 / 100);
    }

    long networkBytes() {
        return Math.clamp(shared() / 10, 48 * MIB, 1024 * MIB);
    }

    long storageBytes() {
        return shared() - heapBytes() - networkBytes();
    }

    boolean isSmall() {
        return bytes < 2 * MINIMUM;
    }

    /** Beyond memory each waits for the disk, so this is the depth of its queue. */
    int readThreads(int loops) {
        return isCrampedBy(loops) ? Math.max(2, 8 / loops) : isSmall() ? 8 : 16;
    }

    /** Each loop needs the heap of a node with the least memory. */
    public static long leastFor(int loops) {
        return loops <= 1 ? MINIMUM : (loops + 1L) * MINIMUM;
    }

    /** A folder keeps its loops, whatever memory it is given later. They then share what one would have at the least. */
    private boolean isCrampedBy(int loops) {
        return bytes < leastFor(loops);
    }

    /** For loops that are to be added. */
    void requireRoomFor(int loops) {
        if (loops < 1 || loops > Loops.MOST) {
            throw new IllegalArgumentException("--loops must be from 1 to " + Loops.MOST);
        }
        long least = leastFor(loops);
        if (bytes < least) {
            throw new IllegalArgumentException("%d loops need --memory %dMiB or more".formatted(loops, least / MIB));
        }
    }

    /** For the loops that a folder has. They can share the heap, but the rows of each need their own least memory. */
    void requireRowsFor(int loops) {
        MemoryBudget enough = this;
        while (enough.storageBytes() < loops * DataFolder.MIN_MEMORY_BYTES) {
            enough = new MemoryBudget((enough.mebibytes() + 1) * MIB);
        }
        if (!enough.equals(this)) {
            throw new IllegalArgumentException(
                    "the folder's " + loops + " loops need --memory " + enough.mebibytes() + "MiB or more");
        }
    }

    /** For each loop. Idle replicas may take a quarter of the heap. */
    int mostReplicas(int loops) {
        return Math.toIntExact(heapBytes() / loops / 4 / REPLICA_BYTES);
    }

    /** For a new folder. A loop keeps its log, its rows and a share of the sockets busy too. See journal/loops.md. */
    int loopsFor(int cores) {
        return Math.clamp(Math.min(cores / 8, bytes / (2 * MINIMUM)), 1, Loops.MOST);
    }

    /** The defaults, lowered to what one loop's share of the heap can hold. */
    Settings settings(int loops) {
        long heap = heapBytes() / loops;
        Settings settings = Settings.DEFAULTS;
        settings = settings.atMost(Setting.TAIL_BYTES, heap / 8);
        settings = settings.atMost(Setting.TAIL_DISK_BYTES, heap * 32);
        settings = settings.atMost(Setting.NOTIFICATION_BYTES, heap / 24);
        settings = settings.atMost(Setting.BACKLOG_BYTES, heap / 12);
        settings = settings.atMost(Setting.LOCK_BYTES, Math.max(Math.min(72 * MIB, heap * 72 / 208), heap / 4));
        settings = settings.atMost(Setting.RECENT_WRITE_SLOTS, Long.highestOneBit(heap / 512));
        settings = settings.atMost(Setting.CHECKPOINT_BYTES, heap / 2);
        return settings.atMost(Setting.REQUEST_LIMIT, heap / (16 << 10));
    }

    List<String> heapOptions() {
        return List.of(
                "-Xmx" + heapBytes() / MIB + "m",
                // The network's own limits act first. This one only has to be out of their way.
                "-XX:MaxDirectMemorySize=" + (4 * networkBytes() + 128 * MIB) / MIB + "m");
    }
}
