package io.lhstore.client.admin;

import io.lhstore.client.Key;
import io.lhstore.client.RefusedException;
import io.lhstore.client.SnapshotTooOldException;
import io.lhstore.client.Store;
import io.lhstore.client.Table;
import io.lhstore.client.UnavailableException;
import io.lhstore.client.admin.survey.Cluster;
import io.lhstore.protocol.TableIds;
import io.lhstore.protocol.table.Catalog;
import io.lhstore.protocol.table.StandbyPlans;
import io.lhstore.protocol.table.TableCheck;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.TableEntry;
import io.lhstore.protocol.wire.TableOrder;
import java.util.List;

/** Creates, finds and drops {@linkplain Table tables}. Under TLS, creating and dropping need the admin certificate. */
public final class Tables {
    private final Cluster cluster;
    private final Copying copying;

    Tables(Cluster cluster, Copying copying) {
        this.copying = copying;
        this.cluster = cluster;
    }

    /**
     * Creates an empty table.
     *
     * @param name a letter or digit, and up to 63 more of those or of {@code . _ -}
     * @throws RefusedException if the name is taken
     */
    public Table create(String name) {
        return create(name, false);
    }

    /** The same for an {@linkplain Table#ordered ordered} one. */
    public Table createOrdered(String name) {
        return create(name, true);
    }

    private Table create(String name, boolean ordered) {
        order(TableOrder.newBuilder().setName(name).setCreate(true).setOrdered(ordered));
        return found(catalog(true), name);
    }

    /**
     * Drops the table, with its observers, sweeps and expiry rules. From then on its keys are refused, in earlier snapshots
     * too. The cluster goes on to delete them, which {@link Sweeps#list} shows.
     *
     * @throws RefusedException if there is no such table
     */
    public void drop(String name) {
        order(TableOrder.newBuilder().setName(name).setDrop(true));
    }

    /** All but the default one, by name. */
    public List<Table> list() {
        return catalog(true).existing().stream().map(Tables::of).toList();
    }

    /** See {@link Store#table}. Only a name that the nearest node lacks needs the control group. */
    public Table get(String name) {
        return name.equals(TableIds.DEFAULT_NAME)
                ? Table.DEFAULT
                : catalog(false).named(checked(name)).map(Tables::of).orElseGet(() -> found(catalog(true), name));
    }

    /**
     * For gateways, which may run beside nodes of 0.7.0. Later nodes make this check at each read.
     *
     * @throws SnapshotTooOldException if the table's name may have meant another in that snapshot
     */
    public void requireAt(long snapshot, long table) {
        if (TableIds.serial(table) > TableIds.serialBefore(snapshot)) {
            Catalog near = catalog(false);
            String replaced = TableCheck.replaced(table, snapshot, near.isTooOldFor(table) ? catalog(true) : near);
            if (replaced != null) {
                throw new SnapshotTooOldException(replaced);
            }
        }
    }

    /** For people: those of {@link #list}, as any node knows them, so it needs no control group. */
    public List<String> names() {
        return catalog(false).existing().stream().map(TableEntry::getName).toList();
    }

    /** For people: the name of the table with that {@linkplain Key#tableId id}, or the id if it has long been dropped. */
    public String nameOf(long id) {
        return catalog(false).nameOf(id);
    }

    /** Estimates the table's size from up to 100,000 of its keys, or 16 MiB. It ends early if the nodes take seconds to find them. */
    public TableSize size(Table table) {
        return TableSize.sample(table, cluster.timestamp(), copying);
    }

    private void order(TableOrder.Builder order) {
        checked(order.getName());
        cluster.order(AdminRequest.newBuilder().setTable(order.setNow(cluster.timestamp())));
    }

    private Catalog catalog(boolean confirmed) {
        var header = cluster.header(confirmed);
        if (confirmed && StandbyPlans.isInFirstCopy(header.getJobsList())) {
            throw new UnavailableException(StandbyPlans.FIRST_COPY);
        }
        return new Catalog(header.getTables());
    }

    private static Table found(Catalog catalog, String name) {
        return of(catalog.named(name).orElseThrow(() -> new RefusedException(Catalog.lack(name))));
    }

    static Table of(TableEntry table) {
        return new Table(table.getName(), table.getId());
    }

    private static String checked(String name) {
        String problem = TableIds.problem(name);
        if (problem != null) {
            throw new IllegalArgumentException(problem);
        }
        return name;
    }
}
