package io.lhstore.protocol.rights;

import com.google.protobuf.ByteString;
import com.google.protobuf.TextFormat;
import io.lhstore.protocol.KeyKind;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Notices;
import io.lhstore.protocol.ReservedRows;
import io.lhstore.protocol.TableIds;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A client's name, and the {@linkplain Scopes scopes} of the rows that it may reach.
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
                || Stream.concat(read.stream(), write.stream())
                        .anyMatch(scope -> Scopes.row(scope).size() > PREFIX_BYTES)) {
            throw new IllegalArgumentException(
                    "a certificate has at most " + MOST_PREFIXES + " prefixes, of up to " + PREFIX_BYTES + " bytes");
        }
        read = List.copyOf(read);
        write = List.copyOf(write);
    }

    public boolean readsAll() {
        return mayReadScope(ByteString.EMPTY);
    }

    /** The same answer holds for all rows that begin so. */
    boolean mayReadRow(long table, ByteString row) {
        return mayReadScope(Scopes.of(table, row));
    }

    boolean mayReadScope(ByteString scope) {
        return isIn(scope, write) || isIn(scope, read);
    }

    /** Takes any bytes. An observer's key counts as the key that it is about. */
    boolean mayRead(ByteString key) {
        return mayWrite(key) || covers(read, key);
    }

    /** Whoever may write a primary decides its transaction, so each name has stand-ins of its own. */
    boolean mayWrite(ByteString key) {
        return covers(write, key) || ReservedRows.isStandInOf(name, key);
    }

    /** Whether the key is of a row in one of these scopes. One that is of no user's row takes the empty scope. */
    public static boolean covers(List<ByteString> prefixes, ByteString key) {
        return isIn(
                switch (KeyKind.of(key)) {
                    case USER -> Scopes.ofKey(key);
                    case NOTICE, TRIGGER, ROW_MARK ->
                        Keys.isValid(key) ? Scopes.ofKey(Notices.subject(key)) : ByteString.EMPTY;
                    default -> ByteString.EMPTY;
                },
                prefixes);
    }

    private static boolean isIn(ByteString row, List<ByteString> prefixes) {
        for (ByteString prefix : prefixes) {
            if (Scopes.includes(prefix, row)) {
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

    private static String rows(List<ByteString> scopes) {
        return scopes.contains(ByteString.EMPTY)
                ? "all rows"
                : scopes.stream()
                        .collect(Collectors.groupingBy(
                                Scopes::table, TreeMap::new, Collectors.mapping(Scopes::row, Collectors.toList())))
                        .entrySet()
                        .stream()
                        .map(table -> rows(table.getKey(), table.getValue()))
                        .collect(Collectors.joining(" or "));
    }

    private static String rows(long table, List<ByteString> prefixes) {
        String rows = prefixes.contains(ByteString.EMPTY)
                ? "all rows"
                : prefixes.stream()
                        .map(TextFormat::escapeBytes)
                        .collect(Collectors.joining("' or '", "rows that begin with '", "'"));
        if (table != TableIds.DEFAULT) {
            return rows + " in the table with the id " + TableIds.text(table);
        }
        return prefixes.contains(ByteString.EMPTY) ? rows + " in the default table" : rows;
    }
}
