package io.lhstore.core.runtime;

import io.lhstore.core.pace.CopyPace;
import io.lhstore.core.pace.Pace;
import io.lhstore.core.settings.Counter;
import io.lhstore.core.settings.Counters;
import io.lhstore.core.settings.Setting;
import io.lhstore.core.settings.Settings;
import io.lhstore.core.time.Clock;
import io.lhstore.core.time.Period;
import io.lhstore.protocol.request.Refusal;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.table.Lineages;
import io.lhstore.protocol.wire.Lineage;
import io.lhstore.protocol.wire.Response;
import java.util.random.RandomGenerator;

/** What any part of a node may know. A part that takes only this can neither send nor touch the disk. */
public sealed class Basics permits PeerContext {
    public final Settings settings;
    public final RandomGenerator random;
    public final Clock clock;
    public final Pace pace;
    public final CopyPace copyPace;
    public final Counters counters = new Counters();
    public final Layout layout = new Layout();
    public final Siblings siblings = new Siblings(layout);

    public final Mates mates = new Mates(this);
    int self;
    private Lineage lineage = Lineage.getDefaultInstance();

    Basics(Settings settings, RandomGenerator random) {
        this.settings = settings.following(layout);
        this.random = random;
        clock = new Clock(settings.get(Setting.HEARTBEAT_MILLIS));
        pace = new Pace(settings, clock::now);
        copyPace = new CopyPace(clock::now);
    }

    /** This node's id, or 0 until it is in a cluster. */
    public int self() {
        return self;
    }

    /** The generations that this node's cluster has been through, as far as the node knows. */
    public Lineage lineage() {
        return lineage.getGenerationsCount() > 0 ? lineage : Lineages.founding(generation());
    }

    /** The id of the node's generation, or 0 until it is in a cluster. */
    public long generation() {
        return lineage.getGenerationsCount() > 0
                ? Lineages.current(lineage)
                : layout.parameters().getCluster();
    }

    public boolean wasRecovered() {
        return lineage.getGenerationsCount() > 0;
    }

    public void setLineage(Lineage lineage) {
        this.lineage = lineage;
    }

    public long now() {
        return clock.now();
    }

    public Period every(Setting millis) {
        return new Period(clock, settings.get(millis));
    }

    /** Counts the refusal, and gives the answer that tells of it. */
    public Response.Builder refuse(Refusal refusal) {
        counters.increment(refusal.reason());
        return refusal.toResponse();
    }

    public void count(Counter counter) {
        counters.increment(counter);
    }
}
