package io.lhstore.transport.link;

import io.lhstore.protocol.Limits;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Combines the workers' requests for timestamps that leave in one write to a process. A batch is closed before it is
 * sent, so every timestamp is issued after its worker asked. Nothing is sent again: the workers do that.
 */
final class TimestampBatches {
    /** By then each of its workers has long asked again. */
    private static final int FORGET_TICKS = 20;

    private static final int MOST_ASKERS = 1 << 16;

    private record Asker(Route route, long id, int count, boolean preview) {}

    /** Only requests that would have reached the same loop, for the same generation, are alike. */
    private record Addressee(long cluster, int loop) {}

    private static final class Batch {
        final List<Asker> askers = new ArrayList<>();
        int count;
        long oldestOpen;
        boolean preview;
        int ticks;
    }

    private final Switchboard board;
    private final Trunk node;
    private final Map<Addressee, Batch> open = new LinkedHashMap<>();
    private final Map<Long, Batch> sent = new LinkedHashMap<>();
    private long lastId;
    private int askers;

    TimestampBatches(Switchboard board, Trunk node) {
        this.board = board;
        this.node = node;
    }

    void add(Route route, Frame frame) throws IOException {
        Addressee addressee = new Addressee(frame.getCluster(), frame.getToLoop());
        for (int i = 0; i < frame.getRequestsCount() && askers < MOST_ASKERS; i++) {
            Request request = frame.getRequests(i);
            if (!Switchboard.canCombine(request)) {
                throw new IOException("a request can't be combined with others");
            }
            Request.Timestamps wanted = request.getTimestamps();
            Batch earlier = open.get(addressee);
            if (earlier != null && earlier.count + wanted.getCount() > Limits.TIMESTAMP_BATCH) {
                send();
            }
            Batch batch = open.computeIfAbsent(addressee, first -> new Batch());
            batch.askers.add(new Asker(route, request.getId(), wanted.getCount(), wanted.getPreview()));
            batch.count += wanted.getCount();
            batch.preview |= wanted.getPreview();
            if (wanted.getOldestOpen() != 0 && (batch.oldestOpen == 0 || wanted.getOldestOpen() < batch.oldestOpen)) {
                batch.oldestOpen = wanted.getOldestOpen();
            }
            askers++;
            board.timestampsAsked++;
        }
    }

    void send() {
        if (!open.isEmpty()) {
            open.forEach(this::send);
            open.clear();
        }
    }

    private void send(Addressee addressee, Batch batch) {
        sent.put(++lastId, batch);
        board.timestampsSent++;
        Request.Timestamps.Builder wanted = Request.Timestamps.newBuilder()
                .setCount(batch.count)
                .setOldestOpen(batch.oldestOpen)
                .setPreview(batch.preview);
        Frame.Builder frame = Frame.newBuilder()
                .setCluster(addressee.cluster)
                .setToLoop(addressee.loop)
                .addRequests(Request.newBuilder().setId(lastId).setTimestamps(wanted));
        node.send(Kind.FRAME, Gateway.AGENT, frame.build());
    }

    /** Each worker gets the frame that the node would have sent it. */
    void share(Frame frame) {
        Frame.Builder copy = frame.toBuilder();
        for (Response answer : frame.getResponsesList()) {
            boolean preview = answer.getCode() == Response.Code.PREVIEW;
            Batch batch = preview ? sent.get(answer.getId()) : sent.remove(answer.getId());
            if (batch == null) {
                continue;
            }
            askers -= preview ? 0 : batch.askers.size();
            Response.Builder part = answer.toBuilder();
            long next = answer.getTimestamp();
            for (Asker asker : batch.askers) {
                if (asker.preview || !preview) {
                    part.setId(asker.id).setTimestamp(answer.getTimestamp() == 0 ? 0 : next);
                    asker.route
                            .worker()
                            .take(copy.clearResponses().addResponses(part).build(), asker.route);
                }
                next += asker.count;
            }
        }
    }

    void tick() {
        for (var each = sent.values().iterator(); each.hasNext(); ) {
            Batch batch = each.next();
            if (++batch.ticks > FORGET_TICKS) {
                askers -= batch.askers.size();
                each.remove();
            }
        }
    }
}
