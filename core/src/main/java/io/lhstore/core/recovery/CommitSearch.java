package io.lhstore.core.recovery;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.RowChange;
import io.lhstore.protocol.KeyKind;
import io.lhstore.protocol.wire.StrandedTransaction;
import it.unimi.dsi.fastutil.longs.LongSet;

/** Looks among rows for proof that transactions committed whose primary records are lost. */
record CommitSearch(LongSet starts, Findings findings) {
    void read(RowChange row) {
        RowChange.CommitMarker commit = RowPass.commitOf(row);
        if (commit != null) {
            consider(commit.key(), commit.start(), commit.commit());
        }
    }

    private void consider(ByteString key, long start, long commit) {
        if (starts.contains(start) && isReal(key, start, commit)) {
            findings.add(StrandedTransaction.newBuilder()
                    .setStart(start)
                    .setCommit(commit)
                    .build());
        }
    }

    /** A bucket writes its shelf and its ledger by itself, at a pair of adjacent timestamps that may be anybody's. */
    private static boolean isReal(ByteString key, long start, long commit) {
        boolean page = KeyKind.of(key) == KeyKind.PAGE && commit == start + 1;
        return !page && KeyKind.of(key) != KeyKind.SHELVED;
    }
}
