package io.lhstore.protocol.table;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.wire.Listing;
import io.lhstore.protocol.wire.RecoveryPlan;
import io.lhstore.protocol.wire.StrandedTransaction;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What is known of a recovery's transactions, put together from pieces. Hearing a thing twice changes nothing. */
public final class StrandedList {
    /** Of one transaction, which may have a million locks. */
    public static final int KEYS_LISTED = 16;

    private final Map<Long, StrandedTransaction> byStart = new TreeMap<>();

    /** The list of the table's plan, as of its step. */
    public static StrandedList of(RecoveryPlan plan, Collection<Listing> listings) {
        return of(RecoveryPlans.all(plan).toList(), listings);
    }

    /** The list of the last of these plans. It has the verdicts of those that it took over. */
    public static StrandedList of(List<RecoveryPlan> plans, Collection<Listing> listings) {
        RecoveryPlan plan = plans.get(plans.size() - 1);
        StrandedList list = new StrandedList();
        if (plans.size() > 1 && RecoveryPlans.isRunning(plans.get(plans.size() - 2))) {
            of(plans.subList(0, plans.size() - 1), listings).decided().forEach(list::add);
        }
        plan.getTransactionsList().forEach(list::add);
        for (Listing listing : listings) {
            if (listing.getRecovery() == RecoveryPlans.id(plan) && listing.getNumber() < plan.getListings()) {
                listing.getTransactionsList().forEach(list::add);
            }
        }
        return list;
    }

    /** As many from the front as fit in so many bytes, and at least one if there is any. */
    public static List<StrandedTransaction> page(List<StrandedTransaction> transactions, int bytes) {
        int count = 0;
        for (long room = bytes; count < transactions.size(); count++) {
            room -= transactions.get(count).getSerializedSize();
            if (room < 0 && count > 0) {
                break;
            }
        }
        return List.copyOf(transactions.subList(0, count));
    }

    public static long bytes(Collection<StrandedTransaction> transactions) {
        return transactions.stream()
                .mapToLong(StrandedTransaction::getSerializedSize)
                .sum();
    }

    /** Returns as much of it as another list needs that has heard all the rest, or null if nothing is new. */
    public @Nullable StrandedTransaction add(StrandedTransaction heard) {
        StrandedTransaction known = byStart.putIfAbsent(heard.getStart(), heard);
        if (known == null) {
            return heard;
        }
        List<ByteString> keys = new ArrayList<>(known.getLockedList());
        for (ByteString key : heard.getLockedList()) {
            if (keys.size() < KEYS_LISTED && !keys.contains(key)) {
                keys.add(key);
            }
        }
        StrandedTransaction.Builder news =
                heard.toBuilder().clearLocked().addAllLocked(keys.subList(known.getLockedCount(), keys.size()));
        if (!known.getPrimary().isEmpty()) {
            news.clearPrimary();
        }
        // A field that the news leave at its default stays as it is.
        StrandedTransaction merged = known.toBuilder().mergeFrom(news.build()).build();
        byStart.put(heard.getStart(), merged);
        return merged.equals(known) ? null : news.build();
    }

    /** By start. */
    public Collection<StrandedTransaction> all() {
        return Collections.unmodifiableCollection(byStart.values());
    }

    public List<StrandedTransaction> decided() {
        return all().stream().filter(StrandedTransaction::getDecided).toList();
    }
}
