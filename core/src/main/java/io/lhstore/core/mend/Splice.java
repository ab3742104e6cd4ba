package io.lhstore.core.mend;

import static java.util.stream.Collectors.toMap;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.HoleException;
import io.lhstore.core.io.RowChange;
import io.lhstore.core.io.RowChange.Hole;
import io.lhstore.core.io.RowChange.Version;
import io.lhstore.core.io.Rows;
import io.lhstore.core.replica.chunks.RowChunks;
import io.lhstore.core.runtime.Context;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.wire.MendAnswer.Verdict;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.NullMarked;

/**
 * Joins this replica's versions to a donor's that are whole only between two commits: after the donor's own hole, or, if
 * it is behind, up to the end of this replica's. A key's versions come in order, so a donor that has the version with which
 * a hole ends has all before it. One whose own hole reaches as far gives only that version.
 *
 * <p>Keys that are in doubt anyway take whatever a donor that is behind has, and keep their own later versions.
 */
@NullMarked
final class Splice {
    enum State {
        READING,
        READY,
        /** Nothing shows that the donor has all that is missing. */
        LACKING,
        NO_USE
    }

    private final Context context;
    private final Question donor;
    private final long through;

    // The donor's versions count after the one commit, and through the other.
    private final long low;
    private final long high;

    /** If the donor's rows are only older ones, the last commit of each of their keys. */
    private Map<ByteString, Long> lastGiven = Map.of();

    private final boolean takesOlderRows;
    private final Parcel own;
    private State state = State.READING;

    /** @param through that of this replica's hole */
    Splice(Context context, Question donor, Verdict verdict, long through, boolean takesOlderRows) {
        this.context = context;
        this.donor = donor;
        this.through = through;
        low = verdict == Verdict.DAMAGED ? through - 1 : donor.lacksThrough();
        high = verdict == Verdict.SOUND ? Long.MAX_VALUE : through;
        own = new Parcel(context);
        // A donor that has caught up meanwhile gives all.
        this.takesOlderRows = takesOlderRows && verdict == Verdict.EARLIER;
        if (low != 0 && low >= through) {
            state = State.NO_USE;
        } else if (this.takesOlderRows) {
            context.rows.export(donor.span(), this::listAndRead);
        } else if (verdict != Verdict.SOUND) {
            context.rows.export(donor.span(), this::checkAndRead);
        } else if (low != 0) {
            context.rows.export(donor.span(), this::read);
        } else {
            state = State.READY;
        }
    }

    State state() {
        return state;
    }

    private void checkAndRead(Rows.Export export) {
        List<Parcel.Piece> last = donor.rows(row -> isBetween(row, through - 1, through));
        context.rows.inBulk(rows -> isStillListed(last, rows), (Boolean isListed) -> {
            if (isListed) {
                read(export);
            } else {
                end(State.LACKING, export);
            }
        });
    }

    private void listAndRead(Rows.Export export) {
        List<Parcel.Piece> given = donor.rows(row -> isBetween(row, low, high));
        context.rows.inBulk(
                _ -> given.stream()
                        .flatMap(piece -> piece.get().stream())
                        .map(Version.class::cast)
                        .collect(toMap(Version::key, Version::commit, Math::max)),
                (Map<ByteString, Long> last) -> {
                    lastGiven = last;
                    read(export);
                },
                _ -> end(State.NO_USE, export));
    }

    private boolean isAfterDonors(RowChange row) {
        return row instanceof Version version
                && version.commit() > (takesOlderRows ? lastGiven.getOrDefault(version.key(), low) : high);
    }

    /** If more than its value is gone here, so may be a deletion after it, and the key would come back. */
    private boolean isStillListed(List<Parcel.Piece> last, Rows rows) {
        try {
            return last.stream()
                    .flatMap(piece -> piece.get().stream())
                    .anyMatch(row ->
                            row instanceof Version version && rows.outcome(version.key(), version.start()) == through);
        } catch (HoleException _) {
            return false;
        }
    }

    private void read(Rows.Export export) {
        int bytes = context.settings.getInt(Setting.BATCH_BYTES);
        context.rows.inBulk(_ -> export.next(bytes), (List<RowChange> chunk) -> {
            if (chunk.isEmpty()) {
                end(State.READY, export);
            } else if (state != State.READING
                    || chunk.stream().anyMatch(row -> row instanceof Hole hole && hole.through() > through)) {
                end(State.NO_USE, export);
            } else {
                List<RowChange> kept = chunk.stream()
                        .filter(row -> isBetween(row, 0, low) || isAfterDonors(row))
                        .toList();
                own.add(RowChunks.of(kept).toByteString(), hadRoom -> goOnIf(hadRoom, export));
            }
        });
    }

    private void goOnIf(boolean isOfUse, Rows.Export export) {
        if (isOfUse) {
            read(export);
        } else {
            end(State.NO_USE, export);
        }
    }

    private void end(State last, Rows.Export export) {
        state = last;
        context.rows.inBulk(_ -> export.close(), () -> {});
    }

    /** What the span must hold, each key's versions in order. They can be read until this is closed. */
    List<Parcel.Piece> rows() {
        List<Parcel.Piece> all = new ArrayList<>(own.pieces(row -> isBetween(row, 0, low)));
        all.addAll(donor.rows(row -> !(row instanceof Version) || isBetween(row, low, high)));
        all.addAll(own.pieces(this::isAfterDonors));
        if (low != 0) {
            List<RowChange> left = List.of(new Hole(donor.span(), low));
            all.add(() -> left);
        }
        return all;
    }

    private static boolean isBetween(RowChange row, long after, long last) {
        return row instanceof Version version && version.commit() > after && version.commit() <= last;
    }

    void close() {
        state = State.NO_USE;
        own.release();
    }
}
