package io.lhstore.core.replica;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.RandomAccess;

/** A list that its owner may append to while anybody walks it. A loop then meets the new elements too. */
final class GrowingList<T> extends AbstractList<T> implements RandomAccess {
    private final List<T> elements = new ArrayList<>();

    void append(T element) {
        elements.add(element);
    }

    @Override
    public T get(int index) {
        return elements.get(index);
    }

    @Override
    public int size() {
        return elements.size();
    }
}
