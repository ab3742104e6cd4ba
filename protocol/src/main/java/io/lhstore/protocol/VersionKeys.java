package io.lhstore.protocol;

import com.google.protobuf.ByteString;
import java.util.stream.IntStream;
import org.jspecify.annotations.NullMarked;

/** The names of a key's versions: each is the <i>head</i>, whose column ends in {@code @}, and a number. */
@NullMarked
public final class VersionKeys {
    public static final int DIGITS = 12;

    private static final ByteString ZERO = ByteString.copyFromUtf8("0".repeat(DIGITS));

    private VersionKeys() {}

    /** Takes any valid key, and goes by its name alone. For most it looks at one byte. */
    public static boolean isVersion(ByteString key) {
        int numberAt = key.size() - DIGITS;
        return numberAt > 0
                && key.byteAt(numberAt - 1) == '@'
                && Keys.column(key).length > DIGITS
                && IntStream.range(numberAt, key.size()).allMatch(at -> key.byteAt(at) >= '0' && key.byteAt(at) <= '9');
    }

    public static ByteString headOf(ByteString version) {
        return version.substring(0, version.size() - DIGITS);
    }

    /** Number 0 never exists. Only a deletion of all versions deletes it, and so leaves a trace that no user's column does. */
    public static ByteString deletionMark(ByteString head) {
        return head.concat(ZERO);
    }
}
