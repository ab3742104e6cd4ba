package io.lhstore.core.control.retention;

import io.lhstore.core.settings.Setting;
import io.lhstore.core.settings.Settings;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.table.RecoveryPlans;
import io.lhstore.protocol.wire.Excusal;
import io.lhstore.protocol.wire.Placement;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Which buckets the {@link SafePoint} does not wait for, since no leader has spoken for them for long. */
public final class Excuses {
    private static final Logger LOG = LoggerFactory.getLogger(Excuses.class);

    /** Every change of the table lists them all. */
    private static final int MOST = 1024;

    private final Layout layout;
    private final Settings settings;
    private final BitSet heard = new BitSet();

    /** Those that held the round up when the window began. The others may have had nothing to say, or not have existed. */
    private BitSet awaited = new BitSet();

    private long windowBegan;
    private boolean hasJustExcused;
    private Excusal excusal;

    Excuses(Layout layout, Settings settings) {
        this.layout = layout;
        this.settings = settings;
        excusal = layout.excused().excusal();
    }

    public Excusal excusal() {
        return excusal;
    }

    IntStream buckets() {
        return excusal.getBucketsList().stream().mapToInt(Excusal.Bucket::getNumber);
    }

    void hear(int bucket) {
        heard.set(bucket);
    }

    /** Excuses those that hold the round up and have been silent for a whole window. Returns whether there were any. */
    boolean excuseSilent(int extent, IntFunction<@Nullable Placement> placements, BitSet clean, long safe, long now) {
        if (now - windowBegan < Math.max(settings.get(Setting.REPAIR_MILLIS), settings.get(Setting.DOWN_MILLIS))) {
            return false;
        }
        List<Excusal.Bucket> silent = new ArrayList<>();
        var unclean = new BitSet();
        for (int bucket = clean.nextClearBit(0); bucket < extent; bucket = clean.nextClearBit(bucket + 1)) {
            Placement placement = placements.apply(bucket);
            unclean.set(bucket, placement != null);
            if (placement != null && awaited.get(bucket) && !heard.get(bucket)) {
                silent.add(Excusal.Bucket.newBuilder()
                        .setNumber(bucket)
                        .setLevel(placement.getLevel())
                        .setSince(safe)
                        .build());
            }
        }
        awaited = unclean;
        heard.clear();
        windowBegan = now;
        if (silent.isEmpty() || excusal.getBucketsCount() + silent.size() > MOST) {
            return false;
        }
        LOG.info(
                "Clean-up goes on without the buckets {}",
                silent.stream().map(Excusal.Bucket::getNumber).toList());
        excusal = excusal.toBuilder()
                .setSince(excusal.getVersion() == 0 ? safe : excusal.getSince())
                .setVersion(layout.version() + 1)
                .addAllBuckets(silent)
                .build();
        hasJustExcused = true;
        return true;
    }

    /** Only as a round opens: reports within one must all have left out the same locks, or fewer. */
    void recallHeard() {
        if (RecoveryPlans.isRunning(layout.recovery())) {
            // A rebuilt bucket's old locks go by its excusal.
            return;
        }
        List<Excusal.Bucket> silent = excusal.getBucketsList().stream()
                .filter(bucket -> !heard.get(bucket.getNumber()))
                .toList();
        excusal = excusal.toBuilder().clearBuckets().addAllBuckets(silent).build();
    }

    /**
     * Call as a round opens, to which every bucket must answer. Those that were lost with the excused ones, but had answered
     * the last round, would otherwise take two more windows.
     */
    void awaitTheRest(long now) {
        if (hasJustExcused) {
            hasJustExcused = false;
            awaited.set(0, layout.buckets());
            heard.clear();
            windowBegan = now;
        }
    }

    /** A round that excused nobody has left no lock below the safe point. */
    void roundEnded() {
        if (excusal.getBucketsCount() == 0) {
            excusal = Excusal.getDefaultInstance();
        }
    }
}
