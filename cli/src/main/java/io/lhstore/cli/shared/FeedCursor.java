package io.lhstore.cli.shared;

import io.lhstore.client.Cursor;
import io.lhstore.client.Scan;
import io.lhstore.client.feed.Feed;
import java.util.HexFormat;
import org.jspecify.annotations.NullMarked;

/** The cursor that a feed's reader prints. It ends with the reader's prefixes, if any, so that `feed ack` knows them. */
@NullMarked
public final class FeedCursor {
    private static final HexFormat HEX = HexFormat.of();

    private FeedCursor() {}

    public static String text(Cursor cursor, Scan scan) {
        String prefixes = "/" + HEX.formatHex(scan.filter().getRowPrefix().toByteArray()) + "/"
                + HEX.formatHex(scan.filter().getColumnPrefix().toByteArray());
        return cursor + (prefixes.equals("//") ? "" : prefixes);
    }

    /** Without its prefixes. Programs refuse those, since they would acknowledge more than was read. */
    public static Cursor parse(String text) {
        return Cursor.parse(text.replaceFirst("(/([0-9a-f]{2})*+){2}$", ""));
    }

    public static void acknowledge(Feed feed, String text) {
        Cursor cursor = parse(text);
        String[] parts = (text + "//").split("/", -1);
        feed.rowPrefix(HEX.parseHex(parts[1]))
                .columnPrefix(HEX.parseHex(parts[2]))
                .acknowledge(cursor);
    }
}
