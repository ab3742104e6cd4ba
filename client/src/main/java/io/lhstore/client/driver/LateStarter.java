package io.lhstore.client.driver;

import io.lhstore.client.Key;
import io.lhstore.client.Transaction;
import java.util.function.BiConsumer;
import org.jspecify.annotations.NullMarked;

/** An observer's function that reads only through its transaction, and waits before that. Its first read takes the start. */
@NullMarked
public interface LateStarter extends BiConsumer<Transaction, Key> {}
