package io.lhstore.server.os;

import java.io.IOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Decides which loops of a process get a core each, and which cores are left for all other threads. */
final class CoreDivision {
    /**
     * A loop's thread since the last look.
     *
     * @param core where it ran last
     * @param ran the share of the time
     * @param waited the share of the time in which it waited for a core
     */
    record Look(int thread, int core, double ran, double waited) {}

    /**
     * @param loops the core of each thread that has one
     * @param common the cores that no loop has, in this node or another
     */
    record Layout(BitSet all, Map<Integer, Integer> loops, BitSet common) {
        /** Whether loops have half of all cores, and this process has some of those. */
        boolean isTight() {
            return !loops.isEmpty() && 2 * common.cardinality() <= all.cardinality();
        }
    }

    private final CoreClaims claims;
    private final Map<Integer, CoreNeed> needs = new HashMap<>();
    private final Map<Integer, Integer> held = new HashMap<>();

    CoreDivision(CoreClaims claims) {
        this.claims = claims;
    }

    /** No loop gets a core unless {@code all} has two for each. One that is not among the looks has ended. */
    Layout review(BitSet all, List<Look> looks) throws IOException {
        boolean enough = all.cardinality() >= 2 * Math.max(looks.size(), claims.loops());
        needs.keySet().retainAll(looks.stream().map(Look::thread).toList());
        List<Look> wanting = looks.stream()
                .filter(look -> needs.computeIfAbsent(look.thread, _ -> new CoreNeed())
                        .wantsCore(look.ran, look.waited, held.containsKey(look.thread)))
                .filter(_ -> enough)
                .toList();
        for (var claim : Map.copyOf(held).entrySet()) {
            if (!all.get(claim.getValue()) || wanting.stream().noneMatch(look -> look.thread == claim.getKey())) {
                held.remove(claim.getKey());
                claims.giveBack(claim.getValue());
            }
        }
        BitSet common = (BitSet) all.clone();
        if (enough) {
            common.andNot(claims.ofOthers(all));
        }
        held.values().forEach(common::clear);
        for (Look look : wanting) {
            boolean leavesHalf = 2 * (common.cardinality() - 1) >= all.cardinality();
            // It stays where Linux has put it, which is hardly where the busy loop of an unknown node is.
            if (leavesHalf && !held.containsKey(look.thread) && common.get(look.core) && claims.take(look.core)) {
                held.put(look.thread, look.core);
                common.clear(look.core);
            }
        }
        return new Layout(all, Map.copyOf(held), common);
    }
}
