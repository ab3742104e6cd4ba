package io.lhstore.backup;

import io.lhstore.backup.archive.Archive;
import io.lhstore.backup.format.Loans;
import io.lhstore.backup.format.PartFile;
import io.lhstore.backup.format.PartReader;
import io.lhstore.backup.format.Tally;
import io.lhstore.backup.points.PartMerger;
import io.lhstore.backup.points.Reading;
import io.lhstore.client.RefusedException;
import io.lhstore.client.SnapshotTooOldException;
import io.lhstore.client.Store;
import io.lhstore.protocol.wire.Errand;
import io.lhstore.protocol.wire.ErrandState;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.ExecutionException;

/** Does an errand of any kind in this process, to its end. */
final class Errands {
    private static final int LONGEST_TROUBLE = 1000;

    private Errands() {}

    static ErrandState run(Errand errand, Store store, Crew crew, Tally tally) throws IOException {
        Archive archive = Archive.at(errand.getUrl());
        switch (errand.getKindCase()) {
            case BACKUP -> new BackupJob(store, archive, crew, errand, tally).run();
            case RESTORE -> RestoreErrand.run(store, archive, crew, byTimestamp(errand, archive), tally);
            case CONTINUOUS -> ContinuousErrand.run(store, archive, errand, tally);
            case MERGE -> {
                use(errand.getMerge().getLinksList(), tally);
                PartMerger.run(archive, errand.getMerge(), Archive::at, tally);
            }
            case SAVE -> {
                requirePart(errand.getSave().getFile());
                errand.getSave().getEarlierList().forEach(Errands::requirePart);
                new PartSaver(store, archive, errand, tally).save();
            }
            case READ -> {
                Errand.Read read = errand.getRead();
                if (read.getLoadCount() == 0) {
                    requirePart(read.getFile());
                    if (read.getWithLenders()) {
                        Loans.check(archive, read, Archive::at, tally);
                    } else {
                        PartReader.check(archive, read, tally);
                    }
                } else {
                    use(read.getLinksList(), tally);
                    new PartLoader(store, read, tally).load();
                }
            }
            case KIND_NOT_SET -> throw new IllegalArgumentException("this node does not know that errand");
        }
        tally.update(state -> state.setDone(true));
        return tally.state();
    }

    /** Whether another try would end the same, unless the user mends something. */
    static boolean isRefusal(Throwable failure) {
        return failure instanceof NoSuchFileException
                || failure instanceof IllegalArgumentException
                || failure instanceof RefusedException
                || failure instanceof SnapshotTooOldException;
    }

    /** What another thread's work threw, for the caller to throw. */
    static IOException failureOf(ExecutionException failure) {
        return switch (failure.getCause()) {
            case IOException cause -> cause;
            case RuntimeException cause -> throw cause;
            case null, default -> throw new IllegalStateException(failure);
        };
    }

    static String explain(Throwable failure) {
        return failure instanceof FileSystemException || failure.getMessage() == null
                ? failure.toString()
                : failure.getMessage();
    }

    private static Errand byTimestamp(Errand restore, Archive archive) throws IOException {
        Errand.Builder exact = restore.toBuilder();
        long millis = restore.getRestore().getToMillis();
        if (millis != 0) {
            exact.getRestoreBuilder().setTo(Reading.timestampAt(archive, Instant.ofEpochMilli(millis)));
        }
        return exact.build();
    }

    private static void use(List<Errand.Read.Link> links, Tally tally) {
        links.forEach(link -> link.getFilesList().forEach(file -> requirePart(file.getFile())));
        links.forEach(link -> tally.use(link.getUrl()));
    }

    /** For the table, which every client can fetch: short, and without the keys that an error may quote. */
    static String explainToAll(Throwable failure) {
        String text = explain(failure);
        return text.substring(0, Math.min(text.length(), LONGEST_TROUBLE))
                .replaceAll("\\p{Cc}", "?")
                .replaceAll("\\b(row|column) \"(\\\\.|[^\"])*+\"?", "a $1");
    }

    private static void requirePart(String name) {
        if (!name.matches(PartFile.ANY_NAME)) {
            throw new IllegalArgumentException("'" + name + "' is not the name of a backup's part");
        }
    }
}
