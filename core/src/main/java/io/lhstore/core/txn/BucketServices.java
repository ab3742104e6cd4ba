package io.lhstore.core.txn;

import io.lhstore.core.admission.Admission;
import io.lhstore.core.bucket.Bucket;
import io.lhstore.core.observe.Dispatcher;
import io.lhstore.core.oracle.OracleWatch;
import io.lhstore.core.replica.Service;
import io.lhstore.core.replica.Tenure;
import io.lhstore.core.runtime.Context;
import io.lhstore.core.settings.Setting;
import io.lhstore.core.standby.CopySlots;
import io.lhstore.core.txn.view.KeyBounds;
import io.lhstore.core.txn.view.Silences;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.function.LongPredicate;

/** Opens the services of the buckets that a node leads, and holds what they share. */
public final class BucketServices {
    /** The newest commit or rollback marker of each key. Most prewrites need not read the rows because of it. */
    final KeyBounds writes;

    /** The highest snapshot at which each key was read, and each row listed. */
    final KeyBounds reads;

    final ReadRates readRates;

    public final CopySlots copySlots;

    final OracleWatch oracle;
    final Dispatcher dispatcher;
    final Admission admission;

    /** Whether a recovery would know of this snapshot. If not, it will after the log's next sync. */
    final LongPredicate isNoted;

    /** They go with their replicas' states. */
    private final Map<Bucket, Silences> silences = new WeakHashMap<>();

    public BucketServices(
            Context context, Admission admission, OracleWatch oracle, Dispatcher dispatcher, LongPredicate isNoted) {
        copySlots = new CopySlots(context.settings.get(Setting.BACKLOG_BYTES));
        this.isNoted = isNoted;
        this.dispatcher = dispatcher;
        int slots = context.settings.getInt(Setting.RECENT_WRITE_SLOTS);
        writes = new KeyBounds(slots);
        reads = new KeyBounds(slots);
        readRates = new ReadRates(context);
        this.oracle = oracle;
        this.admission = admission;
    }

    Silences silencesOf(Bucket bucket) {
        return silences.computeIfAbsent(bucket, _ -> new Silences());
    }

    public Service open(Bucket bucket, Tenure tenure) {
        return new BucketService(bucket, tenure, this);
    }
}
