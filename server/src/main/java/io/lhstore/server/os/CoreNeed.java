package io.lhstore.server.os;

/** Judges, by regular looks at a loop's thread, whether it should have a core to itself. Shares are of one core. */
final class CoreNeed {
    static final int LOOK_MILLIS = 250;

    /** After it has given a core back, it asks for none for so many looks. */
    static final int PAUSE_LOOKS = 20;

    /** What it would use if it never had to wait. With less, it finds a free core often enough. */
    private static final double LEAST_DEMAND = 0.6;

    /** With less, too much of the core would be lost to the other threads. */
    private static final double LEAST_USE = 0.4;

    /** Of the time that it runs. If it waits longer on a core of its own, another program is using that too. */
    private static final double MOST_WAIT = 0.25;

    /** Of the last look, so that one collection or one new thread decides nothing. */
    private static final double WEIGHT = 0.25;

    private double use;
    private double wait;
    private boolean held;
    private int pause;

    /** Takes the shares of the time since the last look in which the thread ran, and waited for a core. */
    boolean wantsCore(double ran, double waited, boolean holds) {
        if (holds && !held) {
            wait = 0;
        }
        held = holds;
        use += WEIGHT * (ran - use);
        wait += WEIGHT * (waited - wait);
        if (holds) {
            boolean keeps = use >= LEAST_USE && wait <= MOST_WAIT * use;
            pause = keeps ? 0 : PAUSE_LOOKS;
            return keeps;
        }
        pause = Math.max(0, pause - 1);
        return pause == 0 && use >= LEAST_USE && use + wait >= LEAST_DEMAND;
    }
}
