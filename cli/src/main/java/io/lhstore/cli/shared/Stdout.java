package io.lhstore.cli.shared;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lhstore.cli.text.Escapes;
import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;

/** Standard output for data. Unlike System.out, it reports a full disk or a closed pipe. */
public final class Stdout extends BufferedOutputStream {
    public Stdout() {
        super(new FileOutputStream(FileDescriptor.out), 64 << 10);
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
