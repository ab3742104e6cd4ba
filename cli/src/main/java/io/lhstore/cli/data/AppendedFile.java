package io.lhstore.cli.data;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.util.ByteBufferBackedInputStream;
import java.io.Closeable;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.NullMarked;

/** Standard output, if it is a file. Other readers of changes may append to it too, and may be stopped within a line. */
@NullMarked
final class AppendedFile {
    static final Path OUTPUT = Path.of("/dev/stdout");

    private static final FileOutputStream OUT = new FileOutputStream(FileDescriptor.out);

    /** The largest value, with every byte escaped, is shorter. */
    private static final int LONGEST_LINE = 64 << 20;

    private AppendedFile() {}

    /** Until the result is closed, no other reader writes. The next byte begins a line. */
    static Closeable takeTurn() throws IOException {
        if (!Files.isRegularFile(OUTPUT)) {
            return () -> {};
        }
        FileLock lock = OUT.getChannel().lock();
        if (!Files.isReadable(OUTPUT)) {
            return lock::release;
        }
        // To close any descriptor of a file gives up its lock.
        FileChannel file = FileChannel.open(OUTPUT);
        ByteBuffer last = ByteBuffer.allocate(1);
        if (file.size() > 0 && file.read(last, file.size() - 1) == 1 && last.get(0) != '\n') {
            ByteBuffer rest = afterLastLine(file);
            if (isTorn(rest)) {
                OUT.getChannel().truncate(file.size() - rest.limit());
            } else {
                OUT.write('\n');
            }
        }
        return () -> {
            lock.release();
            file.close();
        };
    }

    /** Nothing tells whether a file that can't be read ends within a line. */
    static void endUnreadableLine() throws IOException {
        if (Files.isRegularFile(OUTPUT) && !Files.isReadable(OUTPUT) && Files.size(OUTPUT) > 0) {
            try (var _ = takeTurn()) {
                OUT.write('\n');
            }
        }
    }

    private static ByteBuffer afterLastLine(FileChannel file) throws IOException {
        int length = (int) Math.min(file.size(), LONGEST_LINE);
        ByteBuffer tail = file.map(FileChannel.MapMode.READ_ONLY, file.size() - length, length);
        int start = length;
        while (start > 0 && tail.get(start - 1) != '\n') {
            start--;
        }
        return tail.slice(start, length - start);
    }

    /** Such a line was never acknowledged. A loss of power can leave zeros. */
    private static boolean isTorn(ByteBuffer rest) throws IOException {
        if (rest.limit() == 0 || rest.get(0) != '{') {
            return rest.limit() > 0 && rest.get(0) == 0;
        }
        try {
            new ObjectMapper().readTree(new ByteBufferBackedInputStream(rest));
            return false;
        } catch (JsonProcessingException e) {
            return true;
        }
    }
}
