package io.lhstore.protocol.table;

import io.lhstore.protocol.TableIds;
import io.lhstore.protocol.wire.TableEntry;
import io.lhstore.protocol.wire.TableSet;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Users' tables, as one version of the placement table lists them. Immutable. */
public final class Catalog {
    static final Catalog EMPTY = new Catalog(TableSet.getDefaultInstance());

    private final TableSet set;

    /** The ids of those that exist, sorted. */
    private final long[] ids;

    public Catalog(TableSet set) {
        this.set = set;
        ids = existing().stream().mapToLong(TableEntry::getId).sorted().toArray();
    }

    public TableSet set() {
        return set;
    }

    /** By name. */
    public List<TableEntry> existing() {
        return set.getEntriesList().stream()
                .filter(Catalog::exists)
                .sorted(Comparator.comparing(TableEntry::getName))
                .toList();
    }

    public static boolean exists(TableEntry table) {
        return table.getDropped() == 0;
    }

    public boolean exists(long id) {
        return id == TableIds.DEFAULT || Arrays.binarySearch(ids, id) >= 0;
    }

    /** Whether a later version may have it. */
    boolean isTooOldFor(long id) {
        return TableIds.isValid(id) && TableIds.serial(id) > set.getLastSerial();
    }

    /** The one that exists. */
    public Optional<TableEntry> named(String name) {
        return set.getEntriesList().stream()
                .filter(table -> exists(table) && table.getName().equals(name))
                .findAny();
    }

    /** Also one that was dropped lately. */
    public Optional<TableEntry> withId(long id) {
        return set.getEntriesList().stream()
                .filter(table -> table.getId() == id)
                .findAny();
    }

    /** For people. One that is long gone has only its id. */
    public String nameOf(long id) {
        return id == TableIds.DEFAULT
                ? TableIds.DEFAULT_NAME
                : withId(id).map(TableEntry::getName).orElse(TableIds.text(id));
    }

    /** Whether the table's name meant another table at some time from that timestamp on. */
    boolean hasReplacedOneSince(long id, long timestamp) {
        return withId(id)
                .filter(table -> timestamp <= table.getCreated())
                .filter(table -> set.getEntriesList().stream()
                        .anyMatch(other -> !exists(other) && other.getName().equals(table.getName())))
                .isPresent();
    }

    /**
     * The tables of a snapshot that is older than this catalog, and still readable. The dropped ones are among them, since
     * it may have some of their keys.
     */
    public List<TableEntry> at(long snapshot) {
        return set.getEntriesList().stream()
                .filter(table -> table.getCreated() < snapshot)
                .map(table -> TableEntry.newBuilder()
                        .setId(table.getId())
                        .setName(table.getName())
                        .setCreated(table.getCreated())
                        .setDropped(table.getDropped() < snapshot ? table.getDropped() : 0)
                        .build())
                .toList();
    }

    /** Whether that snapshot has any but the default table. */
    public boolean hasAnyAt(long snapshot) {
        return at(snapshot).stream().anyMatch(Catalog::exists);
    }

    public static String lack(String name) {
        return "there is no table named " + name + ": see `lhstore table list`";
    }
}
