package io.lhstore.client.admin;

import io.lhstore.protocol.Parked;
import io.lhstore.protocol.wire.NodeInfo;
import io.lhstore.protocol.wire.ObserverLoad;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/**
 * How far one observer is behind, in the buckets whose leaders answered.
 *
 * @param backlog its pending notifications
 * @param ageMillis of the oldest pending change
 * @param failing keys whose last run threw or passed its deadline
 * @param behind whether that age is more than is allowed, or it has notifications that a recovery has parked
 */
public record ObserverHealth(String name, long backlog, long ageMillis, long failing, boolean behind) {
    static List<ObserverHealth> of(List<NodeInfo> nodes, Duration allowedLag) {
        Map<String, ObserverHealth> byName = new TreeMap<>();
        for (NodeInfo node : nodes) {
            for (ObserverLoad load : node.getCondition().getObserversList()) {
                boolean behind = Parked.isName(load.getName())
                        ? load.getBacklog() > 0
                        : Duration.ofMillis(load.getAgeMillis()).compareTo(allowedLag) > 0;
                byName.merge(
                        load.getName(),
                        new ObserverHealth(
                                load.getName(), load.getBacklog(), load.getAgeMillis(), load.getFailing(), behind),
                        ObserverHealth::plus);
            }
        }
        return List.copyOf(byName.values());
    }

    private ObserverHealth plus(ObserverHealth other) {
        return new ObserverHealth(
                name,
                backlog + other.backlog,
                Math.max(ageMillis, other.ageMillis),
                failing + other.failing,
                behind || other.behind);
    }

    String problem() {
        if (Parked.isName(name)) {
            return String.format(
                    Locale.ROOT,
                    "a recovery has parked %,d notifications of observer %s, which may have had their runs. Settle them"
                            + " with `lhstore observers parked`.",
                    backlog,
                    Parked.origin(name));
        }
        return String.format(
                        Locale.ROOT, "observer %s is %,d s behind, with %,d pending. ", name, ageMillis / 1000, backlog)
                + (failing == 0
                        ? "Start more workers, or drop it."
                        : String.format(Locale.ROOT, "The runs of %,d fail: `lhstore observers` shows why.", failing));
    }
}
