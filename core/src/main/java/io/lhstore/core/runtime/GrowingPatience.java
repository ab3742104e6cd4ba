package io.lhstore.core.runtime;

import io.lhstore.core.settings.Setting;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.NullMarked;

/**
 * How long each node's answers may take. One that comes too late doubles that, so no disk or link is too slow,
 * while a dead node is passed over as soon as ever.
 */
@NullMarked
public class GrowingPatience {
    /** A node that has not been asked for so many times its patience starts afresh. */
    private static final int FORGOTTEN_AFTER = 16;

    private static final int MOST_OVERDUE = 1024;

    private record Granted(long millis, long at) {}

    private final Context context;
    private final int leastPeriods;
    private final Map<Integer, Granted> byNode = new HashMap<>();

    /** For how long each question that was given up had been waited for, by its id. */
    private final SequencedMap<Long, Long> overdue = new LinkedHashMap<>();

    /** @param leastPeriods the election periods that each node has at first */
    public GrowingPatience(Context context, int leastPeriods) {
        this.leastPeriods = leastPeriods;
        this.context = context;
    }

    public long leastMillis() {
        return leastPeriods * context.settings.get(Setting.ELECTION_MILLIS);
    }

    /** For a question that goes to the node now. */
    public long grant(int node) {
        Granted last = byNode.remove(node);
        if (last == null || context.now() - last.at > FORGOTTEN_AFTER * last.millis) {
            return leastMillis();
        }
        byNode.put(node, new Granted(last.millis, context.now()));
        return last.millis;
    }

    public void ranOut(long id, long millis) {
        overdue.put(id, millis);
        if (overdue.size() > MOST_OVERDUE) {
            overdue.pollFirstEntry();
        }
    }

    public void observe(int node, long id) {
        Long late = overdue.remove(id);
        if (late != null) {
            long millis = Math.max(grant(node), 2 * late);
            byNode.put(node, new Granted(millis, context.now()));
        }
    }
}
