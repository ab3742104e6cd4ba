package io.lhstore.core.control;

import io.lhstore.core.control.placement.Plan;
import io.lhstore.core.control.retention.Countdown;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.table.FeatureLevel;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.table.Restorations;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.Parameters;
import io.lhstore.protocol.wire.RestorePlan;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The cluster's parameters, as an operator changes them and as a period of maintenance runs out. */
final class Reconfiguration {
    /** They are all on the table's first page, which takes 3.5 MB with so many. */
    private static final int MOST_REVOKED = 100_000;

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
    String change(AdminRequest.Configure change, int featureLevel, long now) {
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
        int added = change.getInherited() ? 0 : revoked.size() - parameters.getRevokedCount();
        if (added > 0 && revoked.size() > MOST_REVOKED) {
            return "at most " + MOST_REVOKED + " certificates can be revoked: make a new authority";
        } else if (added > 0 && revoked.size() > Layout.FEW_REVOKED && featureLevel < FeatureLevel.MANY_REVOKED) {
            return FeatureLevel.advice(FeatureLevel.MANY_REVOKED);
        }
        changed.clearRevoked().addAllRevoked(revoked);
        if (change.getZstd() && featureLevel < FeatureLevel.ZSTD) {
            return FeatureLevel.advice(FeatureLevel.ZSTD);
        } else if (change.hasZstd()) {
            changed.setZstd(change.getZstd());
        }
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

    /**
     * The programs of a backup's cluster must be able to read what is written after its restore. So this goes into the
     * change of the table that opens the buckets, and a restore that fails changes nothing.
     */
    void followRestore(List<ClusterJob> before, List<ClusterJob> after) {
        RestorePlan opened = Restorations.origin(after);
        if (opened != null
                && opened.getTimestamp() > Restorations.horizon(before)
                && !opened.hasStandby()
                && !opened.getZstd()) {
            parameters = parameters.toBuilder().clearZstd().build();
        }
    }

    void setImportedBefore(long timestamp) {
        if (parameters.getImportedBefore() != timestamp) {
            parameters = parameters.toBuilder().setImportedBefore(timestamp).build();
        }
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
