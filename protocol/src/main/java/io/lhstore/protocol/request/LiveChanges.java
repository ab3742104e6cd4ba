package io.lhstore.protocol.request;

import io.lhstore.protocol.wire.AdminRequest;
import org.jspecify.annotations.Nullable;

/** Orders that change the number of replicas, the nodes' settings, or the certificates that they refuse. */
public final class LiveChanges {
    public static final int MOST_REPLICAS = 7;

    private LiveChanges() {}

    public static boolean areIn(AdminRequest.ConfigureOrBuilder change) {
        return change.hasReplicas() || change.getSetCount() + change.getUnsetCount() + change.getRevokeCount() > 0;
    }

    static @Nullable String problem(AdminRequest.Configure change) {
        if (change.hasReplicas() && (change.getReplicas() < 1 || change.getReplicas() > MOST_REPLICAS)) {
            return "the number of replicas must be from 1 to " + MOST_REPLICAS;
        }
        return change.getRevokeList().stream().allMatch(serial -> serial.matches("[1-9a-f][0-9a-f]{0,39}"))
                ? null
                : "not a certificate's serial number";
    }
}
