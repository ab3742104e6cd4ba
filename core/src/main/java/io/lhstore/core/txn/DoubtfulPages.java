package io.lhstore.core.txn;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.RowChange.Version;
import io.lhstore.core.io.Rows;
import io.lhstore.core.io.Span;
import io.lhstore.core.txn.view.DoubtCheck;
import io.lhstore.core.txn.view.DoubtCheck.Finding;
import io.lhstore.protocol.KeyKind;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.table.Doubts;
import io.lhstore.protocol.wire.Doubt;
import io.lhstore.protocol.wire.DoubtRange;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.ScanFilter;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The keys in doubt that one page of a listing, a scan or its changes has passed. It runs on a worker. */
final class DoubtfulPages {
    /** There, keys may be missing too. */
    private record Stale(Doubt rule, Range range) {
        static List<Stale> in(DoubtCheck check, Range ahead) {
            return check.rules().stream()
                    .filter(rule -> rule.getCause() == Doubt.Cause.STALE)
                    .flatMap(rule -> rule.getRangesList().stream().map(range -> new Stale(rule, Doubts.range(range))))
                    .filter(stale -> stale.range.overlaps(ahead))
                    .toList();
        }

        Response.Builder refusal() {
            return DoubtCheck.refusal(rule, Doubt.Cause.STALE, Span.of(range));
        }
    }

    private final DoubtCheck check;
    private final boolean lists;
    private final boolean sparesStale;
    private final boolean skips;
    private final Rows.Query query;
    private final NavigableMap<ByteString, Finding> found = new TreeMap<>(Keys.ORDER);

    private @Nullable ByteString resume;
    private List<Stale> stale = List.of();

    DoubtfulPages(DoubtCheck check, Request.Scan changes, ScanFilter filter, Rows.Query query) {
        this.check = check;
        lists = changes.getDoubts();
        sparesStale = changes.getSparesStale();
        skips = filter.getSkipUndecided();
        this.query = query;
    }

    /** No rule concerns a version that committed before this. A list of the keys in doubt need not read those. */
    static long oldestCommit(DoubtCheck check) {
        return check.rules().stream()
                .flatMapToLong(rule -> rule.getRangesList().stream().mapToLong(DoubtRange::getSince))
                .min()
                .orElse(Long.MAX_VALUE);
    }

    /** @param end the key of the next page so far */
    void search(Rows rows, Rows.Page page, @Nullable ByteString end, Predicate<Version> hidden) {
        resume = end;
        if (check.isEmpty()) {
            return;
        }
        for (Version version : page.versions()) {
            if (!hidden.test(version)) {
                note(check.find(version.key(), version, query.before()));
            }
        }
        ByteString lowest = query.lowest(page);
        ByteString beyond = query.beyond(page);
        long room = query.bytes();
        NavigableMap<ByteString, ?> marks = check.marks().tailMap(lowest, true);
        for (ByteString key : marks.keySet()) {
            if (!key.startsWith(query.prefix())
                    || (beyond != null && Keys.ORDER.compare(key, beyond) >= 0)
                    || Long.compareUnsigned(Keys.position(key), query.lastPosition()) > 0) {
                break;
            } else if (room < 0 && !query.backwards()) {
                resume = key;
                found.tailMap(key, true).clear();
                break;
            } else if (query.wanted().test(key)) {
                Finding finding = check.find(key, rows.read(key, query.before()), query.before());
                note(finding);
                room -= finding == null ? key.size() : finding.key().getSerializedSize();
            }
        }
        if (!KeyKind.of(query.prefix()).isInternal()) {
            long first = Keys.position(lowest);
            boolean isRow = query.prefix().size() >= Keys.POSITION_BYTES;
            long last = resume == null || query.backwards() ? query.lastPosition() : Keys.position(resume);
            stale = Stale.in(check, new Range(first, isRow ? first : last));
        }
    }

    private void note(@Nullable Finding finding) {
        if (finding != null) {
            found.put(finding.key().getKey(), finding);
        }
    }

    /** For a page that needs every key at these positions. Null if none of them may be missing. */
    static Response.@Nullable Builder refusalOfStale(DoubtCheck check, Range positions) {
        List<Stale> stale = Stale.in(check, positions);
        return stale.isEmpty() ? null : stale.getFirst().refusal();
    }

    /** The key of the next page, if there is one in this bucket. */
    @Nullable
    ByteString resume() {
        return resume;
    }

    /** Null if the page may be shown, though perhaps with gaps. */
    Response.@Nullable Builder refusal() {
        if (lists && !sparesStale && isLikelySound(found.get(query.prefix()))) {
            return Response.newBuilder()
                    .setCode(Response.Code.INVALID)
                    .setDetail(
                            "settling a stale key needs lhstore 0.8.0 or later, since an older one may delete sound keys");
        } else if (lists || skips) {
            return found.values().stream()
                    .filter(finding -> Doubts.awaitsReview(finding.rule()))
                    .findFirst()
                    .map(Finding::refusal)
                    .orElse(null);
        } else if (!stale.isEmpty()) {
            return stale.getFirst().refusal();
        }
        return found.isEmpty() ? null : found.firstEntry().getValue().refusal();
    }

    private static boolean isLikelySound(@Nullable Finding finding) {
        return finding != null
                && (finding.rule().getLostHalves() || finding.rule().getCause() == Doubt.Cause.LOADED);
    }

    boolean shows(ByteString key) {
        return !lists
                && (check.isEmpty()
                        || (!found.containsKey(key)
                                && (query.backwards() || resume == null || Keys.ORDER.compare(key, resume) < 0)));
    }

    void report(Response.Builder response) {
        stale.forEach(
                each -> response.addGapsBuilder().setFirst(each.range.first()).setLast(each.range.last()));
        found.forEach((key, finding) -> {
            if (lists) {
                response.addDoubtful(finding.key());
            } else {
                response.addGaps(Scans.gapAt(key));
            }
        });
    }
}
