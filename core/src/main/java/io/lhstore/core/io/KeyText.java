package io.lhstore.core.io;

import com.google.protobuf.ByteString;
import com.google.protobuf.TextFormat;
import io.lhstore.protocol.KeyKind;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.TableIds;

/** Names keys for people. */
public final class KeyText {
    private static final int LONGEST_BYTES = 200;

    private KeyText() {}

    public static String of(ByteString key) {
        return of(Span.of(key));
    }

    public static String of(Span span) {
        ByteString key = span.from();
        if (span.isOneKey() && !KeyKind.of(key).isInternal() && Keys.isValid(key)) {
            return ofRow(key) + ", column " + quoted(Keys.column(key));
        }
        return "the keys at the positions from %016x to %016x"
                .formatted(span.positions().first(), span.positions().last());
    }

    /** A name without its table would be taken for the default one's, and shown to whoever may read that. */
    public static String ofRow(ByteString key) {
        return (Keys.isInNamedTable(key) ? "table " + TableIds.text(Keys.table(key)) + ", " : "") + "row "
                + quoted(Keys.row(key));
    }

    private static String quoted(byte[] name) {
        ByteString shown = ByteString.copyFrom(name, 0, Math.min(name.length, LONGEST_BYTES));
        String text = shown.isValidUtf8() && shown.toStringUtf8().chars().noneMatch(Character::isISOControl)
                ? shown.toStringUtf8()
                : TextFormat.escapeBytes(shown);
        return "\"" + text + (name.length > LONGEST_BYTES ? "...\"" : "\"");
    }
}
