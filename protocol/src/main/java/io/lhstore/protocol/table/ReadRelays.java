package io.lhstore.protocol.table;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.wire.Impairment;
import io.lhstore.protocol.wire.Member;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.NullMarked;

/** The nodes at which the reads of a hot key meet. Readers whose tables differ share less, but any node will do. */
@NullMarked
public final class ReadRelays {
    /** Of one key. With more, each would have to gather its reads for too long. */
    public static final int MOST = 64;
    /** A prime above any number of members, so that a key's relays are distinct, and seldom loops of one process. */
    private static final long STRIDE = 1_000_000_007;

    private final Layout layout;
    private List<Member> members = List.of();
    private long membersVersion = -1;

    public ReadRelays(Layout layout) {
        this.layout = layout;
    }

    /** How many there are for a key whose leader wants so many. */
    public int count(int wanted) {
        if (membersVersion != layout.membersVersion()) {
            membersVersion = layout.membersVersion();
            members = layout.members().stream()
                    .filter(member -> member.getState() != Member.State.REMOVED)
                    .filter(member -> member.getRole() != Member.Role.CONTROL && member.getRole() != Member.Role.RELAY)
                    .toList();
        }
        return Math.max(0, Math.min(Math.min(wanted, MOST), members.size()));
    }

    /** The id of the first usable one from the reader's own on, or 0. */
    public int pick(ByteString key, int wanted, int reader, IntPredicate usable) {
        int count = count(wanted);
        for (int i = 0; i < count; i++) {
            long seat = (Keys.hash(key) >>> 2) + STRIDE * ((reader + i) % count);
            Member member = members.get((int) (seat % members.size()));
            if (member.getState() != Member.State.DOWN
                    && member.getImpairment() == Impairment.UNIMPAIRED
                    && usable.test(member.getId())) {
                return member.getId();
            }
        }
        return 0;
    }
}
