package io.lhstore.client.engine;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.Footprints;
import io.lhstore.protocol.KeyKind;
import io.lhstore.protocol.LockChains;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The writes of a commit, in the order in which they are sent. The first is the primary. A null value is a deletion. */
public final class WriteList {
    /** Every lock names the primary, and nodes have room for only so much beyond a transaction's own bytes. */
    private static final int PRIMARY_COPIES_BYTES = 4 << 20;

    private final List<ByteString> keys;
    private final List<@Nullable ByteString> values;

    public WriteList(int expected) {
        keys = new ArrayList<>(expected);
        values = new ArrayList<>(expected);
    }

    public void add(ByteString key, @Nullable ByteString value) {
        keys.add(key);
        values.add(value);
    }

    int size() {
        return keys.size();
    }

    ByteString key(int index) {
        return keys.get(index);
    }

    @Nullable
    ByteString value(int index) {
        return values.get(index);
    }

    int valueBytes(int index) {
        ByteString value = values.get(index);
        return value == null ? 0 : value.size();
    }

    ByteString footprint() {
        return Footprints.of(keys);
    }

    long[] links(ByteString footprint) {
        return LockChains.of(keys, footprint);
    }

    void makePrimary(int index) {
        Collections.swap(keys, 0, index);
        Collections.swap(values, 0, index);
    }

    /**
     * Unless one is named, a contended key, since the primary is unlocked first. Otherwise the shortest, since every lock
     * names it. Never one whose outcome an application could ask for, and not be told.
     *
     * @param first of several that are as good, the first from here on is chosen
     */
    void choosePrimary(int first, @Nullable ByteString named, Turns turns, Supplier<ByteString> standIn) {
        int shortest = -1;
        int contended = -1;
        for (int step = 0; step < size(); step++) {
            int i = (first + step) % size();
            KeyKind kind = KeyKind.of(key(i));
            if (key(i).equals(named)) {
                contended = i;
                break;
            } else if (!kind.keepsOutcome() && !kind.isRun()) {
                continue;
            }
            if (contended < 0 && turns.ticketFor(key(i)) != 0) {
                contended = i;
            }
            if (shortest < 0 || key(i).size() < key(shortest).size()) {
                shortest = i;
            }
        }
        int chosen = contended < 0 ? shortest : contended;
        makePrimary(Math.max(chosen, 0));
        if (chosen < 0 || needsStandIn()) {
            // Its deletion becomes the primary.
            keys.add(0, standIn.get());
            values.add(0, null);
        }
    }

    void rotate(int distance) {
        Collections.rotate(keys, distance);
        Collections.rotate(values, distance);
    }

    /** Whether the primary is too long for so many writes. */
    public boolean needsStandIn() {
        return (long) key(0).size() * size() > PRIMARY_COPIES_BYTES;
    }
}
