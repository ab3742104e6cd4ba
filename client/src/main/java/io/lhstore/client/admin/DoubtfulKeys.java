package io.lhstore.client.admin;

import com.google.protobuf.ByteString;
import io.lhstore.client.Key;
import io.lhstore.client.RefusedException;
import io.lhstore.client.Transaction;
import io.lhstore.client.UnavailableException;
import io.lhstore.client.admin.survey.Cluster;
import io.lhstore.client.admin.survey.ClusterView;
import io.lhstore.client.admin.survey.NodeLink;
import io.lhstore.client.engine.Engine;
import io.lhstore.protocol.CombinerQueues;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.table.FeatureLevel;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * The keys that recoveries have left in doubt, from {@link Recovery#doubts}. Any write of such a key settles it. All of
 * this needs the admin certificate under TLS.
 */
public final class DoubtfulKeys {
    /** How one key is settled. */
    public enum Choice {
        /** It stays as it is. */
        KEEP,
        DELETE,
        /** It gets the write of its undecided transaction. */
        APPLY
    }

    private static final int POLL_MILLIS = 100;
    private static final int POLLS = 300;

    private final NodeLink link;
    private final Set<Long> droppedTables = ConcurrentHashMap.newKeySet();

    DoubtfulKeys(NodeLink link) {
        this.link = link;
    }

    /** Stands for all doubts so far in {@link #keepAll}. It is 0 if the cluster can have none. */
    public long newest() {
        Layout layout = layout();
        return layout.recovery().hasLineage() && layout.featureLevel() >= FeatureLevel.DOUBTS ? layout.version() : 0;
    }

    /**
     * Gives all that are in doubt at a snapshot, which the caller keeps open.
     *
     * @param ranges gets the hash ranges in which keys that have no value are in doubt too
     */
    public void list(long snapshot, Consumer<KeyInDoubt> keys, Consumer<Range> ranges) {
        Set<Range> seen = new HashSet<>();
        for (ByteString from = newest() == 0 ? ByteString.EMPTY : Keys.startOf(0); !from.isEmpty(); ) {
            Response page = ask(from, Request.Scan.newBuilder(), snapshot);
            page.getDoubtfulList().stream().map(KeyInDoubt::new).forEach(keys);
            page.getGapsList().stream()
                    .map(gap -> new Range(gap.getFirst(), gap.getLast()))
                    .filter(seen::add)
                    .forEach(ranges);
            from = page.getResume();
        }
    }

    /** Empty unless the key is in doubt at that snapshot. A dropped table's keys can't be written, and are left to {@link #keepAll}. */
    public Optional<KeyInDoubt> find(Key key, long snapshot) {
        try {
            return droppedTables.contains(key.tableId()) ? Optional.empty() : find(key.encoded(), snapshot);
        } catch (RefusedException e) {
            if (layout().catalog().exists(key.tableId())) {
                throw e;
            }
            droppedTables.add(key.tableId());
            return Optional.empty();
        }
    }

    private Optional<KeyInDoubt> find(ByteString encoded, long snapshot) {
        return ask(encoded, Request.Scan.newBuilder().setPrefix(encoded).setLimit(1), snapshot)
                .getDoubtfulList()
                .stream()
                .filter(found -> found.getKey().equals(encoded))
                .findFirst()
                .map(KeyInDoubt::new);
    }

    /**
     * Has the transaction write what was chosen. Returns false, and writes nothing, if the key is not in doubt.
     *
     * @throws IllegalArgumentException if it has no undecided write to apply
     */
    public boolean settle(Transaction transaction, Key key, Choice choice) {
        KeyInDoubt doubt = find(key, transaction.timestamp()).orElse(null);
        if (doubt == null) {
            return false;
        } else if (choice == Choice.APPLY && doubt.cause() != KeyInDoubt.Cause.UNDECIDED) {
            throw new IllegalArgumentException(key + " has no undecided write: keep it, delete it or write it");
        }
        Optional<byte[]> value = switch (choice) {
            case KEEP -> doubt.value();
            case DELETE -> Optional.empty();
            case APPLY -> doubt.undecidedWrite();
        };
        value.ifPresentOrElse(bytes -> transaction.put(key, bytes), () -> transaction.delete(key));
        String combiner = CombinerQueues.ownerOf(key.encoded());
        if (combiner != null && value.isPresent()) {
            // The trigger that came with these additions was rolled back.
            transaction.trigger(combiner, Key.of(key.row()));
        }
        return true;
    }

    /** Accepts all keys as they are, without writing any. Doubts that came after that {@link #newest} stay. */
    public void keepAll(long newest) {
        long settledAt = newest == 0 ? 0 : Long.MAX_VALUE;
        for (int poll = 0; poll < POLLS; poll++) {
            ClusterView view = link.look(Cluster.BRIEF);
            if (view.layout().recovery().getDoubtsSettled() >= newest) {
                settledAt = Math.min(settledAt, view.layout().version());
            } else {
                checked(Request.newBuilder().setAdmin(AdminRequest.newBuilder().setSettleDoubts(newest)));
            }
            long needed = settledAt;
            if (view.nodes().stream().allMatch(node -> node.getLeaderCount() == 0 || node.getTableVersion() >= needed)
                    && needed != Long.MAX_VALUE) {
                return;
            }
            link.pause(POLL_MILLIS);
        }
        throw new UnavailableException("not all nodes have heard that the keys are settled: run this again");
    }

    private Layout layout() {
        return link.look(Cluster.BRIEF).layout();
    }

    private Response ask(ByteString from, Request.Scan.Builder scan, long snapshot) {
        scan.getFilterBuilder().setAllTables(true);
        return checked(Request.newBuilder()
                .setKey(from)
                .setTimestamp(snapshot)
                .setChanges(scan.setDoubts(true).setSparesStale(true)));
    }

    private Response checked(Request.Builder request) {
        Response answer = link.ask(null, request.build());
        if (answer.getCode() != Response.Code.OK) {
            throw Engine.failure(answer);
        }
        return answer;
    }
}
