package io.lhstore.backup.format;

import com.google.protobuf.ByteString;
import io.lhstore.backup.archive.Archive;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.wire.Errand;
import io.lhstore.protocol.wire.NoticeLoan;
import io.lhstore.protocol.wire.Response;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The keys of a chain's files in key order, each as the newest link that names it has it, and without the deleted ones.
 * So a restore loads no key twice, and its pages need no order.
 */
public final class MergedLinks implements Closeable {
    private final Tally tally;
    private final Function<String, Archive> places;
    private final List<Cursor> cursors = new ArrayList<>();
    private final PriorityQueue<Cursor> heads = new PriorityQueue<>(
            Comparator.comparing((Cursor cursor) -> cursor.key, Keys.ORDER).thenComparingInt(cursor -> cursor.age));
    private boolean begun;

    /**
     * @param links the newest first
     * @param notices gets those of the newest link alone, each with its file, since each link has all that were pending at its time.
     *     If it is null, no file is read for them: only a kept point's lenders are sure to be there.
     */
    public MergedLinks(
            List<Errand.Read.Link> links,
            Function<String, Archive> places,
            Tally tally,
            @Nullable BiConsumer<Errand.Read, ByteString> notices) {
        this.tally = tally;
        this.places = places;
        for (Errand.Read.Link link : links) {
            cursors.add(new Cursor(
                    cursors.size(),
                    places.apply(link.getUrl()),
                    link.getFilesList().iterator(),
                    cursors.isEmpty() ? notices : null));
        }
    }

    /** Null at the end. */
    public Response.@Nullable Entry next() throws IOException {
        Response.Entry entry = nextChange();
        while (entry != null && entry.getDeleted()) {
            entry = nextChange();
        }
        return entry;
    }

    /** The same with the deletions, for links that follow another. */
    public Response.@Nullable Entry nextChange() throws IOException {
        if (!begun) {
            begun = true;
            for (Cursor cursor : cursors) {
                cursor.advance();
            }
        }
        Cursor first = heads.poll();
        if (first == null) {
            return null;
        }
        Response.Entry entry = first.take();
        while (!heads.isEmpty() && heads.element().key.equals(entry.getKey())) {
            Cursor older = heads.remove();
            older.take();
            older.advance();
        }
        first.advance();
        return entry;
    }

    @Override
    public void close() throws IOException {
        for (Cursor cursor : cursors) {
            if (cursor.file != null) {
                cursor.file.close();
            }
        }
    }

    /** Goes through one link's files, whose ranges follow one another. */
    private final class Cursor {
        final int age;
        final Archive archive;
        final Iterator<Errand.Read> files;
        final @Nullable BiConsumer<Errand.Read, ByteString> notices;

        /** For the file that is open. */
        Consumer<ByteString> noticed = _ -> {};

        @Nullable
        PartReader file;

        /** The value stays in the file until its turn, since each link may have a large one. */
        ByteString key = ByteString.EMPTY;

        Cursor(
                int age,
                Archive archive,
                Iterator<Errand.Read> files,
                @Nullable BiConsumer<Errand.Read, ByteString> notices) {
            this.age = age;
            this.archive = archive;
            this.files = files;
            this.notices = notices;
        }

        Response.Entry take() throws IOException {
            return Objects.requireNonNull(file).rest();
        }

        /** It joins the heads again, unless it is at its end. */
        void advance() throws IOException {
            while (file != null || files.hasNext()) {
                if (file == null) {
                    Errand.Read read = files.next();
                    if (notices != null) {
                        noticed = notice -> notices.accept(read, notice);
                    }
                    file = PartReader.verified(archive, read, tally, noticed);
                }
                ByteString next = file.nextKey();
                if (next != null) {
                    key = next;
                    heads.add(this);
                    return;
                }
                List<NoticeLoan> loans = notices == null ? List.of() : file.loans();
                file.close();
                file = null;
                for (NoticeLoan loan : loans) {
                    Loans.read(Loans.folderOf(loan.getLender(), archive, places), loan, tally, noticed);
                }
            }
        }
    }
}
