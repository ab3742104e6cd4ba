package io.lhstore.core.relay;

import io.lhstore.core.settings.Setting;
import io.lhstore.core.settings.Settings;
import java.util.ArrayDeque;
import java.util.Queue;

/** Tells which version of the table has been about for so long that a node which lacks it is <em>late</em>. */
public final class VersionAges {
    private record Seen(long version, long at) {}

    private final Queue<Seen> young = new ArrayDeque<>();
    private long newest;
    private long due;

    /** A node that has known of a newer table for so long forwards nothing. The control group waits twice as long for it. */
    public static long lateMillis(Settings settings) {
        return Math.max(5 * settings.get(Setting.REPORT_MILLIS), settings.get(Setting.WAIT_MILLIS));
    }

    public void note(long version, long now) {
        if (version > newest) {
            newest = version;
            young.add(new Seen(version, now));
        }
    }

    /** The newest version that had been noted by then. It never falls. */
    public long asOf(long time) {
        while (!young.isEmpty() && young.element().at <= time) {
            due = young.remove().version;
        }
        return due;
    }
}
