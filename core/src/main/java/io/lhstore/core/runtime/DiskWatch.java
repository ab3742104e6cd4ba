package io.lhstore.core.runtime;

import io.lhstore.core.io.Environment;
import io.lhstore.core.io.Log;
import io.lhstore.core.io.Rows;
import io.lhstore.core.io.Workers;
import io.lhstore.core.pace.Pace;
import io.lhstore.core.settings.Setting;
import io.lhstore.core.settings.Settings;
import io.lhstore.core.time.Clock;
import io.lhstore.protocol.wire.ScrubProgress;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The state of this node's disk: how much room it has, and whether the work that passes through here comes back. */
public final class DiskWatch implements Workers {
    /** With less than this many reserves free, the node asks for no more replicas. */
    private static final int TIGHT_RESERVES = 2;

    /** One piece of bulk work may take long on a sound disk, as a flush does. */
    private static final long BULK_STALL_MILLIS = 300_000;

    private static final class Queue {
        final long stallMillis;
        /** In the order in which threads take them, so the first is running. */
        final SequencedSet<Object> outstanding = new LinkedHashSet<>();

        long movedAt;
        /** Since when the first has been the first. */
        long firstSince;
        /** How long the last work took, or 0 if the lane has been empty since. */
        long lastMillis;

        Queue(long stallMillis) {
            this.stallMillis = stallMillis;
        }
    }

    private final Workers workers;
    private final Log log;
    private final Rows rows;
    private final Clock clock;
    private final Pace pace;
    private final long reserveBytes;
    private final long stallMillis;
    /** What any one piece of work may take, though other threads of its lane go on. */
    private final long longestMillis;

    private final long eraseMillis;
    private final Map<Lane, Queue> queues = new EnumMap<>(Lane.class);
    private long rowsWellAt;
    private boolean full;

    /** Free space is not measured meanwhile, since the thread that would do it may be the one that waits. */
    private boolean outOfRoom;

    private boolean tight;
    private boolean stuck;
    private long copyMillis;
    private long damagedMillis;
    private long keptMillis;

    DiskWatch(Environment environment, Clock clock, Pace pace, Settings settings) {
        this.pace = pace;
        workers = environment.workers();
        log = environment.log();
        rows = environment.rows();
        this.clock = clock;
        reserveBytes = settings.get(Setting.DISK_RESERVE_BYTES);
        stallMillis = settings.get(Setting.DISK_STALL_MILLIS);
        longestMillis = Math.max(stallMillis, BULK_STALL_MILLIS);
        eraseMillis = settings.get(Setting.ERASE_MILLIS);
        queues.put(Lane.LOG, new Queue(stallMillis));
        queues.put(Lane.WRITE, new Queue(stallMillis));
        queues.put(Lane.READ, new Queue(stallMillis));
        queues.put(Lane.BULK, new Queue(longestMillis));
    }

    @Override
    public <T> void run(Lane lane, Supplier<T> work, Consumer<T> done) {
        Queue queue = Objects.requireNonNull(queues.get(lane));
        long began = clock.now();
        if (queue.outstanding.isEmpty()) {
            queue.movedAt = began;
            queue.firstSince = began;
        }
        Object task = new Object();
        queue.outstanding.add(task);
        workers.run(lane, work, result -> {
            if (queue.outstanding.getFirst().equals(task)) {
                queue.firstSince = clock.now();
            }
            queue.outstanding.remove(task);
            queue.lastMillis = queue.outstanding.isEmpty() ? 0 : clock.now() - began;
            queue.movedAt = clock.now();
            done.accept(result);
        });
    }

    @Override
    public boolean maySync(boolean own) {
        return workers.maySync(own);
    }

    @Override
    public void after(long micros, Runnable action) {
        workers.after(micros, action);
    }

    /** How long a point read now takes, if reads follow each other without a break. */
    public long readQueueMillis() {
        return Objects.requireNonNull(queues.get(Lane.READ)).lastMillis;
    }

    /** To be called every tick. */
    public void review() {
        outOfRoom = log.isOutOfRoom();
        if (rows.holdup() == null) {
            rowsWellAt = clock.now();
        }
        long allowance = pace.commonDiskAllowance();
        stuck = Math.max(clock.now() - rowsWellAt, pace.syncMillis()) > stallMillis + allowance;
        for (Queue queue : queues.values()) {
            stuck |= !queue.outstanding.isEmpty()
                    && (clock.now() - queue.movedAt > queue.stallMillis + allowance
                            || clock.now() - queue.firstSince > longestMillis);
        }
    }

    /** A full disk counts as such until it has an eighth more than the reserve, so that it does not flicker. */
    public void observeFreeSpace(long bytes) {
        full = bytes - (full ? reserveBytes / 8 : 0) < reserveBytes;
        tight = bytes / TIGHT_RESERVES < reserveBytes;
    }

    /** Only the reserve is left. */
    public boolean isFull() {
        return full || outOfRoom;
    }

    public boolean isTight() {
        return tight;
    }

    /** The oldest snapshot that this node sends keeps its bucket's values as they were so long ago. */
    public void observeCopyAge(long millis) {
        copyMillis = millis;
    }

    /** The same for data that was set aside as damaged. */
    public void observeDamagedAge(long millis) {
        damagedMillis = millis;
    }

    public boolean hasDamagedData() {
        return damagedMillis > 0;
    }

    /** The same for a replica that stays behind, since it may have the last sound copy of something. */
    public void observeKeptAge(long millis) {
        keptMillis = millis;
    }

    public boolean isErasureLate() {
        return Math.max(copyMillis, Math.max(damagedMillis, keptMillis)) > eraseMillis
                || rows.isErasureLate(clock.wall(), eraseMillis);
    }

    public boolean hasLostNames() {
        return rows.hasLostNames();
    }

    public ScrubProgress scrub() {
        return rows.scrub(clock.wall(), eraseMillis);
    }

    public boolean isStuck() {
        return stuck;
    }
}
