package io.lhstore.core.runtime;

import io.lhstore.core.settings.Counter;
import io.lhstore.core.settings.Counters;
import io.lhstore.core.settings.Setting;
import io.lhstore.core.settings.Settings;
import io.lhstore.protocol.Layout;
import java.util.random.RandomGenerator;

/** What any part of a node may know. A part that takes only this can neither send nor touch the disk. */
public sealed class Basics permits PeerContext {
    public final Settings settings;
    public final RandomGenerator random;
    public final Clock clock;
    public final Counters counters = new Counters();
    public final Layout layout = new Layout();

    int self;

    Basics(Settings settings, RandomGenerator random) {
        this.settings = settings;
        this.random = random;
        clock = new Clock(settings.get(Setting.HEARTBEAT_MILLIS));
    }

    /** This node's id, or 0 until it is in a cluster. */
    public int self() {
        return self;
    }

    public long now() {
        return clock.now();
    }

    public Period every(Setting millis) {
        return new Period(clock, settings.get(millis));
    }

    public void count(Counter counter) {
        counters.increment(counter);
    }
}
