package io.lhstore.core.runtime;

import io.lhstore.core.io.Environment;
import io.lhstore.core.io.Surroundings;
import io.lhstore.core.settings.Setting;
import io.lhstore.core.settings.Settings;
import io.lhstore.protocol.wire.LogRecord;

/** All that the parts of a node share, for those that also use its disk. */
public final class Context extends PeerContext {

    public final Fitness fitness = new Fitness(this);
    public final DiskWatch disk;

    public final HotRows hotRows;

    public final SharedLog log;
    public final SharedRows rows;
    public final SharedSpill spill;
    public final LoopShare searches;
    public final SlowReads slowReads;

    public final SourceRoute source = new SourceRoute(this);

    public Surroundings surroundings = Surroundings.NONE;

    private long safePoint;
    private long deletionsFrom;

    /** The locks that are over, and that only the snapshots which this node is sending still keep. */
    public long unsentLockBytes;

    public Context(Settings settings, Environment environment) {
        super(settings, environment);

        hotRows = new HotRows(clock);

        disk = new DiskWatch(environment, clock, pace, settings);
        Environment watched = environment.with(disk);
        log = new SharedLog(watched, settings, clock, pace, counters);
        spill = new SharedSpill(
                environment, counters, settings.get(Setting.DISK_RESERVE_BYTES), settings.get(Setting.TAIL_DISK_BYTES));
        rows = new SharedRows(watched, log, layout, settings.get(Setting.BATCH_BYTES), counters, clock);
        searches = new LoopShare(environment.workers(), settings, counters);
        slowReads = new SlowReads(environment.workers(), counters, settings.get(Setting.BATCH_BYTES));
    }

    public void identify(int id) {
        self = id;
    }

    /** This node's rows may lack what is needed to answer below this timestamp. */
    public long safePoint() {
        return safePoint;
    }

    /** Its rows may lack the records of deletions below this timestamp, which is at most the safe point. */
    public long deletionsFrom() {
        return deletionsFrom;
    }

    /** For {@code deletions}, 0 stands for the same timestamp. */
    public void raiseSafePoint(long timestamp, long deletions) {
        long kept = deletions == 0 ? timestamp : deletions;
        if (timestamp > safePoint || kept > deletionsFrom) {
            safePoint = Math.max(safePoint, timestamp);
            deletionsFrom = Math.max(deletionsFrom, kept);
            log.append(LogRecord.newBuilder()
                    .setSafePoint(safePoint)
                    .setDeletionsFrom(deletionsFrom)
                    .build());
        }
    }

    /** The bytes that are on their way to the log and the rows. */
    public long backlogBytes() {
        return log.backlogBytes() + rows.backlogBytes();
    }
}
