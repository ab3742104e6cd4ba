package io.lhstore.backup;

import com.google.protobuf.ByteString;
import io.lhstore.backup.archive.Archive;
import io.lhstore.backup.format.DamagedBackupException;
import io.lhstore.backup.format.MergedLinks;
import io.lhstore.backup.format.PartFile;
import io.lhstore.backup.format.Tally;
import io.lhstore.client.Key;
import io.lhstore.client.Observers;
import io.lhstore.client.RefusedException;
import io.lhstore.client.Store;
import io.lhstore.client.driver.Driver;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Notices;
import io.lhstore.protocol.Parked;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.RangeSet;
import io.lhstore.protocol.wire.Errand;
import io.lhstore.protocol.wire.JobOrder;
import io.lhstore.protocol.wire.Response;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/** Loads one part of a chain of backups into closed buckets. Values pass as they are stored, without being unpacked. */
final class PartLoader {
    private static final int PAGE_BYTES = 512 << 10;
    private static final int PAGE_KEYS = 4096;

    /** So that the file is read while a page is replicated. */
    private static final int PAGES_UNDER_WAY = 2;

    private record Sent(CompletableFuture<List<Response.Entry>> leftOut, int keys, long bytes) {}

    private final Store store;
    private final long round;
    private final Errand.Read read;
    private final Tally tally;
    private final RangeSet wanted = new RangeSet();
    private final Queue<Sent> sent = new ArrayDeque<>();
    private List<Response.Entry> page = new ArrayList<>();

    /** Notices for buckets that serve, which were stored in one that is lost. */
    private final List<ByteString> orphans = new ArrayList<>();

    private long orphanBytes;
    private int pageKeys;
    private long pageBytes;

    PartLoader(Store store, Errand.Read read, Tally tally) {
        this.store = store;
        this.read = read;
        this.tally = tally;
        round = read.getRound();
        read.getLoadList().forEach(range -> wanted.add(new Range(range.getFirst(), range.getLast())));
    }

    void load() throws IOException {
        try (MergedLinks entries = new MergedLinks(read.getLinksList(), Archive::at, tally, this::notice)) {
            for (Response.Entry entry; (entry = entries.next()) != null; ) {
                if (isWanted(entry.getKey())) {
                    pageKeys++;
                    add(entry);
                }
            }
            endPage(0);
            notifyOrphans();
        } catch (DamagedBackupException | RefusedException e) {
            // The file has changed since it was checked, so the backup must be checked again.
            store.admin()
                    .restores()
                    .order(JobOrder.newBuilder().setRound(round).setStartOver(String.valueOf(e.getMessage())));
            throw e;
        }
    }

    /** The file's {@code load} is empty unless this part takes its {@link io.lhstore.backup.format.Strays}. */
    private void notice(Errand.Read file, ByteString notice) {
        Range own = PartFile.range(file.getFile());
        long position = Keys.position(notice);
        if (own.contains(position) ? isWanted(notice) : loads(file, position)) {
            add(Response.Entry.newBuilder().setKey(notice).build());
        } else if (!own.contains(position) && loads(file, own.first())) {
            orphans.add(notice);
            orphanBytes += notice.size();
            if (orphanBytes >= PAGE_BYTES || orphans.size() == PAGE_KEYS) {
                notifyOrphans();
            }
        }
    }

    private static boolean loads(Errand.Read file, long position) {
        return file.getLoadList().stream()
                .anyMatch(range -> new Range(range.getFirst(), range.getLast()).contains(position));
    }

    private void notifyOrphans() {
        if (orphans.isEmpty()) {
            return;
        }
        List<String> defined = store.observers().definitions().stream()
                .map(Observers.Definition::name)
                .toList();
        store.transact(tx -> {
            orphans.stream()
                    .map(notice ->
                            defined.contains(Parked.nameFor(Notices.observer(notice))) ? Parked.notice(notice) : notice)
                    .filter(notice -> defined.contains(Notices.observer(notice)))
                    .forEach(notice -> tx.trigger(Notices.observer(notice), Key.decode(Notices.subject(notice))));
            return null;
        });
        orphans.clear();
        orphanBytes = 0;
    }

    private boolean isWanted(ByteString key) {
        long position = Keys.position(key);
        return wanted.covers(new Range(position, position));
    }

    private void add(Response.Entry entry) {
        page.add(entry);
        pageBytes += PartFile.bytesOf(entry);
        if (pageBytes >= PAGE_BYTES || page.size() == PAGE_KEYS) {
            endPage(PAGES_UNDER_WAY - 1);
        }
    }

    private void endPage(int leftUnderWay) {
        // Notices come at the end of each file, in no order, and one may be both in a bucket's memory and in its
        // ledger.
        List<Response.Entry> entries = pageKeys == page.size()
                ? page
                : page.stream()
                        .distinct()
                        .sorted(Comparator.comparing(Response.Entry::getKey, Keys.ORDER))
                        .toList();
        sent.add(new Sent(store.admin().copying().load(entries, round), pageKeys, pageBytes));
        page = new ArrayList<>();
        pageKeys = 0;
        pageBytes = 0;
        while (sent.size() > leftUnderWay) {
            Sent oldest = sent.remove();
            List<Response.Entry> leftOut = Driver.join(oldest.leftOut);
            // A notice has no value, and was not counted as a key.
            long keysLeftOut = leftOut.stream()
                    .filter(entry -> !entry.getValue().isEmpty())
                    .count();
            tally.add(
                    oldest.keys - keysLeftOut,
                    oldest.bytes - leftOut.stream().mapToLong(PartFile::bytesOf).sum());
        }
    }
}
