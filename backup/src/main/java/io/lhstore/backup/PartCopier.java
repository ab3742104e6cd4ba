package io.lhstore.backup;

import com.google.protobuf.ByteString;
import io.lhstore.client.Gap;
import io.lhstore.client.Gaps;
import io.lhstore.client.Key;
import io.lhstore.client.Observers;
import io.lhstore.client.Scan;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import io.lhstore.client.UnavailableException;
import io.lhstore.client.driver.Pager;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Notices;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.wire.Errand;
import io.lhstore.protocol.wire.KeyGap;
import io.lhstore.protocol.wire.Response;
import java.io.IOException;
import java.io.InputStream;
import java.security.DigestInputStream;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;

/** Copies one part from the cluster to a file, or back. Values pass as they are stored, without being unpacked. */
final class PartCopier {
    /** A load closes its span of a bucket until it is written, so it is kept short. */
    private static final int PAGE_BYTES = 512 << 10;

    private static final int PAGE_KEYS = 4096;
    private static final int TRIGGERS_AT_ONCE = 500;

    private final Store store;
    private final Archive archive;
    private final Tally tally;
    private final MessageDigest digest = Contents.newDigest();
    private List<Response.Entry> page = new ArrayList<>();
    private final List<ByteString> notices = new ArrayList<>();
    private long pageBytes;

    PartCopier(Store store, Archive archive, Tally tally) {
        this.store = store;
        this.archive = archive;
        this.tally = tally;
    }

    void save(Errand.Save save, boolean skipUnavailable) throws IOException {
        Gaps gaps = new Gaps();
        Scan scan = Scan.all().positions(save.getFirst(), save.getLast());
        Pager pages =
                store.admin().copying().pages(save.getTimestamp(), skipUnavailable ? scan.skipUnavailable(gaps) : scan);
        archive.write(save.getFile(), out -> {
            PartFile file = new PartFile(new DigestOutputStream(out, digest));
            for (List<Response.Entry> entries; (entries = pages.next()) != null; ) {
                long bytes = 0;
                for (Response.Entry entry : entries) {
                    file.write(entry);
                    bytes += bytesOf(entry);
                }
                tally.add(entries.size(), bytes);
            }
            boolean noticed = !save.getObserved() || saveNotices(save, file, skipUnavailable);
            List<KeyGap> leftOut = (noticed ? gaps.list() : List.of(new Gap(save.getFirst(), save.getLast(), null)))
                    .stream().map(Gap::encoded).toList();
            file.finish(leftOut);
            tally.update(state -> state.addAllGaps(leftOut));
        });
        tally.update(state -> state.setSha256(HexFormat.of().formatHex(digest.digest())));
    }

    /** Returns false if some were skipped, which makes the whole part a gap. */
    private boolean saveNotices(Errand.Save save, PartFile file, boolean skipUnavailable) throws IOException {
        try (Snapshot snapshot = store.snapshotAt(save.getTimestamp())) {
            Iterator<Observers.Notification> pending = store.observers()
                    .pending(snapshot, new Range(save.getFirst(), save.getLast()))
                    .iterator();
            while (pending.hasNext()) {
                Observers.Notification next = pending.next();
                file.writeNotice(Notices.notice(next.observer(), next.key().encoded()));
            }
            return true;
        } catch (UnavailableException e) {
            if (skipUnavailable) {
                return false;
            }
            throw e;
        }
    }

    void read(Errand.Read read) throws IOException {
        try (InputStream in = new DigestInputStream(archive.read(read.getFile()), digest)) {
            boolean onlyCheck = read.getLoadCount() == 0 && !read.getSha256().isEmpty();
            if (!onlyCheck) {
                PartFile.read(
                        read.getFile(),
                        in,
                        entry -> take(entry, read),
                        notice -> takeNotice(notice, read),
                        gap -> tally.update(state -> state.addGaps(gap)));
                endPage(read);
            }
            byte[] rest = new byte[PAGE_BYTES];
            for (int count; (count = in.read(rest)) >= 0; ) {
                tally.add(0, count);
            }
        }
        String sum = HexFormat.of().formatHex(digest.digest());
        if (!read.getSha256().isEmpty() && !sum.equalsIgnoreCase(read.getSha256())) {
            throw Contents.damaged(archive, read.getFile());
        }
        tally.update(state -> state.setSha256(sum));
    }

    private void take(Response.Entry entry, Errand.Read read) {
        if (read.getLoadCount() == 0 || isWanted(entry.getKey(), read)) {
            page.add(entry);
            pageBytes += bytesOf(entry);
            if (pageBytes >= PAGE_BYTES || page.size() == PAGE_KEYS) {
                endPage(read);
            }
        }
    }

    private void takeNotice(ByteString notice, Errand.Read read) {
        if (isWanted(notice, read) && read.getObserversList().contains(Notices.observer(notice))) {
            notices.add(notice);
            if (notices.size() == TRIGGERS_AT_ONCE) {
                endPage(read);
            }
        }
    }

    private static boolean isWanted(ByteString key, Errand.Read read) {
        for (KeyGap range : read.getLoadList()) {
            if (new Range(range.getFirst(), range.getLast()).contains(Keys.position(key))) {
                return true;
            }
        }
        return false;
    }

    private void endPage(Errand.Read read) {
        if (read.getLoadCount() > 0) {
            store.admin().copying().load(page, read.getSince());
        }
        if (!notices.isEmpty()) {
            store.transact(tx -> {
                notices.forEach(notice -> tx.trigger(Notices.observer(notice), Key.decode(Notices.subject(notice))));
                return null;
            });
            notices.clear();
        }
        tally.add(page.size(), pageBytes);
        page = new ArrayList<>();
        pageBytes = 0;
    }

    private static long bytesOf(Response.Entry entry) {
        return entry.getKey().size() + (long) entry.getValue().size();
    }
}
