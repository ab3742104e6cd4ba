package io.lhstore.backup.format;

import io.lhstore.backup.archive.Archive;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HexFormat;

/**
 * What an incremental backup says of the one that it follows.
 *
 * @param place a path from the later backup's place, so that a chain can be moved as a whole; or a URL, if it is in
 *     another bucket
 * @param backup its id, in hexadecimal
 * @param checksum see {@link Contents#checksum}
 */
public record Parent(String place, String backup, long timestamp, String checksum) {
    public static Parent of(Chain.Link parent, Archive child) throws IOException {
        Contents contents = parent.contents();
        return new Parent(
                place(child.url(), parent.url()),
                HexFormat.of().toHexDigits(contents.backup()),
                contents.timestamp(),
                contents.checksum());
    }

    /** Wherever it is now. */
    public boolean is(Contents contents) {
        return contents.checksum().equals(checksum)
                && contents.timestamp() == timestamp
                && HexFormat.of().toHexDigits(contents.backup()).equals(backup);
    }

    public String url(String childUrl) {
        return resolve(childUrl, place);
    }

    static String place(String childUrl, String parentUrl) {
        String relative = path(childUrl).relativize(path(parentUrl)).toString();
        return resolve(childUrl, relative).equals(parentUrl) ? relative : parentUrl;
    }

    static String resolve(String childUrl, String place) {
        return place.contains("://")
                ? place
                : childUrl.substring(0, pathAt(childUrl))
                        + path(childUrl).resolve(place).normalize().toString().replaceFirst("/$", "");
    }

    private static Path path(String url) {
        return Path.of("/", url.substring(pathAt(url)));
    }

    private static int pathAt(String url) {
        return (url + "/").indexOf('/', url.indexOf("://") + "://".length());
    }
}
