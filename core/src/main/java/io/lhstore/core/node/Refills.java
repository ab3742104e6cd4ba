package io.lhstore.core.node;

import io.lhstore.protocol.wire.FolderWord;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.Refill;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.NullMarked;

/**
 * The groups in which this node has heard others be proven on folders that are filled only in part. Their earlier folders
 * are old in those groups, and may hold the only copy of the rest. Once a folder is filled, the {@link Witness} takes over.
 */
@NullMarked
final class Refills {
    /** What a start on some folder has missed, and the batch from which on it is known to act on that. */
    private static final class Case {
        final long start;
        final int folder;
        final long filled;
        final List<Refill> missed;
        long concededAt = Long.MAX_VALUE;

        Case(Frame frame, List<Refill> missed) {
            start = frame.getStart();
            folder = frame.getFolder().getId();
            filled = frame.getFolder().getFilled();
            this.missed = missed;
        }

        boolean isOf(Frame frame) {
            FolderWord word = frame.getFolder();
            return start == frame.getStart() && folder == word.getId() && filled == word.getFilled();
        }
    }

    /** By node. Each group is in the last one that has named it. */
    private final Int2ObjectMap<List<Refill>> heard = new Int2ObjectOpenHashMap<>();

    private final Int2ObjectMap<Case> cases = new Int2ObjectOpenHashMap<>();

    /** Returns what the sender must concede before it is heard. */
    List<Refill> missedBy(Frame frame) {
        int node = frame.getFrom();
        FolderWord word = frame.getFolder();
        Case known = cases.get(node);
        if (frame.getStart() == 0) {
            return known != null && known.concededAt == Long.MAX_VALUE ? known.missed : List.of();
        }
        if (known == null || !known.isOf(frame)) {
            known = new Case(frame, review(frame));
            cases.put(node, known);
        }
        if (word.getConcedes()) {
            known.concededAt = Math.min(known.concededAt, word.getBatch());
        }
        return word.getBatch() >= known.concededAt ? List.of() : known.missed;
    }

    private List<Refill> review(Frame frame) {
        FolderWord word = frame.getFolder();
        List<Refill> refills = heard.get(frame.getFrom());
        if (refills == null) {
            return List.of();
        }
        // A lower start than one that was heard is admitted only if a recovery has given that id to another node.
        refills.removeIf(refill -> refill.getStart() <= word.getFilled() || refill.getStart() > frame.getStart());
        return refills.stream()
                .filter(refill -> refill.getFolder() != word.getId() && refill.getStart() > word.getBegan())
                .toList();
    }

    void add(Refill news) {
        IntSet named = new IntOpenHashSet(news.getGroupsList());
        Refill.Builder whole = news.toBuilder();
        List<Refill> refills = new ArrayList<>();
        for (Refill earlier : heard.getOrDefault(news.getNode(), List.of())) {
            List<Integer> others = earlier.getGroupsList().stream()
                    .filter(group -> !named.contains(group.intValue()))
                    .toList();
            if (earlier.getStart() == news.getStart() && earlier.getFolder() == news.getFolder()) {
                whole.addAllGroups(others);
            } else if (!others.isEmpty()) {
                refills.add(
                        earlier.toBuilder().clearGroups().addAllGroups(others).build());
            }
        }
        refills.add(whole.build());
        heard.put(news.getNode(), refills);
    }

    List<Refill> all() {
        return heard.values().stream().flatMap(List::stream).toList();
    }
}
