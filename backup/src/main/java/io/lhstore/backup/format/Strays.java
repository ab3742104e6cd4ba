package io.lhstore.backup.format;

import io.lhstore.protocol.Range;
import io.lhstore.protocol.wire.Errand;
import io.lhstore.protocol.wire.KeyGap;
import java.util.ArrayList;
import java.util.List;

/**
 * Where a restore finds the notices that lie outside their file's range. Up to feature level 3, a bucket keeps what it
 * has spilled when it splits, so its file may have notices for any range that it once had.
 */
public final class Strays {
    private final Chain.Link link;
    private final List<Range> ranges;

    /** @param ranges all that the restore loads */
    public Strays(Chain.Link newest, List<Range> ranges) {
        link = newest;
        this.ranges = ranges;
    }

    /** The files that may have notices for the ranges, and have no keys for them. */
    public List<Contents.Part> otherFiles() {
        return link.contents().observers().isEmpty()
                ? List.of()
                : link.contents().parts().stream()
                        .filter(file -> ranges.stream().noneMatch(file.range()::overlaps))
                        .filter(file -> !within(onceHad(file.range())).isEmpty())
                        .toList();
    }

    /** The order to load from one of those. */
    public Errand.Read.Builder loading(Contents.Part file) {
        List<KeyGap> load = within(onceHad(file.range()));
        return Errand.Read.newBuilder()
                .addAllLoad(load)
                .addLinks(Errand.Read.Link.newBuilder()
                        .setUrl(link.url())
                        .addFiles(link.contents().reading(file).addAllLoad(load)));
    }

    /** Many parts may read one file. The one with the first position that is wanted of it takes its strays. */
    public void assign(Errand.Read.Builder loading, Range part) {
        for (Errand.Read.Builder file : loading.getLinksBuilder(0).getFilesBuilderList()) {
            Range own = PartFile.range(file.getFile());
            long first = ranges.stream()
                    .filter(own::overlaps)
                    .map(range -> own.contains(range.first()) ? range.first() : own.first())
                    .min(Long::compareUnsigned)
                    .orElseThrow();
            if (part.contains(first)) {
                file.addAllLoad(within(onceHad(own)));
            }
        }
    }

    private static Range onceHad(Range bucket) {
        return new Range(bucket.first(), bucket.first() | (Long.lowestOneBit(bucket.first()) - 1));
    }

    private List<KeyGap> within(Range outer) {
        List<KeyGap> found = new ArrayList<>();
        for (Range range : ranges) {
            if (range.overlaps(outer)) {
                found.add(KeyGap.newBuilder()
                        .setFirst(range.first())
                        .setLast(range.last())
                        .build());
            }
        }
        return found;
    }
}
