package io.lhstore.client.driver;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.lhstore.client.Columns;
import io.lhstore.client.Entry;
import io.lhstore.client.Key;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Table;
import io.lhstore.protocol.VersionKeys;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.NullMarked;
import org.jspecify.annotations.Nullable;

/**
 * How the versions of one key are stored. The <i>head</i> is the key's column and {@code @}, and each version adds a number
 * of 12 digits to that. The highest number is the newest. Every put and deletion writes the head, but a key may lack it, or
 * have a stale one, since clients of 0.7.0 know none.
 */
@NullMarked
public record VersionColumns(Key head) {
    /** The value of a head. Only that tells versions from columns that are named like them. */
    public record Head(long newest, boolean isImported) {
        private static final Pattern FORM = Pattern.compile("(imported )?newest version ([0-9]{12})");
        private static final int LONGEST = 64;

        public static Optional<Head> of(byte @Nullable [] value) {
            Matcher head = FORM.matcher(value == null || value.length > LONGEST ? "" : new String(value, ISO_8859_1));
            return head.matches()
                    ? Optional.of(new Head(Long.parseLong(head.group(2)), head.group(1) != null))
                    : Optional.empty();
        }

        public byte[] bytes() {
            return ((isImported ? "imported " : "") + "newest version " + digits(newest)).getBytes(ISO_8859_1);
        }
    }

    public static VersionColumns of(Key key) {
        return new VersionColumns(withColumn(key, column(key) + "@"));
    }

    /** Those of which it is a head or a version, by its name. For most keys it looks at two bytes. */
    public static Optional<VersionColumns> having(Key stored) {
        if (VersionKeys.isVersion(stored.encoded())) {
            return Optional.of(new VersionColumns(Key.decode(VersionKeys.headOf(stored.encoded()))));
        }
        boolean isHead = stored.encoded().byteAt(stored.encoded().size() - 1) == '@' && stored.column().length > 0;
        return isHead ? Optional.of(new VersionColumns(stored)) : Optional.empty();
    }

    public Key version(long number) {
        return withColumn(head, column(head) + digits(number));
    }

    /** See {@link VersionKeys#deletionMark}. */
    public Key deletionMark() {
        return Key.decode(VersionKeys.deletionMark(head.encoded()));
    }

    /** For a column that begins with the head's. It is -1 if that is no version. */
    public long number(Key stored) {
        String suffix = column(stored).substring(head.column().length);
        return suffix.length() == VersionKeys.DIGITS && suffix.chars().allMatch(digit -> digit >= '0' && digit <= '9')
                ? Long.parseLong(suffix)
                : -1;
    }

    /** It fetches no value. */
    public List<Key> newestFirst(Snapshot snapshot) {
        Columns columns = Columns.startingWith(head.column()).keysOnly().backwards();
        return snapshot.list(new Table("", head.tableId()), head.row(), columns)
                .map(Entry::key)
                .filter(stored -> number(stored) >= 0)
                .toList();
    }

    private static String digits(long number) {
        return String.format(Locale.ROOT, "%012d", number);
    }

    private static String column(Key key) {
        return new String(key.column(), ISO_8859_1);
    }

    private static Key withColumn(Key key, String column) {
        return key.withColumn(column.getBytes(ISO_8859_1));
    }
}
