package io.lhstore.core.admission;

import it.unimi.dsi.fastutil.booleans.BooleanConsumer;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.NullMarked;

/**
 * Bounds the transactions that a node has let in. New ones wait in a line for a permit, before they have a snapshot, and
 * each commit that ends lets the next one in. So the node never idles while there is work, and what is under way stays as
 * quick, and meets as few conflicts, as at the peak.
 *
 * <p>A permit has no owner and a short life, so no client must give it back. The limit falls while work queues for a loop,
 * and rises as it is needed otherwise, so long round trips, slow disks and slow functions cap nothing.
 */
@NullMarked
public final class Permits {
    /** The objects of one that waits. */
    private static final int WAITER_BYTES = 1024;

    /** What a burst finds on a calm node. */
    static final int AT_REST = 1024;

    /** A transaction that takes longer is waiting for something, only reads, or has gone elsewhere. */
    static final int LIFE_MILLIS = 200;

    /** Of the limit's logarithm, in a second, at a queue of e times the target. */
    private static final double GAIN = 4;

    /** No sample counts for more targets than this, so that a pause is soon forgotten. */
    private static final double MOST_TARGETS = 4;

    /** Nor does a queue count for less, since what is let in takes a while to show in it. */
    private static final double LEAST_TARGETS = 0.5;

    private static final double SMOOTHING = 0.2;
    private static final int PEER_MEMORY_MILLIS = 50;

    private record Waiter(long since, long until, long bytes, BooleanConsumer ended) {}

    private final double targetMillis;
    private final long fewest;
    private long freeBytes;
    private Queue<Waiter> line = new ArrayDeque<>();
    private final Queue<Waiter> overdue = new ArrayDeque<>();
    private long firstDueAt = Long.MAX_VALUE;
    private double limit = AT_REST;
    private double queueMillis;
    private double peersQueueMillis;
    private long peerHeardAt;
    private long sampledAt;

    /** When each permit in use was taken. */
    private final LongArrayFIFOQueue taken = new LongArrayFIFOQueue();

    Permits(double targetMillis, long fewest, long lineBytes) {
        this.fewest = fewest;
        freeBytes = lineBytes;
        this.targetMillis = targetMillis;
    }

    /** Whether a new transaction is to go on without waiting, as it also does if the line is full. */
    public boolean isOpen() {
        return (line.isEmpty() && hasRoom()) || freeBytes <= 0;
    }

    private boolean hasRoom() {
        return taken.size() < limit;
    }

    /** It is not kept beyond {@code until}, at which its client would give up. It hears whether a permit is free. */
    public void await(long now, long until, long requestBytes, BooleanConsumer ended) {
        Waiter waiter = new Waiter(now, until, WAITER_BYTES + requestBytes, ended);
        line.add(waiter);
        freeBytes -= waiter.bytes;
        firstDueAt = Math.min(firstDueAt, until);
    }

    public boolean hasNext() {
        return !overdue.isEmpty() || (!line.isEmpty() && hasRoom());
    }

    /** Ends the waits that are over. */
    public void flush() {
        while (hasNext()) {
            Waiter next = (overdue.isEmpty() ? line : overdue).remove();
            freeBytes += next.bytes;
            next.ended.accept(hasRoom());
        }
    }

    /** Even if none is free. */
    public void take(long now) {
        taken.enqueue(now);
    }

    /** A commit has ended. One that began at another node makes up for one that went there. */
    public void giveBack() {
        if (!taken.isEmpty()) {
            taken.dequeueLong();
        }
    }

    /** The work that a node lets in falls on all, so those with a line go by the longest queue among them. */
    void heard(long now, int queueMicros) {
        if (queueMicros / 1000.0 >= peersQueueMillis || now - peerHeardAt > PEER_MEMORY_MILLIS) {
            peersQueueMillis = queueMicros / 1000.0;
            peerHeardAt = now;
        }
    }

    /** @param waitMillis how long work now waits in this node */
    void sample(long now, long waitMillis) {
        queueMillis += SMOOTHING * (Math.min((double) waitMillis, MOST_TARGETS * targetMillis) - queueMillis);
        double longest = Math.max(queueMillis, now - peerHeardAt <= 2 * PEER_MEMORY_MILLIS ? peersQueueMillis : 0);
        double targets = Math.clamp(longest / targetMillis, LEAST_TARGETS, MOST_TARGETS);
        double wanted = limit * StrictMath.pow(targets, -GAIN * (now - sampledAt) / 1000);
        limit = Math.max((double) fewest, Math.min(wanted, Math.max(AT_REST, 2 * taken.size())));
        while (!taken.isEmpty() && now - taken.firstLong() >= LIFE_MILLIS) {
            taken.dequeueLong();
        }
        sampledAt = now;
        if (now >= firstDueAt) {
            findOverdue(now);
        }
    }

    private void findOverdue(long now) {
        Queue<Waiter> all = line;
        line = new ArrayDeque<>(all.size());
        firstDueAt = Long.MAX_VALUE;
        for (Waiter waiter : all) {
            if (waiter.until <= now) {
                overdue.add(waiter);
            } else {
                line.add(waiter);
                firstDueAt = Math.min(firstDueAt, waiter.until);
            }
        }
    }

    /** How long the first in the line has waited. */
    int waitMillis(long now) {
        return line.isEmpty() ? 0 : (int) (now - line.element().since);
    }

    /** For its peers. 0 unless it has a line. */
    int queueMicros() {
        return line.isEmpty() ? 0 : (int) (queueMillis * 1000);
    }

    int limit() {
        return (int) limit;
    }
}
