package io.lhstore.backup.pack;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Plants;
import io.lhstore.protocol.Range;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** The keys that some runs have in one range, each as the latest of those runs has it. */
final class Merge implements SortedKeys {
    private final Workplace place;
    private final Pass.Task task;

    Merge(Workplace place, Pass.Task task) {
        this.place = place;
        this.task = task;
    }

    @Override
    public void giveTo(Taker taker) throws IOException {
        List<Cursor> cursors = new ArrayList<>();
        PriorityQueue<Cursor> heads = new PriorityQueue<>(Merge::compareLatestFirst);
        try {
            for (List<RunFile> run : task.runs()) {
                cursors.add(new Cursor(cursors.size(), run.iterator()));
                if (cursors.getLast().advance()) {
                    heads.add(cursors.getLast());
                }
            }
            ByteString given = ByteString.EMPTY;
            for (Cursor first; (first = heads.poll()) != null; ) {
                ByteString key = first.file().key();
                ByteString value = first.file().takeValue();
                if (!key.equals(given)) {
                    taker.take(key, value);
                    given = key;
                }
                if (first.advance()) {
                    heads.add(first);
                }
            }
        } finally {
            for (Cursor cursor : cursors) {
                cursor.close();
            }
        }
    }

    private static int compareLatestFirst(Cursor one, Cursor other) {
        int order = Long.compareUnsigned(one.file().position(), other.file().position());
        if (order == 0) {
            order = Keys.ORDER.compare(one.file().key(), other.file().key());
        }
        if (order == 0 && Plants.isOn("pack-keeps-the-earlier-line")) {
            return Integer.compare(one.number, other.number);
        }
        return order != 0 ? order : Integer.compare(other.number, one.number);
    }

    /** Goes through one run's files, whose ranges follow one another. */
    private final class Cursor implements Closeable {
        final int number;
        private final Iterator<RunFile> files;
        private @Nullable RunReader open;

        Cursor(int number, Iterator<RunFile> files) {
            this.number = number;
            this.files = files;
        }

        RunReader file() {
            return Objects.requireNonNull(open);
        }

        boolean advance() throws IOException {
            Range range = task.range();
            while (open == null || !open.next()) {
                close();
                if (!files.hasNext()) {
                    return false;
                }
                RunFile next = files.next();
                open = next.range().overlaps(range) ? new RunReader(place, next, range) : null;
            }
            return true;
        }

        @Override
        public void close() throws IOException {
            if (open != null) {
                open.close();
                open = null;
            }
        }
    }
}
