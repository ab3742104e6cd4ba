package io.lhstore.cli.bulk;

import io.lhstore.cli.text.BadInputException;
import io.lhstore.cli.text.Cell;
import io.lhstore.cli.text.JsonLinesReader;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Parses JSON Lines on several cores, and hands them over in order. Every part of an import reads the whole input, so
 * this bounds them all. From the first line that is longer than a chunk, or the first wait for input, one thread goes on.
 */
final class ChunkedLines {
    interface Sink {
        /** Null stands for a follower's "complete" line. */
        void accept(@Nullable Cell cell, long line) throws IOException;
    }

    private record Line(@Nullable Cell cell, long number) {}

    private static final int CHUNK_BYTES = 256 << 10;
    private static final int MOST_AT_ONCE = 8;

    private final Sink sink;
    private long linesBefore;
    private long line;

    ChunkedLines(Sink sink) {
        this.sink = sink;
    }

    /** The last that was handed over, or was bad. */
    long line() {
        return line;
    }

    void read(InputStream in) throws IOException {
        byte[] rest = {};
        int width = Math.min(MOST_AT_ONCE, Runtime.getRuntime().availableProcessors());
        try (Pipeline<Chunk> chunks = new Pipeline<>(() -> width, this::handOver)) {
            for (int end = -1; end != 0 && hasChunkReady(in); ) {
                byte[] bytes = Arrays.copyOf(rest, rest.length + CHUNK_BYTES);
                int length = rest.length + in.readNBytes(bytes, rest.length, CHUNK_BYTES);
                end = afterLastObject(bytes, length);
                rest = Arrays.copyOfRange(bytes, end, length);
                chunks.submit(new Chunk(bytes, end)::parse);
            }
            chunks.drain();
        }
        parse(new SequenceInputStream(new ByteArrayInputStream(rest), in));
    }

    private static boolean hasChunkReady(InputStream in) {
        try {
            return in.available() >= CHUNK_BYTES;
        } catch (IOException notKnown) {
            return false;
        }
    }

    /** No string holds a line break, and no good object holds another, so a line that ends in a brace ends an object. */
    private static int afterLastObject(byte[] bytes, int length) {
        for (int end = length; end > 2; end--) {
            if (bytes[end - 1] == '\n' && bytes[end - (bytes[end - 2] == '\r' ? 3 : 2)] == '}') {
                return end;
            }
        }
        return 0;
    }

    private void parse(InputStream in) throws IOException {
        try (JsonLinesReader reader = new JsonLinesReader(in, () -> sink.accept(null, line))) {
            try {
                for (Cell cell; (cell = reader.next()) != null; ) {
                    accept(cell, reader.line());
                }
            } finally {
                line = linesBefore + reader.line();
            }
            linesBefore += reader.lineBreaks();
        }
    }

    private void handOver(Chunk chunk) throws IOException {
        for (Line parsed : chunk.lines) {
            accept(parsed.cell, parsed.number);
        }
        if (chunk.bad != null) {
            line = linesBefore + chunk.parser.line;
            throw chunk.bad;
        }
        linesBefore += chunk.parser.linesBefore;
    }

    private void accept(@Nullable Cell cell, long number) throws IOException {
        line = linesBefore + number;
        sink.accept(cell, line);
    }

    private static final class Chunk {
        final List<Line> lines = new ArrayList<>();
        final ChunkedLines parser = new ChunkedLines((cell, number) -> lines.add(new Line(cell, number)));
        private final InputStream bytes;

        @Nullable
        BadInputException bad;

        Chunk(byte[] bytes, int length) {
            this.bytes = new ByteArrayInputStream(bytes, 0, length);
        }

        Chunk parse() throws IOException {
            try {
                parser.parse(bytes);
            } catch (BadInputException e) {
                bad = e;
            }
            return this;
        }
    }
}
