package io.lhstore.protocol.table;

import io.lhstore.protocol.wire.Generation;
import io.lhstore.protocol.wire.Lineage;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The generations of a whole cluster. Each recovery starts one, as the child of that in which it ran. Two children of
 * one parent are rivals: neither ever takes anything from the other.
 */
public final class Lineages {
    private Lineages() {}

    /** Of a cluster that was never recovered. */
    public static Lineage founding(long cluster) {
        return Lineage.newBuilder().setCluster(cluster).build();
    }

    public static Lineage extend(Lineage lineage, long id, Collection<Integer> givenUp, int lastMember) {
        return lineage.toBuilder()
                .addGenerations(Generation.newBuilder()
                        .setId(id)
                        .setParent(current(lineage))
                        .addAllGivenUp(givenUp)
                        .setLastMember(lastMember))
                .build();
    }

    /** The id of its newest generation, which every frame names. */
    public static long current(Lineage lineage) {
        int count = lineage.getGenerationsCount();
        return count == 0
                ? lineage.getCluster()
                : lineage.getGenerations(count - 1).getId();
    }

    /** Whether the id is of its newest generation or of an ancestor. */
    public static boolean includes(Lineage lineage, long id) {
        return id == current(lineage) || !after(lineage, id).isEmpty();
    }

    /** The descendants of that generation. There are none if it is the newest, or no part of the lineage. */
    public static List<Generation> after(Lineage lineage, long id) {
        return lineage.getGenerationsList().stream()
                .dropWhile(generation -> generation.getParent() != id)
                .toList();
    }

    public static boolean givesUp(Generation generation, int node) {
        return node > generation.getLastMember() || generation.getGivenUpList().contains(node);
    }

    /** Whether one of its generations that the other lineage lacks gives the node up. */
    public static boolean givesUpBeyond(Lineage lineage, Lineage other, int node) {
        return lineage.getGenerationsList().stream()
                .anyMatch(generation -> !includes(other, generation.getId()) && givesUp(generation, node));
    }

    /** What is wrong with it, or null. */
    public static @Nullable String problem(Lineage lineage) {
        Lineage.Builder earlier = founding(lineage.getCluster()).toBuilder();
        for (Generation generation : lineage.getGenerationsList()) {
            Lineage before = earlier.build();
            if (generation.getId() == 0 || includes(before, generation.getId())) {
                return "each generation needs an id of its own";
            }
            if (generation.getParent() != current(before) || generation.getLastMember() <= 0) {
                return "each generation must name the one before it, and the last member";
            }
            earlier.addGenerations(generation);
        }
        return null;
    }
}
