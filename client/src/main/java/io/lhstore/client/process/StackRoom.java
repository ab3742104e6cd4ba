package io.lhstore.client.process;

/**
 * A caller's stack may overflow anywhere, as in a recursive function that reads. Half-way through handing a call over, that
 * would cost every user of the network thread its snapshots. So each call first goes deeper than the hand-over will.
 */
public final class StackRoom {
    /** At least 4 KiB once compiled. The hand-over and the wait take under 2 KiB while they are interpreted. */
    private static final int FRAMES = 128;

    private StackRoom() {}

    /** Throws {@link StackOverflowError} now, while nothing has begun, or not at all. */
    public static void require() {
        var unused = descend(FRAMES, 1, 2, 3, 4);
    }

    /** The numbers outlive the inner call, so that a compiled frame must keep them. */
    private static long descend(int frames, long a, long b, long c, long d) {
        return frames == 0 ? 0 : (descend(frames - 1, a + b, b + c, c + d, d + a) * a + b) * c + d;
    }
}
