package io.lhstore.client;

/** What a transaction's commit checks. */
public enum Isolation {
    /** No other transaction has written, since its start, a key that it writes. */
    SNAPSHOT,
    /**
     * Nor anything that it has got or listed, absent keys and new columns included. It is then as if all of it had
     * happened at its commit timestamp. Readers of one key don't conflict, and one that writes nothing never fails.
     * Scans and changes can't be checked, so they throw {@link RefusedException}.
     */
    SERIALIZABLE
}
