package io.lhstore.cli.bulk;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.lhstore.backup.pack.Sorter;
import io.lhstore.backup.pack.Sorter.Mark;
import io.lhstore.cli.text.BadInputException;
import io.lhstore.cli.text.Cell;
import io.lhstore.client.driver.ValueCodec;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Gives a machine's files to its sorter, in their order. What an earlier command has sorted is only read for its
 * checksum. So an input is known by its bytes and not by its names, may come through a pipe, and may be mended.
 */
public final class PackInput {
    private record Stored(ByteString key, ByteString value, long bytes) {}

    private static final int BUFFER_BYTES = 256 << 10;

    private final Sorter sorter;
    private final Progress progress;
    private final Mark earlier;
    private final CRC32C checksum = new CRC32C();
    private int file = -1;
    private long bytes;
    private long lines;

    public PackInput(Sorter sorter, Progress progress) {
        this.sorter = sorter;
        this.progress = progress;
        earlier = sorter.earlier();
    }

    /** Takes the next file. The name is for messages. */
    public void read(String name, InputStream in) throws IOException {
        file++;
        bytes = 0;
        lines = 0;
        if (file < earlier.file()) {
            skip(name, in, Long.MAX_VALUE);
            return;
        } else if (file == earlier.file()) {
            skip(name, in, earlier.bytes());
            lines = earlier.lines();
            if (!mark().equals(earlier)) {
                throw differs();
            }
        }
        if (!sorter.hasEnded()) {
            sort(name, in);
        } else if (file > earlier.file() || in.read() >= 0) {
            throw differs();
        }
    }

    public void end() throws IOException {
        if (file < earlier.file()) {
            throw differs();
        } else if (!sorter.hasEnded()) {
            sorter.end(mark());
        }
    }

    private void skip(String name, InputStream in, long until) throws IOException {
        byte[] buffer = new byte[BUFFER_BYTES];
        for (int count;
                bytes < until && (count = in.read(buffer, 0, (int) Math.min(buffer.length, until - bytes))) >= 0; ) {
            checksum.update(buffer, 0, count);
            bytes += count;
            progress.note("comparing " + name + " with what was sorted before");
        }
    }

    private void sort(String name, InputStream in) throws IOException {
        ChunkedLines<Stored> reader = new ChunkedLines<>(sorter.table(), PackInput::stored, new ChunkedLines.Sink<>() {
            @Override
            public void accept(@Nullable Stored cell, long line) {
                if (cell != null) {
                    sorter.add(cell.key, cell.value);
                    progress.add(1, cell.bytes);
                }
            }

            @Override
            public void passed(ByteBuffer chunk, long linesSoFar) throws IOException {
                bytes += chunk.remaining();
                lines = linesSoFar;
                checksum.update(chunk);
                sorter.reach(mark());
            }
        });
        try {
            reader.readInChunks(in, lines);
        } catch (BadInputException e) {
            throw new BadInputException("line %d: %s; mend it in %s, and run the same command again"
                    .formatted(reader.line(), e.getMessage(), name));
        }
    }

    private static Stored stored(Cell cell) {
        byte[] value = ImportedVersions.marked(cell).value();
        return new Stored(
                cell.key().encoded(),
                value == null
                        ? ByteString.EMPTY
                        : ValueCodec.packWithZstd(
                                UnsafeByteOperations.unsafeWrap(ImportedAdditions.parkedIfRecord(cell.key(), value))),
                cell.bytes());
    }

    private Mark mark() {
        return new Mark(file, bytes, lines, checksum.getValue());
    }

    private static BadInputException differs() {
        return new BadInputException("the place is not empty: a pack of other input was begun there. Give the same"
                + " files in the same order, or a new place");
    }
}
