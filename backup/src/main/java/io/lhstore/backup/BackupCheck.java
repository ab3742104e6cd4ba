package io.lhstore.backup;

import io.lhstore.backup.format.Chain;
import io.lhstore.backup.format.Contents;
import io.lhstore.backup.format.DamagedBackupException;
import io.lhstore.backup.format.Tally;
import io.lhstore.client.Gap;
import io.lhstore.client.Gaps;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.wire.Errand;
import io.lhstore.protocol.wire.ErrandState;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Has a crew read the files of a chain of backups, and compares what they hold with what the manifests say. */
final class BackupCheck {
    private BackupCheck() {}

    static void run(Chain chain, Crew crew, Errand job, Tally tally) throws IOException {
        run(chain, List.of(Range.ALL), crew, job, tally);
        tally.update(state ->
                state.setLinks(chain.links().size()).addAllGaps(chain.newest().gaps()));
    }

    /** Reads the files that have keys for those ranges. */
    static void run(Chain chain, List<Range> ranges, Crew crew, Errand job, Tally tally) throws IOException {
        tally.update(state -> state.setTimestamp(chain.newest().timestamp()).setChecking(true));
        List<Dispatcher.Part> errands = new ArrayList<>();
        for (Chain.Link link : chain.links()) {
            // Only the notifications of a point that can be restored are sure to be kept.
            boolean withLenders = link.url().equals(chain.links().getFirst().url())
                    && chain.links().getLast().contents().since() == 0;
            for (Contents.Part part : link.contents().partsIn(ranges)) {
                errands.add(new Dispatcher.Part(
                        part.range().first(),
                        () -> Errand.newBuilder()
                                .setUrl(link.url())
                                .setRead(link.contents().reading(part).setWithLenders(withLenders))));
            }
        }
        Iterator<Dispatcher.Result> results =
                new Dispatcher(crew, job, tally, errands).run(_ -> {}).iterator();
        for (Chain.Link link : chain.links()) {
            compare(link, link.contents().partsIn(ranges), results);
        }
    }

    /** Before format 3 only the whole backup has a count of keys, so a check of some parts can't compare any. */
    private static void compare(Chain.Link link, List<Contents.Part> parts, Iterator<Dispatcher.Result> results) {
        Contents contents = link.contents();
        long keys = 0;
        Gaps gaps = new Gaps();
        for (Contents.Part part : parts) {
            ErrandState found = results.next().state();
            if (part.keys() >= 0) {
                requireCount(part.file() + " has", found.getKeys(), part.keys());
            }
            keys += found.getKeys();
            found.getGapsList().forEach(gap -> gaps.add(Gap.decode(gap)));
        }
        if (parts.size() == contents.parts().size()) {
            requireCount("the files of " + link.url() + " have", keys, contents.keys());
            if (!Set.copyOf(gaps.list())
                    .equals(contents.gaps().stream().map(Gap::decode).collect(Collectors.toSet()))) {
                throw new DamagedBackupException(
                        "the files of " + link.url() + " and its manifest differ in what was left out");
            }
        }
    }

    private static void requireCount(String holder, long found, long written) {
        if (found != written) {
            throw new DamagedBackupException(
                    "%s %,d keys, and the manifest says %,d".formatted(holder, found, written));
        }
    }
}
