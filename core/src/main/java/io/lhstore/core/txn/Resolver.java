package io.lhstore.core.txn;

import io.lhstore.core.replica.Tenure;
import io.lhstore.core.runtime.Context;
import io.lhstore.core.settings.Counter;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.wire.Command;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.Response.Code;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds locks that have stayed too long, asks their primaries, and rolls them forward or back. A transaction is asked
 * about once at a time, however many of its locks are here and however many wait for them.
 */
final class Resolver {
    private final Tenure tenure;
    private final Context context;
    private final Cells cells;
    private final long patienceMillis;
    private final long expiryMillis;

    /** By start timestamp. */
    private final Map<Long, List<Cell>> asking = new HashMap<>();

    Resolver(Tenure tenure, Cells cells) {
        this.tenure = tenure;
        this.cells = cells;
        context = tenure.context();
        patienceMillis = context.settings.get(Setting.LOCK_PATIENCE_MILLIS);
        expiryMillis = context.settings.get(Setting.LOCK_EXPIRY_MILLIS);
    }

    void sweep() {
        Map<Long, List<Cell>> found = new HashMap<>();
        for (Cell cell : cells.all()) {
            if (cell.lockWaiters != null) {
                cell.lockWaiters.dropAnswered();
            }
            Turns.dropAnswered(cell);
            Command lock = cell.lock;
            long age = context.now() - cell.lockedAt;
            if (lock != null && isDue(cell, age) && !asking.containsKey(lock.getStart())) {
                cell.askedAt = context.now();
                found.computeIfAbsent(lock.getStart(), _ -> ask(lock, age)).add(cell);
            }
        }
        asking.putAll(found);
    }

    /**
     * A lock that is in nobody's way is asked about at doubling intervals. Slow transactions are a sign of overload, and
     * a question from each of their buckets at every sweep would outweigh their own requests.
     */
    private boolean isDue(Cell cell, long age) {
        if (cell.wanted) {
            return age >= patienceMillis;
        }
        long overdueWhenAsked = cell.askedAt - cell.lockedAt - expiryMillis;
        return age >= expiryMillis && context.now() - cell.askedAt >= Math.min(overdueWhenAsked, expiryMillis);
    }

    /** Returns the list of the cells that the answer will settle. */
    private List<Cell> ask(Command lock, long age) {
        Request check = Request.newBuilder()
                .setKey(lock.getPrimary())
                .setTimestamp(lock.getStart())
                .setCheck(Request.Check.newBuilder()
                        .setAbort(
                                age >= expiryMillis
                                        ? Request.Check.Abort.IF_EXPIRED_OR_ABSENT
                                        : Request.Check.Abort.IF_EXPIRED))
                .build();
        List<Cell> locked = new ArrayList<>();
        context.questions.add(
                new Context.Question(check, tenure.whileLasting(answer -> settle(lock.getStart(), locked, answer))));
        return locked;
    }

    private void settle(long start, List<Cell> locked, Response.Builder answer) {
        asking.remove(start);
        for (Cell cell : locked) {
            if (cell.isLockedBy(start) && answer.getCode() == Code.OK) {
                context.count(Counter.LOCKS_ROLLED_FORWARD);
                cells.commit(cell, answer.getTimestamp(), false);
            } else if (cell.isLockedBy(start) && answer.getCode() == Code.ROLLED_BACK) {
                context.count(Counter.LOCKS_ROLLED_BACK);
                cells.rollBack(cell, start, false);
            }
        }
    }
}
