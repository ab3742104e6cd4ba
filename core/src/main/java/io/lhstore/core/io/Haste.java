package io.lhstore.core.io;

import io.lhstore.protocol.Groups;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.RaftMessage;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.function.LongSupplier;

/**
 * Finds the messages that an urgent request waits for: its answer, and its group's next round with the other replicas.
 * Their frames skip the gap between writes. It is a guess, and a wrong one costs only a packet or a moment.
 */
public final class Haste {
    private static final int ROUND_MILLIS = 50;
    private static final int ANSWER_MILLIS = 2000;

    private final LongSupplier millis;

    // Each with the time at which it is forgotten.
    private final Int2LongMap groups = new Int2LongOpenHashMap();
    private final Long2LongMap answers = new Long2LongOpenHashMap();
    private long sweepAt;

    /** For those of the groups that it follows: the last entry that an urgent request waits for. */
    private final Int2LongMap entries = new Int2LongOpenHashMap();

    public Haste(LongSupplier millis) {
        this.millis = millis;
    }

    /** For every request. The sender is a client's connection, minus a node's id, or 0 for this node. */
    public void asked(long sender, Request request) {
        if (!request.getUrgent() || request.hasTurn()) {
            return;
        }
        if (sender != 0) {
            answers.put(key(sender, request.getId()), millis.getAsLong() + ANSWER_MILLIS);
        }
        if (!request.hasCoordinate()) {
            groups.put(
                    request.hasTimestamps() ? Groups.ORACLE : request.getBucket(), millis.getAsLong() + ROUND_MILLIS);
        }
    }

    /** For every frame from a peer. What only shares an urgent frame must not make the next one urgent too. */
    public void heard(Frame frame) {
        for (int i = 0; frame.getUrgent() && i < frame.getRaftCount(); i++) {
            RaftMessage message = frame.getRaft(i);
            boolean asks =
                    message.getKind() == RaftMessage.Kind.APPEND || message.getKind() == RaftMessage.Kind.CONFIRM;
            if (asks && message.getUrgent()) {
                groups.put(message.getGroup(), millis.getAsLong() + ROUND_MILLIS);
                if (message.getEntriesCount() > 0) {
                    entries.put(message.getGroup(), message.getIndex() + message.getEntriesCount());
                }
            }
        }
    }

    /** A follower may first acknowledge earlier entries, which may be awaited too. That does not use up the haste. */
    public boolean covers(RaftMessage message) {
        boolean isEarlier = !entries.isEmpty()
                && message.getKind() == RaftMessage.Kind.APPENDED
                && message.getIndex() < entries.get(message.getGroup());
        return isEarlier || coversRound(message.getGroup());
    }

    /** Whether the group's round, which is being sent, is awaited. From then on that holds only until the end of this turn. */
    public boolean coversRound(int group) {
        if (groups.isEmpty() || !groups.containsKey(group)) {
            return false;
        }
        groups.put(group, Long.MIN_VALUE);
        return true;
    }

    public boolean covers(long receiver, Response response) {
        if (response.getGrant() != 0 || answers.isEmpty()) {
            return response.getGrant() != 0 && response.getContended();
        }
        long key = key(receiver, response.getId());
        boolean awaited = answers.containsKey(key);
        if (awaited && response.getCode() != Response.Code.PREVIEW) {
            answers.remove(key);
        }
        return awaited;
    }

    public void endTurn() {
        long now = millis.getAsLong();
        if (!groups.isEmpty()) {
            groups.values().removeIf((long until) -> until <= now);
            entries.keySet().retainAll(groups.keySet());
        }
        if (now >= sweepAt) {
            sweepAt = now + ANSWER_MILLIS;
            answers.values().removeIf((long until) -> until <= now);
        }
    }

    private static long key(long sender, long id) {
        return sender * 0x9E37_79B9_7F4A_7C15L + id;
    }
}
