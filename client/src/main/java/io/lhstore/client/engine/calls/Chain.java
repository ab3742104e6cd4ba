package io.lhstore.client.engine.calls;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A set in order of arrival, whose members are their own links: joining and leaving neither allocate nor hash. */
public final class Chain<T extends Chain.Link<T>> {
    /** It can be in one chain. */
    public abstract static class Link<T> {
        @Nullable
        T previous;

        @Nullable
        T next;

        boolean linked;
    }

    private @Nullable T first;
    private @Nullable T last;
    private int size;

    public boolean isEmpty() {
        return size == 0;
    }

    public int size() {
        return size;
    }

    public void add(T member) {
        if (member.linked) {
            throw new IllegalStateException("it is in a chain already");
        }
        member.linked = true;
        member.previous = last;
        if (last == null) {
            first = member;
        } else {
            last.next = member;
        }
        last = member;
        size++;
    }

    /** Returns whether it was a member. */
    public boolean remove(T member) {
        if (!member.linked) {
            return false;
        }
        if (member.previous == null) {
            first = member.next;
        } else {
            member.previous.next = member.next;
        }
        if (member.next == null) {
            last = member.previous;
        } else {
            member.next.previous = member.previous;
        }
        member.linked = false;
        member.previous = null;
        member.next = null;
        size--;
        return true;
    }

    /** A copy, so the chain may change while that is gone through. */
    public List<T> toList() {
        List<T> members = new ArrayList<>(size);
        for (T member = first; member != null; member = member.next) {
            members.add(member);
        }
        return members;
    }
}
