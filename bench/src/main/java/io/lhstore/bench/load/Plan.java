package io.lhstore.bench.load;

/** One run: {@code warmUpSeconds} that don't count, then {@code seconds} that do, at one pace. */
public record Plan(Pace pace, int warmUpSeconds, int seconds, long seed) {
    /** For a run that lasts until {@link Run#stop()}. */
    public static final int UNTIL_STOPPED = Integer.MAX_VALUE;

    public Plan {
        if (warmUpSeconds < 0 || seconds < 1) {
            throw new IllegalArgumentException("a run takes at least one second, and no negative warm-up");
        }
    }

    public static Plan open(double perSecond, int warmUpSeconds, int seconds, long seed) {
        return new Plan(new Pace.Open(perSecond), warmUpSeconds, seconds, seed);
    }

    public static Plan closed(int concurrency, int warmUpSeconds, int seconds, long seed) {
        return new Plan(new Pace.Closed(concurrency), warmUpSeconds, seconds, seed);
    }
}
