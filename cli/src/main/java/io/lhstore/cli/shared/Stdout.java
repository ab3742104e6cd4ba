package io.lhstore.cli.shared;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lhstore.cli.text.Escapes;
import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Standard output for data. Unlike System.out, it reports a full disk or a closed pipe. */
public final class Stdout extends BufferedOutputStream {
    public Stdout() {
        this(new FileOutputStream(FileDescriptor.out));
    }

    Stdout(OutputStream descriptor) {
        super(new UntilFailure(descriptor), 64 << 10);
    }

    /** A failed write may have ended within a line. Whatever followed would be joined to that half. */
    private static final class UntilFailure extends OutputStream {
        private final OutputStream descriptor;
        private @Nullable IOException failure;

        UntilFailure(OutputStream descriptor) {
            this.descriptor = descriptor;
        }

        @Override
        public void write(int one) throws IOException {
            write(new byte[] {(byte) one});
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
            if (failure != null) {
                throw new IOException(failure.getMessage(), failure);
            }
            try {
                descriptor.write(bytes, offset, length);
            } catch (IOException e) {
                failure = e;
                throw e;
            }
        }
    }

    public void line(String text) throws IOException {
        write(text.getBytes(UTF_8));
        write('\n');
    }

    /** Escaped, with tabs between them. */
    public void fields(byte[]... fields) throws IOException {
        for (int i = 0; i < fields.length; i++) {
            ByteBuffer escaped = Escapes.escapeToUtf8(fields[i]);
            write(escaped.array(), escaped.arrayOffset(), escaped.limit());
            write(i == fields.length - 1 ? '\n' : '\t');
        }
    }

    /** Leaves the descriptor open. */
    @Override
    public void close() throws IOException {
        flush();
    }
}
