package io.lhstore.core.recovery;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.StrandedList;
import io.lhstore.protocol.wire.StrandedTransaction;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** What one step of a recovery has brought so far, on one node or on all. Hearing a thing twice changes nothing. */
final class Findings {
    /** The feature level from which reports and lists go in pages. */
    static final int PAGES_LEVEL = 4;

    /** For the locked keys of all transactions together, where the list has to travel in one message. */
    private static final int KEY_BYTES_UNPAGED = 1 << 20;

    final Coverage done = new Coverage();

    private final StrandedList list = new StrandedList();
    private final List<StrandedTransaction> news = new ArrayList<>();

    void add(StrandedTransaction transaction) {
        StrandedTransaction added = list.add(transaction);
        if (added != null) {
            news.add(added);
        }
    }

    Collection<StrandedTransaction> transactions() {
        return list.all();
    }

    /** The same in the order in which it was heard. It only grows, so its pages stay as they are. */
    List<StrandedTransaction> news() {
        return news;
    }

    /** For a cluster below {@link #PAGES_LEVEL}: all, each with its primary. They take turns at the room for locked keys. */
    static List<StrandedTransaction> unpaged(Collection<StrandedTransaction> transactions) {
        List<StrandedTransaction> all = List.copyOf(transactions);
        List<StrandedTransaction.Builder> listed =
                all.stream().map(each -> each.toBuilder().clearLocked()).toList();
        int room = KEY_BYTES_UNPAGED;
        for (int turn = 0; turn < StrandedList.KEYS_LISTED; turn++) {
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
}
