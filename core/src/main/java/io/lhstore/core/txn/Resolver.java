package io.lhstore.core.txn;

import com.google.protobuf.ByteString;
import io.lhstore.core.bucket.HeldLock;
import io.lhstore.core.replica.Tenure;
import io.lhstore.core.runtime.Call;
import io.lhstore.core.runtime.Context;
import io.lhstore.core.runtime.PeerContext;
import io.lhstore.core.settings.Counter;
import io.lhstore.core.settings.Setting;
import io.lhstore.core.txn.view.Cell;
import io.lhstore.core.txn.view.Cells;
import io.lhstore.core.txn.view.Owner;
import io.lhstore.protocol.Plants;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.Response.Code;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds locks that are in somebody's way or have stayed too long, asks their primaries, and rolls them forward or back.
 * A transaction is asked about once at a time, however many of its locks are here and however many wait for them.
 *
 * <p>A client may keep a secondary's commit until it has another request for this node. So a secondary lock is asked
 * about as soon as it is wanted, and the primary holds the question until it has decided.
 */
final class Resolver {
    /** An operator may shorten the expiry meanwhile. */
    private static final long LONGEST_QUIET_MILLIS = 1500;

    private static final Set<Code> VERDICTS = EnumSet.of(Code.OK, Code.ROLLED_BACK, Code.UNDECIDED, Code.TOO_OLD);

    private static final int LONG_WAIT_MILLIS = 5000;
    private static final int MANY_LOCKS = 1024;

    private final Tenure tenure;
    private final Context context;
    private final Cells cells;
    private final long patienceMillis;

    private final Map<Owner, SequencedSet<Cell>> asking = new HashMap<>();

    /** Until then no lock is wanted or old enough to ask about, so a sweep need not look at any. */
    private long quietUntil;

    private boolean sweeping;

    /** The locks of large transactions whose outcomes are known, and that are in nobody's way. */
    private final SequencedMap<Cell, Consumer<Cell>> unhurried = new LinkedHashMap<>();

    private boolean isSettling;

    /** The last that a sweep has found. */
    private @Nullable Cell longInTheWay;

    Resolver(Tenure tenure, Cells cells) {
        this.tenure = tenure;
        this.cells = cells;
        context = tenure.context();
        patienceMillis = context.settings.get(Setting.LOCK_PATIENCE_MILLIS);
        cells.onWanted(this::chase);
    }

    /** Whether the key's lock would be settled within a round trip of being wanted, with no word from its owner. */
    boolean chases(Cell cell) {
        return cell.isSecondary();
    }

    private void chase(Cell cell) {
        quietUntil = 0;
        if (chases(cell)) {
            ask(cell);
        }
    }

    /** For a writer, which must not wait for another: settles the lock if it has been decided, and then goes on. */
    void askOnce(Cell cell, Consumer<Response.Builder> then) {
        long start = Objects.requireNonNull(cell.lock).start();
        check(cell, false, answer -> {
            settle(cell, start, answer);
            then.accept(answer);
        });
    }

    /**
     * Goes on once those of the chosen locks have gone whose transactions were decided before the call. An answer that
     * is already on its way may be older, so it asks anew.
     */
    void settleDecided(Predicate<HeldLock> chosen, Call call, Runnable then) {
        Map<Owner, List<Cell>> left = new LinkedHashMap<>();
        Consumer<Cell> note = cell -> {
            HeldLock lock = cell.lock;
            if (lock != null && cell.isSecondary() && chosen.test(lock)) {
                left.computeIfAbsent(Owner.of(lock), _ -> new ArrayList<>()).add(cell);
            }
        };
        cells.pass(note, () -> {
            if (!call.isAnswered()) {
                settleDecided(left, call, then);
            }
        });
    }

    private void settleDecided(Map<Owner, List<Cell>> left, Call call, Runnable then) {
        Runnable proceed = () -> {
            if (left.isEmpty() && !call.isAnswered()) {
                cells.proposals.afterAllApplied(call, then);
            }
        };
        // The search may have taken many turns.
        left.entrySet().removeIf(locked -> locked.getValue().stream().noneMatch(locked.getKey()::holds));
        proceed.run();
        new LinkedHashMap<>(left).forEach((owner, locked) -> {
            Cell held = locked.stream().filter(owner::holds).findFirst().orElseThrow();
            check(held, false, answer -> {
                if (VERDICTS.contains(answer.getCode())) {
                    cells.inSlices(locked, cell -> settleIfHeld(owner, cell, answer), () -> {
                        left.remove(owner);
                        proceed.run();
                    });
                } else if (!call.isAnswered()) {
                    call.reply(Code.RETRY, answer.getDetail());
                }
            });
        });
    }

    private void settleIfHeld(Owner owner, Cell cell, Response.Builder answer) {
        if (owner.holds(cell)) {
            settle(cell, owner.start(), answer);
        }
    }

    /** A key whose lock has kept others waiting for long. */
    Optional<Cell> longInTheWay() {
        return Optional.ofNullable(longInTheWay).filter(this::isLongInTheWay);
    }

    void sweep() {
        cells.turns.dropAnswered();
        if (sweeping || context.now() < quietUntil) {
            return;
        }
        sweeping = true;
        longInTheWay = longInTheWay().orElse(null);
        quietUntil = context.now() + Math.min(expiryMillis(), LONGEST_QUIET_MILLIS);
        cells.pass(this::review, () -> sweeping = false);
    }

    private void review(Cell cell) {
        if (cell.lock == null) {
            return;
        }
        cells.weigh(cell.key);
        quietUntil = cell.wanted ? 0 : Math.min(quietUntil, cell.lockedAt + expiryMillis());
        if (cell.lockWaiters != null) {
            cell.lockWaiters.dropAnswered();
        }
        if (isLongInTheWay(cell)) {
            longInTheWay = cell;
        }
        if (isDue(cell, context.now() - cell.lockedAt) && (cell.wanted || !unhurried.containsKey(cell))) {
            ask(cell);
        }
    }

    private boolean isLongInTheWay(Cell cell) {
        return cell.wanted && context.now() - cell.wantedAt >= LONG_WAIT_MILLIS;
    }

    /**
     * A lock that is in nobody's way is asked about at doubling intervals. Slow transactions are a sign of overload, and
     * a question from each of their buckets at every sweep would outweigh their own requests.
     */
    private boolean isDue(Cell cell, long age) {
        if (cell.wanted) {
            return age >= patienceMillis;
        }
        long overdueWhenAsked = cell.askedAt - cell.lockedAt - expiryMillis();
        return age >= expiryMillis() && context.now() - cell.askedAt >= Math.min(overdueWhenAsked, expiryMillis());
    }

    private void ask(Cell cell) {
        HeldLock lock = Objects.requireNonNull(cell.lock);
        Owner owner =
                Plants.isOn("resolver-by-start-alone") ? new Owner(lock.start(), ByteString.EMPTY) : Owner.of(lock);
        cell.askedAt = context.now();
        SequencedSet<Cell> locked = asking.computeIfAbsent(owner, _ -> new LinkedHashSet<>());
        if (locked.isEmpty()) {
            boolean wait = cell.wanted && chases(cell);
            check(cell, wait, answer -> answered(owner, wait, answer));
        }
        // Whoever waits for it need not wait for the rest of a large transaction.
        if (cell.wanted) {
            locked.addFirst(cell);
        } else {
            locked.add(cell);
        }
    }

    private void answered(Owner owner, boolean waited, Response.Builder answer) {
        long start = owner.start();
        Consumer<Cell> step = cell -> {
            cells.weigh(cell.key);
            settle(cell, start, answer);
            if (waited && answer.getCode() == Code.UNDECIDED && cell.isLockedBy(start) && cell.wanted) {
                chase(cell);
            }
        };
        Set<Cell> locked = Objects.requireNonNull(asking.remove(owner));
        if (locked.size() < MANY_LOCKS) {
            cells.inSlices(locked, step, () -> {});
        } else if (answer.getCode() == Code.OK || answer.getCode() == Code.ROLLED_BACK || waited) {
            Consumer<Cell> putOff = cell -> {
                if (cell.wanted) {
                    step.accept(cell);
                } else {
                    unhurried.put(cell, step);
                }
            };
            cells.inSlices(locked, putOff, this::settleUnhurried);
        }
    }

    /** A slice at a time, once the rows have the last. Otherwise every new commit would queue behind them all. */
    private void settleUnhurried() {
        if (isSettling || unhurried.isEmpty()) {
            return;
        }
        isSettling = true;
        for (int i = 0; i < MANY_LOCKS && !unhurried.isEmpty(); i++) {
            Map.Entry<Cell, Consumer<Cell>> next = unhurried.pollFirstEntry();
            next.getValue().accept(next.getKey());
        }
        cells.proposals.hurry();
        tenure.confirm(() -> {
            tenure.afterWritten(() -> {
                isSettling = false;
                settleUnhurried();
            });
            context.rows.writeSoon();
        });
    }

    private void check(Cell cell, boolean wait, Consumer<Response.Builder> answer) {
        HeldLock lock = Objects.requireNonNull(cell.lock);
        boolean expired = context.now() - cell.lockedAt >= expiryMillis();
        Request check = Request.newBuilder()
                .setKey(lock.primary())
                .setTimestamp(lock.start())
                .setCheck(Request.Check.newBuilder()
                        .setAbort(expired ? Request.Check.Abort.IF_EXPIRED_OR_ABSENT : Request.Check.Abort.IF_EXPIRED)
                        // A rebuilt bucket may have missed the end of a lock that was long gone.
                        .setHeld(lock.start() >= cells.doubt() && !Plants.isOn("excuse-never-rules-out"))
                        .setWait(wait))
                .build();
        context.questions.add(new PeerContext.Question(check, tenure.whileLasting(told -> believe(told, answer))));
    }

    /**
     * A primary that has forgotten a commit says "rolled back", on this leader's word that the lock is still held. That
     * word is good only if it still leads afterwards. Until then it must not even propose the rollback: a recovery would
     * take that from its log.
     */
    private void believe(Response.Builder told, Consumer<Response.Builder> answer) {
        if (told.getCode() == Code.ROLLED_BACK && !Plants.isOn("deposed-leader-believes-rollback")) {
            tenure.confirm(() -> answer.accept(told));
        } else {
            answer.accept(told);
        }
    }

    private void settle(Cell cell, long start, Response.Builder answer) {
        if (cell.isLockedBy(start) && answer.getCode() == Code.OK) {
            context.count(Counter.LOCKS_ROLLED_FORWARD);
            cells.commit(cell, answer.getTimestamp());
        } else if (cell.isLockedBy(start) && answer.getCode() == Code.ROLLED_BACK) {
            context.count(Counter.LOCKS_ROLLED_BACK);
            cells.rollBack(cell, start, false);
        }
    }

    private long expiryMillis() {
        return context.settings.get(Setting.LOCK_EXPIRY_MILLIS);
    }
}
