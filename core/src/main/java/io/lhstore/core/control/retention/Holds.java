package io.lhstore.core.control.retention;

import io.lhstore.protocol.wire.HoldOrder;
import io.lhstore.protocol.wire.NamedHold;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The named holds, with the changes that the table does not show yet. Their time is counted in ticks, so a step of the
 * time of day ends none: it only moves the end that the table shows.
 */
public final class Holds {
    /** Every delta of the table carries them all. */
    private static final int MOST = 100;

    /** By the node's own time. */
    private final Map<String, Long> ends = new HashMap<>();

    /** The oldest first. */
    private final List<NamedHold> holds;

    private final LongSupplier fence;

    public Holds(List<NamedHold> inTable, LongSupplier fence) {
        this.fence = fence;
        holds = new ArrayList<>(inTable);
    }

    public List<NamedHold> all() {
        return holds;
    }

    /** What no node has cleaned up yet, of all that this kind of hold keeps. */
    long oldestToHold(boolean deletionsOnly) {
        return deletionsOnly && !holds.isEmpty()
                ? Math.min(fence.getAsLong(), holds.getFirst().getTimestamp())
                : fence.getAsLong();
    }

    /** {@code now} counts from the start of the tenure. */
    public void expire(long now, long wallMillis) {
        holds.forEach(hold -> ends.putIfAbsent(
                hold.getName(),
                now + (hold.getLeftMillis() > 0 ? hold.getLeftMillis() : hold.getUntilMillis() - wallMillis)));
        ends.values().removeIf(end -> end <= now);
        holds.removeIf(hold -> !ends.containsKey(hold.getName()));
        holds.replaceAll(hold -> {
            long left = Objects.requireNonNull(ends.get(hold.getName())) - now;
            return hold.getLeftMillis() > 0 && hold.getLeftMillis() - left < Countdown.stepMillis(now)
                    ? hold
                    : hold.toBuilder()
                            .setLeftMillis(left)
                            .setUntilMillis(wallMillis + left)
                            .build();
        });
    }

    /** Returns why not, or null. */
    public @Nullable String grant(HoldOrder order, long now, long wallMillis) {
        NamedHold held = holds.stream()
                .filter(hold -> hold.getName().equals(order.getName()))
                .findFirst()
                .orElse(null);
        if (order.getMillis() == 0) {
            holds.remove(held);
            ends.remove(order.getName());
            return null;
        }
        long oldest = oldestToHold(order.getDeletionsOnly());
        if (held != null && order.getTimestamp() != 0 && order.getTimestamp() != held.getTimestamp()) {
            return "there is a hold named " + order.getName() + " already: renew or release it";
        } else if (held == null && order.getTimestamp() == 0) {
            return "there is no hold named " + order.getName() + ": it may have ended";
        } else if (order.getTimestamp() != 0 && order.getTimestamp() < oldest) {
            return "timestamp " + order.getTimestamp() + " is too old to hold: clean-up has reached " + oldest;
        } else if (held == null && holds.size() >= MOST) {
            return "there are " + MOST + " holds already";
        }
        holds.remove(held);
        NamedHold renewed = order.getTimestamp() == 0 ? held : null;
        ends.put(order.getName(), now + order.getMillis());
        holds.add(NamedHold.newBuilder()
                .setName(order.getName())
                .setTimestamp(renewed == null ? order.getTimestamp() : renewed.getTimestamp())
                .setDeletionsOnly(renewed == null ? order.getDeletionsOnly() : renewed.getDeletionsOnly())
                .setUntilMillis(wallMillis + order.getMillis())
                .setLeftMillis(order.getMillis())
                .build());
        holds.sort(Comparator.comparingLong(NamedHold::getTimestamp));
        return null;
    }
}
