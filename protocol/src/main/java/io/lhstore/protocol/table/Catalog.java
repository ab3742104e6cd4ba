package io.lhstore.protocol.table;

import io.lhstore.protocol.TableIds;
import io.lhstore.protocol.wire.TableEntry;
import io.lhstore.protocol.wire.TableSet;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Users' tables, as one version of the placement table lists them. Immutable. */
public final class Catalog {
    static final Catalog EMPTY = new Catalog(TableSet.getDefaultInstance());

    private final TableSet set;

    /** The ids of those that exist, sorted. */
    private final long[] ids;

    /** The {@link #namesakeUntil} of each of those. */
    private final long[] namesakes;

    public Catalog(TableSet set) {
        this.set = set;
        List<TableEntry> byId = existing().stream()
                .sorted(Comparator.comparingLong(TableEntry::getId))
                .toList();
        // An entry that release 0.7.0 made does not say that it had a namesake.
        Set<String> dropped = set.getEntriesList().stream()
                .filter(table -> !exists(table))
                .map(TableEntry::getName)
                .collect(Collectors.toSet());
        ids = byId.stream().mapToLong(TableEntry::getId).toArray();
        namesakes = byId.stream()
                .mapToLong(table -> dropped.contains(table.getName()) ? table.getCreated() : table.getNamesakeUntil())
                .toArray();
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
    public boolean isTooOldFor(long id) {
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

    /** Up to this timestamp, the name of that existing table may have meant another. 0 if it never did. */
    public long namesakeUntil(long id) {
        int index = id == TableIds.DEFAULT ? -1 : Arrays.binarySearch(ids, id);
        return index < 0 ? 0 : namesakes[index];
    }

    /**
     * The tables of a snapshot that is older than this catalog, and still readable. The dropped ones are among them, since
     * it may have some of their keys unless they are cleared.
     */
    public List<TableEntry> at(long snapshot) {
        return set.getEntriesList().stream()
                .filter(table -> table.getCreated() < snapshot)
                .map(table -> TableEntry.newBuilder()
                        .setId(table.getId())
                        .setName(table.getName())
                        .setCreated(table.getCreated())
                        .setNamesakeUntil(Math.max(table.getNamesakeUntil(), namesakeUntil(table.getId())))
                        .setDropped(table.getDropped() < snapshot ? table.getDropped() : 0)
                        .setCleared(isClearedAt(table, snapshot))
                        .setEnded(isClearedAt(table, snapshot) ? table.getEnded() : 0)
                        .build())
                .toList();
    }

    private static boolean isClearedAt(TableEntry table, long snapshot) {
        return table.getCleared() && table.getEnded() < snapshot;
    }

    /** Whether that snapshot has any but the default table. */
    public boolean hasAnyAt(long snapshot) {
        return at(snapshot).stream().anyMatch(Catalog::exists);
    }

    public static String lack(String name) {
        return "there is no table named " + name + ": see `lhstore table list`";
    }
}
