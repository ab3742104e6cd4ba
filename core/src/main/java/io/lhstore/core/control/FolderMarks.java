package io.lhstore.core.control;

import io.lhstore.protocol.wire.Footprint;
import io.lhstore.protocol.wire.Marks;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.NullMarked;

/**
 * How far each node has reported its folders to have got. A node compares its folder with these before it reports any, so
 * an old copy never replaces the mark that tells against it.
 */
@NullMarked
final class FolderMarks {
    /** Only folders that were replaced before they were filled add up. */
    private static final int FOLDERS_KEPT = 4;

    /** By node, the newest first. */
    private final Map<Integer, List<Footprint>> marks = new TreeMap<>();

    List<Footprint> of(int node) {
        return marks.getOrDefault(node, List.of());
    }

    /** Reports come in any order, and from processes that have been overtaken. */
    boolean isNews(Footprint mark) {
        return of(mark.getNode()).stream()
                .allMatch(known -> known.getStart() < mark.getStart()
                        || (known.getStart() == mark.getStart()
                                && known.getBatch() <= mark.getBatch()
                                && !known.equals(mark)));
    }

    void add(Footprint mark) {
        if (isNews(mark)) {
            // A filled folder tells against all earlier ones by itself. A start that names a second one has been
            // caught.
            Stream<Footprint> others = of(mark.getNode()).stream()
                    .filter(known -> known.getFolder() != mark.getFolder()
                            && known.getStart() != mark.getStart()
                            && known.getStart() >= mark.getFilled());
            marks.put(
                    mark.getNode(),
                    Stream.concat(Stream.of(mark), others).limit(FOLDERS_KEPT).toList());
        }
    }

    boolean isEmpty() {
        return marks.isEmpty();
    }

    /** In an order in which they can be added again. */
    Marks save(IntPredicate nodes) {
        Marks.Builder saved = Marks.newBuilder();
        marks.forEach((node, folders) -> saved.addAllMarks(nodes.test(node) ? folders.reversed() : List.of()));
        return saved.build();
    }
}
