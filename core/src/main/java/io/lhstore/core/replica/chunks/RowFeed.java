package io.lhstore.core.replica.chunks;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.RowChange;
import io.lhstore.core.io.Rows;
import io.lhstore.core.io.Span;
import io.lhstore.core.runtime.Context;
import io.lhstore.core.runtime.SharedSpill;
import io.lhstore.protocol.Range;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one snapshot, a chunk at a time. An open export stops the whole node's clean-up, so that of a slow copy is
 * read to its end, and its chunks wait on the disk.
 */
public final class RowFeed {
    private final Context context;
    private final IntSupplier chunkBytes;
    private final Runnable ready;

    // The chunks that are left are those that are parked, then the one in memory, and then the export's.
    private final Deque<SharedSpill.Parked> parked = new ArrayDeque<>();
    private @Nullable ByteString inMemory;
    private Rows.@Nullable Export export;

    /** A worker has the export or the chunk in memory. */
    private boolean busy = true;

    private boolean fetching;

    /** The rows have a hole that another replica may be able to mend, so this copy is worth less than the next. */
    private boolean isSpoiled;

    private boolean closed;

    public RowFeed(Context context, Range range, IntSupplier chunkBytes, Runnable ready) {
        this.ready = ready;
        this.context = context;
        this.chunkBytes = chunkBytes;
        context.rows.export(Span.of(range), open -> {
            export = open;
            if (resume()) {
                ready.run();
            }
        });
    }

    public boolean isReady() {
        return !fetching && !(busy && parked.isEmpty());
    }

    /** Only while it is ready. Gives an empty chunk at the end, and null if the disk has lost one, or some rows. */
    public void next(Consumer<@Nullable ByteString> done) {
        if (isSpoiled) {
            done.accept(null);
        } else if (!parked.isEmpty()) {
            fetching = true;
            parked.removeFirst().take(chunk -> {
                fetching = false;
                if (!closed) {
                    done.accept(chunk);
                }
            });
        } else {
            takeUnparked(chunk -> {
                done.accept(chunk);
                // The heap may have no room for two of the largest values.
                if (chunk != null && !chunk.isEmpty() && chunk.size() <= 2 * chunkBytes.getAsInt()) {
                    readNext();
                }
            });
        }
    }

    /** While the last chunk travels. */
    private void readNext() {
        if (!closed && export != null) {
            takeUnparked(chunk -> {
                inMemory = chunk;
                ready.run();
            });
        }
    }

    /** Parks what is left, as far as the disk has room. */
    public void readAhead() {
        if (!busy && export != null && !isSpoiled) {
            takeUnparked(this::park);
        }
    }

    private void takeUnparked(Consumer<@Nullable ByteString> done) {
        Rows.Export open = export;
        ByteString held = inMemory;
        inMemory = null;
        if (held != null || open == null) {
            done.accept(held == null ? ByteString.EMPTY : held);
            return;
        }
        busy = true;
        int bytes = chunkBytes.getAsInt();
        context.rows.inBulk(_ -> Optional.ofNullable(open.tryNext(bytes)).map(Chunk::of), (Optional<Chunk> found) -> {
            if (found.isEmpty()) {
                if (resume()) {
                    takeUnparked(done);
                }
                return;
            }
            Chunk chunk = found.get();
            isSpoiled = !chunk.holes.stream()
                    .allMatch(hole -> context.rows.mending().isLost(hole)
                            && !context.rows.mending().awaitsMend(hole));
            if (resume()) {
                done.accept(isSpoiled ? null : chunk.encoded);
            }
        });
    }

    private record Chunk(ByteString encoded, List<Span> holes) {
        static Chunk of(List<RowChange> rows) {
            return new Chunk(
                    RowChunks.encode(rows),
                    rows.stream()
                            .filter(RowChange.Hole.class::isInstance)
                            .map(hole -> ((RowChange.Hole) hole).span())
                            .toList());
        }
    }

    private void park(@Nullable ByteString chunk) {
        if (chunk == null || chunk.isEmpty()) {
            closeExport();
            return;
        }
        busy = true;
        context.spill.park(chunk, stored -> {
            if (stored == null) {
                inMemory = chunk;
            } else {
                parked.add(stored);
            }
            if (resume() && stored != null) {
                readAhead();
            }
        });
    }

    /** After a worker is done. Returns whether the rows are still wanted. */
    private boolean resume() {
        busy = false;
        if (closed) {
            close();
        }
        return !closed;
    }

    public void close() {
        closed = true;
        parked.forEach(SharedSpill.Parked::release);
        parked.clear();
        if (!busy) {
            closeExport();
        }
    }

    private void closeExport() {
        Rows.Export open = export;
        export = null;
        if (open != null) {
            context.rows.inBulk(_ -> open.close(), () -> {});
        }
    }
}
