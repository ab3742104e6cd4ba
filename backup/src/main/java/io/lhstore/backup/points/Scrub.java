package io.lhstore.backup.points;

import io.lhstore.backup.format.Contents;
import io.lhstore.backup.format.DamagedBackupException;
import io.lhstore.backup.format.PartReader;
import io.lhstore.backup.format.Tally;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.NullMarked;

/** Reads the files on which new points depend, since each point is otherwise added on trust. */
@NullMarked
public final class Scrub {
    /** It rests so many times as long as a pass took. */
    private static final int REST = 20;

    private static final long LONGEST_REST_NANOS = Duration.ofDays(7).toNanos();

    private final PointArchive archive;
    private final Runnable copyAnew;
    private long restsUntil = System.nanoTime();
    /** The link for which a new full copy has been called for. */
    private long givenUp;

    public Scrub(PointArchive archive, Runnable copyAnew) {
        this.archive = archive;
        this.copyAnew = copyAnew;
    }

    /** Throws for as long as the newest point needs a damaged file. */
    public void pass(Tally tally) throws IOException {
        long began = System.nanoTime();
        if (began - restsUntil < 0) {
            return;
        }
        for (Catalog.Link link : archive.read().trunk().reversed()) {
            try {
                read(link, tally);
            } catch (DamagedBackupException | NoSuchFileException e) {
                // Otherwise it has been merged, and perhaps erased.
                if (archive.read().trunk().contains(link)) {
                    if (givenUp != link.id()) {
                        copyAnew.run();
                        givenUp = link.id();
                    }
                    throw e;
                }
            }
        }
        restsUntil = System.nanoTime() + Math.min(LONGEST_REST_NANOS, REST * (System.nanoTime() - began));
    }

    /** In any order, so that passes which are cut short do not all miss the same files. */
    private void read(Catalog.Link link, Tally tally) throws IOException {
        Contents contents = archive.open(List.of(link)).newest();
        List<Contents.Part> parts = new ArrayList<>(contents.parts());
        Collections.shuffle(parts);
        for (Contents.Part part : parts) {
            PartReader.check(archive.folder(link.id()), contents.reading(part).build(), tally);
        }
    }
}
