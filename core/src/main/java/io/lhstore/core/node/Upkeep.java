package io.lhstore.core.node;

import io.lhstore.core.admission.Reserve;
import io.lhstore.core.io.Log;
import io.lhstore.core.io.Workers.Lane;
import io.lhstore.core.oracle.OracleWatch;
import io.lhstore.core.replica.Replica;
import io.lhstore.core.replica.Replicas;
import io.lhstore.core.runtime.Context;
import io.lhstore.core.settings.Setting;
import io.lhstore.core.standby.TakeBack;
import io.lhstore.core.time.Period;
import io.lhstore.protocol.Range;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/** The node's background chores: removing old versions, and measuring its buckets and free space. */
final class Upkeep {
    private static final int SIZES_EVERY = 5;

    private final Context context;
    private final Replicas replicas;
    private final Reserve reserve;
    private final Log log;
    private final OracleWatch oracle;
    private final CommitKeeper keeper;
    private final BooleanSupplier transactionsRun;
    private final CatchUpWatch catchUp;
    private final Period period;
    private long writtenThroughMillis;
    private long promisedBytes;
    private int rounds;
    private boolean isCollectDue;
    private boolean collecting;
    private boolean measuring;
    private boolean askingForSpace;

    Upkeep(
            Context context,
            Replicas replicas,
            Log log,
            OracleWatch oracle,
            Reserve reserve,
            BooleanSupplier transactionsRun,
            CatchUpWatch catchUp) {
        this.catchUp = catchUp;
        this.transactionsRun = transactionsRun;
        this.reserve = reserve;
        this.context = context;
        this.replicas = replicas;
        this.log = log;
        this.oracle = oracle;
        keeper = new CommitKeeper(context, reserve);
        context.limitCleanUp(() -> TakeBack.pin(replicas, context.layout.jobs()));
        period = context.every(Setting.REPORT_MILLIS);
        reserve.observeFreeSpace(log.freeBytes());
    }

    void tick() {
        context.disk.review();
        long owed = TakeBack.owed(replicas, context.layout.jobs());
        if (owed != promisedBytes) {
            promisedBytes = owed;
            reserve.observePromised(owed);
        }
        if (period.isDue()) {
            beginRound();
        }
        // One that has outlasted its period is followed at once, or erasure in a hurry would idle half of the time.
        if (isCollectDue && !collecting && keeper.collectable() > 0) {
            collect();
        }
    }

    private void beginRound() {
        isCollectDue = true;
        keeper.tick();
        context.raiseSafePoint(context.safePoint(), context.deletionsFrom());
        long appliedThrough = catchUp.lastCaughtUp(context.clock.wall());
        context.rows.maybeAfterWritten(() -> writtenThroughMillis = appliedThrough);
        if (!askingForSpace) {
            measureSpace();
        }
        if (!measuring) {
            measure(rounds++ % SIZES_EVERY == 0);
        }
    }

    /** A restart must not forget a safe point that versions were removed under, so the log goes first. */
    private void collect() {
        collecting = true;
        isCollectDue = false;
        long safePoint = Math.min(keeper.collectable(), context.cleanUpLimit());
        long now = context.clock.wall();
        boolean isBusy = transactionsRun.getAsBoolean();
        long keptFrom = keeper.keptFrom();
        long deletionsFrom = context.deletionsFrom();
        long promised = promisedBytes;
        long issued = oracle.newest();
        long writtenThrough = writtenThroughMillis;
        context.log.afterSync(() -> context.rows.inBulk(
                rows -> {
                    rows.keepCommitsFrom(keptFrom);
                    rows.keepDeletionsFrom(deletionsFrom);
                    rows.leaveRoom(promised);
                    rows.collect(safePoint);
                    boolean wantsTime = rows.observeOracle(issued);
                    rows.yieldToTransactions(isBusy);
                    rows.caughtUpAt(writtenThrough);
                    rows.erase(now, context.settings.get(Setting.ERASE_MILLIS));
                    return wantsTime;
                },
                (Boolean wantsTime) -> {
                    collecting = false;
                    if (wantsTime) {
                        oracle.refresh();
                    }
                }));
    }

    /** Not behind bulk work, during which the disk could fill unseen. */
    private void measureSpace() {
        askingForSpace = true;
        context.disk.run(Lane.LOG, log::freeBytes, bytes -> {
            askingForSpace = false;
            reserve.observeFreeSpace(bytes);
        });
    }

    private void measure(boolean buckets) {
        List<Replica> measured = new ArrayList<>();
        List<Range> ranges = new ArrayList<>();
        for (Replica replica : buckets ? replicas.all() : List.<Replica>of()) {
            Range range = replica.range();
            if (range != null && replica.machine() != null) {
                measured.add(replica);
                ranges.add(range);
            }
        }
        measuring = true;
        context.rows.inBulk(rows -> rows.sizes(ranges), (long[] sizes) -> {
            measuring = false;
            for (int i = 0; i < ranges.size(); i++) {
                if (ranges.get(i).equals(measured.get(i).range())) {
                    measured.get(i).estimate(sizes[i]);
                }
            }
        });
    }
}
