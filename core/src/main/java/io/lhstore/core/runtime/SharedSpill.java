package io.lhstore.core.runtime;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.Environment;
import io.lhstore.core.io.Workers.Lane;
import io.lhstore.core.settings.Counter;
import io.lhstore.core.settings.Counters;
import io.lhstore.protocol.wire.LogEntry;
import io.lhstore.raft.SpilledEntries;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Moves log entries and parts of snapshots and mends to the {@link io.lhstore.core.io.Spill} and back, off the node's thread. */
public final class SharedSpill {
    /** A byte of a tail takes room for itself and for the row that it writes, and must leave a byte free. */
    private static final int ROOM_PER_TAIL_BYTE = 3;

    private final Environment environment;
    private final Counters counters;
    private final long reserveBytes;
    private final long tailsRoom;
    private final List<Write> unwritten = new ArrayList<>();
    private boolean writing;
    private long lastNumber;
    private long spilledBytes;

    SharedSpill(Environment environment, Counters counters, long reserveBytes, long tailDiskBytes) {
        this.environment = environment;
        this.counters = counters;
        this.reserveBytes = reserveBytes;
        tailsRoom = ROOM_PER_TAIL_BYTE * tailDiskBytes;
    }

    /**
     * Writes in the rows' lane, so a disk that falls behind holds up the rows too, and with them the writers.
     *
     * @param refused runs if the disk has no room
     * @param afterRead runs after each reader's callback
     */
    public SpilledEntries store(List<LogEntry> entries, Runnable refused, Runnable afterRead) {
        long bytes = entries.stream().mapToLong(LogEntry::getSerializedSize).sum();
        Run run = new Run(bytes, afterRead);
        spilledBytes += bytes;
        unwritten.add(new Write(run, entries, refused));
        startWriting();
        return run;
    }

    /** All that has gathered goes as one task: a task for each replica would keep the rows waiting behind thousands. */
    private void startWriting() {
        if (writing || unwritten.isEmpty()) {
            return;
        }
        writing = true;
        List<Write> batch = List.copyOf(unwritten);
        unwritten.clear();
        long roomNeeded = roomNeeded();
        environment
                .workers()
                .run(
                        Lane.WRITE,
                        () -> batch.stream()
                                .map(write -> put(write, roomNeeded))
                                .toList(),
                        outcomes -> {
                            writing = false;
                            outcomes.forEach(Runnable::run);
                            startWriting();
                        });
    }

    /** The rows come first: they are left as much room as is taken here, well above the reserve. */
    private long roomNeeded() {
        return 2 * reserveBytes + spilledBytes;
    }

    private boolean put(long number, List<LogEntry> entries, long roomNeeded) {
        return environment.log().freeBytes() > roomNeeded && environment.spill().put(number, entries);
    }

    /**
     * Keeps a part of a snapshot until its turn comes. Gives null if the disk has no room beyond all that tails may need:
     * a snapshot whose tail is refused must be sent again.
     */
    public void park(ByteString part, Consumer<@Nullable Parked> done) {
        park(part, roomNeeded() - reserveBytes + tailsRoom, done);
    }

    /** The same for a part that must leave only so much free above the reserve. */
    public void park(ByteString part, long leftBytes, Consumer<@Nullable Parked> done) {
        Parked parked = new Parked(part.size());
        List<LogEntry> entries = List.of(LogEntry.newBuilder().setCommand(part).build());
        long roomNeeded = reserveBytes + leftBytes + part.size();
        environment.workers().run(Lane.BULK, () -> put(parked.number, entries, roomNeeded), stored -> {
            spilledBytes += stored ? part.size() : 0;
            done.accept(stored ? parked : null);
        });
    }

    private void remove(long number, long bytes) {
        environment
                .workers()
                .run(
                        Lane.BULK,
                        () -> {
                            environment.spill().remove(number);
                            return bytes;
                        },
                        freed -> spilledBytes -= freed);
    }

    /** To be taken or released, once. */
    public final class Parked {
        private final long number = ++lastNumber;
        private final int bytes;

        private Parked(int bytes) {
            this.bytes = bytes;
        }

        /** Gives null if the disk has lost it. */
        public void take(Consumer<@Nullable ByteString> done) {
            environment.workers().run(Lane.BULK, () -> Optional.ofNullable(read()), part -> {
                release();
                done.accept(part.orElse(null));
            });
        }

        /** The same on a worker's thread, as often as needed before the release. */
        public @Nullable ByteString read() {
            List<LogEntry> entries = environment.spill().get(number, 0, bytes);
            return entries.isEmpty() ? null : entries.getFirst().getCommand();
        }

        public void release() {
            remove(number, bytes);
        }
    }

    /** Returns what to do on the node's thread. */
    private Runnable put(Write write, long roomNeeded) {
        boolean stored = put(write.run.number, write.entries, roomNeeded);
        return () -> {
            if (stored) {
                counters.add(Counter.TAIL_BYTES_SPILLED, write.run.bytes);
            } else {
                write.refused.run();
            }
            write.run.written();
        };
    }

    private record Write(Run run, List<LogEntry> entries, Runnable refused) {}

    private final class Run implements SpilledEntries {
        private final long number = ++lastNumber;
        private final long bytes;
        private final Runnable afterRead;
        private List<Runnable> waiting = new ArrayList<>();
        private boolean written;

        Run(long bytes, Runnable afterRead) {
            this.bytes = bytes;
            this.afterRead = afterRead;
        }

        @Override
        public void read(int skip, int limit, Consumer<List<LogEntry>> done) {
            onceWritten(() -> environment
                    .workers()
                    .run(Lane.READ, () -> environment.spill().get(number, skip, limit), entries -> {
                        counters.add(Counter.TAIL_ENTRIES_READ, entries.size());
                        done.accept(entries);
                        afterRead.run();
                    }));
        }

        @Override
        public void release() {
            onceWritten(() -> remove(number, bytes));
        }

        private void onceWritten(Runnable action) {
            if (written) {
                action.run();
            } else {
                waiting.add(action);
            }
        }

        private void written() {
            written = true;
            waiting.forEach(Runnable::run);
            waiting = List.of();
        }
    }
}
