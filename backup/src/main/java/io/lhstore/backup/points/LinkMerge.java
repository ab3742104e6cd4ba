package io.lhstore.backup.points;

import io.lhstore.backup.archive.Archive;
import io.lhstore.backup.format.Chain;
import io.lhstore.backup.format.Contents;
import io.lhstore.backup.format.PartFile;
import io.lhstore.protocol.wire.Errand;
import io.lhstore.protocol.wire.ErrandState;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Directs the writing of one link that stands for several. It reads only the archive, and removes nothing. */
public final class LinkMerge {
    /** Those who write the files. */
    public interface Writers {
        /** Gives the outcomes in the order of the errands. */
        List<ErrandState> run(String url, List<Supplier<Errand.Merge>> errands) throws IOException;
    }

    private LinkMerge() {}

    /** Takes the newest link first, and gives the catalog that has the new one. */
    public static Catalog run(
            PointArchive archive, List<Catalog.Link> links, int mostFiles, Writers writers, LongSupplier millis)
            throws IOException {
        Chain chain = archive.open(links);
        long id = ThreadLocalRandom.current().nextLong();
        archive.change(catalog -> catalog.begin(new Catalog.Draft(id, false)));
        try {
            Archive folder = archive.folder(id);
            folder.create();
            List<ErrandState> outcomes = writers.run(
                    folder.url(), errands(chain, id, MergePolicy.files(MergePolicy.bytes(links), mostFiles)));
            List<Contents.Part> parts = outcomes.stream()
                    .flatMap(outcome -> outcome.getWrittenList().stream())
                    .map(file -> new Contents.Part(file.getFile(), file.getSha256(), file.getKeys()))
                    .toList();
            Contents sealed = Contents.merged(chain, id, parts).seal(folder);
            Catalog.Link merged = new Catalog.Link(
                    id,
                    sealed.since(),
                    sealed.timestamp(),
                    sealed.millis(),
                    links.getFirst().level() + 1,
                    sealed.keys(),
                    outcomes.stream().mapToLong(ErrandState::getBytes).sum());
            // As a reader would, since a writer may have another folder at that path.
            archive.open(List.of(merged));
            return archive.change(catalog -> catalog.add(merged, millis.getAsLong()));
        } catch (IOException | RuntimeException e) {
            archive.change(catalog -> catalog.giveUp(id, millis.getAsLong()));
            throw e;
        }
    }

    /** One for each file of the largest link, so that its bytes are not read again for each new file. */
    private static List<Supplier<Errand.Merge>> errands(Chain chain, long id, int files) {
        List<Contents.Part> parts = chain.largest().contents().parts();
        int halvings = Integer.numberOfTrailingZeros(Integer.highestOneBit(Math.max(1, files / parts.size())));
        long since = chain.links().getLast().contents().since();
        return parts.stream()
                .<Supplier<Errand.Merge>>map(part -> () -> Errand.Merge.newBuilder()
                        .setLabel(PartFile.label(
                                chain.newest().cluster(),
                                id,
                                since,
                                chain.newest().timestamp(),
                                part.range()))
                        .setHalvings(halvings)
                        .setZstd(chain.newest().zstd())
                        .addAllLinks(chain.filesFor(part, List.of(part.range())))
                        .build())
                .toList();
    }
}
