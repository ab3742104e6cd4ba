package io.lhstore.cli.bulk;

import io.lhstore.cli.text.BadInputException;
import io.lhstore.cli.text.Cell;
import io.lhstore.cli.text.JsonLinesReader;
import io.lhstore.client.Table;
import io.lhstore.protocol.Limits;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Parses JSON Lines on several cores, and hands them over in order.
 *
 * @param <T> what those cores make of each cell
 */
final class ChunkedLines<T> {
    interface Sink<T> {
        /** Null stands for a follower's "complete" line. */
        void accept(@Nullable T cell, long line) throws IOException;

        /** All cells of these next bytes of the input have come, and so many lines have ended. */
        default void passed(ByteBuffer bytes, long lines) throws IOException {}
    }

    private record Line<T>(@Nullable T cell, long number) {}

    private static final int CHUNK_BYTES = 256 << 10;

    /** No good line is as long, even if every byte is escaped. So a chunk of that size has the reason why it is bad. */
    private static final int LONGEST_CHUNK_BYTES = 7 * Limits.VALUE_BYTES;

    private static final int MOST_AT_ONCE = 8;
    private static final int MOST_BYTES_AT_ONCE = 8 << 20;

    private final Table table;
    private final Function<Cell, T> prepare;
    private final Sink<T> sink;
    private byte[] rest = {};
    private int width = 1;
    private long linesBefore;
    private long line;

    ChunkedLines(Table table, Function<Cell, T> prepare, Sink<T> sink) {
        this.table = table;
        this.prepare = prepare;
        this.sink = sink;
    }

    /** The last that was handed over, or was bad. */
    long line() {
        return line;
    }

    /** From the first wait for input on, one thread hands over each line as it comes. */
    void read(InputStream in) throws IOException {
        readChunks(in, false);
        parse(new JsonLinesReader(new SequenceInputStream(new ByteArrayInputStream(rest), in), table, this::endRound));
    }

    /** Waits for each chunk to fill. The input begins after so many lines. */
    void readInChunks(InputStream in, long skippedLines) throws IOException {
        linesBefore = skippedLines;
        readChunks(in, true);
    }

    private void readChunks(InputStream in, boolean waits) throws IOException {
        int chunkBytes = CHUNK_BYTES;
        int cores = Math.min(MOST_AT_ONCE, Runtime.getRuntime().availableProcessors());
        try (Pipeline<Chunk> chunks = new Pipeline<>(() -> width, this::handOver)) {
            for (boolean ended = false; !ended; ) {
                int wanted = Math.min(Math.max(chunkBytes, rest.length), LONGEST_CHUNK_BYTES - rest.length);
                if (!waits && !hasReady(in, wanted)) {
                    break;
                }
                byte[] bytes = Arrays.copyOf(rest, rest.length + wanted);
                int length = rest.length + in.readNBytes(bytes, rest.length, wanted);
                ended = length < bytes.length;
                int end = ended ? length : afterLastObject(bytes);
                end = end == 0 && length == LONGEST_CHUNK_BYTES ? length : end;
                rest = end == 0 && !ended ? bytes : Arrays.copyOfRange(bytes, end, length);
                // Long lines get longer chunks, since the search for a chunk's end passes over half a line.
                chunkBytes = Math.max(chunkBytes, Math.min(4 * rest.length, MOST_BYTES_AT_ONCE / MOST_AT_ONCE));
                if (end > 0) {
                    width = Math.clamp(MOST_BYTES_AT_ONCE / end, 1, cores);
                    chunks.submit(new Chunk(bytes, end)::parse);
                }
            }
            chunks.drain();
        }
    }

    private static boolean hasReady(InputStream in, int bytes) {
        try {
            return in.available() >= bytes;
        } catch (IOException notKnown) {
            return false;
        }
    }

    /**
     * No string holds a line break, and no good object holds another, so a line that ends in a brace ends an object.
     * Gives 0 if there is none. It never cuts between a carriage return and its line feed.
     */
    private static int afterLastObject(byte[] bytes) {
        for (int at = lastBreak(bytes, bytes.length - 2); at >= 0; at = lastBreak(bytes, at - 1)) {
            int last = at - 1;
            while (last >= 0 && (bytes[last] == ' ' || bytes[last] == '\t')) {
                last--;
            }
            if (last >= 0 && bytes[last] == '}') {
                return at + (bytes[at] == '\r' && bytes[at + 1] == '\n' ? 2 : 1);
            }
        }
        return 0;
    }

    private static int lastBreak(byte[] bytes, int from) {
        for (int at = from; at >= 0; at--) {
            if (bytes[at] <= '\r' && (bytes[at] == '\n' || bytes[at] == '\r')) {
                return at;
            }
        }
        return -1;
    }

    private void endRound() throws IOException {
        sink.accept(null, line);
    }

    private void parse(JsonLinesReader reader) throws IOException {
        try (reader) {
            try {
                for (Cell cell; (cell = reader.next()) != null; ) {
                    accept(prepare.apply(cell), reader.line());
                }
            } finally {
                line = linesBefore + reader.line();
            }
            linesBefore += reader.lineBreaks();
        }
    }

    private void handOver(Chunk chunk) throws IOException {
        for (Line<T> parsed : chunk.lines) {
            accept(parsed.cell, parsed.number);
        }
        if (chunk.bad != null) {
            line = linesBefore + chunk.parser.line;
            throw chunk.bad;
        }
        linesBefore += chunk.parser.linesBefore;
        sink.passed(ByteBuffer.wrap(chunk.bytes, 0, chunk.length), linesBefore);
    }

    private void accept(@Nullable T cell, long number) throws IOException {
        line = linesBefore + number;
        sink.accept(cell, line);
    }

    private final class Chunk {
        final List<Line<T>> lines = new ArrayList<>();
        final ChunkedLines<T> parser =
                new ChunkedLines<>(table, prepare, (cell, number) -> lines.add(new Line<>(cell, number)));
        final byte[] bytes;
        final int length;

        @Nullable
        BadInputException bad;

        Chunk(byte[] bytes, int length) {
            this.bytes = bytes;
            this.length = length;
        }

        Chunk parse() throws IOException {
            try {
                // A huge line is not decoded as a whole, which would take twice its size.
                parser.parse(
                        length <= MOST_BYTES_AT_ONCE
                                ? new JsonLinesReader(ByteBuffer.wrap(bytes, 0, length), table, parser::endRound)
                                : new JsonLinesReader(
                                        new ByteArrayInputStream(bytes, 0, length), table, parser::endRound));
            } catch (BadInputException e) {
                bad = e;
            }
            return this;
        }
    }
}
