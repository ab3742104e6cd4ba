package io.lhstore.backup;

import com.google.protobuf.ByteString;
import io.lhstore.client.Key;
import io.lhstore.client.Store;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Notices;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.wire.Errand;
import io.lhstore.protocol.wire.KeyGap;
import io.lhstore.protocol.wire.Response;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Loads one file of a backup into the cluster. Values pass as they are stored, without being unpacked. */
final class PartLoader implements PartReader.Sink {
    /** A load closes its span of a bucket until it is written, so it is kept short. */
    private static final int PAGE_BYTES = 512 << 10;

    private static final int PAGE_KEYS = 4096;
    private static final int TRIGGERS_AT_ONCE = 500;

    private final Store store;
    private final Errand.Read read;
    private final Tally tally;
    private List<Response.Entry> page = new ArrayList<>();
    private final List<ByteString> notices = new ArrayList<>();
    private long pageBytes;

    PartLoader(Store store, Errand.Read read, Tally tally) {
        this.store = store;
        this.read = read;
        this.tally = tally;
    }

    void load(Archive archive) throws IOException {
        PartReader.read(archive, read, this);
        endPage();
    }

    @Override
    public void entry(Response.Entry entry) {
        if (isWanted(entry.getKey())) {
            page.add(entry);
            pageBytes += PartFile.bytesOf(entry);
            if (pageBytes >= PAGE_BYTES || page.size() == PAGE_KEYS) {
                endPage();
            }
        }
    }

    @Override
    public void notice(ByteString notice) {
        if (isWanted(notice) && read.getObserversList().contains(Notices.observer(notice))) {
            notices.add(notice);
            if (notices.size() == TRIGGERS_AT_ONCE) {
                endPage();
            }
        }
    }

    private boolean isWanted(ByteString key) {
        for (KeyGap range : read.getLoadList()) {
            if (new Range(range.getFirst(), range.getLast()).contains(Keys.position(key))) {
                return true;
            }
        }
        return false;
    }

    private void endPage() {
        store.admin().copying().load(page, read.getSince());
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
}
