package io.lhstore.core.control.jobs;

import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.wire.Archive;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.Receipt;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.List;

/** The part of the control group's state that is not in the table. Other nodes have only a copy of its jobs, for a recovery. */
public final class Archives {
    /** Every replica must forget at the same points, so these are part of the log's format. */
    static final int MOST_RECEIPTS = 4096;

    private static final int MOST_JOBS = Layout.MOST_RETIRED;

    private final Deque<Receipt> receipts = new ArrayDeque<>();
    private final Deque<ClusterJob> jobs = new ArrayDeque<>();

    public void add(Archive more) {
        add(receipts, more.getReceiptsList(), MOST_RECEIPTS);
        add(jobs, more.getJobsList(), MOST_JOBS);
    }

    private static <T> void add(Deque<T> kept, List<T> more, int most) {
        kept.addAll(more);
        while (kept.size() > most) {
            kept.removeFirst();
        }
    }

    public Archive save() {
        return Archive.newBuilder().addAllReceipts(receipts).addAllJobs(jobs).build();
    }

    public Collection<Receipt> receipts() {
        return receipts;
    }

    public Collection<ClusterJob> jobs() {
        return jobs;
    }

    /** Whether it has the receipt of every order that was recorded after that version of the table. */
    public boolean reachBackTo(long version) {
        return receipts.size() < MOST_RECEIPTS || receipts.getFirst().getVersion() <= version;
    }
}
