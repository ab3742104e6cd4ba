package io.lhstore.backup.points;

import io.lhstore.backup.archive.Archive;
import io.lhstore.backup.archive.Digests;
import io.lhstore.backup.format.MergedLinks;
import io.lhstore.backup.format.PartFile;
import io.lhstore.backup.format.Tally;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.wire.Errand;
import io.lhstore.protocol.wire.ErrandState;
import io.lhstore.protocol.wire.PartLabel;
import io.lhstore.protocol.wire.Response;
import java.io.IOException;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Writes one hash range of a merged link, in one pass over the links that it stands for. */
public final class PartMerger {
    private static final int MOST_HALVINGS = 24;

    private final Archive folder;
    private final PartLabel whole;
    private final boolean zstd;
    private final MergedLinks entries;
    private final Tally tally;
    private Response.@Nullable Entry next;
    private long keys;

    private PartMerger(Archive folder, Errand.Merge merge, MergedLinks entries, Tally tally) {
        this.folder = folder;
        whole = merge.getLabel();
        zstd = merge.getZstd();
        this.entries = entries;
        this.tally = tally;
    }

    public static void run(Archive folder, Errand.Merge merge, Function<String, Archive> places, Tally tally)
            throws IOException {
        PartLabel whole = merge.getLabel();
        int halvings = Math.clamp(merge.getHalvings(), 0, MOST_HALVINGS);
        long span = (whole.getLast() - whole.getFirst()) >>> halvings;
        try (MergedLinks entries = new MergedLinks(merge.getLinksList(), places, tally, null)) {
            PartMerger merger = new PartMerger(folder, merge, entries, tally);
            merger.advance();
            for (int piece = 0; piece < 1 << halvings; piece++) {
                long first = whole.getFirst() + piece * (span + 1);
                merger.write(new Range(first, first + span));
            }
        }
    }

    private void write(Range range) throws IOException {
        PartLabel label =
                whole.toBuilder().setFirst(range.first()).setLast(range.last()).build();
        String name = PartFile.name(label, ThreadLocalRandom.current().nextInt());
        MessageDigest digest = Digests.of("SHA-256");
        keys = 0;
        folder.write(name, out -> {
            PartFile file = new PartFile(new DigestOutputStream(out, digest), label, zstd);
            for (Response.Entry entry;
                    (entry = next) != null && range.contains(Keys.position(entry.getKey()));
                    advance()) {
                file.write(entry);
                keys++;
                tally.add(1, PartFile.bytesOf(entry));
            }
            file.finish(List.of());
        });
        tally.update(state -> state.addWritten(ErrandState.Written.newBuilder()
                .setFile(name)
                .setSha256(HexFormat.of().formatHex(digest.digest()))
                .setKeys(keys)));
    }

    /** A deletion must go on hiding the key of an earlier link, unless there is none. */
    private void advance() throws IOException {
        do {
            next = whole.getSince() == 0 ? entries.next() : entries.nextChange();
        } while (next != null && Long.compareUnsigned(Keys.position(next.getKey()), whole.getFirst()) < 0);
    }
}
