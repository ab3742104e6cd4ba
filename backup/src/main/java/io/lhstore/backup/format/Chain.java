package io.lhstore.backup.format;

import io.lhstore.backup.archive.Archive;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.wire.Errand;
import io.lhstore.protocol.wire.KeyGap;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;

/**
 * A backup with all that it follows. A full backup is a chain of one link.
 *
 * @param links the newest first, and the full backup last
 */
public record Chain(List<Link> links) {
    public record Link(String url, Contents contents) {}

    /** Refuses a chain unless each link is the very backup that the next was made from. It reads no keys. */
    public static Chain read(Archive archive, Tally tally) throws IOException {
        tally.use(archive.url());
        Contents newest = Contents.read(archive);
        if (newest.isMerged()) {
            throw new IllegalArgumentException(archive + " is a piece of a continuous backup: name the place of that");
        }
        Link link = new Link(archive.url(), newest);
        List<Link> links = new ArrayList<>(List.of(link));
        for (Parent parent; (parent = link.contents.parent()) != null; links.add(link)) {
            if (links.size() == Archive.MOST_LINKS) {
                throw broken(link, "more than " + Archive.MOST_LINKS + " backups");
            }
            link = follow(link, parent, tally);
        }
        return new Chain(List.copyOf(links));
    }

    private static Link follow(Link child, Parent parent, Tally tally) throws IOException {
        String url = parent.url(child.url);
        Link link;
        try {
            Archive archive = Archive.at(url);
            tally.use(url);
            link = new Link(archive.url(), Contents.read(archive));
        } catch (NoSuchFileException e) {
            throw broken(child, url + ", which is missing");
        } catch (IllegalArgumentException e) {
            throw broken(child, url + ", but " + e.getMessage());
        }
        if (!parent.is(link.contents) || link.contents.cluster() != child.contents.cluster()) {
            throw broken(child, url + ", which holds another backup now");
        } else if (!link.contents.gaps().isEmpty()) {
            throw broken(child, url + ", which is partial");
        }
        return link;
    }

    private static IllegalArgumentException broken(Link child, String parent) {
        return new IllegalArgumentException("the chain of backups is broken: " + child.url + " follows " + parent);
    }

    public Contents newest() {
        return links.getFirst().contents;
    }

    /** What the backup lacks of those ranges. Unless that is allowed, it throws if there is any. */
    public List<KeyGap> gapsIn(List<Range> ranges, boolean allowed) {
        List<KeyGap> gaps = newest().gaps().stream()
                .filter(gap -> ranges.stream().anyMatch(new Range(gap.getFirst(), gap.getLast())::overlaps))
                .toList();
        if (!gaps.isEmpty() && !allowed) {
            throw new IllegalArgumentException("the backup is partial, and lacks some of the keys that are asked for:"
                    + " `restore --check` lists what it lacks, and --skip-unavailable takes the rest");
        }
        return gaps;
    }

    /** Throws unless that cluster's changes since the newest link would make this chain one link longer. */
    public void requireToFollow(long cluster, long generation) {
        Contents last = newest();
        String flaw = null;
        if (last.backup() == 0) {
            flaw = "has backup format " + last.format();
        } else if (last.cluster() != cluster) {
            flaw = "is a backup of another cluster";
        } else if (last.generation() != generation) {
            // A recovery takes writes back, and no record says which.
            flaw = "is from before a recovery of the cluster";
        } else if (!last.gaps().isEmpty()) {
            flaw = "is partial";
        } else if (links.size() == Archive.MOST_LINKS) {
            flaw = "ends a chain of " + Archive.MOST_LINKS + " backups";
        }
        if (flaw != null) {
            throw cannotFollow(flaw);
        }
    }

    public IllegalArgumentException cannotFollow(String flaw) {
        return new IllegalArgumentException(
                "no backup can follow " + links.getFirst().url + ", which " + flaw + ": take a full backup");
    }

    /**
     * A restore loads the range of each of this link's files by itself. A file of a link with fewer parts is then read
     * more than once, so it is the link with the most keys.
     */
    public Link largest() {
        return Collections.max(links, Comparator.comparingLong(link -> link.contents.keys()));
    }

    /** What that part has of those ranges. */
    public static List<Range> within(Contents.Part part, List<Range> ranges) {
        Range own = part.range();
        return ranges.stream()
                .filter(own::overlaps)
                .map(range -> new Range(
                        own.contains(range.first()) ? range.first() : own.first(),
                        own.contains(range.last()) ? range.last() : own.last()))
                .toList();
    }

    /** The files of each link that have keys for those ranges, which lie within that part of the {@link #largest}. */
    public List<Errand.Read.Link> filesFor(Contents.Part part, List<Range> ranges) {
        Link largest = largest();
        return files(link -> link.url.equals(largest.url) ? List.of(part) : link.contents.partsIn(ranges));
    }

    /** The same for any ranges. */
    public List<Errand.Read.Link> filesFor(List<Range> ranges) {
        return files(link -> link.contents.partsIn(ranges));
    }

    private List<Errand.Read.Link> files(Function<Link, List<Contents.Part>> wanted) {
        return links.stream()
                .map(link -> Errand.Read.Link.newBuilder()
                        .setUrl(link.url)
                        .addAllFiles(wanted.apply(link).stream()
                                .map(file -> link.contents.reading(file).build())
                                .toList())
                        .build())
                .toList();
    }
}
