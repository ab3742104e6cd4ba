package io.lhstore.core.runtime;

import com.google.protobuf.MessageLite;
import io.lhstore.core.settings.Setting;
import io.lhstore.core.settings.Settings;
import io.lhstore.protocol.Limits;
import io.lhstore.protocol.wire.Response;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;

/**
 * Flow control by the answers' bytes. Nobody knows a value's size before it is read, so a large answer that finds no
 * room lets go of its bytes, and its request waits. Once there is room, that much is reserved and the request is served
 * again, as any request may be. So only the request takes memory while it waits, and a value is read twice at most.
 */
final class AnswerFlow {
    /** One destination is given another large answer while it has less than this on its way. */
    static final int WINDOW_BYTES = 2 << 20;

    /**
     * Clients that read slowly can fill the room, and overdraw it by a value. Beyond that there is a little for those who
     * have taken all their answers.
     */
    private static final int SPARE_BYTES = Limits.VALUE_BYTES + WINDOW_BYTES;

    /** Clients that read fast have taken their answers by then. */
    private static final int CLEARING_MILLIS = 100;

    /** More than an id and a timestamp take. */
    private static final int BARE_ANSWER_BYTES = 24;

    /** A request may end without any answer, as when a recovery cuts it short. */
    private static final int RESERVATION_MILLIS = 10_000;

    enum Verdict {
        SEND,
        HELD,
        /** Too many requests wait already, or too long ones. */
        REFUSE
    }

    private record Held(int bytes, int keptBytes, long since, Runnable serveAgain) {}

    private record Reservation(int bytes, long until) {}

    /** The large answers for one destination that the network does not have yet, by the ids of their requests. */
    private static final class Line {
        final long destination;
        final Long2ObjectLinkedOpenHashMap<Held> held = new Long2ObjectLinkedOpenHashMap<>(0);
        final Long2ObjectLinkedOpenHashMap<Reservation> reserved = new Long2ObjectLinkedOpenHashMap<>(0);
        long heldBytes;
        long reservedBytes;
        long draftedBytes;

        Line(long destination) {
            this.destination = destination;
        }
    }

    private final LongUnaryOperator queuedFor;
    private final LongSupplier room;
    private final long mostHeld;
    private final long mostKeptBytes;
    /** Smaller answers always pass: under 4 KiB, by default. The limit on requests in progress bounds them. */
    private final long largeBytes;

    private final long modestBytes;

    private final Long2ObjectLinkedOpenHashMap<Line> lines = new Long2ObjectLinkedOpenHashMap<>();
    private long promisedBytes;
    private int heldCount;
    private long keptBytes;
    private boolean leastGoesFirst = true;
    private long now;

    /**
     * @param queuedFor the bytes that the network holds for a destination
     * @param room how many more it can take for all of them
     */
    AnswerFlow(LongUnaryOperator queuedFor, LongSupplier room, Settings settings) {
        this.queuedFor = queuedFor;
        this.room = room;
        mostHeld = settings.get(Setting.REQUEST_LIMIT);
        mostKeptBytes = settings.get(Setting.BACKLOG_BYTES);
        modestBytes = settings.get(Setting.BATCH_BYTES) / 4;
        largeBytes = Math.max(BARE_ANSWER_BYTES, settings.get(Setting.BATCH_BYTES) / 256);
    }

    boolean isLarge(int bytes) {
        return bytes >= largeBytes;
    }

    /** @param kept the message that {@code serveAgain} keeps alive */
    Verdict offer(long destination, Response answer, MessageLite kept, Runnable serveAgain) {
        Line line = lines.get(destination);
        boolean expected = line != null && endReservation(line, answer.getId());
        int bytes = answer.getSerializedSize();
        // Only data can be asked for again. OVERLOADED in place of a commit's outcome would say that nothing was done.
        if (!isLarge(bytes) || answer.getCode() != Response.Code.OK) {
            return Verdict.SEND;
        }
        if (line == null) {
            line = new Line(destination);
            lines.put(destination, line);
        }
        if (expected || (line.held.isEmpty() && hasRoom(line, bytes, now))) {
            line.draftedBytes += bytes;
            promisedBytes += bytes;
            return Verdict.SEND;
        }
        if (heldCount >= mostHeld || keptBytes > mostKeptBytes) {
            return Verdict.REFUSE;
        }
        // A request that was sent again keeps its one place.
        Held earlier = line.held.put(answer.getId(), new Held(bytes, kept.getSerializedSize(), now, serveAgain));
        line.heldBytes += bytes - (earlier == null ? 0 : earlier.bytes);
        heldCount += earlier == null ? 1 : 0;
        keptBytes += kept.getSerializedSize() - (earlier == null ? 0 : earlier.keptBytes);
        return Verdict.HELD;
    }

    /**
     * Serves the requests whose answers have room now. Destinations take turns, and each that is paused wastes seconds with
     * its own. So every other time, the one that waits for the least goes first.
     */
    void resume() {
        while (heldCount > 0 && resumeSome()) {
            // A request that nobody waits for any more gives its room back at once.
        }
    }

    /** Takes back the room of answers that have not come. One that still does may have to wait again. */
    void tick(long now) {
        this.now = now;
        for (Line line : lines.values()) {
            while (!line.reserved.isEmpty() && line.reserved.get(line.reserved.firstLongKey()).until <= now) {
                endReservation(line, line.reserved.firstLongKey());
            }
        }
    }

    private boolean resumeSome() {
        List<Runnable> resumed = new ArrayList<>();
        List<Line> order = new ArrayList<>(lines.values());
        if (leastGoesFirst) {
            lines.values().stream()
                    .filter(this::hasRoomForNext)
                    .min(Comparator.comparingLong(line -> line.heldBytes))
                    .ifPresent(order::addFirst);
        }
        for (Line line : order) {
            while (hasRoomForNext(line)) {
                long id = line.held.firstLongKey();
                Held held = line.held.removeFirst();
                heldCount--;
                line.heldBytes -= held.bytes;
                keptBytes -= held.keptBytes;
                endReservation(line, id);
                line.reserved.put(id, new Reservation(held.bytes, now + RESERVATION_MILLIS));
                line.reservedBytes += held.bytes;
                promisedBytes += held.bytes;
                lines.getAndMoveToLast(line.destination);
                resumed.add(held.serveAgain);
            }
        }
        leastGoesFirst ^= !resumed.isEmpty();
        resumed.forEach(Runnable::run);
        return !resumed.isEmpty();
    }

    private boolean hasRoomForNext(Line line) {
        Held next = line.held.isEmpty() ? null : line.held.get(line.held.firstLongKey());
        return next != null && hasRoom(line, next.bytes, next.since);
    }

    /** The network now has, and counts, all that was passed. */
    void flushed() {
        for (var each = lines.values().iterator(); each.hasNext(); ) {
            Line line = each.next();
            promisedBytes -= line.draftedBytes;
            line.draftedBytes = 0;
            if (line.held.isEmpty() && line.reserved.isEmpty()) {
                each.remove();
            }
        }
    }

    private boolean endReservation(Line line, long id) {
        Reservation ended = line.reserved.remove(id);
        int bytes = ended == null ? 0 : ended.bytes;
        line.reservedBytes -= bytes;
        promisedBytes -= bytes;
        return bytes > 0;
    }

    private boolean hasRoom(Line line, int bytes, long heldSince) {
        long underWay = line.reservedBytes + line.draftedBytes + queuedFor.applyAsLong(line.destination);
        long spare = underWay == 0 ? spareFor(bytes, heldSince) : 0;
        return promisedBytes - spare < room.getAsLong() && underWay < WINDOW_BYTES;
    }

    /** An answer that is not modest first gives the room time to clear, and leaves as much as it takes for smaller ones. */
    private long spareFor(int bytes, long heldSince) {
        if (bytes <= modestBytes) {
            return SPARE_BYTES;
        }
        return now - heldSince < CLEARING_MILLIS ? 0 : Math.max(0, SPARE_BYTES - 2L * bytes);
    }
}
