package io.lhstore.backup;

import io.lhstore.client.admin.Copying.SilentNodeException;
import io.lhstore.protocol.wire.Errand;
import io.lhstore.protocol.wire.ErrandState;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongFunction;

/** Those who copy a job's parts. */
interface Crew {
    /** Who can work now, and which of them has the rows at a position. That may be one who can't. */
    record Roll(List<String> workers, LongFunction<String> nearest) {}

    Roll roll();

    /** Those of the workers that answer now. */
    default List<String> answering(List<String> workers) {
        return workers;
    }

    ErrandState run(String worker, Errand errand, Consumer<ErrandState> progress)
            throws IOException, SilentNodeException;
}
