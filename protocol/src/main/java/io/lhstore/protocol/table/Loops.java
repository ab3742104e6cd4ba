package io.lhstore.protocol.table;

import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.Member;
import java.util.Collection;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * A process may run several loops, and the table lists each as a member. The first has the process's address, and the
 * others that address with a slash and their index. Members of one process are <em>siblings</em>.
 */
public final class Loops {
    public static final int MOST = 64;

    private Loops() {}

    public static String address(String process, int index) {
        return index == 0 ? process : process + "/" + index;
    }

    /** What is dialled to reach that loop. */
    public static String process(String address) {
        return index(address) == 0 ? address : address.substring(0, address.lastIndexOf('/'));
    }

    /** Addresses arrive in frames, so any text has an index. A bad one fails when it is dialled. */
    public static int index(String address) {
        int index = 0;
        int place = 1;
        for (int at = address.length() - 1; at > 0 && place <= 100; at--, place *= 10) {
            char last = address.charAt(at);
            if (last < '0' || last > '9') {
                return last == '/' ? index : 0;
            }
            index += place * (last - '0');
        }
        return 0;
    }

    public static String process(Member member) {
        return process(member.getAddress());
    }

    /** How many its process runs. */
    public static int count(Member member) {
        return Math.max(1, member.getLoops());
    }

    /** All loops of the member's process that have not been removed, in the order of their ids. A removed one is alone. */
    public static List<Member> of(Member member, Layout layout) {
        if (member.getState() == Member.State.REMOVED) {
            return List.of(member);
        }
        String process = process(member);
        return layout.members().stream()
                .filter(other -> other.getState() != Member.State.REMOVED
                        && other.getAddress().startsWith(process)
                        && process(other).equals(process))
                .toList();
    }

    /** The id by which users know the node of that loop: its first loop's. */
    public static int nodeOf(int id, Layout layout) {
        Member member = layout.member(id);
        if (member == null || index(member.getAddress()) == 0) {
            return id;
        }
        return layout.firstLoops.computeIfAbsent(id, later -> firstLoop(later, process(member), layout));
    }

    /** It joins before the others. A later member with its address came after their removal. */
    private static int firstLoop(int id, String process, Layout layout) {
        for (int earlier = id - 1; earlier > 0; earlier--) {
            Member first = layout.member(earlier);
            if (first != null && first.getAddress().equals(process)) {
                return earlier;
            }
        }
        return id;
    }

    /** The same for several loops, in order, and each node once. */
    public static List<Integer> nodesOf(Collection<Integer> ids, Layout layout) {
        return ids.stream().map(id -> nodeOf(id, layout)).distinct().sorted().toList();
    }

    /** The node of that loop, in a text for users. */
    public static String name(int id, Layout layout) {
        return "node " + nodeOf(id, layout);
    }

    /** Whether it comes from a client that knows nothing of loops, and takes a process for one node. */
    public static boolean isForAny(Frame frame) {
        return !frame.hasToLoop() && frame.getFrom() == 0 && frame.getPeerCount() == 0;
    }

    /**
     * The loop that is to get a frame, or -1 if the process has no such loop. One that is for any goes to its
     * connection's own, or to the next that is fit for it.
     */
    public static int addressee(Frame frame, long connection, int count, IntPredicate isFit) {
        if (!isForAny(frame)) {
            return frame.getToLoop() >= 0 && frame.getToLoop() < count ? frame.getToLoop() : -1;
        }
        for (int i = 0; count > 1 && i < count; i++) {
            int loop = (int) ((connection + i) % count);
            if (isFit.test(loop)) {
                return loop;
            }
        }
        return 0;
    }
}
