package io.lhstore.backup.points;

import java.time.Duration;
import java.util.HexFormat;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * An empty file by which a reader keeps its point, and the links that the catalog had at that version. It has no time in
 * it, since the reader's clock may be wrong: a reader keeps writing new ones, and the director removes the old.
 */
record Mark(long point, long version) {
    static final Duration LASTS = Duration.ofMinutes(30);

    private static final Pattern NAME =
            Pattern.compile("reading\\.(\\p{XDigit}{16})\\.(\\p{XDigit}{16})\\.\\p{XDigit}{16}.*");

    static Optional<Mark> of(String file) {
        return Optional.of(NAME.matcher(file))
                .filter(Matcher::matches)
                .map(name -> new Mark(
                        HexFormat.fromHexDigitsToLong(name.group(1)), HexFormat.fromHexDigitsToLong(name.group(2))));
    }

    String newName() {
        return "reading.%016x.%016x.%016x"
                .formatted(point, version, ThreadLocalRandom.current().nextLong());
    }
}
