package io.lhstore.core.node;

import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.Start;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.NullMarked;

/**
 * An operator's word that no second process has run as a node. A benched pair proves its starts by itself, so a partner
 * whose disk is empty or old has forgotten the only record of one. The word goes to the starts that were running when it was
 * given. It never gets stale, since those remember any process that they meet later.
 */
@NullMarked
final class TwinWords {
    /** Frames may be lost, so it is repeated for so long. */
    private static final int REPEAT_MILLIS = 3000;

    private final Int2LongMap audience = new Int2LongOpenHashMap();
    private final SortedSet<Integer> knownAlone = new TreeSet<>();
    private final IntSet lost = new IntOpenHashSet();
    private long repeatUntil = Long.MIN_VALUE;

    /** The word is about this node. */
    void give(List<Start> running, long now) {
        running.forEach(start -> audience.put(start.getNode(), start.getNumber()));
        repeatUntil = now + REPEAT_MILLIS;
    }

    /** Its pairs may go on without what it knows. Its return must not stop them, so its next start gets the word. */
    void giveUp(int node) {
        lost.add(node);
    }

    /** Whether the frame is to be answered with the word. */
    boolean isOwed(Frame frame, long now) {
        if (frame.getStart() != 0 && lost.remove(frame.getFrom())) {
            audience.put(frame.getFrom(), frame.getStart());
            repeatUntil = now + REPEAT_MILLIS;
        }
        return now < repeatUntil
                && frame.getStart() != 0
                && frame.getStart() == audience.get(frame.getFrom())
                && frame.getFolder().getAloneFor() == 0;
    }

    /** The nodes about which this start has had the word. */
    SortedSet<Integer> knownAlone() {
        return knownAlone;
    }
}
