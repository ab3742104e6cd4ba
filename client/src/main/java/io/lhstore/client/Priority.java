package io.lhstore.client;

/** How a store's work ranks on a node that has more than it can do at once. */
public enum Priority {
    /** The default. */
    NORMAL,
    /** Gets what the others leave over, and a small share however busy they are. */
    BATCH
}
