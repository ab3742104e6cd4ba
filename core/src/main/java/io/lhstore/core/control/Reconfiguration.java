package io.lhstore.core.control;

import io.lhstore.core.control.retention.Countdown;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.Parameters;

/** The cluster's parameters, as an operator changes them and as a period of maintenance runs out. */
final class Reconfiguration {
    private Parameters parameters;
    private long countedAt;

    Reconfiguration(Parameters parameters) {
        this.parameters = parameters;
    }

    Parameters parameters() {
        return parameters;
    }

    void change(AdminRequest.Configure change, long now) {
        Parameters.Builder changed = parameters.toBuilder();
        if (change.hasRetentionMillis()) {
            changed.setRetentionMillis(change.getRetentionMillis());
        }
        if (change.hasBucketBytes()) {
            changed.setBucketBytes(change.getBucketBytes());
        }
        if (change.hasMaintenanceMillis()) {
            changed.setMaintenanceMillis(change.getMaintenanceMillis());
            countedAt = now;
        }
        parameters = changed.build();
    }

    void countDown(long now) {
        long left = parameters.getMaintenanceMillis();
        if (left > 0 && now - countedAt >= Math.min(left, Countdown.stepMillis(now))) {
            parameters = parameters.toBuilder()
                    .setMaintenanceMillis(Math.max(0, left - (now - countedAt)))
                    .build();
            countedAt = now;
        }
    }

    boolean isInMaintenance() {
        return parameters.getMaintenanceMillis() > 0;
    }
}
