package io.lhstore.core.mend;

import io.lhstore.core.runtime.Context;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.wire.MendAnswer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.NullMarked;

/**
 * How long each node's answers may take. One that comes too late doubles that, so no disk or link is too slow for a mend,
 * while a dead node is passed over as soon as ever.
 */
@NullMarked
final class Patience {
    /** In election periods. */
    private static final int LEAST = 4;

    /** A node that has not been asked for so many times its patience starts afresh. */
    private static final int FORGOTTEN_AFTER = 16;

    private static final int MOST_OVERDUE = 1024;

    private record Granted(long millis, long at) {}

    private final Context context;
    private final Map<Integer, Granted> byNode = new HashMap<>();
    private final Map<Integer, Long> lastWaits = new HashMap<>();
    private long waits;

    /** For how long each question that was given up had been waited for, by its id. */
    private final SequencedMap<Long, Long> overdue = new LinkedHashMap<>();

    Patience(Context context) {
        this.context = context;
    }

    long leastMillis() {
        return LEAST * context.settings.get(Setting.ELECTION_MILLIS);
    }

    /** For a question that goes to the node now. */
    long grant(int node) {
        Granted last = byNode.remove(node);
        if (last == null || context.now() - last.at > FORGOTTEN_AFTER * last.millis) {
            return leastMillis();
        }
        byNode.put(node, new Granted(last.millis, context.now()));
        return last.millis;
    }

    /** A replica that is behind or away holds each question for a while, so the others are asked first. */
    void noteWaitFor(int node) {
        lastWaits.put(node, ++waits);
    }

    /** The later that was, the higher. */
    long lastWaitFor(int node) {
        return lastWaits.getOrDefault(node, 0L);
    }

    void ranOut(long id, long millis) {
        overdue.put(id, millis);
        if (overdue.size() > MOST_OVERDUE) {
            overdue.pollFirstEntry();
        }
    }

    void observe(int node, MendAnswer answer) {
        Long late = overdue.remove(answer.getId());
        if (late != null) {
            long millis = Math.max(grant(node), 2 * late);
            byNode.put(node, new Granted(millis, context.now()));
        }
    }
}
