package io.lhstore.core.replica;

import io.lhstore.protocol.wire.FolderWord;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import org.jspecify.annotations.NullMarked;

/** What each node, this one included, has last said about its folder. It decides whether its emptied replicas count in a pair. */
@NullMarked
public final class FolderWords {
    private final Int2ObjectMap<FolderWord> words = new Int2ObjectOpenHashMap<>();

    FolderWords() {
        words.defaultReturnValue(FolderWord.getDefaultInstance());
    }

    public void note(int node, FolderWord word) {
        words.put(node, word);
    }

    boolean isCaught(int node) {
        return words.get(node).getCaught();
    }

    boolean knowsAlone(int node, int partner) {
        return words.get(node).getKnownAloneList().contains(partner);
    }
}
