package io.lhstore.lab.peers;

import io.lhstore.bench.workload.Target;
import java.util.List;

/** One system with three durable replicas, running on the servers' cores. Closing it stops its processes. */
interface Deployment extends AutoCloseable {
    /** Returns a connected client once the system serves. {@link #close()} is due even if this throws. */
    Target start();

    /** The servers' processes; their children count too. */
    List<Long> pids();

    /** Upkeep that an operator would do after a bulk load. */
    default void afterLoad() {}

    @Override
    void close();
}
