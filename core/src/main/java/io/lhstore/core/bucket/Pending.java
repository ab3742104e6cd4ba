package io.lhstore.core.bucket;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.RowChange;
import io.lhstore.core.runtime.SharedRows;
import io.lhstore.protocol.CombinerQueues;
import io.lhstore.protocol.KeyKind;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Notices;
import io.lhstore.protocol.ObserverDefinitions;
import io.lhstore.protocol.Parked;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.RecipeKeys;
import io.lhstore.protocol.Shelved;
import io.lhstore.protocol.table.Generations;
import io.lhstore.protocol.wire.NoticeList;
import io.lhstore.protocol.wire.ObserverDefinition;
import io.lhstore.protocol.wire.ObserverSet;
import io.lhstore.protocol.wire.ParkOrder;
import io.lhstore.protocol.wire.PendingState;
import io.lhstore.protocol.wire.ShelfOrder;
import io.lhstore.protocol.wire.ShelfState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A bucket's pending notifications. Each replica derives them from the locks that commit, so a change and its
 * notification are one step, whoever commits the lock.
 *
 * <p>Each observer has an equal share of the bucket's memory, and the {@link Shelf} takes the rest. Below feature level 4,
 * pages of the bucket's ledger do that job, and those that are left stay until workers have brought them back.
 */
public final class Pending implements BucketListener {
    /** The leader's side, which hands out the work. */
    public interface Watcher {
        /** It is new, or has changed during the run that has just committed. */
        void needsRun(Notification notification);

        /** It stands for one more change, which may be older than the others. */
        void merged(Notification notification);

        void removed(Notification notification);

        /** A run's lock has gone, by a commit or a rollback. */
        void unlocked(ByteString notice);

        /** A spill has been applied. */
        void spilled();

        /** So many have gone to the shelf as they came. */
        void shelved(int count);

        /** An order about the shelf has been applied. */
        void ordered();

        /** The definitions have changed. */
        void defined();
    }

    private final long ledgerPosition;
    private final SharedRows rows;
    private final Shelf shelf;
    private final Map<String, Long> bytesByObserver = new HashMap<>();
    private final Map<ByteString, Notification> byNotice = new LinkedHashMap<>();

    /** The notices that a run has locked. */
    private final Set<ByteString> locked = new HashSet<>();

    /** By notice, the starts of the runs that a recovery could not decide, until they are parked. */
    private final Map<ByteString, Long> undecided = new LinkedHashMap<>(0);

    private final Map<String, Long> runs;
    private final Set<String> searched;
    private final Set<Long> loaded;
    private ObserverSet observers;
    private long ledgerPages;
    private long parkBelow;
    private long bytes;
    private @Nullable Watcher watcher;

    Pending(PendingState state, long ledgerPosition, SharedRows rows) {
        this.ledgerPosition = ledgerPosition;
        this.rows = rows;
        shelf = new Shelf(state.getShelf(), rows);
        observers = state.getObservers();
        runs = new TreeMap<>(state.getRunsMap());
        searched = new TreeSet<>(state.getSearchedList());
        loaded = new TreeSet<>(state.getLoadedList());
        ledgerPages = state.getLedgerPages();
        parkBelow = state.getParkBelow();
        state.getUndecidedList().forEach(run -> parkUnlessRun(run.getNotice(), run.getLast()));
        state.getNotificationsList().forEach(saved -> add(new Notification(saved)));
    }

    public void watch(Watcher leader) {
        watcher = leader;
    }

    public void unwatch(Watcher leader) {
        if (leader.equals(watcher)) {
            watcher = null;
        }
    }

    public ObserverSet observers() {
        return observers;
    }

    public boolean isDefined(String observer) {
        return observers.getObserversList().stream()
                .anyMatch(defined -> defined.getName().equals(observer));
    }

    /** Each may be a combiner's, whose queues were filled while no such observer was defined here. */
    public List<String> unsearched() {
        return observers.getObserversList().stream()
                .filter(observer -> !observer.hasColumnPrefix() && !searched.contains(observer.getName()))
                .map(ObserverDefinition::getName)
                .filter(name -> !Parked.isName(name))
                .toList();
    }

    /** Whether some notifications may be repeats that are yet to be {@link Parked}. No run begins meanwhile. */
    public boolean isParking() {
        return parkBelow != 0 || !undecided.isEmpty();
    }

    public boolean hasUndecidedRun(ByteString notice) {
        return undecided.containsKey(notice);
    }

    /** If the run commits after all, it leaves no notification that is so old. */
    void parkUnlessRun(ByteString notice, long start) {
        undecided.put(ByteString.copyFrom(notice.asReadOnlyByteBuffer()), start);
    }

    private List<PendingState.Notification> savedUndecided() {
        return undecided.entrySet().stream()
                .map(run -> PendingState.Notification.newBuilder()
                        .setNotice(run.getKey())
                        .setLast(run.getValue())
                        .build())
                .toList();
    }

    /** Whether a notification with that last change is one. A combiner's is not: its queue says what is left to do. */
    public boolean isToBeParked(ByteString notice, long last) {
        return last < Math.max(parkBelow, undecided.getOrDefault(notice, 0L))
                && KeyKind.of(notice) == KeyKind.NOTICE
                && isDefined(Parked.nameFor(Notices.observer(notice)))
                && !CombinerQueues.isForQueue(notice);
    }

    /** Oldest first. */
    public Collection<Notification> all() {
        return Collections.unmodifiableCollection(byNotice.values());
    }

    public long bytes() {
        return bytes;
    }

    public long bytes(String observer) {
        return bytesByObserver.getOrDefault(observer, 0L);
    }

    /** Of one observer, once the shelf is in use. */
    public long share() {
        return shelf.limit() / Math.max(1, observers.getObserversCount());
    }

    public Shelf shelf() {
        return shelf;
    }

    public long runs(String observer) {
        return runs.getOrDefault(observer, 0L);
    }

    public boolean isLocked(ByteString notice) {
        return locked.contains(notice);
    }

    /** Whether a run that started then sees a change that no committed run has seen. */
    public boolean hasWorkFor(ByteString notice, long start) {
        Notification notification = byNotice.get(notice);
        return notification != null && notification.first < start && !isParking();
    }

    /** Whether a commit of this key would notify an observer, or end a run. */
    public boolean concerns(ByteString key) {
        return observers.getObserversCount() > 0
                && (KeyKind.of(key).isInternal()
                        || observers.getObserversList().stream().anyMatch(observer -> observes(observer, key)));
    }

    @Override
    public void locked(ByteString key) {
        if (KeyKind.of(key).isRun()) {
            locked.add(key);
        }
    }

    @Override
    public void unlocked(ByteString key) {
        if (!locked.isEmpty() && locked.remove(key) && watcher != null) {
            watcher.unlocked(key);
        }
    }

    @Override
    public void committed(ByteString key, long start, long commit) {
        if (shelf.history().hasDropAfter(commit)) {
            committedBeforeDrop(key, commit);
        }
        if (observers.getObserversCount() == 0) {
            return;
        }
        if (!KeyKind.of(key).isInternal() || Notices.isVoucher(key)) {
            List<String> notified = new ArrayList<>();
            for (ObserverDefinition observer : observers.getObserversList()) {
                if (observes(observer, key) && wasDefinedAt(observer.getName(), commit)) {
                    notified.add(observer.getName());
                }
            }
            changed(Notices.subjectOrSelf(key), notified, commit);
        } else if (!KeyKind.of(key).notifies()) {
            ran(key, start, commit);
        } else if (isDefined(Notices.observer(key))
                // Additions outlive a drop, and the search for them may have come before this lock.
                && (wasDefinedAt(Notices.observer(key), commit) || CombinerQueues.isForQueue(key))) {
            changed(Notices.subject(key), List.of(Notices.observer(key)), commit);
        }
    }

    private boolean wasDefinedAt(String observer, long commit) {
        return commit > observers.getSinceOrDefault(observer, 0);
    }

    private void committedBeforeDrop(ByteString key, long commit) {
        boolean internal = KeyKind.of(key).isInternal();
        List<ShelfState.Change> drops = shelf.history().dropsAfter(commit).stream()
                .filter(drop -> (internal && !Notices.isVoucher(key))
                        ? KeyKind.of(key).notifies()
                                && Notices.observer(key)
                                        .equals(drop.getDefinition().getName())
                        : observes(drop.getDefinition(), key))
                .toList();
        if (!drops.isEmpty()) {
            shelf.rememberLate(internal ? Notices.subject(key) : key, drops, commit);
        }
    }

    void obey(ShelfOrder order) {
        if (order.getLimit() != 0) {
            shelf.setLimit(order.getLimit());
        }
        if (order.hasStamp()) {
            shelf.stamp(order.getStamp().getSerial(), order.getStamp().getTimestamp());
            shelf.history().forgetBelow(order.getStamp().getSafePoint());
        }
        for (ByteString key : order.getTakeBack().getNoticesList()) {
            Shelved row = Shelved.of(key);
            if (shelf.take(row)) {
                keep(row.notice(), row.since(), row.last());
            }
        }
        shelf.endLap(order.getLapEnded());
        order.getDiscard().getNoticesList().forEach(key -> shelf.discard(Shelved.of(key)));
        if (order.hasSurvey() && order.getSurvey().getVersion() == observers.getVersion()) {
            shelf.surveyed(order.getSurvey());
        }
        if (watcher != null) {
            watcher.ordered();
        }
    }

    void park(ParkOrder order) {
        if (order.getBelow() != 0) {
            parkBelow = Math.max(parkBelow, order.getBelow());
            return;
        }
        for (Notification held :
                removeAll(held -> isToBeParked(held.notice(), held.last) && !isLocked(held.notice()))) {
            shelf.park(held.notice(), held.since, held.last);
        }
        for (ByteString key : order.getRowsList()) {
            Shelved row = Shelved.of(key);
            if (isToBeParked(row.notice(), row.last()) && shelf.take(row)) {
                shelf.park(row.notice(), row.since(), row.last());
            }
        }
        if (order.getLast()) {
            parkBelow = 0;
            undecided.clear();
            shelf.recount();
        }
        if (watcher != null) {
            watcher.ordered();
        }
    }

    /** Obeys only as far as the rows below that serial go. The next leader finds the others, and surveys the shelf. */
    void salvage(ShelfOrder order, long serial) {
        List<ByteString> known = order.getTakeBack().getNoticesList().stream()
                .filter(key -> Shelved.of(key).serial() < serial)
                .toList();
        obey(order.toBuilder()
                .setTakeBack(NoticeList.newBuilder().addAllNotices(known))
                .clearLapEnded()
                .clearDiscard()
                .clearSurvey()
                .build());
    }

    /** It was pending when a backup was taken. */
    void restore(ByteString notice, long commit) {
        if (!isDefined(Notices.observer(notice))) {
            return;
        } else if (shelf.isInUse() && !byNotice.containsKey(notice)) {
            shelf.restore(notice, commit);
            countShelved(1);
        } else {
            keep(notice, commit, commit);
        }
    }

    void found(BucketCommand.Queues queues) {
        // Otherwise it may have been dropped and defined once more since the search, and another is due.
        if (queues.version() == observers.getVersion()) {
            searched.add(queues.observer());
            queues.notices()
                    .forEach(
                            notice -> changed(Notices.subject(notice), List.of(queues.observer()), queues.timestamp()));
        }
    }

    /** Whether a restore's page is new here. Its notices may have been spilled since it first came, and would run twice. */
    boolean loadsFirst(long noticesId) {
        return noticesId == 0 || loaded.add(noticesId);
    }

    /** A restore begins or ends, so the rows have changed by other means than commits. */
    void stepRestore() {
        shelf.stepRestore();
        loaded.clear();
        searched.clear();
    }

    /** The shelf and the ledger go with the rows, and so does what a restore has loaded. Replicas of level 3 keep nothing. */
    void clear(long loadedAt) {
        shelf.clear();
        removeAll(notification -> !shelf.isInUse() || notification.isPage() || notification.since >= loadedAt);
    }

    /** Whether the shelf or the ledger may have notifications from before then. */
    boolean hasRowsBefore(long timestamp) {
        return shelf.hasRowsBefore(timestamp)
                || byNotice.values().stream().anyMatch(page -> page.isPage() && page.since < timestamp);
    }

    /** What a restore has loaded goes, and all that is older stays. */
    void unload(long loadedAt) {
        shelf.recount();
        removeAll(notification -> notification.since >= loadedAt);
    }

    void define(ObserverSet newer) {
        ObserverSet older = observers;
        Set<String> kept = newer.getObserversList().stream()
                .filter(observer -> !isSuccessor(observer, newer, older))
                .map(ObserverDefinition::getName)
                .collect(Collectors.toSet());
        observers = newer;
        runs.keySet().retainAll(kept);
        searched.retainAll(kept);
        List<ByteString> pages = new ArrayList<>();
        for (Notification dropped : removeAll(notification -> !kept.contains(notification.observer()))) {
            // Below feature level 5 no drop is recorded, and replicas take a page out of earlier snapshots too.
            if (dropped.isPage() && shelf.isInUse() && newer.getLastDrop() != 0) {
                pages.add(dropped.notice());
            } else if (dropped.isPage()) {
                rows.change(new RowChange.Version(dropped.notice(), dropped.last, dropped.last + 1, null));
            } else if (shelf.isInUse()) {
                shelf.put(dropped);
            }
        }
        if (shelf.isInUse()) {
            older.getObserversList().stream()
                    .filter(observer -> !kept.contains(observer.getName()))
                    .forEach(observer ->
                            shelf.dropped(observer, older.getBirthsOrDefault(observer.getName(), 0), pages));
            newer.getObserversList().stream()
                    .filter(observer -> !kept.contains(observer.getName())
                            || !(older.getObserversList().contains(observer)
                                    || ObserverDefinitions.widensOneOf(older, observer)))
                    .forEach(shelf::defined);
        }
        if (watcher != null) {
            watcher.defined();
        }
    }

    /**
     * Whether it is new since the older set, so that any observer of its name in that was dropped in between. But a
     * recovery of the control group may have forgotten one, and if nothing was dropped, the same definition brings that back.
     */
    private static boolean isSuccessor(ObserverDefinition observer, ObserverSet newer, ObserverSet older) {
        long birth = newer.getBirthsOrDefault(observer.getName(), 0);
        return birth > older.getVersion()
                && !(Generations.isReplaced(older.getVersion(), birth)
                        && newer.getLastDrop() < older.getVersion()
                        && older.getObserversList().contains(observer));
    }

    /** Moves these out of memory. Those that a run has locked or cleared since the leader chose them are left out. */
    void spill(List<ByteString> notices) {
        List<Notification> spilled = new ArrayList<>();
        long since = Long.MAX_VALUE;
        long last = 0;
        for (ByteString notice : notices) {
            Notification notification = byNotice.get(notice);
            if (notification != null && !isLocked(notice)) {
                remove(notification);
                spilled.add(notification);
                since = Math.min(since, notification.since);
                last = Math.max(last, notification.last);
            }
        }
        if (shelf.isInUse()) {
            spilled.forEach(shelf::put);
        } else if (!spilled.isEmpty()) {
            add(new Notification(writePage(spilled, since), since, last, last, spilled.size()));
        }
        if (watcher != null) {
            watcher.spilled();
        }
    }

    /** Gives up what lies outside the range, as the state of the new bucket that has it. */
    PendingState splitOff(Range kept) {
        PendingState.Builder child = PendingState.newBuilder()
                .setObservers(observers)
                .addAllSearched(searched)
                .addAllLoaded(loaded)
                .setParkBelow(parkBelow)
                .addAllUndecided(savedUndecided())
                .setShelf(shelf.splitOff());
        removeAll(notification -> !kept.contains(Keys.position(notification.notice())))
                .forEach(moved -> child.addNotifications(moved.save()));
        return child.build();
    }

    PendingState save() {
        PendingState.Builder state = PendingState.newBuilder()
                .setObservers(observers)
                .putAllRuns(runs)
                .addAllSearched(searched)
                .addAllLoaded(loaded)
                .setLedgerPages(ledgerPages)
                .setParkBelow(parkBelow)
                .addAllUndecided(savedUndecided())
                .setShelf(shelf.save());
        byNotice.values().forEach(notification -> state.addNotifications(notification.save()));
        return state.build();
    }

    /** Whether that observer is defined, and not for the key's table. The parked notifications of all tables are alike. */
    public boolean isOfAnotherTable(String name, ByteString key) {
        for (ObserverDefinition observer : observers.getObserversList()) {
            if (observer.getName().equals(name)) {
                return observer.getTable().getId() != Keys.table(key) && !Parked.isName(name);
            }
        }
        return false;
    }

    /**
     * Whether a commit of that user's key or voucher notifies it. Replicas of feature level 3 notify of a stand-in, and all
     * must do the same.
     */
    private boolean observes(ObserverDefinition observer, ByteString written) {
        boolean isVoucher = Notices.isVoucher(written);
        ByteString key = isVoucher ? Notices.subject(written) : written;
        return observer.hasColumnPrefix()
                && Keys.table(key) == observer.getTable().getId()
                && Keys.columnStartsWith(key, observer.getColumnPrefix())
                && !(shelf.isInUse() && KeyKind.of(key) == KeyKind.STAND_IN)
                && isVoucher == (RecipeKeys.includes(key) && ObserverDefinitions.sparesRecipes(observers, observer));
    }

    /** Nothing leaves the memory here: the leader may have let a run take its lock, further on in the log. */
    private void changed(ByteString key, List<String> notified, long commit) {
        List<String> full = new ArrayList<>();
        for (String observer : notified) {
            ByteString notice = Notices.notice(observer, key);
            // The other half of a share is for what comes back from the shelf, which would otherwise wait for ever.
            long room = (shelf.has(observer) ? share() / 2 : share()) - bytes(observer);
            if (!shelf.isInUse() || Notification.bytes(notice) <= room || byNotice.containsKey(notice)) {
                keep(notice, commit, commit);
            } else {
                full.add(observer);
            }
        }
        if (!full.isEmpty()) {
            shelf.put(key, full, commit);
            countShelved(full.size());
        }
    }

    private void countShelved(int count) {
        if (watcher != null) {
            watcher.shelved(count);
        }
    }

    /** Locks of different keys commit in any order, and many triggers lead to one notice. */
    private void keep(ByteString notice, long since, long commit) {
        Notification notification = byNotice.get(notice);
        if (notification == null) {
            add(new Notification(notice, since, commit, commit, 0));
        } else {
            notification.since = Math.min(notification.since, since);
            notification.first = Math.min(notification.first, commit);
            notification.last = Math.max(notification.last, commit);
            if (watcher != null) {
                watcher.merged(notification);
            }
        }
    }

    private void ran(ByteString notice, long start, long commit) {
        Notification notification = byNotice.get(notice);
        // Its observer may have been dropped, and even defined again, since the run took its lock.
        if (notification == null || notification.first > start) {
            return;
        }
        if (!notification.isPage()) {
            runs.merge(notification.observer(), 1L, Long::sum);
            remember(notification, start, commit);
        }
        if (notification.last < start) {
            remove(notification);
        } else {
            notification.since = start;
            notification.first = notification.last;
            if (watcher != null) {
                watcher.needsRun(notification);
            }
        }
    }

    private void remember(Notification notification, long start, long commit) {
        if (shelf.isInUse()) {
            shelf.remember(notification, commit);
        } else {
            ByteString page = writePage(List.of(notification), notification.since);
            rows.change(new RowChange.Version(page, start, commit, null));
        }
    }

    /** The page is in the snapshots above {@code since}. */
    private ByteString writePage(List<Notification> notifications, long since) {
        NoticeList.Builder list = NoticeList.newBuilder();
        notifications.forEach(notification -> list.addNotices(notification.notice()));
        ByteString page = Notices.page(ledgerPosition, notifications.getFirst().observer(), ledgerPages++);
        rows.change(new RowChange.Version(
                page, since - 1, since, Shelf.PLAIN_VALUE.concat(list.build().toByteString())));
        return page;
    }

    private void add(Notification notification) {
        if (byNotice.put(notification.notice(), notification) != null) {
            throw new IllegalStateException("two notifications have one notice");
        }
        charge(notification, 1);
        if (watcher != null) {
            watcher.needsRun(notification);
        }
    }

    private void charge(Notification notification, long sign) {
        bytes += sign * notification.bytes();
        bytesByObserver.merge(notification.observer(), sign * notification.bytes(), Long::sum);
        bytesByObserver.remove(notification.observer(), 0L);
    }

    private List<Notification> removeAll(Predicate<Notification> test) {
        List<Notification> removed = byNotice.values().stream().filter(test).toList();
        removed.forEach(this::remove);
        return removed;
    }

    private void remove(Notification notification) {
        byNotice.remove(notification.notice());
        charge(notification, -1);
        if (watcher != null) {
            watcher.removed(notification);
        }
    }
}
