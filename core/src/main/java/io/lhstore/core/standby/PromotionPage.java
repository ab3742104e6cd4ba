package io.lhstore.core.standby;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.HoleException;
import io.lhstore.core.io.LostSpans;
import io.lhstore.core.io.RowChange.Version;
import io.lhstore.core.io.Rows;
import io.lhstore.core.io.Span;
import io.lhstore.protocol.KeyKind;
import io.lhstore.protocol.Notices;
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
 * kept. One that has a version with the promotion's commit is done, so keys may come in any order, and again. Where that
 * snapshot is lost, a hole hides the later versions too, until the key is written.
 */
final class PromotionPage {
    /** Calls for other keys of the bucket wait meanwhile. */
    private static final int KEYS = 1000;

    private final Rows rows;
    private final Pass pass;
    private final LostSpans lost;
    private final long kept;
    private final int bytes;
    private final Set<ByteString> seen = new HashSet<>();
    private final CopyPage.Builder page;
    private long size;

    PromotionPage(Rows rows, Pass pass, LostSpans lost, int bytes) {
        this.lost = lost;
        this.rows = rows;
        this.pass = pass;
        this.bytes = bytes;
        kept = pass.at().getKept();
        page = CopyPage.newBuilder().setProgress(pass.at()).setCommit(pass.commit());
    }

    CopyPage build() {
        page.getProgressBuilder().setOwed(Math.max(0, pass.at().getOwed() - size));
        return page.build();
    }

    /** The next keys of the stage, and the lost ones that come before those. */
    record Found(Rows.Page keys, List<CopyPage.Lost> lost) {}

    /** Other pages change nothing of that. */
    Found findNext() {
        ByteString from = pass.from();
        Rows.Page keys = from == null
                ? new Rows.Page(List.of(), null)
                : find(from, ByteString.EMPTY, pass.at().getStage() == Stage.NOTIFYING);
        return new Found(keys, page.getLostList());
    }

    /** The page that takes the stage on, by as many of those as it has room for. */
    CopyPage advance(Found found) {
        Stage following = pass.at().getStage() == Stage.NOTIFYING ? Stage.SETTLED : Stage.NOTIFYING;
        page.addAllLost(found.lost)
                .setProgress(pass.page(addAll(found.keys), following).getProgress());
        return build();
    }

    /** Adds one key or, with a prefix, all from there on that have it. Returns the first for which it had no room. */
    @Nullable
    ByteString add(ByteString key, ByteString prefix) {
        if (size > bytes) {
            return key;
        } else if (!prefix.isEmpty()) {
            return addAll(find(key, prefix, false));
        } else if (seen.add(key)) {
            try {
                settle(key);
            } catch (HoleException hole) {
                hide(lost.metBy(hole).within(Span.of(key)));
            }
        }
        return null;
    }

    private void hide(Span span) {
        page.addLostBuilder().setFrom(span.from()).setTo(span.to());
    }

    private void settle(ByteString key) {
        switch (KeyKind.of(key)) {
            case NOTICE -> notifyIfPending(key);
            case REMINDER -> {
                ByteString notice = Notices.unshelved(key);
                if (seen.add(notice)) {
                    notifyIfPending(notice);
                }
                if (isLive(key, pass.commit() + 1)) {
                    write(key, null);
                }
            }
            default -> {
                long newest = commitBefore(key, pass.commit() + 1);
                if (newest != pass.commit() && newest >= kept) {
                    Version old = rows.read(key, kept);
                    write(key, old == null ? null : old.value());
                }
            }
        }
    }

    private void notifyIfPending(ByteString notice) {
        if (!hasCommit(notice, pass.commit())
                && (isLive(Notices.reminder(notice), kept) || hasCommit(notice, StandbyPlans.commitOf(kept)))) {
            write(notice, null);
            page.addNotices(notice);
        }
    }

    private void write(ByteString key, @Nullable ByteString value) {
        CopyPage.Write.Builder write = page.addWritesBuilder().setKey(key);
        Optional.ofNullable(value).ifPresent(write::setValue);
        size += TakeBack.bytes(key.size(), write.getValue().size());
    }

    private boolean hasCommit(ByteString notice, long commit) {
        return unlessLost(notice, commit + 1)
                .filter(version -> version.commit() == commit)
                .isPresent();
    }

    private boolean isLive(ByteString reminder, long before) {
        return unlessLost(reminder, before).map(Version::value).isPresent();
    }

    /** A reminder counts though an older hole covers its notice. */
    private Optional<Version> unlessLost(ByteString key, long before) {
        try {
            return Optional.ofNullable(rows.read(key, before));
        } catch (HoleException hole) {
            var _ = lost.metBy(hole);
            return Optional.empty();
        }
    }

    private Rows.Page find(ByteString from, ByteString prefix, boolean ofNotices) {
        long noted = StandbyPlans.commitOf(kept);
        long reminded = pass.at().hasReminding() ? pass.at().getReminding().getSince() : noted;
        Rows.Query query = new Rows.Query(
                ofNotices ? Math.min(noted, reminded) : kept,
                0,
                pass.commit(),
                from,
                prefix,
                pass.range().last(),
                KEYS,
                bytes,
                true,
                key -> ofNotices
                        ? KeyKind.of(key) == KeyKind.NOTICE || KeyKind.of(key) == KeyKind.REMINDER
                        : !KeyKind.of(key).isInternal());
        return ofNotices
                ? lost.readAround(query, rows.holes(), rows::changes, _ -> {})
                : lost.readAround(query, rows::changes, this::hide);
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
