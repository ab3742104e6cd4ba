package io.lhstore.core.node;

import io.lhstore.core.replica.Replica;
import io.lhstore.core.replica.Replicas;
import io.lhstore.core.runtime.Context;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.wire.Member;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.NullMarked;

/** Whether other nodes have all that this one has. The table alone can't tell, since it stands still without a majority. */
@NullMarked
final class OtherCopies {
    private final Context context;
    private final Replicas replicas;
    private Map<Integer, Long> leaderlessSince = Map.of();

    OtherCopies(Context context, Replicas replicas) {
        this.context = context;
        this.replicas = replicas;
    }

    /** Call about once a second. Empty during an ordinary election or start, which leaves the last answer in force. */
    Optional<Boolean> exist() {
        Map<Integer, Long> leaderless = new HashMap<>();
        boolean areUp = true;
        for (Replica replica : replicas.all()) {
            var placement = context.layout.placement(replica.group());
            if (placement == null) {
                continue;
            }
            areUp &= placement.getReplicasList().stream()
                    .filter(id -> id != context.self())
                    .map(context.layout::member)
                    .anyMatch(other -> other != null && other.getState() == Member.State.UP);
            if (placement.getReplicasList().contains(context.self())
                    && replica.raft().leaderId() == 0) {
                leaderless.put(replica.group(), leaderlessSince.getOrDefault(replica.group(), context.now()));
            }
        }
        leaderlessSince = leaderless;
        long overdue = context.now() - context.settings.get(Setting.DOWN_MILLIS);
        boolean mayExist = areUp && leaderless.values().stream().allMatch(since -> since > overdue);
        return mayExist && !leaderless.isEmpty() ? Optional.empty() : Optional.of(mayExist);
    }
}
