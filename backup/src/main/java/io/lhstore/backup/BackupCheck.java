package io.lhstore.backup;

import io.lhstore.client.Gap;
import io.lhstore.client.Gaps;
import io.lhstore.protocol.wire.Errand;
import io.lhstore.protocol.wire.ErrandState;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Has a crew read a backup's files, and compares what they hold with what the manifest says. */
final class BackupCheck {
    private BackupCheck() {}

    static void run(Archive archive, Crew crew, Errand job, Tally tally) throws IOException {
        Contents contents = Contents.read(archive);
        run(contents, contents.parts(), crew, job, tally);
        contents.report(tally);
    }

    /** Before format 3 only the whole backup has a count of keys, so a check of some parts can't compare any. */
    static void run(Contents contents, List<Contents.Part> parts, Crew crew, Errand job, Tally tally)
            throws IOException {
        tally.update(state -> state.setTimestamp(contents.timestamp()).setChecking(true));
        List<Dispatcher.Part> errands = parts.stream()
                .map(part -> new Dispatcher.Part(
                        part.range().first(), () -> Errand.newBuilder().setRead(contents.reading(part))))
                .toList();
        List<Dispatcher.Result> results = new Dispatcher(crew, job, tally, errands).run(_ -> {});
        long keys = 0;
        Gaps gaps = new Gaps();
        for (int i = 0; i < parts.size(); i++) {
            Contents.Part part = parts.get(i);
            ErrandState found = results.get(i).state();
            if (part.keys() >= 0) {
                requireCount(part.file() + " has", found.getKeys(), part.keys());
            }
            keys += found.getKeys();
            found.getGapsList().forEach(gap -> gaps.add(Gap.decode(gap)));
        }
        if (parts.size() == contents.parts().size()) {
            requireCount("its files have", keys, contents.keys());
            if (!Set.copyOf(gaps.list())
                    .equals(contents.gaps().stream().map(Gap::decode).collect(Collectors.toSet()))) {
                throw new DamagedBackupException("its files and its manifest differ in what was left out");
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
