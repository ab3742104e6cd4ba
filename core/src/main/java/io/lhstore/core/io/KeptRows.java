package io.lhstore.core.io;

import io.lhstore.protocol.Range;
import java.util.List;
import org.jspecify.annotations.NullMarked;

/** Durable copies of rows that a node has given up before it had newer ones. One thread writes a copy at a time. */
@NullMarked
public interface KeptRows {
    /** The rows of a replica that had applied so much of its log. */
    record Copy(long number, Range range, long applied) {}

    /** Those that were finished, and have not been removed, by number. */
    List<Copy> list();

    /** Adds the next chunk of an export. The empty one finishes the copy, durably. Returns false if the disk fails. */
    boolean append(Copy copy, List<RowChange> chunk);

    /** What was appended, as far as it is in the span. A hole stands for what the disk has lost of that. */
    Rows.Export read(Copy copy, Span span);

    /** Finished or not. */
    void remove(Copy copy);
}
