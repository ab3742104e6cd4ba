package io.lhstore.storage.log;

import io.lhstore.core.io.DamagedException;
import io.lhstore.protocol.wire.LogBatch;
import io.lhstore.storage.os.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads what it can of a {@link SegmentedLog} that may be damaged, and changes no file. */
public final class ClosedLog {
    private record Place(Path file, long offset) {}

    /** By sequence, which a torn frame may share with the one that replaced it. */
    private final NavigableMap<Long, List<Place>> frames = new TreeMap<>();

    private final LogEnd.@Nullable Found end;
    private final long salt;
    private long last;

    public ClosedLog(Path folder, Path endFile, long salt) throws IOException {
        for (Path file : Disk.list(folder)) {
            try (SegmentReader in = new SegmentReader(file, salt)) {
                in.forEachHeaderFrom(
                        0,
                        (frame, at) -> frames.computeIfAbsent(frame.sequence(), _ -> new ArrayList<>(1))
                                .add(new Place(file, at)));
            }
        }
        this.salt = salt;
        end = endIn(endFile, salt);
    }

    private static LogEnd.@Nullable Found endIn(Path file, long salt) throws IOException {
        try {
            return LogEnd.Found.in(file, salt, _ -> {});
        } catch (DamagedException e) {
            return null;
        }
    }

    /** Gives the batches after the sequence, up to the first that is unreadable. */
    public void replay(long sequence, Consumer<LogBatch> reader) {
        try {
            last = sequence;
            for (LogBatch batch; (batch = read(last + 1)) != null; last++) {
                reader.accept(batch);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Where the replay has ended. */
    public long last() {
        return last;
    }

    /** Without it, the last batches may have vanished whole, and nothing would show that. */
    public boolean hasEnd() {
        return end != null;
    }

    /** Whether nothing suggests that a later batch was acknowledged. Only {@link LogEnd} tells a torn one from a lost one. */
    public boolean isWhole() {
        if (frames.isEmpty()) {
            return false;
        }
        long highest = frames.lastKey();
        return end == null ? highest == last : Math.max(highest - 1, end.durable()) <= last;
    }

    private @Nullable LogBatch read(long sequence) throws IOException {
        for (Place place : frames.getOrDefault(sequence, List.of())) {
            try (SegmentReader in = new SegmentReader(place.file, salt)) {
                LogBatch batch = in.batchAt(place.offset, sequence);
                if (batch != null) {
                    return batch;
                }
            }
        }
        return end == null ? null : end.copyOf(sequence);
    }
}
