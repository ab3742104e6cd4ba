package io.lhstore.client.driver;

import io.lhstore.client.Change;
import io.lhstore.client.Key;
import io.lhstore.protocol.wire.Response;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The changes in some pages. */
final class Changes extends BoundedSplits<Change> {
    private final Supplier<@Nullable List<Response.Entry>> pages;
    private List<Response.Entry> page = List.of();
    private int taken;
    private final boolean keysOnly;
    private boolean ended;

    Changes(boolean keysOnly, Supplier<@Nullable List<Response.Entry>> pages) {
        super(ORDERED | NONNULL, Changes::sizeOf);
        this.keysOnly = keysOnly;
        this.pages = pages;
    }

    private static long sizeOf(Change change) {
        return (long) change.key().encoded().size()
                + change.value().map(value -> value.length).orElse(0);
    }

    @Override
    public boolean tryAdvance(Consumer<? super Change> action) {
        while (taken == page.size()) {
            List<Response.Entry> entries = ended ? null : pages.get();
            if (entries == null) {
                ended = true;
                return false;
            }
            page = entries;
            taken = 0;
        }
        Response.Entry entry = page.get(taken);
        Change change = new Change(
                Key.decode(entry.getKey()),
                entry.getDeleted()
                        ? Optional.empty()
                        : Optional.of(keysOnly ? new byte[0] : ValueCodec.unpack(entry.getValue())),
                entry.getCommit());
        taken++;
        action.accept(change);
        return true;
    }
}
