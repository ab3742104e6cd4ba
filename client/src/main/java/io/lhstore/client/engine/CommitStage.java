package io.lhstore.client.engine;

/** The points at which a commit can be abandoned on purpose, as a worker's death would. */
public enum CommitStage {
    SOME_LOCKS,
    ALL_LOCKS,
    PRIMARY_COMMITTED
}
