package io.lhstore.core.admission;

import io.lhstore.protocol.wire.Activity;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** What the clients of one name and priority ask of a node. */
final class Account {
    private static final double FEW_PER_TICK = 0.01;
    private static final int USUAL_READS = 8;

    final String name;
    final boolean batch;

    /** In {@code Frame.rationed}. */
    final long mark;

    final Tally requests = new Tally();
    final Tally bytes = new Tally();
    final Tally conflicts = new Tally();
    final Tally waitedMillis = new Tally();

    /** Its requests in the {@link BatchLine}. The oldest transaction goes first, so that few hold locks at a time. */
    final Queue<Claim> held = new PriorityQueue<>(
            Comparator.comparingLong(claim -> claim.request().getTimestamp()));

    /** Since the last tick. The unit is a small read or prewrite. */
    long work;

    /** The part of that which fewer permits would lessen. */
    private long permitted;

    long transactions;
    double workPerTick;
    double permittedPerTick;
    private double transactionsPerTick;
    long usedAt;

    @Nullable
    Ration ration;

    /** A count, and its rate over the last few seconds. */
    static final class Tally {
        private static final double MEMORY_MILLIS = 2000;

        long count;
        private double perSecond;

        private void age(long millis) {
            perSecond += Math.min(1, millis / MEMORY_MILLIS) * (count * 1000.0 / millis - perSecond);
            count = 0;
        }
    }

    Account(String name, boolean batch, long mark) {
        this.name = name;
        this.batch = batch;
        this.mark = mark;
    }

    void charge(Claim call, long amount) {
        work += amount;
        permitted += call.followsPermit ? amount : 0;
    }

    /** A guess: a reader's transactions don't show. */
    double startsPerTick() {
        return transactionsPerTick > FEW_PER_TICK ? transactionsPerTick : workPerTick / USUAL_READS;
    }

    void tick(long millis) {
        workPerTick += Shares.SMOOTHING * (work - workPerTick);
        transactionsPerTick += Shares.SMOOTHING * (transactions - transactionsPerTick);
        permittedPerTick += Shares.SMOOTHING * (permitted - permittedPerTick);
        work = 0;
        permitted = 0;
        transactions = 0;
        requests.age(millis);
        bytes.age(millis);
        conflicts.age(millis);
        waitedMillis.age(millis);
    }

    Activity.Client describe() {
        return Activity.Client.newBuilder()
                .setName(name)
                .setBatch(batch)
                .setRequests((float) requests.perSecond)
                .setBytes((float) bytes.perSecond)
                .setConflicts((float) conflicts.perSecond)
                .setWaiting((float) waitedMillis.perSecond / 1000)
                .build();
    }

    void chargePermitted(long amount) {
        work += amount;
        permitted += amount;
    }
}
