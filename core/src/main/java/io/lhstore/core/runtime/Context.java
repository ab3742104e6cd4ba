package io.lhstore.core.runtime;

import io.lhstore.core.io.Environment;
import io.lhstore.core.io.ProcessView;
import io.lhstore.core.settings.Counter;
import io.lhstore.core.settings.Counters;
import io.lhstore.core.settings.Setting;
import io.lhstore.core.settings.Settings;
import io.lhstore.protocol.Layout;
import io.lhstore.protocol.wire.LogRecord;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** The services and the few facts that every part of a node uses. */
public final class Context {
    /** A request of the node's own, routed like a client's. It is always answered. */
    public record Question(Request request, Consumer<Response.Builder> answer) {}

    public final Settings settings;
    public final RandomGenerator random;
    public final Clock clock;
    public final Counters counters = new Counters();
    public final Layout layout = new Layout();
    public final Peers peers = new Peers();
    public final Queue<Question> questions = new ArrayDeque<>();
    public final Fitness fitness = new Fitness(this);
    public final DiskWatch disk;
    public final Hurry hurry;
    public final HotRows hotRows;
    public final Outbox outbox;
    public final SharedLog log;
    public final SharedRows rows;
    public final SharedSpill spill;

    public ProcessView process = ProcessView.NONE;

    private int self;
    private long safePoint;

    public Context(Settings settings, Environment environment) {
        this.settings = settings;
        random = environment.random();
        clock = new Clock(settings.get(Setting.HEARTBEAT_MILLIS));
        hurry = new Hurry(clock);
        hotRows = new HotRows(clock);
        outbox = new Outbox(environment.network(), layout, counters, settings);
        disk = new DiskWatch(environment, clock, settings);
        Environment watched = environment.with(disk);
        log = new SharedLog(watched, settings, clock, counters);
        spill = new SharedSpill(environment, counters, settings.get(Setting.DISK_RESERVE_BYTES));
        rows = new SharedRows(watched, log, settings.get(Setting.BATCH_BYTES));
    }

    /** This node's id, or 0 until it is in a cluster. */
    public int self() {
        return self;
    }

    public void identify(int id) {
        self = id;
    }

    /** This node's rows may lack what is needed to answer below this timestamp. */
    public long safePoint() {
        return safePoint;
    }

    public void raiseSafePoint(long timestamp) {
        if (timestamp > safePoint) {
            safePoint = timestamp;
            log.append(LogRecord.newBuilder().setSafePoint(timestamp).build());
        }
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

    /** The bytes that are on their way to the log and the rows. */
    public long backlogBytes() {
        return log.backlogBytes() + rows.backlogBytes();
    }
}
