package io.lhstore.core.pace;

import io.lhstore.core.settings.Setting;
import io.lhstore.core.settings.Settings;
import io.lhstore.protocol.Plants;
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

    public void copied(long bytes) {
        tally.bytes += bytes;
    }

    public void tick() {
        bytesPerSecond = regulator.tick(tally, clock.getAsLong());
    }
}
