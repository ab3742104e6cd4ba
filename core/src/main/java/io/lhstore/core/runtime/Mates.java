package io.lhstore.core.runtime;

import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.table.Seating;
import io.lhstore.protocol.wire.Member;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;

/** The nodes that are this one's {@linkplain Seating mates}. */
public final class Mates {
    private final Basics context;
    private IntSet ids = IntSet.of();
    private long membersVersion;

    Mates(Basics context) {
        this.context = context;
    }

    public boolean contains(int node) {
        Layout layout = context.layout;
        if (membersVersion != layout.membersVersion()) {
            membersVersion = layout.membersVersion();
            Seating seating = new Seating(layout.members());
            ids = IntOpenHashSet.toSet(layout.members().stream()
                    .mapToInt(Member::getId)
                    .filter(id -> seating.areMates(context.self(), id)));
        }
        return ids.contains(node);
    }
}
