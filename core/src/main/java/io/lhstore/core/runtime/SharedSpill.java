package io.lhstore.core.runtime;

import io.lhstore.core.io.Environment;
import io.lhstore.core.io.Workers.Lane;
import io.lhstore.core.settings.Counter;
import io.lhstore.core.settings.Counters;
import io.lhstore.protocol.wire.LogEntry;
import io.lhstore.raft.SpilledEntries;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Moves log entries to the node's {@link io.lhstore.core.io.Spill} and back, away from the node's thread. */
public final class SharedSpill {
    private final Environment environment;
    private final Counters counters;
    private final long reserveBytes;
    private final List<Write> unwritten = new ArrayList<>();
    private boolean writing;
    private long lastNumber;
    private long spilledBytes;

    SharedSpill(Environment environment, Counters counters, long reserveBytes) {
        this.environment = environment;
        this.counters = counters;
        this.reserveBytes = reserveBytes;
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
        // The rows come first: they are left as much room as is taken here, well above the reserve.
        long roomNeeded = 2 * reserveBytes + spilledBytes;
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

    /** Returns what to do on the node's thread. */
    private Runnable put(Write write, long roomNeeded) {
        boolean stored = environment.log().freeBytes() > roomNeeded
                && environment.spill().put(write.run.number, write.entries);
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
            onceWritten(() -> environment.workers().run(Lane.BULK, this::remove, freed -> spilledBytes -= freed));
        }

        private long remove() {
            environment.spill().remove(number);
            return bytes;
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
