package io.lhstore.core.bucket;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.wire.Doubt;
import io.lhstore.protocol.wire.DoubtMark;
import io.lhstore.protocol.wire.DoubtState;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;

/** What a bucket's own log says of keys that are in doubt. The table has the other rules. */
public final class BucketDoubts {
    private final NavigableMap<ByteString, DoubtMark> marks = new ConcurrentSkipListMap<>(Keys.ORDER);
    private final LockTable locks;
    private List<Doubt> rules = List.of();
    private long tableVersion;

    /** @param locks the bucket's own, by number */
    BucketDoubts(DoubtState image, LockTable locks) {
        this.locks = locks;
        apply(image);
    }

    /** A lock's mark as it is logged and saved. Locks may take half the heap, so their keys and values must not be copied. */
    public static DoubtMark referring(DoubtMark mark, HeldLock lock) {
        return mark.toBuilder()
                .clearKey()
                .clearWrite()
                .clearFootprint()
                .setLock(lock.number())
                .build();
    }

    private static DoubtMark filled(DoubtMark reference, HeldLock lock) {
        DoubtMark.Builder mark =
                reference.toBuilder().clearLock().setKey(lock.key()).setFootprint(lock.footprint());
        return (lock.value() != null ? mark.setWrite(lock.value()) : mark).build();
    }

    /** Any thread may read them. */
    public NavigableMap<ByteString, DoubtMark> marks() {
        return Collections.unmodifiableNavigableMap(marks);
    }

    public List<Doubt> rules() {
        return rules;
    }

    /** An older table may lack a rule that concerns the bucket. */
    public long tableVersion() {
        return tableVersion;
    }

    public boolean isEmpty() {
        return rules.isEmpty() && marks.isEmpty();
    }

    /** Whether the key has an undecided write, and no later one. */
    public boolean keepsWriteAside(ByteString key) {
        DoubtMark mark = marks.get(key);
        return mark != null && mark.getCause() == Doubt.Cause.UNDECIDED && !isWrittenSince(mark);
    }

    /** Whether that mark would change anything. */
    public boolean lacks(DoubtMark mark) {
        DoubtMark old = marks.get(mark.getKey());
        return old == null || !later(old, mark).equals(old);
    }

    void apply(DoubtState change) {
        tableVersion = Math.max(tableVersion, change.getTableVersion());
        rules = Stream.concat(rules.stream(), change.getDoubtsList().stream())
                .filter(rule -> rule.getId() > change.getSettled())
                .distinct()
                .toList();
        change.getMarksList().forEach(this::add);
        change.getUnmarkedList().forEach(marks::remove);
        if (change.getSettled() != 0) {
            marks.values().removeIf(mark -> mark.getDoubt() <= change.getSettled());
        }
    }

    /** A lock that has ended since its mark was proposed had a known outcome, and needs none. */
    private void add(DoubtMark mark) {
        if (mark.getLock() == 0) {
            marks.merge(mark.getKey(), mark, BucketDoubts::later);
            return;
        }
        HeldLock held = locks.get(mark.getLock());
        if (held != null && held.start() == mark.getTransaction()) {
            add(filled(mark, held));
        }
    }

    /** A key has one mark. That of the later transaction ends last. */
    private static DoubtMark later(DoubtMark old, DoubtMark mark) {
        boolean replaces = mark.getDoubt() > old.getDoubt()
                || (mark.getDoubt() == old.getDoubt() && mark.getTransaction() > old.getTransaction())
                || (old.getCause() == Doubt.Cause.UNDECIDED
                        && isWrittenSince(old)
                        && mark.getCause() == Doubt.Cause.TORN);
        return replaces ? mark : old;
    }

    private static boolean isWrittenSince(DoubtMark mark) {
        return mark.getWrittenStart() >= mark.getTransaction();
    }

    void committed(ByteString key, long start, long commit) {
        DoubtMark mark = marks.isEmpty() ? null : marks.get(key);
        if (mark != null && (mark.getCause() != Doubt.Cause.UNDECIDED || !isWrittenSince(mark))) {
            DoubtMark.Builder written = mark.toBuilder().setWrittenStart(start).setWrittenCommit(commit);
            marks.put(mark.getKey(), (start >= mark.getTransaction() ? written.clearWrite() : written).build());
        }
    }

    DoubtState save() {
        IdentityHashMap<DoubtMark, DoubtMark> references = new IdentityHashMap<>();
        if (!marks.isEmpty()) {
            for (HeldLock lock : locks.toList()) {
                DoubtMark mark = marks.get(lock.key());
                if (mark != null && mark.getTransaction() == lock.start()) {
                    DoubtMark reference = referring(mark, lock);
                    if (filled(reference, lock).equals(mark)) {
                        references.put(mark, reference);
                    }
                }
            }
        }
        DoubtState.Builder saved = withoutMarks();
        marks.values().forEach(mark -> saved.addMarks(references.getOrDefault(mark, mark)));
        return saved.build();
    }

    DoubtState splitOff(Range kept) {
        List<DoubtMark> moved = marks.values().stream()
                .filter(mark -> !kept.contains(Keys.position(mark.getKey())))
                .toList();
        moved.forEach(mark -> marks.remove(mark.getKey()));
        return withoutMarks().addAllMarks(moved).build();
    }

    private DoubtState.Builder withoutMarks() {
        return DoubtState.newBuilder().setTableVersion(tableVersion).addAllDoubts(rules);
    }
}
