package io.lhstore.core.mend;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.HoleException;
import io.lhstore.core.io.RowChange;
import io.lhstore.core.replica.chunks.RowChunks;
import io.lhstore.core.runtime.Context;
import io.lhstore.core.runtime.SharedSpill;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.Limits;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.NullMarked;
import org.jspecify.annotations.Nullable;

/** Encoded rows of any size, in order. What is too much for the heap waits on the disk. */
@NullMarked
final class Parcel {
    /** Any thread may read it, until the release. That throws a {@link HoleException} if the disk has lost it. */
    interface Piece extends Supplier<List<RowChange>> {}

    /** So that the largest value needs no room on the disk. */
    private static final int BATCHES_IN_MEMORY = 10;

    private final Context context;
    private final List<Supplier<@Nullable ByteString>> chunks = new ArrayList<>();
    private final List<SharedSpill.Parked> parked = new ArrayList<>();
    private long bytes;
    private boolean isReleased;

    Parcel(Context context) {
        this.context = context;
    }

    /** One at a time. Gives false if there was no room, or this has been released meanwhile. */
    void add(ByteString chunk, Consumer<Boolean> done) {
        long room = Math.min(BATCHES_IN_MEMORY * context.settings.get(Setting.BATCH_BYTES), Limits.FRAME_BYTES / 2);
        boolean fits = chunk.isEmpty() || bytes < room;
        bytes += chunk.size();
        if (fits) {
            chunks.add(() -> chunk);
            done.accept(true);
            return;
        }
        context.spill.park(chunk, bytes, stored -> {
            if (stored != null) {
                parked.add(stored);
                chunks.add(stored::read);
            }
            if (isReleased) {
                release();
            }
            done.accept(stored != null && !isReleased);
        });
    }

    long bytes() {
        return bytes;
    }

    List<Piece> pieces(Predicate<RowChange> wanted) {
        return chunks.stream()
                .<Piece>map(chunk -> () -> decode(chunk.get(), wanted))
                .toList();
    }

    private static List<RowChange> decode(@Nullable ByteString chunk, Predicate<RowChange> wanted) {
        if (chunk == null) {
            throw new HoleException(ByteString.EMPTY);
        }
        return RowChunks.decode(chunk).stream().filter(wanted).toList();
    }

    void release() {
        isReleased = true;
        parked.forEach(SharedSpill.Parked::release);
        parked.clear();
    }
}
