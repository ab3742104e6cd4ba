package io.lhstore.core.control.placement;

import io.lhstore.core.control.members.NodeLoad;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.Placement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Sweeps the file for replicas that share a machine or a zone, or sit too far apart, and need not. */
public final class DomainRepair {
    private static final int INSPECTIONS_PER_PASS = 256;

    private final Plan plan;
    private final Ring ring;
    private final Placer placer;
    private final Splitter splitter;
    private int unavoidableFlaws;
    private int nextInspected;

    public DomainRepair(Plan plan, Ring ring, Placer placer, Splitter splitter) {
        this.plan = plan;
        this.ring = ring;
        this.placer = placer;
        this.splitter = splitter;
    }

    /** To be called when the members change. With too few machines or zones, some replicas must share one. */
    public void survey() {
        int replicas = plan.replicas();
        unavoidableFlaws =
                Placer.SAME_MACHINE * fewestNeighbours(Member::getMachine).sum()
                        + fewestNeighbours(Member::getZone)
                                .map(others -> Placer.zoneFlaws(others, replicas))
                                .sum();
    }

    /** For each replica, how many of those before it are in its domain when they are spread evenly. */
    private IntStream fewestNeighbours(Function<Member, String> domain) {
        long domains = ring.hosts().stream()
                .map(host -> domain.apply(host.member))
                .distinct()
                .count();
        return IntStream.range(0, plan.replicas()).map(replica -> replica / (int) Math.max(1, domains));
    }

    public void order() {
        for (int i = Math.min(INSPECTIONS_PER_PASS, plan.image()); i > 0; i--) {
            nextInspected = (nextInspected + 1) % plan.image();
            Placement placement = plan.get(nextInspected);
            if (splitter.leavesAlone(placement)) {
                tidy(placement);
            }
        }
    }

    /** Replaces the one replica that most reduces the bucket's flaws, which joins and earlier repairs leave behind. */
    private void tidy(Placement placement) {
        List<NodeLoad> holders = plan.hosts(placement);
        int fewest = placer.flaws(holders, Ring.STRETCH);
        if (fewest <= unavoidableFlaws || !NodeLoad.allStaying(holders) || !placer.canSend(holders)) {
            return;
        }
        List<NodeLoad> best = null;
        List<NodeLoad> fullestFirst = new ArrayList<>(holders);
        fullestFirst.sort(Comparator.comparingDouble(placer::load).reversed());
        for (NodeLoad leaving : fullestFirst) {
            List<NodeLoad> target = placer.complete(NodeLoad.without(holders, leaving), host -> !host.equals(leaving));
            int flaws = placer.flaws(target, Ring.STRETCH);
            if (target.size() == holders.size() && flaws < fewest && placer.canReceive(target.getLast())) {
                best = target;
                fewest = flaws;
            }
        }
        if (best != null) {
            placer.move(placement, best);
        }
    }
}
