package io.lhstore.core.node;

import io.lhstore.protocol.wire.FolderWord;
import io.lhstore.protocol.wire.Footprint;
import io.lhstore.protocol.wire.Frame;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.NullMarked;
import org.jspecify.annotations.Nullable;

/** How far this node has heard each folder of the others get. A node's earlier folders are kept too, since any may return. */
@NullMarked
final class Witness {
    /** No folder has this batch. */
    static final long GIVEN_UP = Long.MAX_VALUE;

    private final Long2ObjectMap<Footprint> heard = new Long2ObjectLinkedOpenHashMap<>();
    private final Long2ObjectMap<Footprint> news = new Long2ObjectLinkedOpenHashMap<>();

    /** By node: what it has yet to say that it holds. */
    private final Int2ObjectMap<Footprint> doubts = new Int2ObjectOpenHashMap<>();

    /** By node: the folder that was filled last. Those that began before that are old, heard or not. */
    private final Int2ObjectMap<Footprint> replacements = new Int2ObjectOpenHashMap<>();

    /** Returns what the sender should be asked about, if anything. */
    @Nullable
    Footprint hear(Frame frame) {
        int node = frame.getFrom();
        if (frame.getStart() == 0) {
            return doubts.get(node);
        }
        FolderWord word = frame.getFolder();
        Footprint last = heard.get(key(node, word.getId()));
        Footprint replacement = replacements.getOrDefault(node, Footprint.getDefaultInstance());
        if (frame.getStart() < replacement.getFilled()) {
            forgetReplacements(node);
        } else if (word.getId() != replacement.getFolder() && word.getBegan() < replacement.getFilled()) {
            last = Footprint.newBuilder()
                    .setNode(node)
                    .setFolder(word.getId())
                    .setBatch(GIVEN_UP)
                    .build();
        }
        boolean sameStart = last != null && last.getStart() == frame.getStart();
        if (last != null && (last.getBatch() == GIVEN_UP || !(sameStart || covers(word.getHolds(), last)))) {
            doubts.put(node, last);
            return last;
        }
        if (doubts.remove(node) == null && last == null && word.getBatch() > 0) {
            forgetCaught(node, frame.getStart());
        }
        if (last != null && sameStart && word.getBatch() <= last.getBatch()) {
            // Only the sender can tell a late frame from a machine that was rolled back with its memory.
            return word.getBatch() < last.getBatch() ? last : null;
        }
        if (word.getBatch() > 0) {
            note(footprint(node, frame.getStart(), word));
        }
        return null;
    }

    static Footprint footprint(int node, long start, FolderWord word) {
        return Footprint.newBuilder()
                .setNode(node)
                .setFolder(word.getId())
                .setStart(start)
                .setBatch(word.getBatch())
                .setFound(word.getFound())
                .setFilled(word.getFilled())
                .build();
    }

    /** So low a start is admitted only if a recovery has given that id to another node. */
    private void forgetReplacements(int node) {
        replacements.remove(node);
        all().stream()
                .filter(last -> last.getNode() == node)
                .forEach(last -> note(last.toBuilder().clearFilled().build()));
    }

    /** A start that names a second folder has been caught by somebody else. What it said must not tell against the true disk. */
    private void forgetCaught(int node, long start) {
        change(last -> last.getNode() == node && last.getStart() == start, 0);
    }

    private void change(Predicate<Footprint> which, long batch) {
        all().stream()
                .filter(which)
                .forEach(last -> note(last.toBuilder().setBatch(batch).build()));
    }

    private static boolean covers(Footprint held, Footprint last) {
        return held.getStart() <= last.getStart() && held.getBatch() >= last.getBatch();
    }

    boolean doubts(int node) {
        return doubts.containsKey(node);
    }

    /** Its groups go on as if its disk were gone. So should that return, it is as good as an old copy. */
    void giveUp(int node) {
        change(last -> last.getNode() == node, GIVEN_UP);
    }

    List<Footprint> all() {
        return List.copyOf(heard.values());
    }

    /** What has changed since the last call. */
    List<Footprint> takeNews() {
        List<Footprint> taken = List.copyOf(news.values());
        news.clear();
        return taken;
    }

    /** Takes a mark that another has heard, if it is later than all that this node knows of that folder. */
    void adopt(Footprint mark) {
        Footprint last = heard.get(key(mark.getNode(), mark.getFolder()));
        if (last == null
                || (last.getBatch() != GIVEN_UP && last.getStart() < mark.getStart())
                || (last.getBatch() != 0 && last.getStart() == mark.getStart() && last.getBatch() < mark.getBatch())) {
            note(mark);
        }
    }

    void restore(Footprint footprint) {
        heard.put(key(footprint.getNode(), footprint.getFolder()), footprint);
        if (footprint.getFilled()
                > replacements
                        .getOrDefault(footprint.getNode(), Footprint.getDefaultInstance())
                        .getFilled()) {
            replacements.put(footprint.getNode(), footprint);
        }
    }

    private void note(Footprint footprint) {
        restore(footprint);
        news.put(key(footprint.getNode(), footprint.getFolder()), footprint);
    }

    private static long key(int node, int folder) {
        return (long) node << Integer.SIZE | Integer.toUnsignedLong(folder);
    }
}
