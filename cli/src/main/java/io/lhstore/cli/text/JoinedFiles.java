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
        atLineStart = blankMarks(buffer, offset, offset + count, atLineStart);
        return count;
    }

    /** Returns whether a line starts after that text. */
    static boolean blankMarks(char[] text, int from, int to, boolean startsLine) {
        int afterBlanked = startsLine ? from : -1;
        for (int at = nextMark(text, from, to); at < to; at = nextMark(text, at + 1, to)) {
            if (at == afterBlanked || (at > from && isBreak(text[at - 1]))) {
                text[at] = ' ';
                afterBlanked = at + 1;
            }
        }
        return to <= from ? startsLine : afterBlanked == to || isBreak(text[to - 1]);
    }

    private static int nextMark(char[] text, int from, int to) {
        for (int at = from; at < to; at++) {
            if (text[at] == '\uFEFF') {
                return at;
            }
        }
        return to;
    }

    private static boolean isBreak(char c) {
        return c == '\n' || c == '\r';
    }

    @Override
    public void close() throws IOException {
        in.close();
    }
}
