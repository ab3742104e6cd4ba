package io.lhstore.backup;

import io.lhstore.client.Entry;
import io.lhstore.client.Key;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The value of a reserved key, from before a restore loads its first key until after its last.
 *
 * @param since keys that were deleted after this timestamp stay deleted
 * @param done a bit for each part that is loaded
 */
@SuppressWarnings("ArrayRecordComponent") // It is never compared.
record RestoreMark(String backup, long job, long since, byte[] done) {
    private static final Key KEY = Key.of(HexFormat.of().parseHex("ff6c687072696dff0000000000000000"));

    /** Refuses unless the cluster is empty, or holds part of this very backup and is to be resumed. */
    static RestoreMark find(Snapshot cluster, String backup, long job, boolean resume) {
        Optional<RestoreMark> found = cluster.get(KEY).map(RestoreMark::parse);
        if (found.isEmpty()) {
            try (Stream<Entry> entries = cluster.scan()) {
                if (entries.findAny().isPresent()) {
                    throw refusal("is not empty" + (resume ? ", and has no interrupted restore to resume" : ""));
                }
            }
            return new RestoreMark(backup, job, cluster.timestamp(), new byte[0]);
        } else if (!found.get().backup.equals(backup)) {
            throw refusal("is not empty: it holds part of another backup (" + found.get().backup + ")");
        } else if (!resume && found.get().job != job) {
            throw refusal("is not empty: it holds part of this backup, which --resume finishes");
        }
        return found.get();
    }

    static RestoreMark set(Store store, String backup, long job, boolean resume) {
        return store.transact(tx -> {
            RestoreMark mark = find(tx, backup, job, resume);
            tx.put(KEY, mark.encode());
            return mark;
        });
    }

    /** A director that was replaced must not bring back the mark of a restore that has ended. */
    void record(Store store, BitSet parts) {
        store.transact(tx -> {
            if (tx.get(KEY)
                    .map(RestoreMark::parse)
                    .filter(mark -> mark.since == since)
                    .isPresent()) {
                tx.put(KEY, new RestoreMark(backup, job, since, parts.toByteArray()).encode());
            }
            return null;
        });
    }

    static void clear(Store store) {
        store.transact(tx -> {
            tx.delete(KEY);
            return null;
        });
    }

    private byte[] encode() {
        try {
            return Contents.JSON.writeValueAsBytes(this);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static RestoreMark parse(byte[] value) {
        try {
            return Contents.JSON.readValue(value, RestoreMark.class);
        } catch (IOException e) {
            throw refusal("is not empty");
        }
    }

    private static IllegalArgumentException refusal(String state) {
        return new IllegalArgumentException("nothing was restored, since the cluster " + state);
    }
}
