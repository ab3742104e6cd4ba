package io.lhstore.core.txn.view;

import com.google.protobuf.ByteString;
import io.lhstore.core.bucket.Bucket;
import io.lhstore.core.io.KeyText;
import io.lhstore.core.io.RowChange.Version;
import io.lhstore.core.io.Span;
import io.lhstore.core.runtime.Call;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.KeyKind;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.table.Deletions;
import io.lhstore.protocol.table.Doubts;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.wire.Doubt;
import io.lhstore.protocol.wire.DoubtMark;
import io.lhstore.protocol.wire.DoubtRange;
import io.lhstore.protocol.wire.DoubtfulKey;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.Response.Code;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Tells which of a bucket's keys are in doubt, by its own state and one version of the table. Any thread may use it. */
public final class DoubtCheck {
    public static final DoubtCheck NONE = new DoubtCheck(List.of(), Collections.emptyNavigableMap());

    /** A key that is in doubt, as the operator is shown it. */
    public record Finding(Doubt rule, DoubtfulKey key) {
        public Response.Builder refusal() {
            return DoubtCheck.refusal(rule, key.getCause(), Span.of(key.getKey()));
        }
    }

    private final List<Doubt> rules;
    private final NavigableMap<ByteString, DoubtMark> marks;

    private DoubtCheck(List<Doubt> rules, NavigableMap<ByteString, DoubtMark> marks) {
        this.rules = rules;
        this.marks = marks;
    }

    /** For the newest snapshots. */
    public static DoubtCheck of(Bucket bucket, Layout table) {
        return of(bucket, table, Long.MAX_VALUE);
    }

    public static DoubtCheck of(Bucket bucket, Layout table, long snapshot) {
        List<Doubt> shared = Doubts.at(table.recovery(), snapshot);
        if (shared.isEmpty() && bucket.doubts().isEmpty()) {
            return NONE;
        }
        long settled = Doubts.settledAt(table.recovery(), snapshot);
        List<Doubt> rules = Stream.concat(shared.stream(), bucket.doubts().rules().stream())
                .filter(rule -> rule.getId() > settled)
                .toList();
        return new DoubtCheck(rules, bucket.doubts().marks());
    }

    /** For a page of a scan or of changes. */
    public static DoubtCheck of(Bucket bucket, Layout table, Request page) {
        return of(bucket, table, judgedAt(page, table));
    }

    /**
     * A standby, a feed or a backup that waits for a key in doubt can't choose a newer snapshot. So an operator's word to
     * keep all keys lets it go on, and it gets the keys' repairs with its next changes. An operator's own hold gets none.
     */
    private static long judgedAt(Request read, Layout table) {
        long snapshot = read.getGet().getReads() != 0 ? read.getGet().getLowest() : read.getTimestamp();
        if (!read.hasChanges() || table.recovery().getSettlementsCount() == 0) {
            return snapshot;
        } else if (read.getChanges().getFilter().getUndo()) {
            return read.getChanges().getSince();
        }
        boolean isHeld = table.holds().stream()
                .anyMatch(hold -> hold.getTimestamp() == snapshot && !Doubts.isBackupsHold(hold.getName()));
        return isHeld ? snapshot : Long.MAX_VALUE;
    }

    /**
     * If true, the call has been answered. A lost range shows what it lacks, so it serves no snapshot that can have shown
     * the other half of a transaction.
     */
    public static boolean holdsBack(Call call, Bucket bucket, Layout table) {
        Request request = call.request();
        if (holdsNothingBack(bucket, table) || !(request.hasGet() || request.hasScan() || request.hasChanges())) {
            return false;
        } else if (isBehind(bucket, table)) {
            call.reply(Code.RETRY, "the leader of " + Groups.name(bucket.number()) + " has yet to hear of a recovery");
            return true;
        }
        long snapshot = request.getGet().getReads() != 0 ? request.getGet().getLowest() : request.getTimestamp();
        for (Doubt rule : Doubts.at(table.recovery(), judgedAt(request, table))) {
            if (Doubts.awaitsReview(rule) && Doubts.overlaps(rule, bucket.range())) {
                // One that has yet to get its data says so itself.
                if (!bucket.availability().isClosed()) {
                    call.reply(underReview());
                }
                return call.isAnswered();
            } else if (snapshot < rule.getReviewed()
                    && request.getChanges().getFilter().getJob() == 0
                    && Doubts.overlaps(rule, bucket.range())) {
                call.reply(Code.TOO_OLD, "the snapshot is from before its bucket was recovered");
                return true;
            }
        }
        return false;
    }

    static boolean holdsNothingBack(Bucket bucket, Layout table) {
        return !isBehind(bucket, table)
                && table.recovery().getDoubtsCount() == 0
                && table.recovery().getSettlementsCount() == 0;
    }

    private static boolean isBehind(Bucket bucket, Layout table) {
        return bucket.doubts().tableVersion() > table.version();
    }

    public boolean isEmpty() {
        return rules.isEmpty();
    }

    public List<Doubt> rules() {
        return rules;
    }

    /** Not all of them need be in force. */
    public NavigableMap<ByteString, DoubtMark> marks() {
        return marks;
    }

    /** The answer to a read of a key that is in doubt, or else null. */
    public Response.@Nullable Builder refusal(ByteString key, @Nullable Version version, long snapshot) {
        Finding finding = rules.isEmpty() ? null : find(key, version, snapshot);
        return finding == null ? null : finding.refusal();
    }

    /** Goes by the key's newest version below the snapshot. */
    public @Nullable Finding find(ByteString key, @Nullable Version version, long snapshot) {
        if (KeyKind.of(key) != KeyKind.USER) {
            return null;
        }
        DoubtfulKey.Builder found = DoubtfulKey.newBuilder().setKey(key);
        if (version != null && version.value() != null) {
            found.setValue(version.value());
        }
        DoubtMark mark = marks.get(key);
        Doubt marking = mark == null ? null : ruleOf(mark);
        if (mark != null && marking != null && isInForce(mark, marking, version, snapshot)) {
            found.setCause(mark.getCause()).setTransaction(mark.getTransaction());
            return new Finding(marking, (mark.hasWrite() ? found.setWrite(mark.getWrite()) : found).build());
        }
        for (Doubt rule : rules) {
            if (matches(rule, key, version)) {
                if (version != null && rule.getCause() == Doubt.Cause.TORN) {
                    found.setTransaction(version.start());
                }
                Doubt.Cause cause = rule.getCause() == Doubt.Cause.LOADED ? Doubt.Cause.STALE : rule.getCause();
                return new Finding(rule, found.setCause(cause).build());
            }
        }
        return null;
    }

    private @Nullable Doubt ruleOf(DoubtMark mark) {
        return rules.stream()
                .filter(rule -> rule.getId() == mark.getDoubt() && rule.getCause() == Doubt.Cause.TORN)
                .findFirst()
                .orElse(null);
    }

    /** By when the mark's undecided write has committed, if it has. 0 if there is none, or the key has a later write. */
    public long latestCommit(DoubtMark mark, long snapshot) {
        Doubt rule = mark.getCause() == Doubt.Cause.UNDECIDED ? ruleOf(mark) : null;
        return rule != null && isInForce(mark, rule, null, snapshot) ? rule.getUntil() : 0;
    }

    /** Whether a rewind must not bring back that version. One from before all that was lost is sound. */
    public boolean wasInDoubt(ByteString key, @Nullable Version version, long snapshot) {
        Finding finding = rules.isEmpty() ? null : find(key, version, snapshot);
        return finding != null
                && switch (finding.key().getCause()) {
                    case UNDECIDED -> snapshot > finding.key().getTransaction();
                    case REVIVED -> snapshot > finding.rule().getSweep().getTimestamp();
                    default -> finding.rule().getRangesList().stream().anyMatch(lost -> snapshot > lost.getSince());
                };
    }

    /** Whether no snapshot from this on is refused for it. */
    public boolean hasEnded(DoubtMark mark, long snapshot) {
        Doubt rule = ruleOf(mark);
        return rule != null && !isInForce(mark, rule, null, snapshot);
    }

    /** A write ends it, unless its transaction may have read what is in doubt. Nobody has read past an undecided lock. */
    private static boolean isInForce(DoubtMark mark, Doubt rule, @Nullable Version version, long snapshot) {
        long after = mark.getCause() == Doubt.Cause.UNDECIDED ? mark.getTransaction() : rule.getReviewed();
        return after == 0
                || (version != null
                        ? version.start() < after
                        : mark.getWrittenStart() < after || snapshot <= mark.getWrittenCommit());
    }

    private static boolean matches(Doubt rule, ByteString key, @Nullable Version version) {
        return switch (rule.getCause()) {
            case TORN -> version != null && Doubts.tears(rule, version.start(), version.commit(), version.footprint());
            case REVIVED, LOADED ->
                version != null
                        && version.value() != null
                        && covers(rule, key, version.commit())
                        && (rule.getAllTables()
                                ? Deletions.reaches(rule.getSweep(), version.commit())
                                : Deletions.took(rule.getSweep(), key, version.commit()));
            case STALE -> covers(rule, key, Long.MAX_VALUE) && (version == null || version.commit() < rule.getUntil());
            case UNDECIDED, UNRECOGNIZED -> false;
        };
    }

    private static boolean covers(Doubt rule, ByteString key, long commit) {
        long position = Keys.position(key);
        for (DoubtRange range : rule.getRangesList()) {
            if (Doubts.range(range).contains(position) && commit >= range.getSince()) {
                return true;
            }
        }
        return false;
    }

    /** Until a rule has been reviewed, its keys may turn out to be sound. */
    public static Response.Builder refusal(Doubt rule, Doubt.Cause cause, Span keys) {
        if (Doubts.awaitsReview(rule)) {
            return underReview();
        }
        String why = rule.getOrigin().isEmpty() ? Doubts.describe(cause) : rule.getOrigin();
        // A limited client is shown the text only up to a row that it may not read.
        return Response.newBuilder()
                .setCode(Code.INVALID)
                .setReason(Doubts.REASON)
                .setDetail("in doubt since a recovery, because " + why
                        + ". Write the right value, or settle it with `lhstore doubts`, and read a newer snapshot: "
                        + KeyText.of(keys));
    }

    private static Response.Builder underReview() {
        return Response.newBuilder()
                .setCode(Code.RETRY)
                .setDetail(
                        "a recovery has yet to find the keys that are in doubt: `lhstore status` shows how far it is");
    }
}
