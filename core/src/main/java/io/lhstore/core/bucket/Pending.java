package io.lhstore.core.bucket;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.RowChange;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Notices;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.wire.NoticeList;
import io.lhstore.protocol.wire.ObserverDefinition;
import io.lhstore.protocol.wire.ObserverSet;
import io.lhstore.protocol.wire.PendingState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A bucket's pending notifications. Each replica derives them from the locks that commit, so a change and its
 * notification are one step, whoever commits the lock.
 *
 * <p>They live in memory. The bucket's ledger, in the rows, takes those that there is no room for, and keeps each one that
 * a run has cleared for as long as a snapshot from before that run can be read.
 */
public final class Pending implements BucketListener {
    /** The leader's side, which hands out the work. */
    public interface Watcher {
        /** It is new, or has changed during the run that has just committed. */
        void needsRun(Notification notification);

        void removed(Notification notification);

        /** A run's lock has gone, by a commit or a rollback. */
        void unlocked(ByteString notice);

        /** A spill has been applied. */
        void spilled();
    }

    /** Clients read a page as they read any value, whose first byte says that it is not compressed. */
    private static final ByteString PLAIN_VALUE = ByteString.copyFrom(new byte[1]);

    private final long ledgerPosition;
    private final Consumer<RowChange> rows;
    private final Map<ByteString, Notification> byNotice = new LinkedHashMap<>();

    /** The notices that a run has locked. */
    private final Set<ByteString> locked = new HashSet<>();

    private final Map<String, Long> runs;
    private final Set<String> searched;
    private final Set<Long> loaded;
    private ObserverSet observers;
    private long ledgerPages;
    private long bytes;
    private @Nullable Watcher watcher;

    Pending(PendingState state, long ledgerPosition, Consumer<RowChange> rows) {
        this.ledgerPosition = ledgerPosition;
        this.rows = rows;
        observers = state.getObservers();
        runs = new TreeMap<>(state.getRunsMap());
        searched = new TreeSet<>(state.getSearchedList());
        loaded = new TreeSet<>(state.getLoadedList());
        ledgerPages = state.getLedgerPages();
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
                .toList();
    }

    /** Oldest first. */
    public Collection<Notification> all() {
        return Collections.unmodifiableCollection(byNotice.values());
    }

    public long bytes() {
        return bytes;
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
        return notification != null && notification.first < start;
    }

    /** Whether a commit of this key would notify an observer, or end a run. */
    public boolean concerns(ByteString key) {
        return observers.getObserversCount() > 0
                && (Notices.isInternal(key)
                        || observers.getObserversList().stream().anyMatch(observer -> observes(observer, key)));
    }

    @Override
    public void locked(ByteString key) {
        if (Notices.isInternal(key) && !Notices.isTrigger(key)) {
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
        if (observers.getObserversCount() == 0) {
            return;
        }
        if (!Notices.isInternal(key)) {
            for (ObserverDefinition observer : observers.getObserversList()) {
                if (observes(observer, key)) {
                    changed(Notices.notice(observer.getName(), key), commit);
                }
            }
        } else if (!Notices.isTrigger(key)) {
            ran(key, start, commit);
        } else if (isDefined(Notices.observer(key))) {
            changed(Notices.notice(Notices.observer(key), Notices.subject(key)), commit);
        }
    }

    /** It was pending when a backup was taken. */
    void restore(ByteString notice, long commit) {
        if (isDefined(Notices.observer(notice))) {
            changed(notice, commit);
        }
    }

    void found(BucketCommand.Queues queues) {
        // Otherwise it may have been dropped and defined once more since the search, and another is due.
        if (queues.version() == observers.getVersion()) {
            searched.add(queues.observer());
            queues.notices().forEach(notice -> changed(notice, queues.timestamp()));
        }
    }

    /** Whether a restore's page is new here. Its notices may have been spilled since it first came, and would run twice. */
    boolean loadsFirst(long noticesId) {
        return noticesId == 0 || loaded.add(noticesId);
    }

    /** A restore begins or ends, so the rows have changed by other means than commits. */
    void stepRestore() {
        loaded.clear();
        searched.clear();
    }

    /** The ledger goes with the rows. */
    void clear() {
        removeAll(_ -> true);
    }

    void define(ObserverSet newer) {
        observers = newer;
        runs.keySet().removeIf(observer -> !isDefined(observer));
        searched.removeIf(observer -> !isDefined(observer));
        for (Notification dropped : removeAll(notification -> !isDefined(notification.observer()))) {
            if (dropped.isPage()) {
                rows.accept(new RowChange.Version(dropped.notice(), dropped.last, dropped.last + 1, null));
            }
        }
    }

    /** Replaces these by one page. Those that a run has locked or cleared since the leader chose them are left out. */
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
        if (!spilled.isEmpty()) {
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
                .addAllLoaded(loaded);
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
                .setLedgerPages(ledgerPages);
        byNotice.values().forEach(notification -> state.addNotifications(notification.save()));
        return state.build();
    }

    private static boolean observes(ObserverDefinition observer, ByteString key) {
        return observer.hasColumnPrefix() && Keys.columnStartsWith(key, observer.getColumnPrefix());
    }

    /** Locks of different keys commit in any order, and many triggers lead to one notice. */
    private void changed(ByteString notice, long commit) {
        Notification notification = byNotice.get(notice);
        if (notification == null) {
            add(new Notification(notice, commit, commit, commit, 0));
        } else {
            notification.since = Math.min(notification.since, commit);
            notification.first = Math.min(notification.first, commit);
            notification.last = Math.max(notification.last, commit);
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
            ByteString page = writePage(List.of(notification), notification.since);
            rows.accept(new RowChange.Version(page, start, commit, null));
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

    /** The page is in the snapshots above {@code since}. */
    private ByteString writePage(List<Notification> notifications, long since) {
        NoticeList.Builder list = NoticeList.newBuilder();
        notifications.forEach(notification -> list.addNotices(notification.notice()));
        ByteString page = Notices.page(ledgerPosition, notifications.getFirst().observer(), ledgerPages++);
        rows.accept(new RowChange.Version(
                page, since - 1, since, PLAIN_VALUE.concat(list.build().toByteString())));
        return page;
    }

    private void add(Notification notification) {
        if (byNotice.put(notification.notice(), notification) != null) {
            throw new IllegalStateException("two notifications have one notice");
        }
        bytes += notification.bytes();
        if (watcher != null) {
            watcher.needsRun(notification);
        }
    }

    private List<Notification> removeAll(Predicate<Notification> test) {
        List<Notification> removed = byNotice.values().stream().filter(test).toList();
        removed.forEach(this::remove);
        return removed;
    }

    private void remove(Notification notification) {
        byNotice.remove(notification.notice());
        bytes -= notification.bytes();
        if (watcher != null) {
            watcher.removed(notification);
        }
    }
}
