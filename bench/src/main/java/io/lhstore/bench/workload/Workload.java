package io.lhstore.bench.workload;

import io.lhstore.bench.load.Operation;
import java.util.function.Consumer;

/** A kind of transaction that checks its own answers. Load it once, run it any number of times, then audit it. */
public interface Workload extends Operation {
    /** Writes this shard's part of the starting data unless it is there, and waits for the other shards' parts. */
    void load(Shard shard, Consumer<String> progress);

    /** Those of every answer so far. */
    Checks checks();

    /**
     * Settles unknown outcomes and checks the invariants, once no operation is running.
     *
     * @param alone whether nobody else wrote the workload's rows meanwhile, which allows exact totals
     * @return these checks together with those of every answer so far
     */
    Verdict audit(boolean alone);
}
