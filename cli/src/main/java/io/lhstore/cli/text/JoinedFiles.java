package io.lhstore.cli.text;

import java.io.IOException;
import java.io.Reader;

/** Text in which any line may begin with a byte-order mark, as where files were joined. Those marks become spaces. */
final class JoinedFiles extends Reader {
    private final Reader in;
    private boolean atLineStart = true;

    JoinedFiles(Reader in) {
        this.in = in;
    }

    @Override
    public int read(char[] buffer, int offset, int length) throws IOException {
        int count = in.read(buffer, offset, length);
        for (int i = offset; i < offset + count; i++) {
            if (buffer[i] == '\uFEFF' && atLineStart) {
                buffer[i] = ' ';
            } else {
                atLineStart = buffer[i] == '\n' || buffer[i] == '\r';
            }
        }
        return count;
    }

    @Override
    public void close() throws IOException {
        in.close();
    }
}
