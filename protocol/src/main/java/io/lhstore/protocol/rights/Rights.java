package io.lhstore.protocol.rights;

import com.google.protobuf.ByteString;
import com.google.protobuf.TextFormat;
import io.lhstore.protocol.KeyKind;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Notices;
import io.lhstore.protocol.ReservedRows;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A client's name, and the prefixes of the rows that it may reach.
 *
 * @param write it may read these too
 */
public record Rights(String name, List<ByteString> read, List<ByteString> write) {
    public static final int MOST_PREFIXES = 32;
    public static final int PREFIX_BYTES = 128;

    /** Throws {@link IllegalArgumentException} for a bad name or prefix. */
    public Rights {
        if (!name.matches("[A-Za-z0-9][A-Za-z0-9._-]{0,63}")) {
            throw new IllegalArgumentException(
                    "a certificate's name is a letter or digit, and up to 63 more of those or of . _ -, not '" + name
                            + "'");
        }
        if (read.size() + write.size() > MOST_PREFIXES
                || Stream.concat(read.stream(), write.stream()).anyMatch(prefix -> prefix.size() > PREFIX_BYTES)) {
            throw new IllegalArgumentException(
                    "a certificate has at most " + MOST_PREFIXES + " prefixes, of up to " + PREFIX_BYTES + " bytes");
        }
        read = List.copyOf(read);
        write = List.copyOf(write);
    }

    public boolean readsAll() {
        return mayReadRow(ByteString.EMPTY);
    }

    /** The same answer holds for all rows that begin so. */
    boolean mayReadRow(ByteString row) {
        return isIn(row, write) || isIn(row, read);
    }

    /** Takes any bytes. An observer's key counts as the key that it is about. */
    boolean mayRead(ByteString key) {
        return mayWrite(key) || covers(read, key);
    }

    /** Whoever may write a primary decides its transaction, so each name has stand-ins of its own. */
    boolean mayWrite(ByteString key) {
        return covers(write, key) || ReservedRows.isStandInOf(name, key);
    }

    /** Whether the key is of a row with one of these prefixes. One that is of no user's row takes the empty prefix. */
    public static boolean covers(List<ByteString> prefixes, ByteString key) {
        return isIn(
                switch (KeyKind.of(key)) {
                    case USER -> rowOf(key);
                    case NOTICE, TRIGGER -> Keys.isValid(key) ? rowOf(Notices.subject(key)) : ByteString.EMPTY;
                    default -> ByteString.EMPTY;
                },
                prefixes);
    }

    /** Or as much of it as these bytes have. */
    static ByteString rowOf(ByteString key) {
        return key.size() < Keys.HEADER_BYTES
                ? ByteString.EMPTY
                : key.substring(Keys.HEADER_BYTES, Math.min(key.size(), Keys.HEADER_BYTES + Keys.rowLength(key)));
    }

    private static boolean isIn(ByteString row, List<ByteString> prefixes) {
        for (ByteString prefix : prefixes) {
            if (row.startsWith(prefix)) {
                return true;
            }
        }
        return false;
    }

    @Override
    public String toString() {
        String writes = write.isEmpty() ? "" : "read and write " + rows(write);
        String reads = read.isEmpty() ? "" : "read " + rows(read);
        String both = writes.isEmpty() || reads.isEmpty() ? writes + reads : writes + ", and " + reads;
        return "the certificate of " + name + (both.isEmpty() ? " reaches no rows" : " may only " + both);
    }

    private static String rows(List<ByteString> prefixes) {
        return prefixes.contains(ByteString.EMPTY)
                ? "all rows"
                : prefixes.stream()
                        .map(TextFormat::escapeBytes)
                        .collect(Collectors.joining("' or '", "rows that begin with '", "'"));
    }
}
