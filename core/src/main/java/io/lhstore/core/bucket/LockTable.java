package io.lhstore.core.bucket;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.NullMarked;
import org.jspecify.annotations.Nullable;

/** A bucket's locks, by their numbers. Those count up, so locks that come and go together have neighbouring slots. */
@NullMarked
final class LockTable {
    private static final int FEWEST_HEADS = 4;

    /** The number of locks swings with each entry, and the table should not follow that. */
    private static final int MOST_HEADS_FOR_EACH = 64;

    /** Each begins a chain through {@link HeldLock#next}. */
    private @Nullable HeldLock[] heads = new HeldLock[FEWEST_HEADS];

    private int size;

    int size() {
        return size;
    }

    boolean isEmpty() {
        return size == 0;
    }

    @Nullable
    HeldLock get(long number) {
        HeldLock lock = heads[slot(number)];
        while (lock != null && lock.number() != number) {
            lock = lock.next;
        }
        return lock;
    }

    /** Returns false if its number is taken. It must be in no other table. */
    boolean add(HeldLock lock) {
        if (get(lock.number()) != null) {
            return false;
        } else if (size >= heads.length / 2) {
            resize(2 * heads.length);
        }
        link(lock);
        size++;
        return true;
    }

    @Nullable
    HeldLock remove(long number) {
        HeldLock before = null;
        HeldLock lock = heads[slot(number)];
        for (; lock != null && lock.number() != number; lock = lock.next) {
            before = lock;
        }
        if (lock == null) {
            return null;
        } else if (before == null) {
            heads[slot(number)] = lock.next;
        } else {
            before.next = lock.next;
        }
        lock.next = null;
        size--;
        if (heads.length > MOST_HEADS_FOR_EACH * Math.max(size, FEWEST_HEADS)) {
            resize(heads.length / 2);
        }
        return lock;
    }

    void forEach(Consumer<HeldLock> action) {
        for (HeldLock first : heads) {
            for (HeldLock lock = first; lock != null; lock = lock.next) {
                action.accept(lock);
            }
        }
    }

    List<HeldLock> toList() {
        List<HeldLock> all = new ArrayList<>(size);
        forEach(all::add);
        return all;
    }

    /** The numbers that a salvage gives differ only in their upper halves. */
    private int slot(long number) {
        return Long.hashCode(number) & (heads.length - 1);
    }

    private void link(HeldLock lock) {
        lock.next = heads[slot(lock.number())];
        heads[slot(lock.number())] = lock;
    }

    private void resize(int length) {
        List<HeldLock> all = toList();
        heads = new HeldLock[length];
        all.forEach(this::link);
    }
}
