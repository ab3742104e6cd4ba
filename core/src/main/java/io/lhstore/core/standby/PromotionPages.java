package io.lhstore.core.standby;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.RowChange.Version;
import io.lhstore.core.io.Rows;
import io.lhstore.protocol.KeyKind;
import io.lhstore.protocol.table.StandbyPlans;
import io.lhstore.protocol.wire.CopyPage;
import io.lhstore.protocol.wire.CopyProgress.Stage;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** Reads one page of a promotion from a bucket's own rows, on a worker. The bucket is to be left as of {@code kept}. */
record PromotionPages(Pass pass, long kept, int bytes) {
    private static final int KEYS = 10_000;

    CopyPage.Builder read(Rows rows) {
        return pass.at().getStage() == Stage.TAKING_BACK ? takeBack(rows) : notices(rows);
    }

    private CopyPage.Builder takeBack(Rows rows) {
        Rows.Page later =
                written(rows, kept, pass.commit(), key -> !KeyKind.of(key).isInternal());
        List<CopyPage.Write> writes = new ArrayList<>();
        ByteString resume = later.resume();
        long size = 0;
        for (Version version : later.versions()) {
            if (size > bytes) {
                resume = version.key();
                break;
            }
            CopyPage.Write.Builder write = CopyPage.Write.newBuilder().setKey(version.key());
            Optional.ofNullable(rows.read(version.key(), kept))
                    .map(Version::value)
                    .ifPresent(write::setValue);
            writes.add(write.build());
            size += writes.getLast().getSerializedSize();
        }
        return pass.page(resume, Stage.NOTIFYING).addAllWrites(writes);
    }

    private CopyPage.Builder notices(Rows rows) {
        Rows.Page noted = written(rows, StandbyPlans.commitOf(kept), kept, key -> KeyKind.of(key) == KeyKind.NOTICE);
        return pass.page(noted.resume(), Stage.SETTLED)
                .addAllNotices(noted.versions().stream().map(Version::key).toList());
    }

    private Rows.Page written(Rows rows, long since, long before, Predicate<ByteString> wanted) {
        ByteString from = pass.from();
        return from == null
                ? new Rows.Page(List.of(), null)
                : rows.changes(new Rows.Query(
                        since, 0, before, from, ByteString.EMPTY, pass.range().last(), KEYS, bytes, true, wanted));
    }
}
