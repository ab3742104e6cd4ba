package io.lhstore.protocol;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The keys in which indexes, queues and combiners keep their data. Their names are not the user's choice, so a sweep or an
 * observer that matches one does so by accident, unless it asks for them.
 *
 * <p>This class has only their names to go by, since replicas must agree without reading another bucket. But a term may
 * have any column, and a stranger may choose a row. So whoever can read asks whether that index {@linkplain #countsOf exists}.
 * A counter's keys are not among them: its row is the user's, under any name. All are in the default table.
 */
public final class RecipeKeys {
    /** From here on, observers spare them, and a sweep or an observer can ask for them. */
    public static final int LEVEL = 7;

    /** How many recipes a sweep names, of those that it has left alone. Every delta of the table carries them. */
    public static final int MOST_NAMED = 8;

    private static final int LONGEST_NAMED = 128;
    /** So many places in a row are tried as the end of an index's name. */
    private static final int MOST_NAMES = 4;

    private static final int MOST_DIGITS = 4;
    private static final ByteString INDEX = ByteString.copyFromUtf8(RowCounts.INDEX);
    private static final ByteString INDEX_COPY = ByteString.copyFromUtf8(RowCounts.INDEX_COPY);
    private static final ByteString INDEX_ROWS = ByteString.copyFromUtf8(RowCounts.INDEX + "/");
    private static final ByteString QUEUE_ROWS = ByteString.copyFromUtf8(RowCounts.QUEUE + "/");
    private static final Pattern ITEM = Pattern.compile("(claimed:[0-9a-f]{12}:)?due:[0-9a-f]{12}:[^:]*:\\d+");

    private RecipeKeys() {}

    /** For most keys it looks at two bytes, and allocates nothing. */
    public static boolean includes(ByteString key) {
        return namingLength(key) != 0;
    }

    /** Takes any valid key. Whether it is named like a term of an index. */
    public static boolean isTerm(ByteString key) {
        return includes(key)
                && KeyKind.of(key) == KeyKind.USER
                && !countsOf(key).isEmpty();
    }

    /**
     * The {@link RowCounts} of the indexes that a term in this key's row could belong to. If the store has none of them, it
     * is a <i>lookalike</i>, and an ordinary key.
     */
    public static List<ByteString> countsOf(ByteString key) {
        int numberAt = numberAt(key);
        if (numberAt == Keys.HEADER_BYTES + Keys.rowLength(key)
                || key.byteAt(numberAt - 1) != '/'
                || isItem(key, numberAt)) {
            return List.of();
        }
        return IntStream.range(Keys.HEADER_BYTES, numberAt - INDEX_ROWS.size())
                .filter(at -> has(key, at, INDEX_ROWS))
                .limit(MOST_NAMES)
                .mapToObj(at -> key.substring(Keys.HEADER_BYTES, at))
                .flatMap(name -> Stream.of(name.concat(INDEX), name.concat(INDEX_COPY)))
                .filter(row -> row.size() <= Limits.ROW_BYTES)
                .map(row -> Keys.encode(row.toByteArray(), Keys.utf8(RowCounts.COLUMN)))
                .toList();
    }

    /** Whether it is the key of a recipe that this prefix of its row is too short to name. */
    public static boolean isUnnamedBy(ByteString rowPrefix, ByteString key) {
        return rowPrefix.size() < namingLength(key);
    }

    /** False only if that row prefix names no recipe, whatever its name. */
    public static boolean mayBeNamedBy(ByteString rowPrefix) {
        return CombinerQueues.includes(rowPrefix)
                || rowPrefix.toString(ISO_8859_1).contains("#");
    }

    /** How the rows begin of the recipe that has this key, such as {@code words#index}. A long name is cut short. */
    public static ByteString recipeOf(ByteString key) {
        int length = CombinerQueues.isRecord(key)
                ? numberAt(key) - 1 - Keys.HEADER_BYTES
                : namingLength(key) - 1 + INDEX.size();
        return ByteString.copyFrom(Keys.row(key), 0, Math.min(length, LONGEST_NAMED));
    }

    /** The first few of both, each once. */
    public static List<ByteString> named(List<ByteString> recipes, List<ByteString> more) {
        return Stream.concat(recipes.stream(), more.stream())
                .distinct()
                .sorted(Keys.ORDER)
                .limit(MOST_NAMED)
                .toList();
    }

    /** The length of {@code NAME#} or {@code combiner:} in its row, or 0 if it is no recipe's key. */
    private static int namingLength(ByteString key) {
        if (Keys.isInNamedTable(key)) {
            return 0;
        }
        int rowEnd = Keys.HEADER_BYTES + Keys.rowLength(key);
        int numberAt = numberAt(key);
        if (numberAt == rowEnd) {
            return RowCounts.includes(key) ? countsNamingLength(key, rowEnd) : 0;
        } else if (numberAt == Keys.HEADER_BYTES || key.byteAt(numberAt - 1) != '/') {
            return CombinerQueues.isRecord(key) ? CombinerQueues.PREFIX_BYTES.size() : 0;
        } else if (!isRowNumber(key, numberAt, rowEnd)) {
            return 0;
        }
        if (isItem(key, numberAt)) {
            return numberAt - QUEUE_ROWS.size() + 1 - Keys.HEADER_BYTES;
        }
        // The group lies between, and may be empty.
        for (int at = Keys.HEADER_BYTES; at + INDEX_ROWS.size() < numberAt; at++) {
            if (has(key, at, INDEX_ROWS)) {
                return at + 1 - Keys.HEADER_BYTES;
            }
        }
        return 0;
    }

    private static boolean isItem(ByteString key, int numberAt) {
        return has(key, numberAt - QUEUE_ROWS.size(), QUEUE_ROWS)
                && ITEM.matcher(new String(Keys.column(key), ISO_8859_1)).matches();
    }

    private static int countsNamingLength(ByteString key, int rowEnd) {
        ByteString end = has(key, rowEnd - INDEX_COPY.size(), INDEX_COPY) ? INDEX_COPY : INDEX;
        return Keys.rowLength(key) - end.size() + 1;
    }

    /** Where the row's last few digits begin. */
    private static int numberAt(ByteString key) {
        int rowEnd = Keys.HEADER_BYTES + Keys.rowLength(key);
        int least = Math.max(Keys.HEADER_BYTES, rowEnd - MOST_DIGITS);
        int at = rowEnd;
        while (at > least && key.byteAt(at - 1) >= '0' && key.byteAt(at - 1) <= '9') {
            at--;
        }
        return at;
    }

    private static boolean isRowNumber(ByteString key, int from, int to) {
        int number = 0;
        for (int at = from; at < to; at++) {
            number = 10 * number + key.byteAt(at) - '0';
        }
        return number < RowCounts.MOST && (key.byteAt(from) != '0' || to - from == 1);
    }

    private static boolean has(ByteString key, int at, ByteString text) {
        int same = 0;
        while (at >= Keys.HEADER_BYTES && same < text.size() && key.byteAt(at + same) == text.byteAt(same)) {
            same++;
        }
        return same == text.size();
    }
}
