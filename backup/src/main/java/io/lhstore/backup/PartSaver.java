package io.lhstore.backup;

import com.google.protobuf.ByteString;
import io.lhstore.backup.archive.Archive;
import io.lhstore.backup.archive.Digests;
import io.lhstore.backup.format.Borrower;
import io.lhstore.backup.format.DamagedBackupException;
import io.lhstore.backup.format.PartFile;
import io.lhstore.backup.format.PartReader;
import io.lhstore.backup.format.Tally;
import io.lhstore.client.Gap;
import io.lhstore.client.Gaps;
import io.lhstore.client.Observers;
import io.lhstore.client.Scan;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import io.lhstore.client.Table;
import io.lhstore.client.UnavailableException;
import io.lhstore.client.admin.Copying;
import io.lhstore.client.driver.Pager;
import io.lhstore.client.engine.observe.Backlogs;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Notices;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.RecipeKeys;
import io.lhstore.protocol.wire.BucketBacklog;
import io.lhstore.protocol.wire.Errand;
import io.lhstore.protocol.wire.ErrandState;
import io.lhstore.protocol.wire.KeyGap;
import io.lhstore.protocol.wire.NoticeLoan;
import io.lhstore.protocol.wire.Response;
import java.io.IOException;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies one hash range, or its changes, to a file. Values pass as they are stored, without being unpacked. */
final class PartSaver {
    /** A page may have 9 MiB, and a node saves several parts at once. */
    private static final int PAGES_AHEAD = 1;

    private static final Logger LOG = LoggerFactory.getLogger(PartSaver.class);

    private final Store store;
    private final Archive archive;
    private final Errand.Save save;
    private final boolean skipUnavailable;
    private final Tally tally;
    /** The one whose notifications are being saved. They come bucket by bucket. */
    private @Nullable BucketBacklog bucket;

    private Borrower borrower = Borrower.none();
    private long notices;

    PartSaver(Store store, Archive archive, Errand errand, Tally tally) {
        this.store = store;
        this.archive = archive;
        this.save = errand.getSave();
        this.skipUnavailable = errand.getSkipUnavailable();
        this.tally = tally;
    }

    void save() throws IOException {
        for (String file : save.getEarlierList()) {
            if (serves(file)) {
                return;
            }
            tally.update(ErrandState.Builder::clear);
        }
        if (save.hasPrevious()) {
            findLenders();
        }
        write();
    }

    /** Without them the file has all its notifications itself, so the new point needs no file that can't be read. */
    private void findLenders() {
        try {
            borrower = Borrower.after(save.getPrevious(), save.getNoticesFrom(), archive, Archive::at, tally);
        } catch (IOException | IllegalArgumentException e) {
            LOG.warn("a restore point stores its pending notifications anew: {}", Errands.explain(e));
        }
    }

    /** A file with gaps serves only a backup that may have them. */
    private boolean serves(String file) throws IOException {
        try {
            PartReader.check(
                    archive,
                    Errand.Read.newBuilder()
                            .setFile(file)
                            .setLabel(save.getLabel())
                            .build(),
                    tally);
            return skipUnavailable || tally.state().getGapsCount() == 0;
        } catch (DamagedBackupException e) {
            return false;
        }
    }

    private void write() throws IOException {
        Gaps fresh = new Gaps();
        PartGaps gaps = new PartGaps(new Range(save.getFirst(), save.getLast()));
        Scan scan = Scan.all().allTables().positions(save.getFirst(), save.getLast());
        long since = save.getLabel().getSince();
        Copying copying = store.admin().copying();
        Pager pages = since != 0
                ? copying.changes(since, save.getTimestamp(), scan, false)
                : copying.pages(save.getTimestamp(), skipUnavailable ? scan.skipUnavailable(fresh) : scan);
        MessageDigest digest = Digests.of("SHA-256");
        // A director that wakes from a pause gives its order again, and the file of the first run may be listed by now.
        String name = save.hasLabel()
                ? PartFile.name(save.getLabel(), ThreadLocalRandom.current().nextInt())
                : save.getFile();
        archive.write(name, out -> {
            PartFile file = new PartFile(
                    new DigestOutputStream(out, digest), save.hasLabel() ? save.getLabel() : null, save.getZstd());
            for (List<Response.Entry> entries; (entries = pages.next(PAGES_AHEAD)) != null; ) {
                fresh.take().forEach(gaps::add);
                long bytes = 0;
                for (Response.Entry entry : entries) {
                    file.write(entry);
                    bytes += PartFile.bytesOf(entry);
                }
                tally.add(entries.size(), bytes);
            }
            boolean noticed = !save.getObserved() || saveNotices(file);
            List<KeyGap> leftOut = (noticed ? gaps.list() : List.of(new Gap(save.getFirst(), save.getLast(), null)))
                    .stream().map(Gap::encoded).toList();
            for (NoticeLoan loan : borrower.loans()) {
                file.writeLoan(loan);
            }
            file.finish(leftOut);
            tally.update(state -> state.addAllGaps(leftOut).setNotices(notices));
        });
        tally.update(state -> state.setFile(name).setSha256(HexFormat.of().formatHex(digest.digest())));
    }

    /** Returns false if some were skipped, which makes the whole part a gap. */
    private boolean saveNotices(PartFile file) throws IOException {
        try (Snapshot snapshot = store.snapshotAt(save.getTimestamp())) {
            Iterator<Observers.Notification> pending = store.admin()
                    .copying()
                    .pending(snapshot, new Range(save.getFirst(), save.getLast()))
                    .iterator();
            while (pending.hasNext()) {
                Observers.Notification next = pending.next();
                if (save.getBirthsCount() == 0 || !isForNamesake(next)) {
                    saveNotice(Notices.notice(next.observer(), next.key().encoded()), file);
                }
            }
            for (Errand.Save.Backfill backfill : save.getBackfillsList()) {
                saveOwed(backfill, file);
            }
            return true;
        } catch (UnavailableException e) {
            if (skipUnavailable) {
                return false;
            }
            throw e;
        }
    }

    private void saveNotice(ByteString notice, PartFile file) throws IOException {
        notices++;
        if (!borrower.borrow(notice)) {
            file.writeNotice(notice);
        }
    }

    /** A bucket that was silent when the observers were chosen may have had another of that name in the snapshot. */
    private boolean isForNamesake(Observers.Notification notification) {
        long position = Keys.position(notification.key().encoded());
        if (bucket == null || Long.compareUnsigned(position, bucket.getLastPosition()) > 0) {
            bucket = store.admin().copying().backlog(save.getTimestamp(), position);
        }
        return Backlogs.namesakes(bucket, save.getBirthsMap()).contains(notification.observer());
    }

    private void saveOwed(Errand.Save.Backfill backfill, PartFile file) throws IOException {
        Scan scan = new Table("", backfill.getTable())
                .scan()
                .positions(backfill.getFirst(), save.getLast())
                .rowPrefix(backfill.getRowPrefix().toByteArray())
                .columnPrefix(backfill.getColumnPrefix().toByteArray());
        Pager pages = store.admin().copying().changes(0, save.getTimestamp(), scan, true);
        for (List<Response.Entry> entries; (entries = pages.next(PAGES_AHEAD)) != null; ) {
            for (Response.Entry entry : entries) {
                if (entry.getCommit() < backfill.getWrittenBefore()
                        && (backfill.getWithRecipes()
                                || !RecipeKeys.isUnnamedBy(backfill.getRowPrefix(), entry.getKey()))) {
                    saveNotice(Notices.notice(backfill.getObserver(), entry.getKey()), file);
                }
            }
        }
    }
}
