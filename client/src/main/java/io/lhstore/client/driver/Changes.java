package io.lhstore.client.driver;

import io.lhstore.client.Change;
import io.lhstore.client.Key;
import io.lhstore.protocol.wire.Response;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The changes in some pages. */
final class Changes extends BoundedSplits<Change> {
    private final Supplier<@Nullable List<Response.Entry>> pages;
    private Iterator<Response.Entry> page = Collections.emptyIterator();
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
        while (!page.hasNext()) {
            List<Response.Entry> entries = ended ? null : pages.get();
            if (entries == null) {
                ended = true;
                return false;
            }
            page = entries.iterator();
        }
        Response.Entry entry = page.next();
        action.accept(new Change(
                Key.decode(entry.getKey()),
                entry.getDeleted()
                        ? Optional.empty()
                        : Optional.of(keysOnly ? new byte[0] : ValueCodec.unpack(entry.getValue())),
                entry.getCommit()));
        return true;
    }
}
