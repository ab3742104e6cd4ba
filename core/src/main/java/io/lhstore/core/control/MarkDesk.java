package io.lhstore.core.control;

import io.lhstore.core.replica.Tenure;
import io.lhstore.protocol.wire.Footprint;
import io.lhstore.protocol.wire.Marks;
import io.lhstore.protocol.wire.Table;
import org.jspecify.annotations.NullMarked;

/** Commits the marks that nodes report, in entries of their own, which leave the table's version alone. */
@NullMarked
final class MarkDesk {
    private static final int COMMIT_MILLIS = 1000;

    private final FolderMarks committed;
    private final Tenure tenure;
    private FolderMarks news = new FolderMarks();
    private boolean committing;
    private long commitAt;

    MarkDesk(FolderMarks committed, Tenure tenure) {
        this.committed = committed;
        this.tenure = tenure;
    }

    void hear(Footprint mark) {
        if (committed.isNews(mark)) {
            news.add(mark);
        }
    }

    Marks of(int node) {
        return Marks.newBuilder()
                .addAllMarks(committed.of(node))
                .setKeeper(tenure.context().self())
                .build();
    }

    void tick(long now) {
        if (committing || now < commitAt || news.isEmpty()) {
            return;
        }
        committing = true;
        commitAt = now + COMMIT_MILLIS;
        Table entry = Table.newBuilder().setMarks(news.save(_ -> true)).build();
        news = new FolderMarks();
        tenure.propose(entry.toByteString(), () -> committing = false);
    }
}
