package io.lhstore.core.standby;

import io.lhstore.core.bucket.Bucket;
import io.lhstore.core.bucket.BucketCommand;
import io.lhstore.protocol.table.Doubts;
import io.lhstore.protocol.table.FeatureLevel;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.table.StandbyPlans;
import io.lhstore.protocol.wire.Doubt;
import io.lhstore.protocol.wire.DoubtState;
import java.util.List;

/**
 * For a bucket that can't be as of the snapshot which a promotion has kept. Nothing says which of its keys differ, absent ones
 * included, so it refuses them all. What can still be read is then exactly that snapshot.
 */
public final class StaleKeys {
    private StaleKeys() {}

    /** To be logged with the step from which on it would serve them. */
    public static List<BucketCommand> refusal(Bucket bucket, Layout table) {
        Doubt.Builder doubt = Doubt.newBuilder()
                .setId(table.version())
                .setCause(Doubt.Cause.STALE)
                .addRanges(Doubts.over(bucket.range()))
                .setUntil(StandbyPlans.endOf(
                        bucket.availability().step().getCopy().getNext()))
                .setOrigin(
                        "a recovery has left it with another snapshot than the one that the standby's promotion kept");
        return table.featureLevel() < FeatureLevel.DOUBTS
                ? List.of()
                : List.of(new BucketCommand.Doubts(
                        DoubtState.newBuilder().addDoubts(doubt).build()));
    }
}
