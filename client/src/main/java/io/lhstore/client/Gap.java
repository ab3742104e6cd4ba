package io.lhstore.client;

import io.lhstore.protocol.wire.KeyGap;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** What a scan or a backup left out: one key, or else all rows from one position to another, inclusive and unsigned. */
public record Gap(long first, long last, @Nullable Key key) {
    /** For tools that speak the wire protocol. */
    public static Gap decode(KeyGap gap) {
        return new Gap(gap.getFirst(), gap.getLast(), gap.getKey().isEmpty() ? null : Key.decode(gap.getKey()));
    }

    /** For tools that speak the wire protocol. */
    public KeyGap encoded() {
        KeyGap.Builder gap = KeyGap.newBuilder().setFirst(first).setLast(last);
        return (key == null ? gap : gap.setKey(key.encoded())).build();
    }

    @Override
    public String toString() {
        return key != null
                ? "the key " + key + ", which has an undecided lock or no sound copy, or is in doubt"
                : String.format(
                        Locale.ROOT,
                        "the hash range %016x-%016x (%.3g%% of the rows)",
                        first,
                        last,
                        100 * Math.scalb(((last - first) >>> 1) + 0.5, -63));
    }
}
