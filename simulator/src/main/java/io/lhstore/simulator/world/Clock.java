package io.lhstore.simulator.world;

/** A machine's two clocks. Both can run at the wrong rate and jump; only the wall clock can go back. */
public final class Clock {
    private static final long EPOCH_MILLIS = 1_800_000_000_000L;

    private final World world;
    private long since;
    private long elapsed;
    private int percent = 100;
    private long wallOffset = EPOCH_MILLIS;

    public Clock(World world) {
        this.world = world;
    }

    public long monotonicMillis() {
        return micros() / World.MILLI;
    }

    public long wallMillis() {
        return monotonicMillis() + wallOffset;
    }

    /** What a clock that was never upset shows. */
    public static long trueMillis(World world) {
        return EPOCH_MILLIS + world.now() / World.MILLI;
    }

    public void setRate(int percent) {
        elapsed = micros();
        since = world.now();
        this.percent = percent;
    }

    /** Both clocks skip ahead. */
    public void skip(long millis) {
        elapsed += millis * World.MILLI;
    }

    public void shiftWall(long millis) {
        wallOffset += millis;
    }

    public void correctWall() {
        wallOffset = trueMillis(world) - monotonicMillis();
    }

    private long micros() {
        return elapsed + (world.now() - since) * percent / 100;
    }
}
