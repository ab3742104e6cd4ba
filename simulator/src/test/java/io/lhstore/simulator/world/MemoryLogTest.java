package io.lhstore.simulator.world;

import io.lhstore.core.io.Log;
import io.lhstore.core.io.LogContract;

class MemoryLogTest extends LogContract {
    private MemoryLog log = new MemoryLog();

    @Override
    protected Log restart() {
        log = log.copy();
        return log;
    }
}
