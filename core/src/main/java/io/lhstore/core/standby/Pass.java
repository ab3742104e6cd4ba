package io.lhstore.core.standby;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.table.StandbyPlans;
import io.lhstore.protocol.wire.CopyPage;
import io.lhstore.protocol.wire.CopyProgress;
import io.lhstore.protocol.wire.CopyProgress.Stage;
import org.jspecify.annotations.Nullable;

/** One stage of a bucket's progress, page by page. */
record Pass(CopyProgress at, Range range, long commit) {
    static Pass ofPromotion(CopyProgress at, Range range) {
        return new Pass(at, range, StandbyPlans.promotionAfter(at.getNext()));
    }

    /** Null if a split has left this bucket nothing to do in the stage. */
    @Nullable
    ByteString from() {
        ByteString first = Keys.startOf(range.first());
        ByteString from = Keys.ORDER.compare(at.getResume(), first) > 0 ? at.getResume() : first;
        return owns(from) ? from : null;
    }

    boolean owns(ByteString key) {
        return range.contains(Keys.position(key));
    }

    /** A page after which the stage goes on from that key, or else gives way to the following one. */
    CopyPage.Builder page(@Nullable ByteString resume, Stage following) {
        CopyProgress.Builder after = at.toBuilder().clearExpired();
        if (resume != null && !resume.isEmpty() && owns(resume)) {
            after.setResume(resume);
        } else {
            after.clearResume().setStage(following).setWhole(following == Stage.COPIED ? at.getNext() : at.getWhole());
        }
        return CopyPage.newBuilder().setProgress(after).setCommit(commit);
    }
}
