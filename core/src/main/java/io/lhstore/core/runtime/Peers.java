package io.lhstore.core.runtime;

import io.lhstore.protocol.wire.Frame;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;

/** What this node has lately seen of the others, and of itself where a method says so. All of it is a hint. */
public final class Peers {
    private static final long MEMORY_MILLIS = 3000;

    /** A dead node's last frames can arrive after the news of its death, and must not clear it of suspicion. */
    private static final long LAST_WORDS_MILLIS = 50;
    /** How long a flag of a frame counts for, unless a later frame repeats it. */
    private static final long FLAG_MILLIS = 300;

    /** Any frame ends a peer's silence. */
    private enum State {
        PRESENT,
        /** It did not answer. */
        SILENT,
        /** It says that its process is about to end. */
        LEAVING,
        /** Its connection was lost, or it fell silent while leaving. */
        ENDED,
        /** It has been strained ever since it ended: a new process, whose answers queue behind its catching up. */
        RETURNING
    }

    private static final class Peer {
        State state = State.PRESENT;
        long since;
        long heardAt;
        long missedAt;
        long strainedUntil;

        /** It has said goodbye, or calls are turned away. A connection is also lost if the network fails. */
        boolean knownGone;

        boolean deletionsWait;
        boolean diskAtFloor;
        long spareBytes;

        void enter(State next, long now) {
            state = next;
            since = now;
        }
    }

    private final Int2ObjectMap<Peer> peers = new Int2ObjectOpenHashMap<>();
    private final IntSet full = new IntOpenHashSet();
    private long oldestView;
    private boolean selfDeaf;

    /** No live node routes under an older table than this. */
    public long oldestView() {
        return oldestView;
    }

    public void hearOldestView(long version) {
        oldestView = Math.max(oldestView, version);
    }

    /** Whether no large packet of the others reaches this node. */
    public boolean isSelfDeaf() {
        return selfDeaf;
    }

    public void setSelfDeaf(boolean deaf) {
        selfDeaf = deaf;
    }

    /** A sibling has the same connections, and so is no witness of a silence */
    public void heard(Frame frame, boolean fromSibling, long now) {
        int node = frame.getFrom();
        Peer peer = peer(node);
        peer.heardAt = now;

        peer.deletionsWait = frame.getDeletionsWait();
        peer.diskAtFloor = frame.getDiskAtFloor();
        peer.spareBytes = frame.hasSpareBytes() ? frame.getSpareBytes() : Long.MAX_VALUE;
        for (int i = 0; i < frame.getSilentCount(); i++) {
            if (!fromSibling) {
                peer(frame.getSilent(i)).missedAt = now;
            }
            noteSilence(frame.getSilent(i), now);
        }
        if (frame.getStrained()) {
            peer.strainedUntil = now + FLAG_MILLIS;
        }
        if (peer.state != State.ENDED || now - peer.since >= LAST_WORDS_MILLIS) {
            boolean returning = frame.getStrained() && (peer.state == State.ENDED || peer.state == State.RETURNING);
            peer.knownGone = frame.getLeaving();
            peer.enter(frame.getLeaving() ? State.LEAVING : returning ? State.RETURNING : State.PRESENT, now);
        }
        if (frame.getDiskFull()) {
            full.add(node);
        } else {
            full.remove(node);
        }
    }

    public long heardAt(int node) {
        Peer peer = peers.get(node);
        return peer == null ? 0 : peer.heardAt;
    }

    /** Whether another process has lately called it silent, and it has not been heard here since. */
    public boolean isMissedElsewhere(int node, long now) {
        return peer(node).missedAt > Math.max(heardAt(node), now - MEMORY_MILLIS);
    }

    /** It did not answer: try others first for a while. */
    public void suspect(int node, long now) {
        peer(node).enter(isGone(node) ? State.ENDED : State.SILENT, now);
    }

    /** Its beats have stopped, here or elsewhere. What this node has just heard from it counts for more. */
    public void noteSilence(int node, long now) {
        if (now - heardAt(node) > FLAG_MILLIS && !isSuspect(node, now)) {
            suspect(node, now);
        }
    }

    /** Whether it has been found silent after that time, and not been heard since. */
    public boolean fellSilentAfter(int node, long time) {
        Peer peer = peer(node);
        return peer.state == State.SILENT && peer.since > time;
    }

    /** Whether a frame of it may have been read since it was last suspected. */
    public boolean mayHaveSpokenSince(int node) {
        return heardAt(node) >= peer(node).since;
    }

    /** As {@link #suspect}, for a node whose process seems to have ended. */
    public void suspectDead(int node, long now) {
        peer(node).enter(State.ENDED, now);
    }

    /** Its machine answers, and turns calls away. */
    public void noteRefusal(int node) {
        peer(node).knownGone = true;
    }

    /** As {@link #isGone}, on evidence that no silence gives. */
    public boolean isKnownGone(int node) {
        return peer(node).knownGone;
    }

    /** Of this node itself. */
    public void noteLeaving(int node, long now) {
        peer(node).enter(State.LEAVING, now);
    }

    /** Whether others should be asked first. */
    public boolean isSuspect(int node, long now) {
        Peer peer = peer(node);
        return switch (peer.state) {
            case SILENT, ENDED -> now - peer.since < MEMORY_MILLIS;
            case RETURNING -> now < peer.strainedUntil;
            case PRESENT, LEAVING -> false;
        };
    }

    /** Whether its process is about to end, or seems to have. Also of this node itself. */
    public boolean isGone(int node) {
        State state = peer(node).state;
        return state == State.LEAVING || state == State.ENDED;
    }

    /** Whether it has said that its process is about to end, and that has not happened yet. */
    public boolean isLeaving(int node) {
        return peer(node).state == State.LEAVING;
    }

    /** Whether it should be given nothing to lead just now: it has said so, or has said nothing for too long. */
    public boolean isStrained(int node, long now) {
        Peer peer = peer(node);
        return now < peer.strainedUntil || now - peer.heardAt >= FLAG_MILLIS;
    }

    public boolean anyFull() {
        return !full.isEmpty();
    }

    public boolean isFull(int node, long now) {
        return full.contains(node) && now - heardAt(node) < MEMORY_MILLIS;
    }

    /** Whether deletions have taken their share of its disk's reserve. */
    public boolean holdsDeletionsBack(int node, long now) {
        return isFull(node, now) && peer(node).deletionsWait;
    }

    /** Whether its disk has no room for a replica to catch up. */
    public boolean isAtFloor(int node, long now) {
        return isFull(node, now) && peer(node).diskAtFloor;
    }

    /** The room that a standby's node has left to keep for a promotion. A silent one has none. */
    public long spareBytes(int node, long now) {
        return now - heardAt(node) < MEMORY_MILLIS ? peer(node).spareBytes : 0;
    }

    private Peer peer(int node) {
        return peers.computeIfAbsent(node, _ -> new Peer());
    }
}
