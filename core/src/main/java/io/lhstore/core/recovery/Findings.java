package io.lhstore.core.recovery;

import io.lhstore.protocol.table.StrandedList;
import io.lhstore.protocol.wire.Doubt;
import io.lhstore.protocol.wire.DoubtRange;
import io.lhstore.protocol.wire.StrandedTransaction;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** What one step of a recovery has brought so far, on one node or on all. Hearing a thing twice changes nothing. */
final class Findings {
    final Coverage done = new Coverage();

    /** By first position: the lost ranges whose survivors have been read. */
    final Map<Long, DoubtRange> survived = new TreeMap<>();

    /** The lost ranges whose survivors need no other replica any more. Only their own nodes know this. */
    final Coverage mended = new Coverage();

    /** The rules that some survivors need before they may take older rows. */
    final Set<Doubt> outdated = new LinkedHashSet<>();

    /** Whether a review has met a key that is in doubt. */
    boolean found;

    final LostHalves lostHalves = new LostHalves();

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
}
