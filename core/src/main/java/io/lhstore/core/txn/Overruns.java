package io.lhstore.core.txn;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The tickets whose turns have expired in one bucket. One that comes back is alive and slow, so its next turns last longer
 * by the time that it was away. It may be the only one to want its key meanwhile, so this outlasts the key's queue.
 */
final class Overruns {
    private static final int MOST_TICKETS = 1024;
    private static final long REMEMBERED_MILLIS = 600_000;

    /** The ticket may have been paused rather than slow, and may die in its turn. */
    private static final long MOST_EXTRA_MILLIS = 10_000;

    /** @param awayMillis from the expired grant to the ticket's return, or 0 until then */
    private record Overrun(long grantedAt, long awayMillis) {}

    private final SequencedMap<Long, Overrun> byTicket = new LinkedHashMap<>();

    void expired(long ticket, long grantedAt) {
        byTicket.putLast(ticket, new Overrun(grantedAt, 0));
        if (byTicket.size() > MOST_TICKETS) {
            byTicket.pollFirstEntry();
        }
    }

    void asked(long ticket, long now) {
        byTicket.computeIfPresent(
                ticket, (_, last) -> last.awayMillis > 0 ? last : new Overrun(last.grantedAt, now - last.grantedAt));
    }

    long extraMillis(long ticket) {
        Overrun last = byTicket.get(ticket);
        return last == null ? 0 : Math.min(last.awayMillis, MOST_EXTRA_MILLIS);
    }

    void forgetOld(long now) {
        while (!byTicket.isEmpty() && now - byTicket.firstEntry().getValue().grantedAt > REMEMBERED_MILLIS) {
            byTicket.pollFirstEntry();
        }
    }
}
