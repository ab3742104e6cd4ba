package io.lhstore.core.io;

import java.util.random.RandomGenerator;

/** A node's world. The generator must differ from one boot to the next: boot ids come from it. */
public record Environment(Network network, Workers workers, Log log, Rows rows, Spill spill, RandomGenerator random) {
    public Environment with(Workers others) {
        return new Environment(network, others, log, rows, spill, random);
    }
}
