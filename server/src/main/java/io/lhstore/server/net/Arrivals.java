package io.lhstore.server.net;

import io.lhstore.protocol.wire.Frame;
import io.lhstore.server.net.Inbox.Parcel;
import io.lhstore.transport.FlushPolicy;
import java.util.ArrayList;
import java.util.List;

/** The frames that one thread has for the loops. It hands each loop a batch, since a hand-off may cost a wake-up. */
final class Arrivals {
    /** A loop starts on this many while the rest are being read. */
    private static final int BATCH_FRAMES = 32;
    /** What a parsed frame takes beside its bytes. */
    private static final int FRAME_OVERHEAD_BYTES = 256;

    private final class Batch {
        final Inbox inbox;
        List<Parcel> parcels = new ArrayList<>();
        long bytes;
        boolean hurried;

        Batch(Inbox inbox) {
            this.inbox = inbox;
        }

        void post() {
            if (parcels.isEmpty()) {
                return;
            }
            if (waits) {
                inbox.awaitRoom(bytes);
            }
            boolean large = bytes >= SendQueue.LARGE_FRAME_BYTES;
            inbox.post(parcels, bytes, hurried || large, large ? drained : () -> {});
            hurried = false;
            parcels = new ArrayList<>(parcels.size());
            bytes = 0;
        }
    }

    private final List<Batch> batches;
    private final boolean waits;
    private final Runnable drained;

    private Arrivals(List<Inbox> inboxes, boolean waits, Runnable drained) {
        this.batches = inboxes.stream().map(Batch::new).toList();
        this.waits = waits;
        this.drained = drained;
    }

    static Arrivals fromSockets(List<Inbox> inboxes) {
        return new Arrivals(inboxes, true, () -> {});
    }

    /** Two loops that waited for each other would deadlock. One is told instead when a large batch has been taken. */
    static Arrivals fromSibling(List<Inbox> inboxes, Runnable drained) {
        return new Arrivals(inboxes, false, drained);
    }

    void add(int loop, long connection, Frame frame, int bytes) {
        Batch batch = batches.get(loop);
        if (batch.inbox.loop.inEventLoop() && waits) {
            batch.inbox.deliver(connection, frame);
            return;
        }
        batch.parcels.add(new Parcel(connection, frame));
        batch.hurried = batch.hurried || !FlushPolicy.isUnhurried(frame);
        batch.bytes += FRAME_OVERHEAD_BYTES + bytes;
        if (batch.bytes >= Inbox.BACKLOG_BYTES / 4 || batch.parcels.size() >= BATCH_FRAMES) {
            batch.post();
        }
    }

    void flush() {
        batches.forEach(Batch::post);
    }
}
