package io.lhstore.core.standby;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.RowChange.Version;
import io.lhstore.core.io.Rows;
import io.lhstore.protocol.KeyKind;
import io.lhstore.protocol.table.StandbyPlans;
import io.lhstore.protocol.wire.CopyPage;
import io.lhstore.protocol.wire.CopyProgress.Stage;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Reads one page of a promotion from a bucket's own rows, on a worker. Each key is to be left as of the snapshot that is
 * kept. One that has a version with the promotion's commit is done, so keys may come in any order, and again.
 */
final class PromotionPage {
    /** Calls for other keys of the bucket wait meanwhile. */
    private static final int KEYS = 1000;

    private final Rows rows;
    private final Pass pass;
    private final long kept;
    private final int bytes;
    private final Set<ByteString> seen = new HashSet<>();
    private final CopyPage.Builder page;
    private long size;

    PromotionPage(Rows rows, Pass pass, int bytes) {
        this.rows = rows;
        this.pass = pass;
        this.bytes = bytes;
        kept = pass.at().getKept();
        page = CopyPage.newBuilder().setProgress(pass.at()).setCommit(pass.commit());
    }

    CopyPage build() {
        return page.build();
    }

    /** The next keys of the stage. Other pages change nothing of that. */
    Rows.Page findNext() {
        ByteString from = pass.from();
        return from == null
                ? new Rows.Page(List.of(), null)
                : find(from, ByteString.EMPTY, pass.at().getStage() == Stage.NOTIFYING);
    }

    /** The page that takes the stage on, by as many of those as it has room for. */
    CopyPage advance(Rows.Page found) {
        Stage following = pass.at().getStage() == Stage.NOTIFYING ? Stage.SETTLED : Stage.NOTIFYING;
        return page.setProgress(pass.page(addAll(found), following).getProgress())
                .build();
    }

    /** Adds one key or, with a prefix, all from there on that have it. Returns the first for which it had no room. */
    @Nullable
    ByteString add(ByteString key, ByteString prefix) {
        if (size > bytes) {
            return key;
        } else if (!prefix.isEmpty()) {
            return addAll(find(key, prefix, false));
        } else if (!seen.add(key)) {
            return null;
        }
        long newest = commitBefore(key, pass.commit() + 1);
        boolean isNotice = KeyKind.of(key) == KeyKind.NOTICE;
        if (newest != pass.commit()
                && (isNotice ? commitBefore(key, kept) == StandbyPlans.commitOf(kept) : newest >= kept)) {
            CopyPage.Write.Builder write = page.addWritesBuilder().setKey(key);
            Optional.ofNullable(rows.read(key, kept)).map(Version::value).ifPresent(write::setValue);
            size += 2L * key.size() + write.getValue().size();
            if (isNotice) {
                page.addNotices(key);
            }
        }
        return null;
    }

    private Rows.Page find(ByteString from, ByteString prefix, boolean ofNotices) {
        return rows.changes(new Rows.Query(
                ofNotices ? StandbyPlans.commitOf(kept) : kept,
                0,
                ofNotices ? kept : pass.commit(),
                from,
                prefix,
                pass.range().last(),
                KEYS,
                bytes,
                true,
                key -> ofNotices
                        ? KeyKind.of(key) == KeyKind.NOTICE
                        : !KeyKind.of(key).isInternal()));
    }

    private @Nullable ByteString addAll(Rows.Page found) {
        for (Version version : found.versions()) {
            if (add(version.key(), ByteString.EMPTY) != null) {
                return version.key();
            }
        }
        return found.resume();
    }

    private long commitBefore(ByteString key, long timestamp) {
        Version version = rows.read(key, timestamp);
        return version == null ? 0 : version.commit();
    }
}
