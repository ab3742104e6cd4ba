package io.lhstore.simulator.world;

import io.lhstore.protocol.wire.LogBatch;
import io.lhstore.protocol.wire.LogRecord;
import java.util.HashSet;
import java.util.Set;

/**
 * A node may be caught as an old copy only while its folder is one. That ends when the verdict reaches its log, so a
 * crash just before that lets it be caught again.
 */
public final class Accusations {
    private static final String GROUNDLESS = "current disks taken for old copies";

    private final World world;

    /** The ids that folders took when they were caught. */
    private final Set<Integer> verdicts = new HashSet<>();

    private int grounds;
    private int verdictsAtStart;

    Accusations(World world) {
        this.world = world;
    }

    /** Once all nodes have stopped. */
    public static void check(World world) {
        Violation.unless(!world.counts().containsKey(GROUNDLESS), () -> "a current disk was taken for an old copy");
    }

    /** The folder has been rolled back, or declared lost. */
    public void expectOne() {
        world.count("folders rolled back or declared lost", 1);
        grounds++;
    }

    void synced(LogBatch batch) {
        for (LogRecord record : batch.getRecordsList()) {
            if (record.getFolders().getCaughtBy() != 0) {
                verdicts.add(record.getFolders().getId());
            }
        }
    }

    void stopped(String node, long timesCaught) {
        if (timesCaught > grounds - verdictsAtStart) {
            world.note(node, GROUNDLESS);
        }
        verdictsAtStart = verdicts.size();
    }
}
