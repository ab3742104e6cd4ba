package io.lhstore.client.driver;

import io.lhstore.client.Key;
import io.lhstore.client.Transaction;
import java.util.function.BiConsumer;
import org.jspecify.annotations.NullMarked;

/** An observer's function that reads only through its transaction, and waits before that. Its first read takes the start. */
@NullMarked
public interface LateStarter extends BiConsumer<Transaction, Key> {
    /** The key's run has passed its deadline, and may go on for long. This comes before the key runs again, and must not block. */
    default void overdue(Key key) {}
}
