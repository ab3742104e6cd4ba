package io.lhstore.backup.pack;

import io.lhstore.backup.archive.Archive;

/**
 * How a pack divides its work. Tests make it tiny.
 *
 * @param leastFileBytes of what a merge writes, if there is that much
 * @param runsAtOnce in one merge. With more runs than that, all keys take another pass
 */
record Sizes(int blockBytes, int leastFileBytes, int mostFileBytes, int runsAtOnce) {
    static final Sizes USUAL = new Sizes(64 << 10, 4 << 20, 256 << 20, Archive.MOST_LINKS);
}
