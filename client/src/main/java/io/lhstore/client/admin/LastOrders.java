package io.lhstore.client.admin;

import io.lhstore.client.admin.survey.ClusterView;
import io.lhstore.protocol.table.Catalog;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.wire.NamedHold;
import io.lhstore.protocol.wire.NodeInfo;
import io.lhstore.protocol.wire.ObserverDefinition;
import io.lhstore.protocol.wire.ObserverSet;
import io.lhstore.protocol.wire.Parameters;
import io.lhstore.protocol.wire.RecoveryPlan;
import io.lhstore.protocol.wire.Table;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** What the nodes know of a lost control group's orders beyond their tables. */
final class LastOrders {
    private LastOrders() {}

    /** Buckets log only what was committed. A control replica's last entry may have been overruled, so it is only named. */
    static void addTo(RecoveryPlan.Builder plan, ClusterView view) {
        Layout table = view.layout();
        view.nodes().stream()
                .map(NodeInfo::getObservers)
                .max(Comparator.comparingLong(ObserverSet::getVersion))
                .ifPresent(plan::setObservers);
        ObserverSet observers =
                plan.getObservers().getVersion() > table.observers().getVersion()
                        ? plan.getObservers()
                        : table.observers();
        Map<String, Object> kept = byName(observers, table.catalog(), table.holds(), table.parameters());
        view.nodes().stream()
                .map(NodeInfo::getLastOrders)
                .filter(logged -> logged.getVersion() > table.version())
                .flatMap(logged -> differences(kept, logged))
                .distinct()
                .sorted()
                .forEach(plan::addForgotten);
    }

    private static Stream<String> differences(Map<String, Object> kept, Table last) {
        Map<String, Object> logged =
                byName(last.getObservers(), new Catalog(last.getTables()), last.getHoldsList(), last.getParameters());
        return Stream.concat(kept.keySet().stream(), logged.keySet().stream())
                .filter(name -> !Objects.equals(kept.get(name), logged.get(name)));
    }

    /** Without what counts down by itself. */
    private static Map<String, Object> byName(
            ObserverSet observers, Catalog tables, List<NamedHold> holds, Parameters parameters) {
        Map<String, Object> orders = new HashMap<>();
        for (ObserverDefinition observer : observers.getObserversList()) {
            orders.put("the observer " + observer.getName(), observer);
        }
        tables.existing().forEach(table -> orders.put("the table " + table.getName(), table.getId()));
        holds.forEach(hold -> orders.put("the hold " + hold.getName(), hold.getTimestamp()));
        parameters.getSettingsMap().forEach((name, value) -> orders.put("the setting " + name, value));
        parameters.getRevokedList().forEach(serial -> orders.put("the revocation of " + serial, true));
        orders.put("the retention time", parameters.getRetentionMillis());
        orders.put("the compression", parameters.getZstd());
        orders.put("the size of buckets", parameters.getBucketBytes());
        orders.put("the number of replicas", Layout.replicaCount(parameters));
        return orders;
    }
}
