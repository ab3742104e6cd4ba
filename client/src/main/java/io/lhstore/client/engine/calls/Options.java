package io.lhstore.client.engine.calls;

import io.lhstore.client.SlowTransaction;
import io.lhstore.protocol.request.ClientTag;
import java.time.Instant;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** See {@link io.lhstore.client.Store.Builder} for what each one means. */
public record Options(
        long timeoutMillis,
        boolean hints,
        boolean frozenImage,
        boolean turns,
        int maxTransactions,
        Path path,
        ClientTag client,
        @Nullable SlowListener onSlow) {
    /** It is told, on the engine's thread, of each transaction that took so long. */
    public record SlowListener(long millis, Supplier<Instant> clock, Consumer<SlowTransaction> told) {}

    /** Who takes the steps of a small transaction. */
    public enum Path {
        /** A node, when it invites that, as those of a small, crowded cluster do. See journal/coordinator.md. */
        CHOSEN,
        DIRECT,
        COORDINATED
    }

    public static final Options DEFAULT = new Options(30_000, true, false, true, 4096);

    public Options(long timeoutMillis, boolean hints, boolean frozenImage, boolean turns, int maxTransactions) {
        this(
                timeoutMillis,
                hints,
                frozenImage,
                turns,
                maxTransactions,
                Path.CHOSEN,
                new ClientTag(ClientTag.UNNAMED, "", false),
                null);
    }

    public Options with(Path other) {
        return new Options(timeoutMillis, hints, frozenImage, turns, maxTransactions, other, client, onSlow);
    }

    public Options with(ClientTag other) {
        return new Options(timeoutMillis, hints, frozenImage, turns, maxTransactions, path, other, onSlow);
    }
}
