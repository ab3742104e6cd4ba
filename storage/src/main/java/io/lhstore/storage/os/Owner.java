package io.lhstore.storage.os;

import java.util.concurrent.locks.ReentrantLock;

/**
 * Asserts that one thread at a time works on some state. It is no lock: its callers must exclude each other, and a second
 * one fails instead of waiting. The {@code storage} package says who owns what.
 */
public final class Owner {
    /** Closing it gives the state up. */
    public interface Turn extends AutoCloseable {
        @Override
        void close();
    }

    private final ReentrantLock held = new ReentrantLock();
    private final String state;

    public Owner(String state) {
        this.state = state;
    }

    /** The owner may enter again. */
    public Turn enter() {
        if (!held.tryLock()) {
            throw new IllegalStateException("A second thread has come to " + state + ": " + held);
        }
        return held::unlock;
    }
}
