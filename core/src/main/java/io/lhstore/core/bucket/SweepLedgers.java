package io.lhstore.core.bucket;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.KeyKind;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Notices;
import io.lhstore.protocol.SweepMarks;
import io.lhstore.protocol.wire.SweepLedger;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.NullMarked;

/** What sweeps have done in a bucket. Each replica derives it from the {@link SweepMarks} that commit. */
@NullMarked
public final class SweepLedgers {
    private final Map<Long, SweepLedger.Builder> byJob = new TreeMap<>();

    SweepLedgers(List<SweepLedger> saved) {
        saved.forEach(ledger -> byJob.put(ledger.getJob(), ledger.toBuilder()));
    }

    public Set<Long> jobs() {
        return byJob.keySet();
    }

    public long keys(long job, long pass) {
        SweepLedger.Builder ledger = byJob.get(job);
        return ledger != null && ledger.getPass() == pass ? ledger.getKeys() : 0;
    }

    /** A backfill has notified of every key up to this one, or holds the lock that will. Empty if there is none. */
    public ByteString reached(long job) {
        SweepLedger.Builder ledger = byJob.get(job);
        return ledger == null ? ByteString.EMPTY : ledger.getReached();
    }

    void committed(ByteString key) {
        long job = SweepMarks.job(key);
        if (job == 0) {
            return;
        }
        SweepLedger.Builder ledger =
                byJob.computeIfAbsent(job, _ -> SweepLedger.newBuilder().setJob(job));
        if (KeyKind.of(key) == KeyKind.TALLY) {
            long pass = SweepMarks.pass(key);
            if (pass >= ledger.getPass()) {
                ledger.setKeys(keys(job, pass) + SweepMarks.keys(key)).setPass(pass);
            }
        } else if (Keys.ORDER.compare(Notices.subject(key), ledger.getReached()) > 0) {
            // A copy, or it would keep its whole log entry in memory.
            ledger.setReached(ByteString.copyFrom(Notices.subject(key).toByteArray()));
        }
    }

    void forget(long job) {
        byJob.remove(job);
    }

    /** The upper half takes the counts, since a sweep that is under way may have left the lower one behind. */
    List<SweepLedger> splitOff() {
        List<SweepLedger> upper = save();
        byJob.values().forEach(SweepLedger.Builder::clearKeys);
        return upper;
    }

    List<SweepLedger> save() {
        return byJob.values().stream().map(SweepLedger.Builder::build).toList();
    }
}
