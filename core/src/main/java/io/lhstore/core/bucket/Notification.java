package io.lhstore.core.bucket;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.Notices;
import io.lhstore.protocol.wire.PendingState;

/** The changes of one key that one observer has yet to handle, or a page of the ledger that holds many such. */
public final class Notification {
    /** What it takes on the heap beyond its notice. */
    private static final int OVERHEAD_BYTES = 128;

    private final ByteString notice;
    private final String observer;
    private final int spilled;

    /** It belongs to the snapshots above this. */
    long since;

    /** A change that no committed run has seen. A run that started below it would handle nothing. */
    long first;

    /** The newest change. */
    long last;

    Notification(ByteString notice, long since, long first, long last, int spilled) {
        this.notice = notice;
        this.observer = Notices.observer(notice).intern();
        this.since = since;
        this.first = first;
        this.last = last;
        this.spilled = spilled;
    }

    Notification(PendingState.Notification saved) {
        this(saved.getNotice(), saved.getSince(), saved.getFirst(), saved.getLast(), saved.getSpilled());
    }

    public ByteString notice() {
        return notice;
    }

    public String observer() {
        return observer;
    }

    public long since() {
        return since;
    }

    public boolean isPage() {
        return spilled > 0;
    }

    /** How many notifications it stands for. */
    public int count() {
        return Math.max(1, spilled);
    }

    /** The memory that spilling it would free. */
    public int bytes() {
        return isPage() ? 0 : bytes(notice);
    }

    static int bytes(ByteString notice) {
        return notice.size() + OVERHEAD_BYTES;
    }

    PendingState.Notification save() {
        return PendingState.Notification.newBuilder()
                .setNotice(notice)
                .setSince(since)
                .setFirst(first)
                .setLast(last)
                .setSpilled(spilled)
                .build();
    }
}
