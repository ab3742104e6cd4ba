package io.lhstore.core.runtime;

import io.lhstore.protocol.wire.Frame;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;

/** What this node has lately seen of the others. All of it is a hint. */
public final class Peers {
    private static final long MEMORY_MILLIS = 3000;

    /** A dead node's last frames can arrive after the news of its death, and must not clear it of suspicion. */
    private static final long LAST_WORDS_MILLIS = 50;
    /** How long a flag of a frame counts for, unless a later frame repeats it. */
    private static final long FLAG_MILLIS = 300;

    private final Int2LongMap heardAt = new Int2LongOpenHashMap();
    private final Int2LongMap suspectUntil = new Int2LongOpenHashMap();
    private final Int2LongMap lastWordsUntil = new Int2LongOpenHashMap();
    private final Int2LongMap strainedUntil = new Int2LongOpenHashMap();
    private final IntSet full = new IntOpenHashSet();
    private final IntSet gone = new IntOpenHashSet();
    private final Int2LongMap lockCutoff = new Int2LongOpenHashMap();
    private long oldestView;

    /** No live node routes under an older table than this. */
    public long oldestView() {
        return oldestView;
    }

    public void hearOldestView(long version) {
        oldestView = Math.max(oldestView, version);
    }

    public void heard(Frame frame, long now) {
        int node = frame.getFrom();
        if (frame.getStrained()) {
            strainedUntil.put(node, now + FLAG_MILLIS);
        }
        heardAt.put(node, now);
        if (now >= lastWordsUntil.get(node)) {
            suspectUntil.remove(node);
        }
        noteLocks(node, frame.getLockCutoff());
        if (frame.getLeaving()) {
            gone.add(node);
        } else {
            gone.remove(node);
        }
        if (frame.getDiskFull()) {
            full.add(node);
        } else {
            full.remove(node);
        }
    }

    /** Also of this node itself. */
    public void noteLocks(int node, long cutoff) {
        if (cutoff != 0) {
            lockCutoff.put(node, cutoff);
        } else {
            lockCutoff.remove(node);
        }
    }

    /** 0 while the node has memory for more locks. Otherwise, transactions that started later must give up theirs. */
    public long lockCutoff(int node) {
        return lockCutoff.get(node);
    }

    public long heardAt(int node) {
        return heardAt.get(node);
    }

    /** It did not answer: try others first for a while. */
    public void suspect(int node, long now) {
        suspectUntil.put(node, now + MEMORY_MILLIS);
    }

    /** As {@link #suspect}, for a node whose process seems to have ended. */
    public void suspectDead(int node, long now) {
        suspect(node, now);
        lastWordsUntil.put(node, now + LAST_WORDS_MILLIS);
    }

    public boolean isSuspect(int node, long now) {
        return now < suspectUntil.get(node);
    }

    /** Its process is about to end, or seems to have. Also of this node itself. */
    public void noteGone(int node) {
        gone.add(node);
    }

    /** Until it is heard from again, with no word of leaving. */
    public boolean isGone(int node) {
        return gone.contains(node);
    }

    public boolean isStrained(int node, long now) {
        return now < strainedUntil.get(node);
    }

    public boolean anyFull() {
        return !full.isEmpty() || !lockCutoff.isEmpty();
    }

    public boolean isFull(int node, long now) {
        return full.contains(node) && now - heardAt(node) < MEMORY_MILLIS;
    }
}
