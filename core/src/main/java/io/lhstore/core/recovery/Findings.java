package io.lhstore.core.recovery;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.wire.StrandedTransaction;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** What one step of a recovery has brought so far, on one node or on all. Hearing a thing twice changes nothing. */
final class Findings {
    /** The table lists the transactions, and one may have a million locks. */
    private static final int KEYS_LISTED = 16;

    /** For the locked keys of all transactions together, which are only examples. The list travels in one message. */
    private static final int KEY_BYTES_LISTED = 1 << 20;

    final Coverage done = new Coverage();

    private final Map<Long, StrandedTransaction> byStart = new TreeMap<>();

    void add(StrandedTransaction transaction) {
        byStart.merge(transaction.getStart(), transaction, Findings::merge);
    }

    /** All of them, each with its primary. They take turns at the room for locked keys. */
    Collection<StrandedTransaction> transactions() {
        List<StrandedTransaction> all = List.copyOf(byStart.values());
        List<StrandedTransaction.Builder> listed =
                all.stream().map(each -> each.toBuilder().clearLocked()).toList();
        int room = KEY_BYTES_LISTED;
        for (int turn = 0; turn < KEYS_LISTED; turn++) {
            for (int i = 0; i < all.size(); i++) {
                List<ByteString> keys = all.get(i).getLockedList();
                if (turn < keys.size() && keys.get(turn).size() <= room) {
                    room -= keys.get(turn).size();
                    listed.get(i).addLocked(keys.get(turn));
                }
            }
        }
        return listed.stream().map(StrandedTransaction.Builder::build).toList();
    }

    private static StrandedTransaction merge(StrandedTransaction one, StrandedTransaction other) {
        // A field that the other leaves at its default stays as it is.
        return one.toBuilder()
                .mergeFrom(other)
                .clearLocked()
                .addAllLocked(Stream.concat(one.getLockedList().stream(), other.getLockedList().stream())
                        .distinct()
                        .limit(KEYS_LISTED)
                        .toList())
                .build();
    }
}
