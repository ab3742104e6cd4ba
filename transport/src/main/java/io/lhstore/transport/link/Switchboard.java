package io.lhstore.transport.link;

import io.lhstore.protocol.Limits;
import io.lhstore.protocol.wire.Request;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The link agent: it joins each worker's routes to the processes that the worker names. It keeps nothing that matters, so
 * whatever it can't serve it closes, and the worker goes directly. One thread at a time may use it or any of its trunks.
 */
public final class Switchboard {
    public static final int TICK_MILLIS = 500;

    /** The longest that an answer waits for others: far below the silence at which a worker doubts a node. */
    public static final int HOLD_MILLIS = 20;

    /** Its way to the nodes. */
    public interface Dialer {
        /** Gives the trunk a socket, greets, and connects later. */
        <T extends Trunk> T dial(String process, Function<Trunk.Socket, T> trunk);
    }

    /** By process. One that failed to open stays for a while, so that it is not dialled for every worker. */
    final Map<String, NodeEnd> nodes = new LinkedHashMap<>();

    final Set<WorkerEnd> workers = new LinkedHashSet<>();
    long backlog;
    long framesPassed;
    long timestampsAsked;
    long timestampsSent;
    long detours;
    long answersHeld;

    private final List<WorkerEnd> holding = new ArrayList<>();
    private final Dialer dialer;
    private final Executor afterHold;
    private final long memoryBytes;

    /**
     * The memory is for all that waits to be written.
     *
     * @param afterHold runs a task after {@link #HOLD_MILLIS}, as the one thread that uses this
     */
    public Switchboard(Dialer dialer, Executor afterHold, long memoryBytes) {
        this.afterHold = afterHold;
        this.dialer = dialer;
        this.memoryBytes = memoryBytes;
    }

    /** Whether it asks for timestamps and says nothing else. Comparing sizes also covers the fields of later versions. */
    public static boolean canCombine(Request request) {
        Request.Timestamps wanted = request.getTimestamps();
        if (wanted.getCount() < 1 || wanted.getCount() > Limits.TIMESTAMP_BATCH || wanted.getOldestOpen() < 0) {
            return false;
        }
        Request.Timestamps.Builder plain = Request.Timestamps.newBuilder()
                .setCount(wanted.getCount())
                .setOldestOpen(wanted.getOldestOpen())
                .setPreview(wanted.getPreview());
        return Request.newBuilder()
                        .setId(request.getId())
                        .setTimestamps(plain)
                        .build()
                        .getSerializedSize()
                == request.getSerializedSize();
    }

    /** A worker has connected. The subject is that of its certificate, with the serial number, or empty without TLS. */
    public Trunk accept(Trunk.Socket socket, String address, String subject) {
        WorkerEnd worker = new WorkerEnd(this, socket, address + "\n" + subject);
        workers.add(worker);
        return worker;
    }

    /** Time is counted in these, so that a pause of the agent is not blamed on the nodes. */
    public void tick() {
        List.copyOf(nodes.values()).forEach(NodeEnd::tick);
        List.copyOf(workers).forEach(WorkerEnd::tick);
    }

    public Map<String, Long> metrics() {
        return Map.of(
                "workers", (long) workers.size(),
                "nodes", nodes.values().stream().filter(NodeEnd::isServing).count(),
                "queued_bytes", backlog,
                "frames_total", framesPassed,
                "timestamp_requests_total", timestampsAsked,
                "timestamp_batches_total", timestampsSent,
                "frames_held_total", answersHeld,
                "detours_total", detours);
    }

    /** Null if it has just been tried in vain. */
    @Nullable
    NodeEnd reach(String process) {
        NodeEnd node = nodes.get(process);
        if (node == null) {
            node = dialer.dial(process, socket -> new NodeEnd(this, socket, process));
            nodes.put(process, node);
        }
        return node.isClosed() ? null : node;
    }

    void releaseSoon(WorkerEnd worker) {
        if (holding.isEmpty()) {
            afterHold.execute(() -> {
                holding.forEach(WorkerEnd::release);
                holding.clear();
            });
        }
        holding.add(worker);
    }

    /** Half of the memory is for anybody, and the other half is shared equally. */
    boolean isOverShare(long bytes) {
        return backlog > memoryBytes / 2 && bytes > memoryBytes / 2 / (workers.size() + nodes.size());
    }
}
