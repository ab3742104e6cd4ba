package io.lhstore.core.txn;

import io.lhstore.core.bucket.Bucket;
import io.lhstore.core.observe.Dispatcher;
import io.lhstore.core.oracle.OracleWatch;
import io.lhstore.core.replica.Service;
import io.lhstore.core.replica.Tenure;
import io.lhstore.core.runtime.Context;
import io.lhstore.core.settings.Setting;

/** Opens the services of the buckets that a node leads, and holds what they share. */
public final class BucketServices {
    /** The newest commit or rollback marker of each key. Most prewrites need not read the rows because of it. */
    final KeyBounds writes;

    /** The highest snapshot at which each key was read, and each row listed. */
    final KeyBounds reads;

    final OracleWatch oracle;
    final Dispatcher dispatcher;
    final BulkQueue bulk;

    public BucketServices(Context context, OracleWatch oracle, Dispatcher dispatcher) {
        this.dispatcher = dispatcher;
        int slots = context.settings.getInt(Setting.RECENT_WRITE_SLOTS);
        writes = new KeyBounds(slots);
        reads = new KeyBounds(slots);
        this.oracle = oracle;
        bulk = new BulkQueue(context);
    }

    public void tick() {
        bulk.tick();
    }

    public Service open(Bucket bucket, Tenure tenure) {
        return new BucketService(bucket, tenure, this);
    }
}
