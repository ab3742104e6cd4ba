package io.lhstore.cli.bulk;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.lhstore.cli.shared.Point;
import io.lhstore.cli.text.BadInputException;
import io.lhstore.cli.text.Cell;
import io.lhstore.client.Cursor;
import io.lhstore.client.Snapshot;
import io.lhstore.client.SnapshotTooOldException;
import io.lhstore.client.Store;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * How far an unfinished import has come, in a file on the importer's machine. An input is known by its keys and values,
 * not by its name. So it may come through a pipe, and a bad line may be mended before the import goes on.
 */
public final class Bookmark {
    private static final long NANOS_BETWEEN_SAVES = Duration.ofSeconds(1).toNanos();

    /** The input up to this line: its number of keys, and their checksum. */
    record Place(long line, long cells, long checksum) {
        static final Place START = new Place(0, 0, 0);
    }

    /** The cursor is from before the run that came so far, and tells whether the cluster still has that history. */
    record Saved(
            long line,
            long cells,
            long checksum,
            @Nullable String cursor,
            @Nullable String hold) {}

    private final Store store;
    private final Path folder;
    private final String part;
    private final @Nullable String hold;
    private final boolean resumes;
    private final Consumer<String> say;
    private final CRC32C checksum = new CRC32C();
    private final ByteBuffer lengths = ByteBuffer.allocate(2 * Integer.BYTES);
    private @Nullable Path file;
    private String input = "";
    private boolean unwritable;
    private Cursor began = Cursor.EMPTY;
    private Place earlier = Place.START;
    private Place read = Place.START;
    private Place committed = Place.START;
    private long savedAt = System.nanoTime();

    /** The hold is that of {@link LiveWrites}. */
    public Bookmark(
            Store store, Path folder, String part, @Nullable String hold, boolean resumes, Consumer<String> say) {
        this.store = store;
        this.folder = folder;
        this.part = part;
        this.hold = hold;
        this.resumes = resumes;
        this.say = say;
    }

    /** Takes each cell of the input in turn, and returns its place, or null if an earlier import has written it. */
    @Nullable
    Place pass(Cell cell, long line) throws IOException {
        byte[] value = cell.value();
        checksum.update(lengths.clear()
                .putInt(cell.key().encoded().size())
                .putInt(value == null ? -1 : value.length)
                .array());
        checksum.update(cell.key().encoded().toByteArray());
        if (value != null) {
            checksum.update(value);
        }
        read = new Place(line, read.cells + 1, checksum.getValue());
        if (read.cells == 1) {
            open();
        }
        if (read.cells == earlier.cells) {
            if (read.checksum != earlier.checksum) {
                throw differs();
            }
            committed = read;
            say.accept("going on after line " + line);
        }
        return read.cells > earlier.cells ? read : null;
    }

    void inputEnded() {
        if (read.cells < earlier.cells) {
            throw differs();
        }
    }

    /** Everything up to this place has committed. */
    synchronized void advance(Place place) {
        committed = place;
        if (System.nanoTime() - savedAt >= NANOS_BETWEEN_SAVES) {
            save();
        }
    }

    /** Until then nothing has been imported, and the record of an older import is still in force. */
    boolean isOpen() {
        return !began.equals(Cursor.EMPTY);
    }

    /** Once it is open: a name that runs share if they have the same part, and the same first key and value. */
    String input() {
        return input;
    }

    /** Once it is open: a timestamp from before this run's writes. */
    long began() {
        return began.timestamp();
    }

    synchronized long committedLine() {
        return committed.line;
    }

    /** An import is worth more than its bookmark, so it goes on without one. */
    synchronized void save() {
        savedAt = System.nanoTime();
        if (file == null || unwritable || committed.cells == 0) {
            return;
        }
        try {
            Path next = Files.createTempFile(Files.createDirectories(folder), "next", "");
            Saved saved = new Saved(committed.line, committed.cells, committed.checksum, began.toString(), hold);
            Files.write(next, new ObjectMapper().writeValueAsBytes(saved), StandardOpenOption.SYNC);
            Files.move(next, file, StandardCopyOption.ATOMIC_MOVE);
            try (FileChannel names = FileChannel.open(folder)) {
                names.force(true);
            }
        } catch (IOException e) {
            say.accept("--resume won't know how far this import came, since " + file + " can't be written");
            unwritable = true;
        }
    }

    public void discard() throws IOException {
        if (file != null && Files.exists(file)) {
            Files.deleteIfExists(file);
        }
    }

    private void open() throws IOException {
        try (Snapshot now = store.snapshot()) {
            began = now.cursor();
        }
        input = "%x-%s-%08x".formatted(began.generation(), part.replace("/", "-of-"), read.checksum);
        Path named = folder.resolve(input);
        file = named;
        if (resumes && Files.exists(named)) {
            earlier = placeIn(named);
        } else if (resumes) {
            say.accept("this machine knows of no unfinished import of that input, so it starts at the first line");
        } else {
            discard();
        }
    }

    private Place placeIn(Path named) throws IOException {
        try {
            Saved saved = new ObjectMapper().readValue(named.toFile(), Saved.class);
            if (saved.hold != null && !saved.hold.equals(hold)) {
                throw new BadInputException(
                        "the interrupted import had --unless-changed-since " + saved.hold + ", so give that again");
            } else if (saved.cursor != null && isInHistory(saved.cursor)) {
                return new Place(saved.line, saved.cells, saved.checksum);
            }
        } catch (JsonProcessingException e) {
            throw new BadInputException(
                    "the record of the interrupted import, " + named + ", is damaged, so import without --resume");
        }
        say.accept("the cluster may have been restored since the interrupted import, so it starts at the first line");
        return Place.START;
    }

    private boolean isInHistory(String cursor) {
        try {
            new Point.Converter().convert(cursor).since(store);
            return true;
        } catch (SnapshotTooOldException e) {
            return false;
        }
    }

    private BadInputException differs() {
        return new BadInputException("the interrupted import had another input up to its line " + earlier.line
                + ", so import this one without --resume");
    }
}
