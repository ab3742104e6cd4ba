package io.lhstore.core.admission;

import io.lhstore.core.settings.Setting;
import io.lhstore.core.settings.Settings;

/** How long work waits in the node. Batch work yields to any wait, and rations go only by the {@link LoadWait}. */
final class NodeQueue {
    /** The mean is over about this time. No pause counts for more than a part of it, or for more than a few long queues. */
    private static final double MEMORY_MILLIS = 300;

    private static final int LONGEST_STEP_MILLIS = 50;
    private static final int MOST_QUEUES = 3;
    private static final int LONGEST_SHOWN_MILLIS = 1000;

    /** Rations aim at this part of a long queue. */
    private static final double AIM = 0.2;

    /** From this part of a long queue on, the node has no time to spare. */
    private static final double STIRRED = 0.15;

    private final Settings settings;
    private final LoadWait load;
    private long lastLoadMillis;
    private double loadMillis;
    private double meanMillis;
    private double shownMillis;
    private double recentQueues;

    NodeQueue(Settings settings) {
        this.settings = settings;
        load = new LoadWait(settings);
    }

    void sample(long sinceLastMillis, long ranMillis, long waitMillis, long work) {
        long most = MOST_QUEUES * settings.get(Setting.QUEUE_MILLIS);
        lastLoadMillis = load.sample(sinceLastMillis, ranMillis, waitMillis, work);
        double weight = Math.min(sinceLastMillis, LONGEST_STEP_MILLIS) / MEMORY_MILLIS;
        loadMillis += weight * (Math.min(lastLoadMillis, most) - loadMillis);
        meanMillis += weight * (Math.min(waitMillis, most) - meanMillis);
        shownMillis += weight * (Math.min(waitMillis, LONGEST_SHOWN_MILLIS) - shownMillis);
        recentQueues += Shares.SMOOTHING * (Math.min(lastLoadMillis / longMillis(), MOST_QUEUES + 1) - recentQueues);
    }

    private double longMillis() {
        return (double) settings.get(Setting.QUEUE_MILLIS);
    }

    int millis() {
        return (int) shownMillis;
    }

    /** The mean of the load's waits alone would rise only once a queue stands, and a flood costs more the longer it runs. */
    boolean isLong() {
        return meanMillis > longMillis() && lastLoadMillis > longMillis() && isFull();
    }

    /** Whether its load leaves it no time to spare. */
    boolean isFull() {
        return loadMillis > STIRRED * longMillis();
    }

    /** How many times its last tick's work the node could do, if it put up with so many times the usual queue. */
    double room(double tolerance) {
        long tick = settings.get(Setting.TICK_MILLIS);
        return (tick + tolerance * AIM * longMillis()) / (tick + lastLoadMillis);
    }

    /** What a name may do in a tick however long work waits. It shrinks on a node so slow that even this is a flood. */
    double leastShare() {
        return settings.get(Setting.LEAST_SHARE) * Math.min(1, (MOST_QUEUES + 1) * longMillis() / shownMillis);
    }

    /** 1 with no queue, and 0 or less with no time to spare. */
    double calm() {
        return 1 - meanMillis / (STIRRED * longMillis());
    }

    /** In coarse steps, so that nodes which are about as busy have the same. */
    int pressure() {
        return (int) recentQueues;
    }
}
