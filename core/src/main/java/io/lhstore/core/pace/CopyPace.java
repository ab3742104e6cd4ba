package io.lhstore.core.pace;

import io.lhstore.core.settings.Setting;
import io.lhstore.core.settings.Settings;
import io.lhstore.protocol.Plants;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.wire.Impairment;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.Placement;
import java.util.function.LongSupplier;

/** One loop's part in its process's {@link CopyRegulator}. */
public final class CopyPace {
    private static final long STEADY_BYTES_PER_SECOND = 64 << 20;

    private final LongSupplier clock;
    private final CopyRegulator.Tally tally = new CopyRegulator.Tally();
    private CopyRegulator regulator = new CopyRegulator();
    private long bytesPerSecond = CopyRegulator.UNLIMITED;

    public CopyPace(LongSupplier clock) {
        this.clock = clock;
    }

    /** For copying that nothing regulates, and for estimates of how long a copy may take. */
    public static long steadyBytesPerSecond(Settings settings) {
        return Math.min(STEADY_BYTES_PER_SECOND, settings.get(Setting.SNAPSHOT_BYTES_PER_SECOND));
    }

    /** Whether a copy to that node does more than move a group which has all its replicas, on nodes that are sound and stay. */
    public static boolean isRepair(Layout layout, int group, int receiver) {
        Placement placement = layout.placement(group);
        return placement == null
                || placement.getReplicasCount() < layout.replicaCount()
                || placement.getReplicasList().contains(receiver)
                || placement.getReplicasList().stream()
                        .map(layout::member)
                        .anyMatch(holder -> holder == null || !isSoundAndStays(holder));
    }

    /** Writes leave a full, stuck or very slow replica behind, though its node is up. */
    private static boolean isSoundAndStays(Member holder) {
        return holder.getState() == Member.State.UP
                && !holder.getLost()
                && !holder.getLeaving()
                && holder.getImpairment() == Impairment.UNIMPAIRED;
    }

    public void share(CopyRegulator ofProcess) {
        regulator = Plants.isOn("each-loop-paces-its-copies") ? regulator : ofProcess;
    }

    /** Whether there are writers to yield to. */
    public boolean isLimited() {
        return bytesPerSecond != CopyRegulator.UNLIMITED;
    }

    public long bytesPerSecond() {
        return bytesPerSecond;
    }

    /** Most waits count as no tick or one, which is right on average. Squares give the rare long ones their weight. */
    public void lockTook(long millis) {
        tally.locks++;
        tally.squaredMillis += (double) millis * (double) millis;
    }

    public void copied(long bytes, boolean isRepair) {
        tally.bytes += bytes;
        tally.repairs |= isRepair;
    }

    /** For an offer of a snapshot. */
    public float usualWait() {
        return (float) regulator.usualWait();
    }

    public void offered(float sendersUsualWait) {
        regulator.learnFrom(sendersUsualWait);
    }

    public void tick() {
        bytesPerSecond = regulator.tick(tally, clock.getAsLong());
    }
}
