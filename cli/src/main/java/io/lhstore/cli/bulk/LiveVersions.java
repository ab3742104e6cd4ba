package io.lhstore.cli.bulk;

import io.lhstore.client.Key;
import io.lhstore.client.Transaction;
import io.lhstore.client.driver.VersionColumns;
import io.lhstore.client.driver.VersionColumns.Head;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.NullMarked;

/**
 * For one transaction of a live import: a key's versions have all changed if a worker has put or deleted it. A user's
 * columns may have the same names, so a head counts only by its value, or by the mark of its deletion.
 */
@NullMarked
final class LiveVersions {
    private final Transaction transaction;
    private final Map<Key, byte[]> values;
    private final Set<Key> changedByWorkers = new HashSet<>();
    private final Set<Key> changedByImports = new HashSet<>();
    private final Set<Key> deleted = new HashSet<>();

    /** @param changed the last commits of those of {@link #withHeads} that have changed since the hold */
    LiveVersions(Transaction transaction, Set<Key> keys, Map<Key, Long> changed, ImportMarks marks) {
        this.transaction = transaction;
        List<VersionColumns> all = columnsOf(keys);
        values = transaction.getAll(all.stream().map(VersionColumns::head).toList());
        Map<Key, Long> commits = new HashMap<>();
        for (VersionColumns columns : all) {
            commits.compute(columns.head(), (head, _) -> changed.get(head));
            if (changed.containsKey(columns.deletionMark())) {
                deleted.add(columns.head());
            }
        }
        Set<Long> imports = marks.ofAnyImport(commits.values());
        commits.forEach((head, commit) -> (imports.contains(commit) ? changedByImports : changedByWorkers).add(head));
    }

    /** Adds the columns that tell whether the versions among them have changed. */
    static Set<Key> withHeads(Set<Key> keys) {
        Set<Key> all = new HashSet<>(keys);
        columnsOf(keys).forEach(columns -> all.addAll(List.of(columns.head(), columns.deletionMark())));
        return all;
    }

    boolean haveChanged(Key column) {
        return VersionColumns.having(column)
                .map(VersionColumns::head)
                .filter(head -> changedByWorkers.contains(head) && (isHead(head) || deleted.contains(head)))
                .isPresent();
    }

    /** Whether its only change is that of {@link #guard}. */
    boolean wasGuard(Key column) {
        return changedByImports.contains(column) && !values.containsKey(column);
    }

    /** Makes the transaction conflict with each concurrent put or deletion, but hides no worker's write by its own. */
    void guard(Set<Key> written) {
        for (VersionColumns columns : columnsOf(written)) {
            Key head = columns.head();
            byte[] value = values.get(head);
            if (value == null && !changedByWorkers.contains(head)) {
                transaction.delete(head);
            } else if (value != null && isHead(head)) {
                transaction.put(head, value);
            }
        }
    }

    private boolean isHead(Key column) {
        return Head.of(values.get(column)).isPresent();
    }

    private static List<VersionColumns> columnsOf(Set<Key> keys) {
        return keys.stream()
                .flatMap(key -> VersionColumns.having(key).stream())
                .distinct()
                .toList();
    }
}
