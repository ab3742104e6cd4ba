package io.lhstore.cli.data;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.util.ByteBufferBackedInputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.NullMarked;

/** The half line that a stopped run may have left in the file to which this one appends. It was never acknowledged. */
@NullMarked
final class TornLine {
    static final Path OUTPUT = Path.of("/dev/stdout");

    /** The largest value, with every byte escaped, is shorter. */
    private static final int LONGEST_LINE = 64 << 20;

    private TornLine() {}

    /** Afterwards the next byte begins a line. Text that is not half of such a line stays. */
    static void remove() throws IOException {
        if (!Files.isRegularFile(OUTPUT) || Files.size(OUTPUT) == 0) {
            return;
        }
        FileOutputStream out = new FileOutputStream(FileDescriptor.out);
        if (!Files.isReadable(OUTPUT)) {
            out.write('\n');
            return;
        }
        ByteBuffer rest = afterLastLine();
        if (isTorn(rest)) {
            out.getChannel().truncate(Files.size(OUTPUT) - rest.limit());
        } else if (rest.limit() > 0) {
            out.write('\n');
        }
    }

    private static ByteBuffer afterLastLine() throws IOException {
        try (FileChannel file = FileChannel.open(OUTPUT)) {
            int length = (int) Math.min(file.size(), LONGEST_LINE);
            ByteBuffer tail = file.map(FileChannel.MapMode.READ_ONLY, file.size() - length, length);
            int start = length;
            while (start > 0 && tail.get(start - 1) != '\n') {
                start--;
            }
            return tail.slice(start, length - start);
        }
    }

    /** A loss of power can leave zeros. */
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
