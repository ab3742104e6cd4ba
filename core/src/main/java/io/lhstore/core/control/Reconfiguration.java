package io.lhstore.core.control;

import io.lhstore.core.control.placement.Plan;
import io.lhstore.core.control.retention.Countdown;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.Parameters;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The cluster's parameters, as an operator changes them and as a period of maintenance runs out. */
final class Reconfiguration {
    /** Every change of the table carries them all. */
    private static final int MOST_REVOKED = 256;

    private final Plan plan;
    private Parameters parameters;
    private long countedAt;

    Reconfiguration(Parameters parameters, Plan plan) {
        this.plan = plan;
        this.parameters = parameters;
    }

    Parameters parameters() {
        return parameters;
    }

    /** Makes the whole change and returns null, or makes none of it and returns why. */
    @Nullable
    String change(AdminRequest.Configure change, long now) {
        Parameters.Builder changed = parameters.toBuilder();
        try {
            change.getUnsetList()
                    .forEach(name -> changed.removeSettings(Setting.live(name).label()));
            change.getSetMap().forEach((name, value) -> {
                Setting setting = Setting.live(name);
                changed.putSettings(setting.label(), setting.checked(value));
            });
        } catch (IllegalArgumentException e) {
            return e.getMessage();
        }
        Set<String> revoked = new LinkedHashSet<>(parameters.getRevokedList());
        revoked.addAll(change.getRevokeList());
        if (revoked.size() > Math.max(MOST_REVOKED, parameters.getRevokedCount()) && !change.getInherited()) {
            return "at most " + MOST_REVOKED + " certificates can be revoked: make a new authority";
        }
        changed.clearRevoked().addAllRevoked(revoked);
        if (change.hasReplicas()) {
            String objection = plan.resize(change.getReplicas());
            if (objection != null) {
                return objection;
            }
            changed.setWantedReplicas(change.getReplicas());
        }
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
        return null;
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
