package io.lhstore.core.control.jobs;

import io.lhstore.protocol.TableIds;
import io.lhstore.protocol.table.Catalog;
import io.lhstore.protocol.table.FeatureLevel;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.table.SweepPlans;
import io.lhstore.protocol.table.TableCheck;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.SweepTask;
import io.lhstore.protocol.wire.TableEntry;
import io.lhstore.protocol.wire.TableOrder;
import io.lhstore.protocol.wire.TableRef;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Users' tables as they will be in the next change of the placement table. */
public final class TableCatalog {
    /** Every delta of the placement table carries them, and as many dropped ones. */
    static final int MOST = 256;

    /** Beyond so many, dropped tables don't wait for the lists of changes. */
    private static final int FEW_DROPPED = MOST / 2;

    private final Layout layout;
    private final RandomGenerator random;
    private Catalog catalog;

    public TableCatalog(Layout layout, RandomGenerator random) {
        this.layout = layout;
        this.random = random;
        catalog = layout.catalog();
    }

    public Catalog catalog() {
        return catalog;
    }

    public boolean hasAny() {
        return !catalog.existing().isEmpty();
    }

    /** Returns why not, or null. */
    public @Nullable String grant(TableOrder order) {
        return switch (order.getActionCase()) {
            case CREATE -> create(order.getName(), order.getNow(), order.getOrdered());
            case DROP -> drop(order.getName(), order.getNow());
            case ACTION_NOT_SET -> "this node does not know that order about a table";
        };
    }

    private @Nullable String create(String name, long now, boolean ordered) {
        if (catalog.named(name).isPresent()) {
            return "there is a table named " + name + " already";
        } else if (catalog.existing().size() >= MOST) {
            return "a cluster has at most " + MOST + " tables";
        } else if (catalog.set().getEntriesList().stream()
                        .mapToInt(table -> 1 + table.getRulesCount())
                        .sum()
                >= 2 * MOST) {
            return "too many tables were dropped lately: wait until their keys have left all snapshots"
                    + layout.holds().stream()
                            .filter(hold -> !hold.getDeletionsOnly())
                            .findFirst()
                            .map(hold -> ", which the hold " + hold.getName() + " keeps")
                            .orElse("");
        }
        // No snapshot may have two tables of one name.
        long created = catalog.set().getEntriesList().stream()
                .filter(table -> table.getName().equals(name))
                .mapToLong(TableEntry::getDropped)
                .reduce(now, Math::max);
        long id = TableIds.next(catalog.set().getLastSerial(), now, random);
        put(withNamesake(TableEntry.newBuilder()
                .setId(ordered ? TableIds.ordered(id) : id)
                .setName(name)
                .setCreated(created)
                .build()));
        return null;
    }

    /** Notes in the entry what this catalog knows of earlier tables of its name, which may then leave. */
    private TableEntry withNamesake(TableEntry table) {
        long until;
        if (catalog.withId(table.getId()).isPresent()) {
            until = catalog.namesakeUntil(table.getId());
        } else if (catalog.set().getEntriesList().stream()
                .anyMatch(other -> other.getName().equals(table.getName()))) {
            until = table.getCreated();
        } else {
            until = Math.min(table.getCreated(), catalog.set().getForgottenUntil());
        }
        return table.toBuilder()
                .setNamesakeUntil(Math.max(until, table.getNamesakeUntil()))
                .build();
    }

    private @Nullable String drop(String name, long now) {
        TableEntry table = catalog.named(name).orElse(null);
        if (table == null) {
            return Catalog.lack(name);
        }
        put(table.toBuilder().setDropped(Math.max(now, table.getCreated())).build());
        return null;
    }

    /** Why nothing new may be set up for that table, or null. */
    public @Nullable String objection(TableRef table) {
        return catalog.exists(table.getId()) ? null : TableCheck.gone(table.getId(), catalog);
    }

    @Nullable
    String objection(SweepTask task) {
        String gone = objection(task.getTable());
        return gone != null ? gone : TableCheck.replaced(task.getTable().getId(), task.getTo(), catalog);
    }

    /** Those of a backup's that would change the catalog. */
    List<TableEntry> lacking(List<TableEntry> tables) {
        return tables.stream()
                .filter(table -> !Catalog.exists(table) || !catalog.exists(table.getId()))
                .toList();
    }

    /** Why a restore can't bring these, or null. */
    @Nullable
    String objection(List<TableEntry> lacking, List<ClusterJob> jobs) {
        List<TableEntry> existing = lacking.stream().filter(Catalog::exists).toList();
        for (TableEntry table : existing) {
            if (catalog.named(table.getName()).isPresent()) {
                return "the backup brings its own table " + table.getName() + ": drop this cluster's first";
            } else if (jobs.stream()
                    .anyMatch(job -> SweepPlans.isRunning(job)
                            && job.getSweep().getTask().getTable().getId() == table.getId())) {
                return "the keys of the dropped table " + table.getName()
                        + " are still being deleted: see `lhstore sweeps`";
            }
        }
        return catalog.existing().size() + existing.size() > MOST
                ? "a cluster has at most " + MOST + " tables: drop some to make room for the backup's"
                : null;
    }

    /** For a standby, which has the tables of its source's snapshot and no others. Its readers may be further behind than the source's. */
    void replace(List<TableEntry> tables, long snapshot) {
        Set<Long> ids = tables.stream().map(TableEntry::getId).collect(Collectors.toSet());
        if (catalog.set().getEntriesList().stream().anyMatch(table -> !ids.contains(table.getId()))) {
            noteForgotten(snapshot);
        }
        set(tables.stream()
                .map(table -> Catalog.exists(table) ? withNamesake(table) : table)
                .toList());
    }

    /** Whether no table that the snapshot had can have been forgotten. */
    boolean knowsAllAt(long snapshot) {
        return catalog.set().getForgottenUntil() <= snapshot;
    }

    /** For a promotion, which may have gone back to a snapshot that still has the keys of a cleared table. */
    void clearAgainFrom(long snapshot) {
        catalog.set().getEntriesList().stream()
                .filter(table -> table.getCleared() && table.getEnded() >= snapshot)
                .forEach(table ->
                        put(table.toBuilder().clearCleared().clearEnded().build()));
    }

    /** Whether no snapshot has the keys of that cleared table, and its entry is not worth keeping for a list of changes. */
    boolean mayForget(TableEntry table) {
        // A node of an earlier level knows of a namesake only by its entry.
        return layout.deletionsFrom() > table.getEnded()
                || (layout.safePoint() > table.getEnded()
                        && layout.featureLevel() >= FeatureLevel.NAMESAKES
                        && catalog.set().getEntriesCount() - catalog.existing().size() > FEW_DROPPED);
    }

    void forget(TableEntry dropped) {
        catalog.named(dropped.getName()).map(this::withNamesake).ifPresent(this::put);
        noteForgotten(dropped.getEnded());
        remove(dropped.getId());
    }

    private void noteForgotten(long until) {
        catalog = new Catalog(catalog.set().toBuilder()
                .setForgottenUntil(Math.max(until, catalog.set().getForgottenUntil()))
                .build());
    }

    /** An older table that isn't listed is gone from now on. Nodes would else wait for news of it. */
    void forgetBefore(long timestamp) {
        long lastSerial = Math.max(catalog.set().getLastSerial(), TableIds.serialBefore(timestamp));
        catalog =
                new Catalog(catalog.set().toBuilder().setLastSerial(lastSerial).build());
    }

    /** In place of any with its id. */
    void put(TableEntry table) {
        set(Stream.concat(without(table.getId()), Stream.of(table)).toList());
    }

    void remove(long id) {
        set(without(id).toList());
    }

    private Stream<TableEntry> without(long id) {
        return catalog.set().getEntriesList().stream().filter(table -> table.getId() != id);
    }

    private void set(List<TableEntry> tables) {
        long lastSerial = tables.stream()
                .mapToLong(table -> TableIds.serial(table.getId()))
                .reduce(catalog.set().getLastSerial(), Math::max);
        catalog = new Catalog(catalog.set().toBuilder()
                .clearEntries()
                .addAllEntries(tables)
                .setLastSerial(lastSerial)
                .build());
    }
}
