package io.lhstore.cli.bulk;

import io.lhstore.client.Key;
import io.lhstore.client.Store;
import io.lhstore.client.Table;
import io.lhstore.client.Transaction;
import io.lhstore.client.driver.BlockingTransaction;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.NullMarked;

/**
 * The cluster's record of which commits since a hold were imports', so that a run on any machine knows those of an
 * interrupted one. A mark is the deletion of a row that never existed: no read shows it, and it goes with the hold.
 */
@NullMarked
final class ImportMarks {
    private static final String ANY = "any";

    private final Store store;
    private final Table table;
    private final long since;

    /** The runs of one input share it, until one of them has come to the end. */
    private final String name;

    /** This run's own commits. Some may have been rolled back, but no other has their timestamps. */
    private final Set<Long> own = ConcurrentHashMap.newKeySet();

    ImportMarks(Store store, Table table, long since, String input) {
        this.store = store;
        this.table = table;
        this.since = since;
        int ended = 0;
        while (!marked(List.of(end(input + "/" + ended))).isEmpty()) {
            ended++;
        }
        name = input + "/" + ended;
    }

    /** The marks are made before the transaction is decided, so that no crash leaves a commit without them. */
    void markAtCommit(Transaction transaction) {
        ((BlockingTransaction) transaction).checkAtCommit(commit -> {
            own.add(commit);
            mark(mark(name, commit), mark(ANY, commit));
        });
    }

    /** From now on, its commits are another import's. */
    void end() {
        mark(end(name));
    }

    Set<Long> ofThisImport(Collection<Long> commits) {
        return among(commits, name);
    }

    Set<Long> ofAnyImport(Collection<Long> commits) {
        return among(commits, ANY);
    }

    private Set<Long> among(Collection<Long> commits, String kind) {
        Set<Long> found = commits.stream().filter(own::contains).collect(Collectors.toCollection(HashSet::new));
        Map<Key, Long> others = commits.stream()
                .distinct()
                .filter(commit -> !found.contains(commit))
                .collect(Collectors.toMap(commit -> mark(kind, commit), commit -> commit));
        marked(others.keySet()).stream().map(others::get).forEach(found::add);
        return found;
    }

    private Set<Key> marked(Collection<Key> marks) {
        if (marks.isEmpty()) {
            return Set.of();
        }
        // The look also writes, so this is never committed.
        try (Transaction look = store.begin()) {
            return look.inRowsDeletedSince(since, marks);
        }
    }

    private void mark(Key... marks) {
        store.transact(tx -> {
            List.of(marks).forEach(mark -> tx.deleteRow(table, mark.row()));
            return true;
        });
    }

    private Key end(String ofName) {
        return mark(ofName, 0);
    }

    private Key mark(String kind, long commit) {
        return table.key("\0lhstore-import/" + since + "/" + kind + "/" + commit);
    }
}
