package io.lhstore.simulator.world;

import io.lhstore.core.io.Spill;
import io.lhstore.core.io.SpillContract;

class MemorySpillTest extends SpillContract {
    @Override
    protected Spill open() {
        return new MemorySpill();
    }
}
