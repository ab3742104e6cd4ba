package io.lhstore.core.txn.view;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.KeyText;
import io.lhstore.core.io.Span;
import io.lhstore.core.runtime.Call;
import io.lhstore.core.runtime.Context;
import io.lhstore.core.settings.Counter;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.Plants;
import io.lhstore.protocol.RowSpan;
import io.lhstore.protocol.request.ClientTag;
import io.lhstore.protocol.request.Refusal;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.Response.Code;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Advisory turns on contended keys, oldest ticket first. A transaction that takes its snapshot during its turn can't
 * lose the key, so no round of a hot row is wasted. A turn lasts for as long as its holder renews it. Turns live in the
 * leader's memory, and no promise rests on them.
 */
public final class Turns {
    /** @param grantMet the last grant before the call arrived */
    private record Waiter(Call call, long grantMet) {
        boolean shares() {
            return call.request().getTurn().getShared();
        }
    }

    static final class Queue {
        private final NavigableMap<Long, Waiter> waiting = new TreeMap<>();

        /** The tickets that share the turn, and when each expires. There is no holder beside them. */
        private final NavigableMap<Long, Long> readers = new TreeMap<>();

        private long holder;
        private ByteString holdersTag = ByteString.EMPTY;
        private long expiresAt;
        /** A random number that names the last grant. */
        private long grant;

        /** Set only while the lock of that grant's holder is being committed. */
        private long spare;

        boolean isHeldByOlder(long ticket) {
            return (holder != 0 && holder < ticket) || readers.lowerKey(ticket) != null;
        }
    }

    private final Context context;
    private final Cells cells;
    private final List<Cell> contended = new ArrayList<>();

    /** How many of those stand for whole rows. */
    private int rows;

    Turns(Context context, Cells cells) {
        this.context = context;
        this.cells = cells;
    }

    private long turnMillis() {
        return context.settings.get(Setting.TURN_MILLIS);
    }

    public void serve(Cell cell, Call call) {
        long ticket = call.request().getTimestamp();
        if (cell.turns == null) {
            cell.turns = new Queue();
            contended.add(cell);
            rows += RowSpan.isRowTurn(cell.key) ? 1 : 0;
        }
        Queue queue = cell.turns;
        if (queue.holder == ticket) {
            queue.holder = 0;
        }
        queue.readers.remove(ticket);
        Waiter superseded = queue.waiting.remove(ticket);
        if (superseded != null
                && superseded.call.request().getId() != call.request().getId()) {
            superseded.call.reply(Code.RETRY);
        }
        if (call.request().getTurn().getRelease()) {
            call.reply(Code.OK);
        } else {
            if (cell.lock != null || isContended(cell)) {
                context.hotRows.conflicts().count(cell.key);
            }
            queue.waiting.put(ticket, new Waiter(call, queue.grant));
            cells.want(cell);
            call.heldUpBy(() -> describe(cell, queue));
            refuseIfYielding(queue, ticket);
            Long overtaken = queue.waiting.higherKey(ticket);
            if (overtaken != null) {
                refuseIfYielding(queue, overtaken);
            }
        }
        grant(cell, queue);
        if (queue.waiting.containsKey(ticket)) {
            call.waitsFor(cell.key);
            if (call.isAnswered()) {
                queue.waiting.remove(ticket);
            }
        }
    }

    private String describe(Cell cell, Queue queue) {
        String lock = cell.describeLock(context.now());
        String holder =
                lock != null ? lock : ClientTag.unpack(queue.holdersTag) + " has the turn on " + KeyText.of(cell.key);
        return holder + ", and " + queue.waiting.size() + " wait for it";
    }

    /** One that holds other turns waits only at the head of a queue, and only for a younger holder. */
    private static void refuseIfYielding(Queue queue, long ticket) {
        Waiter waiter = queue.waiting.get(ticket);
        if (waiter == null || !waiter.call.request().getTurn().getYielding()) {
            return;
        }
        boolean joinsReaders = waiter.shares() && queue.holder == 0;
        if (queue.waiting.firstKey() < ticket || (!joinsReaders && queue.isHeldByOlder(ticket))) {
            queue.waiting.remove(ticket);
            waiter.call.reply(Code.CONFLICT);
        }
    }

    /** It never gives a turn, since it may come after the commit that ended one. */
    public void renew(@Nullable Cell cell, Call call) {
        if (cell != null
                && cell.turns != null
                && cell.turns.holder == call.request().getTimestamp()) {
            cell.turns.expiresAt = context.now() + turnMillis();
        } else if (cell != null && cell.turns != null) {
            cell.turns.readers.replace(call.request().getTimestamp(), context.now() + turnMillis());
        }
        call.reply(Code.OK);
    }

    /**
     * Whether a prewrite with this ticket, or 0 for none, must give way. An expired turn still counts against a younger
     * holder: if it didn't, transactions that all outlast their turns would refuse each other for ever.
     */
    public static boolean excludes(Cell cell, long ticket) {
        return cell.turns != null && cell.turns.isHeldByOlder(ticket == 0 ? Long.MAX_VALUE : ticket);
    }

    /** The same for a turn on the key's whole row, which a serializable transaction takes if its listings keep changing. */
    public boolean rowExcludes(ByteString key, long ticket) {
        Cell row = rows == 0 ? null : cells.find(RowSpan.rowTurn(key));
        return row != null && excludes(row, ticket);
    }

    /** Asking again keeps the place, since that goes by the ticket. */
    public void dropAnswered() {
        for (Cell cell : contended) {
            if (cell.turns != null) {
                cell.turns.waiting.values().removeIf(waiter -> waiter.call.isAnswered());
            }
        }
    }

    public static boolean isContended(Cell cell) {
        return cell.turns != null
                && (cell.turns.holder != 0 || !cell.turns.readers.isEmpty() || !cell.turns.waiting.isEmpty());
    }

    /**
     * Call just before the lock is committed. The spare timestamp saves the next holder a trip to the oracle.
     *
     * <p>It was asked for after the grant that the commit names. So a waiter that came before that grant asked before
     * the spare was issued, and may start at it. Only this tenure made the grant, and it commits the lock once, so no two
     * transactions get the same spare.
     */
    public static void offerSpare(Cell cell, Request.Commit commit) {
        if (cell.turns != null && commit.getGrant() != 0 && commit.getGrant() == cell.turns.grant) {
            cell.turns.spare = commit.getSpare();
        }
    }

    /** A turn is granted only on an unlocked key, so the lock that went was the holder's or an older one's. */
    void unlocked(Cell cell) {
        if (cell.turns != null) {
            cell.turns.holder = 0;
            grant(cell, cell.turns);
            cell.turns.spare = 0;
        }
    }

    public void tick() {
        contended.removeIf(this::expire);
    }

    /** Returns true if the key is contended no more. */
    private boolean expire(Cell cell) {
        Queue queue = cell.turns;
        if (queue != null && queue.holder != 0 && cell.lock == null && context.now() > queue.expiresAt) {
            context.count(Counter.TURNS_EXPIRED);
            unlocked(cell);
        } else if (queue != null && queue.readers.values().removeIf(until -> context.now() > until)) {
            context.count(Counter.TURNS_EXPIRED);
            grant(cell, queue);
        }
        if (isContended(cell)) {
            return false;
        }
        cell.turns = null;
        rows -= RowSpan.isRowTurn(cell.key) ? 1 : 0;
        cells.tidy(cell);
        return true;
    }

    private void grant(Cell cell, Queue queue) {
        while (queue.holder == 0 && cell.lock == null && !queue.waiting.isEmpty()) {
            long ticket = queue.waiting.firstKey();
            Waiter next = queue.waiting.firstEntry().getValue();
            if (!next.call.isAnswered() && !next.call.isWanted()) {
                next.call.reply(Response.newBuilder()
                        .setCode(Code.RETRY)
                        .setReason(Refusal.Reason.WAITING.label())
                        .setDetail(describe(cell, queue)));
            }
            if (!next.call.isAnswered() && !next.shares() && !queue.readers.isEmpty()) {
                return;
            }
            queue.waiting.remove(ticket);
            if (!next.call.isAnswered()) {
                queue.holdersTag = next.call.request().getClient();
                context.count(Counter.TURNS);
                Response.Builder granted = Response.newBuilder().setContended(!queue.waiting.isEmpty());
                if (next.shares()) {
                    queue.readers.put(ticket, context.now() + turnMillis());
                } else {
                    queue.holder = ticket;
                    queue.expiresAt = context.now() + turnMillis();
                    granted.setTimestamp(
                            next.grantMet == queue.grant && !Plants.isOn("spare-for-late-waiter") ? 0 : queue.spare);
                    queue.grant = context.random.nextLong() | 1;
                    granted.setGrant(queue.grant);
                }

                if (RowSpan.isRowTurn(cell.key)) {
                    RowSpan row = new RowSpan(RowSpan.rowOf(cell.key), ByteString.EMPTY);
                    grantRow(next.call, Span.of(row), cells.lastLockNumber());
                } else {
                    next.call.reply(granted);
                }
            }
        }
    }

    /** The row's writers are shut out by now. Those that got in before must end before the holder starts. */
    private void grantRow(Call call, Span rest, long lastLock) {
        // Many come in key order, and the last of those tends to be unlocked last.
        cells.search(rest, true, call, slice -> {
            for (Cell cell : slice.cells()) {
                if (cell.lock != null && cell.lockNumber() <= lastLock) {
                    cells.afterUnlock(cell, call, () -> grantRow(call, slice.sought(), lastLock));
                    return false;
                }
            }
            if (slice.rest() == null) {
                call.reply(Code.OK);
            }
            return true;
        });
    }
}
