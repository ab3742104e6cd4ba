package io.lhstore.simulator.world;

import io.lhstore.core.io.Rows;
import io.lhstore.core.io.RowsContract;
import java.util.SplittableRandom;

class MemoryRowsTest extends RowsContract {
    private final MemoryRows disk = new MemoryRows();
    private final SplittableRandom random = new SplittableRandom(1);

    @Override
    protected Rows restart() {
        disk.crash(random);
        return disk;
    }
}
