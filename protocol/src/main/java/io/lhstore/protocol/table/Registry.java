package io.lhstore.protocol.table;

import io.lhstore.protocol.Plants;
import io.lhstore.protocol.wire.Claim;
import io.lhstore.protocol.wire.Grant;
import io.lhstore.protocol.wire.Marks;
import io.lhstore.protocol.wire.Start;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import org.jspecify.annotations.NullMarked;

/** Each node's highest start, and each bucket's last grant. A grant stays for good, since a disk of any age may return. */
@NullMarked
public final class Registry {
    private final Map<Integer, Long> starts = new TreeMap<>();
    private final Map<Integer, Grant> grants = new TreeMap<>();

    public void add(Marks marks) {
        marks.getStartsList().forEach(start -> starts.merge(start.getNode(), start.getNumber(), Math::max));
        marks.getGrantsList().forEach(grant -> grants.put(grant.getGroup(), grant));
    }

    public long startOf(int node) {
        return starts.getOrDefault(node, 0L);
    }

    /**
     * What the claim should add, or nothing if it is refused. A repetition gets its grant again.
     *
     * @param registrar this control group, as a bench names it
     */
    public Optional<Marks> judge(Claim claim, int registrar) {
        // A rebuilt control group does not know whether another of that pair was released.
        boolean isOurs = claim.getRegistrar() == registrar || Plants.isOn("release-by-any-registrar");
        Grant asked = claim.getGrant();
        boolean isLatest = asked.getStart() >= startOf(asked.getNode()) || Plants.isOn("grant-to-older-twin");
        boolean isRecorded = claim.getBackersCount() == 0 || !Plants.isOn("undoing-is-not-recorded");
        return grantFor(claim)
                .filter(any -> isOurs && isLatest)
                .map(grant -> Marks.newBuilder()
                        .addAllGrants(isRecorded ? List.of(grant) : List.of())
                        .build());
    }

    private Optional<Grant> grantFor(Claim claim) {
        Grant asked = claim.getGrant();
        Grant last = grants.getOrDefault(asked.getGroup(), Grant.getDefaultInstance());
        // A proven replica whose log lacks its own grant has not used it, and nobody else could.
        boolean isOwn = last.getNode() == asked.getNode() && last.getGeneration() == asked.getGeneration();
        if (Grants.overrules(last, asked.getGeneration(), asked.getTerm() - 1)) {
            return Optional.of(last)
                    .filter(any -> isOwn && last.getStart() == asked.getStart() && last.getTerm() == asked.getTerm());
        }
        boolean undoes = claim.getBackersCount() > 0;
        boolean isOverruled = Grants.overrules(last, asked.getGeneration(), claim.getLogTerm())
                && !Plants.isOn("grant-to-overruled-log");
        if (!undoes && !isOverruled) {
            return Optional.of(asked);
        }
        Set<Integer> holders = new TreeSet<>(last.getHoldersList());
        boolean isUnused = undoes ? claim.getBackersList().containsAll(holders) : isOwn;
        holders.addAll(asked.getHoldersList());
        return Optional.of(
                        asked.toBuilder().clearHolders().addAllHolders(holders).build())
                .filter(any -> isUnused);
    }

    public Marks save(IntPredicate nodes) {
        Marks.Builder saved = Marks.newBuilder().addAllGrants(grants.values());
        starts.forEach((node, number) -> {
            if (nodes.test(node)) {
                saved.addStarts(Start.newBuilder().setNode(node).setNumber(number));
            }
        });
        return saved.build();
    }
}
