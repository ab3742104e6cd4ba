package io.lhstore.client.engine.calls;

import io.lhstore.client.engine.waiting.Timers;
import io.lhstore.protocol.Limits;
import io.lhstore.protocol.table.Loops;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.Lineage;
import io.lhstore.protocol.wire.Request;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** The connections: packs requests into frames, tells slow nodes from silent ones, and closes what is idle. */
public final class Peers {
    /** No call has this id, so the answer counts only as a sign of life. */
    private static final Request PING = Request.newBuilder().setId(1).build();

    /** Nor has any this one, that of a {@link #tell}. */
    static final long TELLING_ID = PING.getId() + 1;

    static final long FIRST_CALL_ID = TELLING_ID + 1;

    private static final int PING_MILLIS = 150;
    private static final int SUSPECT_MILLIS = 400;
    private static final int SUSPECT_PING_MILLIS = 500;
    private static final int OVERLOAD_ALLOWANCE_MILLIS = 1000;

    /** A ping queues behind the data before it, so that data gets time to pass at this rate. */
    private static final int SLOW_BYTES_PER_MILLI = 20_000;

    /** Data is given time to pass at this rate before it is sent again: on a slow link, copies only slow each other. */
    static final int SLOWEST_BYTES_PER_MILLI = 2000;

    /** A renewal could be too late behind this much. */
    private static final int CROWD_BYTES = 32 << 10;

    private static final long PASS_OVER_MILLIS = 1500;
    private static final int MOST_DOUBLINGS = 3;

    /** Below the age at which nodes ask about a lock that is in nobody's way. */
    static final int LINGER_MILLIS = 900;

    /** Those that are due this soon leave with one that is due now, so that each does not wake this thread and its agent. */
    private static final int LINGER_SLACK_MILLIS = 100;

    private static final int IDLE_MILLIS = 60_000;

    /** Long enough for the table to call a node down that is cut off. */
    private static final int SHUN_MILLIS = 5000;

    final Lag lag;
    private final Timers timers;
    private final Transport transport;
    private final Tally tally;
    private final Map<String, Peer> byAddress = new LinkedHashMap<>();
    private final Map<String, Line> lines = new HashMap<>();
    private final Chain<Peer> open = new Chain<>();
    private final List<Peer> urgent = new ArrayList<>();

    /** With the time since when, oldest first. */
    private final Map<Peer, Long> lingering = new LinkedHashMap<>();

    private final Timers.Chore lingerEnd;
    private final Timers.Chore idleCheck;

    public Peers(Timers timers, Transport transport, Tally tally) {
        this.timers = timers;
        this.lag = new Lag(timers);
        this.transport = transport;
        this.tally = tally;
        this.lingerEnd = timers.chore(LINGER_MILLIS, this::hurryLingering);
        this.idleCheck = timers.chore(IDLE_MILLIS / 4, this::closeIdle);
    }

    public Peer at(String address) {
        Peer peer = byAddress.get(address);
        if (peer == null) {
            peer = new Peer(address, lines.computeIfAbsent(Loops.process(address), process -> new Line()));
            peer.line.peers.add(peer);
            byAddress.put(address, peer);
        }
        return peer;
    }

    List<Peer> unconfirmed() {
        return byAddress.values().stream()
                .filter(peer -> peer.unconfirmed && !peer.suspect)
                .toList();
    }

    /** The request goes at the next flush. */
    void send(Peer peer, Request request) {
        peer.outbox.add(request);
        hurry(peer);
    }

    /** The request rides with the next frame for this peer, or goes alone within a second. */
    void sendSoon(Peer peer, Request request) {
        if (peer.outbox.isEmpty()) {
            lingering.putIfAbsent(peer, timers.now());
            lingerEnd.wake();
        }
        peer.outbox.add(request);
    }

    /** Has a node of an earlier generation move on, or stop. Under TLS, it heeds only an administrator. */
    void tell(Peer peer, Lineage lineage) {
        send(
                peer,
                Request.newBuilder()
                        .setId(TELLING_ID)
                        .setAdmin(AdminRequest.newBuilder().setAdopt(lineage))
                        .build());
    }

    void dropUnsent(Predicate<Request> unwanted) {
        byAddress.values().forEach(peer -> peer.outbox.removeIf(unwanted));
    }

    /** Takes back the requests for that peer that want no answer and have not left yet. */
    List<Request> withdrawUnanswered(Peer peer) {
        List<Request> unanswered =
                peer.outbox.stream().filter(request -> request.getId() == 0).toList();
        peer.outbox.removeIf(request -> request.getId() == 0);
        return unanswered;
    }

    private void hurry(Peer peer) {
        if (!peer.urgent) {
            peer.urgent = true;
            urgent.add(peer);
        }
    }

    private boolean hurryLingering() {
        for (Map.Entry<Peer, Long> since : lingering.entrySet()) {
            if (since.getValue() + LINGER_MILLIS > timers.now() + LINGER_SLACK_MILLIS) {
                lingerEnd.wakeBy(since.getValue() + LINGER_MILLIS);
                break;
            }
            hurry(since.getKey());
        }
        return false;
    }

    void flush(long cluster) {
        for (Peer peer : urgent) {
            peer.urgent = false;
            lingering.remove(peer);
            sendRenewalsAside(peer, cluster);
            for (int first = 0; first < peer.outbox.size(); ) {
                Frame frame = pack(peer, peer.outbox, first, cluster);
                transport.send(peer.address, frame);
                first += frame.getRequestsCount();
            }
            peer.outbox.clear();
        }
        urgent.clear();
        if (lingering.isEmpty()) {
            lingerEnd.rest();
        }
    }

    /** On a slow link they would wait behind large values for longer than what they renew lasts. */
    private void sendRenewalsAside(Peer peer, long cluster) {
        if (peer.line.waitingBytes > CROWD_BYTES) {
            peer.line.crowd(timers.now());
        }
        if (!peer.line.isCrowded(timers.now())) {
            return;
        }
        List<Request> renewals =
                peer.outbox.stream().filter(Reminders::goesAside).toList();
        if (!renewals.isEmpty()) {
            // The node may have no room for a second connection.
            peer.outbox.removeIf(request -> Reminders.goesAside(request) && !request.hasRenew());
            for (int first = 0; first < renewals.size(); ) {
                Frame frame = pack(peer, renewals, first, cluster);
                transport.sendAside(peer.address, frame);
                first += frame.getRequestsCount();
            }
        }
    }

    /** As many as fit, from the first on. */
    private Frame pack(Peer peer, List<Request> requests, int first, long cluster) {
        int end = first;
        for (int bytes = 0; end < requests.size() && bytes < Limits.FRAME_TARGET_BYTES; end++) {
            bytes += requests.get(end).getSerializedSize();
        }
        peer.usedAt = timers.now();
        if (!peer.isOpen()) {
            open.add(peer);
            idleCheck.wake();
        }
        tally.frames++;
        tally.requests += end - first;
        return Frame.newBuilder()
                .setCluster(cluster)
                .setToLoop(peer.loop)
                .addAllRequests(requests.subList(first, end))
                .build();
    }

    public void heard(Peer peer) {
        peer.heard(timers.now());
    }

    /** Another node's word spares each client its own wait to find out. What this one has heard itself counts for more. */
    void saidToBeSilent(Peer peer) {
        if (!peer.suspect && peer.heardAt < timers.now() - SUSPECT_MILLIS) {
            peer.fellSilent();
        }
    }

    void disconnected(Peer peer, String reason) {
        open.remove(peer);
        peer.outbox.clear();
        // Also if it owed nothing: a machine that reboots is silent next, which takes far longer to find out.
        peer.hungUp(reason);
    }

    /** The next connection looks the name up again, and may so reach another node. */
    void heardAnother(Peer peer, String reason) {
        peer.hungUp(reason);
        peer.line.peers.forEach(loop -> transport.close(loop.address));
    }

    void heardForeigner(Peer peer, String reason) {
        heardAnother(peer, reason);
        peer.foreign = true;
    }

    /** It may be the wanted node with an empty disk, whose answers count, or one that has taken over its address. */
    void heardNodeInNoCluster(Peer peer) {
        if (peer.line.peers.stream().allMatch(loop -> loop.waiting == 0)) {
            transport.passOver(peer.address);
        }
    }

    /** Whether to send to this peer. Wanting a suspect one is what gets it tried again. */
    boolean usable(Peer peer) {
        if (peer.suspect && !peer.down) {
            pingEvery(peer, SUSPECT_PING_MILLIS);
        }
        return !peer.suspect && !peer.down;
    }

    /** For when no node is usable. One that the table calls down may be back, and have a newer table. */
    void doubtTable(Peer peer) {
        if (peer.down && peer.listed) {
            pingEvery(peer, SUSPECT_PING_MILLIS);
        }
    }

    boolean isDeferred(Peer peer) {
        return transport.defers(peer.address);
    }

    /** For a relay that has let a call time out. */
    void shun(Peer relay) {
        relay.shunnedUntil = timers.now() + SHUN_MILLIS;
    }

    boolean isShunned(Peer relay) {
        return timers.now() < relay.shunnedUntil;
    }

    /**
     * For a peer that owes an answer. A store may know of thousands that don't.
     *
     * @param ownPause how long this process has just been held up, which is not the peer's fault
     */
    void watchSilence(Peer peer, long ownPause) {
        if (!peer.isOpen() || peer.watchedAt == timers.now()) {
            return;
        }
        peer.watchedAt = timers.now();
        if (peer.line.watchedAt != timers.now()) {
            watchBacklog(peer.line, peer.address);
        }
        peer.quietSince = Math.min(timers.now(), peer.quietSince + ownPause);
        long silence = peer.waiting > peer.parked ? timers.now() - peer.quietSince - allowance(peer) : 0;
        if (silence >= PING_MILLIS) {
            pingEvery(peer, peer.suspect ? SUSPECT_PING_MILLIS : PING_MILLIS);
        }
        if (silence >= SUSPECT_MILLIS + peer.line.waitingBytes / SLOW_BYTES_PER_MILLI) {
            peer.fellSilent();
            passOverInTime(peer);
        }
    }

    /** Only a crowded connection is worth a system call. That it drains is no sign of life: a paused node's does too. */
    private void watchBacklog(Line line, String address) {
        int waiting = 0;
        long unflushed = 0;
        for (Peer peer : line.peers) {
            waiting += peer.waiting;
            for (Request request : peer.outbox) {
                unflushed += request.getSerializedSize();
            }
        }
        long backlog = line.isCrowded(timers.now()) && waiting > 0 ? transport.backlogBytes(address) : 0;
        long arrived = line.queuedBytes - backlog - unflushed;
        line.draining = backlog > 0 && arrived > line.arrivedBytes;
        line.arrivedBytes = Math.max(line.arrivedBytes, arrived);
        line.watchedAt = timers.now();
    }

    /** A paused node keeps its connections open. The wait doubles, in case every address is only slow. */
    private void passOverInTime(Peer peer) {
        boolean siblingAnswers = peer.line.peers.stream()
                .anyMatch(other -> other != peer && other.heardAt > timers.now() - PASS_OVER_MILLIS);
        if (peer.passOverAt == 0 || peer.line.draining || siblingAnswers) {
            peer.passOverAt = timers.now()
                    + (PASS_OVER_MILLIS << Math.min(peer.passedOver, MOST_DOUBLINGS))
                    + peer.line.waitingBytes / SLOWEST_BYTES_PER_MILLI;
        } else if (timers.now() >= peer.passOverAt) {
            peer.passOverAt = 0;
            peer.passedOver++;
            transport.passOver(peer.address);
        }
    }

    /** A node that says it is overloaded is slow to answer, and pings from every client would finish it off. */
    private long allowance(Peer peer) {
        return Math.max(lag.allowanceMillis(), timers.now() < peer.overloadedUntil ? OVERLOAD_ALLOWANCE_MILLIS : 0);
    }

    private void pingEvery(Peer peer, int millis) {
        if (peer.pingedAt <= timers.now() - millis) {
            peer.pingedAt = timers.now();
            send(peer, PING);
        }
    }

    private boolean closeIdle() {
        for (Peer peer : open.toList()) {
            if (peer.waiting == 0 && timers.now() - peer.usedAt >= IDLE_MILLIS) {
                open.remove(peer);
                transport.close(peer.address);
            }
        }
        return !open.isEmpty();
    }

    void closeAll() {
        for (Peer peer : open.toList()) {
            open.remove(peer);
            transport.close(peer.address);
        }
        transport.hangUp();
    }
}
