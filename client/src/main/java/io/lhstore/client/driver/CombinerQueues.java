package io.lhstore.client.driver;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lhstore.client.Key;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Transaction;

/** The rows in which the combiner of this name keeps its additions. They outlive a drop of its observer. */
public record CombinerQueues(String name) {
    /** So many need not be recorded. */
    public static final int DEFAULT = 4;

    /** The most queues that anybody has used, and the start of the transaction that said so. */
    public record Width(int queues, long writer) {}

    public byte[] row(int queue) {
        return ("combiner:" + name + ":" + queue).getBytes(UTF_8);
    }

    public Width width(Snapshot snapshot) {
        return snapshot.get(widthKey())
                .map(value -> new String(value, UTF_8).split(" ", 2))
                .map(fields -> new Width(Integer.parseInt(fields[0]), Long.parseLong(fields[1])))
                .orElse(new Width(DEFAULT, 0));
    }

    public void widen(Transaction transaction, int queues) {
        transaction.put(widthKey(), (queues + " " + transaction.timestamp()).getBytes(UTF_8));
    }

    /** Notifies the observer of each queue that is not empty. With no slot in it, a notice is for a whole queue. */
    public void notifyOfQueued(Transaction transaction, int leastWidth) {
        int widest = Math.max(leastWidth, width(transaction).queues());
        for (int queue = 0; queue < widest; queue++) {
            Key whole = Key.of(row(queue));
            if (transaction.list(whole.row(), whole.column()).iterator().hasNext()) {
                transaction.trigger(name, whole);
            }
        }
    }

    private Key widthKey() {
        return Key.of("combiner:" + name + ":queues");
    }
}
