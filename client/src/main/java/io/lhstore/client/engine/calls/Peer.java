package io.lhstore.client.engine.calls;

import io.lhstore.protocol.table.Loops;
import io.lhstore.protocol.wire.Request;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One loop's address: what waits to be sent there, and how it has been answering. */
public final class Peer extends Chain.Link<Peer> {
    public final String address;
    final int loop;
    final Line line;
    final List<Request> outbox = new ArrayList<>();
    /** The calls that were last sent here and have no answer yet. */
    int waiting;

    /** Those of them that wait for work, and so are owed no answer yet. */
    int parked;

    /** When it was last heard, or began to owe an answer. */
    long quietSince;

    long heardAt = Long.MIN_VALUE;
    long pingedAt = Long.MIN_VALUE;
    long watchedAt = Long.MIN_VALUE;
    long usedAt;
    /** When part of a long frame last came from it. Other answers may be queued behind that. */
    long streamedAt = Long.MIN_VALUE;
    /** When the last long frame began to come, and until when it keeps the connection busy. */
    private long streamingSince;

    private long streamingUntil = Long.MIN_VALUE;
    /** When to try another address of its name if it stays silent, or 0, and how many have been tried. */
    long passOverAt;

    int passedOver;
    long shunnedUntil = Long.MIN_VALUE;
    /** It hung up or fell silent, and has not been heard since. */
    boolean suspect;
    /** Why it is suspect, in words for the user. */
    String trouble = "";
    /** Its last answer came from another cluster. */
    boolean foreign;
    /** The table has a node at this address. Otherwise it may stand for any. */
    boolean listed;
    /** The table says to route around it. */
    boolean down;
    /** The table says that it should lead nothing. */
    boolean impaired;
    /** It has been sent requests that ask for no answer. */
    boolean unconfirmed;
    /** The node that last passed a request on to it. */
    @Nullable
    Peer wayRound;

    /** Until when its word counts that it rations this client, and that it is overloaded. */
    long rationsUntil = Long.MIN_VALUE;

    long overloadedUntil = Long.MIN_VALUE;
    int pressure;
    boolean urgent;

    Peer(String address, Line line) {
        this.address = address;
        this.loop = Loops.index(address);
        this.line = line;
    }

    /** Whether it has been sent a frame since its connection last ended. */
    boolean isOpen() {
        return linked;
    }

    public void receivedPart(long now) {
        if (streamingUntil != Long.MAX_VALUE) {
            streamingSince = now;
        }
        streamingUntil = Long.MAX_VALUE;
        streamedAt = now;
        line.crowd(now);
    }

    /** The longer a frame took, the longer the link may take to bring the start of the next. */
    public void receivedWhole(long now) {
        if (streamingUntil == Long.MAX_VALUE) {
            streamingUntil = now + (now - streamingSince) / 2;
        }
    }

    boolean isStreaming(long now) {
        return now < streamingUntil;
    }

    void fellSilent() {
        suspect = true;
        trouble = "no answer";
    }

    void hungUp(String reason) {
        suspect = true;
        trouble = reason;
        streamingUntil = Long.MIN_VALUE;
    }

    void heard(long now) {
        foreign = false;
        passOverAt = 0;
        passedOver = 0;
        suspect = false;
        quietSince = now;
        heardAt = now;
    }
}
