package io.lhstore.core.runtime;

import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.table.Loops;
import io.lhstore.protocol.wire.Member;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Objects;

/** The other {@link Loops} of this node's process, as far as the table lists them. */
public final class Siblings {
    private final Layout layout;
    private Member started = Member.getDefaultInstance();
    private int index;
    private IntList ids = IntList.of();
    private long version;

    Siblings(Layout layout) {
        this.layout = layout;
    }

    public void startAs(Member self) {
        started = self;
        index = Loops.index(self.getAddress());
    }

    /** Of this loop. */
    public int index() {
        return index;
    }

    /** The id of the process's first loop, or 0 if that is this one or unknown. */
    public int first() {
        return ids().intStream()
                .filter(id ->
                        Loops.index(Objects.requireNonNull(layout.member(id)).getAddress()) == 0)
                .findFirst()
                .orElse(0);
    }

    public boolean contains(int node) {
        return ids().contains(node);
    }

    public IntList ids() {
        if (version != layout.version() && Loops.count(started) > 1) {
            version = layout.version();
            ids = IntArrayList.toList(Loops.of(started, layout).stream()
                    .filter(member -> !member.getAddress().equals(started.getAddress()))
                    .mapToInt(Member::getId));
        }
        return ids;
    }
}
