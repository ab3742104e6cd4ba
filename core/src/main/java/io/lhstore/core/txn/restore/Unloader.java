package io.lhstore.core.txn.restore;

import com.google.protobuf.ByteString;
import io.lhstore.core.bucket.Bucket;
import io.lhstore.core.bucket.BucketCommand;
import io.lhstore.core.io.RowChange;
import io.lhstore.core.io.RowChange.Version;
import io.lhstore.core.io.Rows;
import io.lhstore.core.replica.Tenure;
import io.lhstore.core.settings.Setting;
import io.lhstore.core.txn.view.Proposals;
import io.lhstore.protocol.KeyKind;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Range;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Rids a bucket of a restore's loads, and <em>spares</em> the notifications from before it that are rows among them. The
 * rows can only be cleared by positions. So each page in the log clears some, and has the spared rows to write again.
 * Where one position has more of those than a page takes, its loads are deleted one by one instead.
 */
final class Unloader {
    private static final int ROWS = 10_000;

    private final Bucket bucket;
    private final Tenure tenure;
    private final Proposals proposals;
    private final int pageBytes;
    private boolean reading;

    /** Where to go on in a position whose loads are being deleted. */
    private @Nullable ByteString deleting;

    Unloader(Bucket bucket, Tenure tenure, Proposals proposals) {
        this.bucket = bucket;
        this.tenure = tenure;
        this.proposals = proposals;
        pageBytes = tenure.context().settings.getInt(Setting.BATCH_BYTES);
    }

    /** Proposes the next page, once the last one has been applied. */
    void proceed(Range left, long loadedAt) {
        if (reading || proposals.unappliedBytes() > 0) {
            return;
        }
        reading = true;
        Reading page = new Reading(left, loadedAt, bucket.pending().shelf().serial());
        ByteString from = deleting;
        tenure.afterWritten(from == null ? () -> page.gather(Keys.startOf(left.first())) : () -> page.delete(from));
        tenure.context().rows.writeSoon();
    }

    private final class Reading {
        private final Range left;
        private final long loadedAt;
        private final long serial;
        private final List<Version> spared = new ArrayList<>();
        private long bytes;

        Reading(Range left, long loadedAt, long serial) {
            this.left = left;
            this.loadedAt = loadedAt;
            this.serial = serial;
        }

        void gather(ByteString from) {
            tenure.context()
                    .rows
                    .inBulk(
                            (Rows rows) -> rows.scan(
                                    from,
                                    ByteString.EMPTY,
                                    left.last(),
                                    Long.MAX_VALUE,
                                    ROWS,
                                    pageBytes,
                                    Unloader::holdsNotifications),
                            tenure.whileLasting(this::gathered));
        }

        private void gathered(Rows.Page page) {
            for (Version version : page.versions()) {
                if (isSpared(version)) {
                    spared.add(version);
                    bytes += version.bytes();
                }
            }
            ByteString resume = page.resume();
            if (resume == null) {
                clear(left);
            } else if (bytes < pageBytes) {
                gather(resume);
            } else if (Keys.position(resume) == left.first()) {
                delete(Keys.startOf(left.first()));
            } else {
                clear(new Range(left.first(), Keys.position(resume) - 1));
            }
        }

        private void clear(Range range) {
            List<RowChange> again = new ArrayList<>(spared.stream()
                    .filter(version -> range.contains(Keys.position(version.key())))
                    .toList());
            propose(new BucketCommand.Unload(range, true, true, serial, again));
        }

        void delete(ByteString from) {
            Rows.Query query = new Rows.Query(
                    0, 0, Long.MAX_VALUE, from, ByteString.EMPTY, left.first(), ROWS, pageBytes, true, _ -> true);
            tenure.context().rows.inBulk((Rows rows) -> rows.changes(query), tenure.whileLasting(this::deleteAll));
        }

        private void deleteAll(Rows.Page page) {
            List<RowChange> deletions = page.versions().stream()
                    .filter(version -> !isSpared(version))
                    .<RowChange>map(version -> new Version(version.key(), version.commit(), version.commit() + 1, null))
                    .toList();
            ByteString resume = page.resume();
            deleting = resume;
            if (deletions.isEmpty() && resume != null) {
                delete(resume);
            } else {
                Range position = new Range(left.first(), left.first());
                propose(new BucketCommand.Unload(position, false, resume == null, serial, deletions));
            }
        }

        private boolean isSpared(Version version) {
            return version.commit() < loadedAt && holdsNotifications(version.key());
        }
    }

    private void propose(BucketCommand.Unload page) {
        reading = false;
        proposals.add(page, null);
        proposals.hurry();
    }

    private static boolean holdsNotifications(ByteString key) {
        return KeyKind.of(key).isWrittenByBuckets();
    }
}
