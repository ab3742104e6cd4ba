package io.lhstore.client.engine;

import com.google.protobuf.ByteString;
import io.lhstore.client.UnavailableException;
import io.lhstore.client.engine.calls.Peer;
import io.lhstore.protocol.Limits;
import io.lhstore.protocol.request.Refusal;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.NullMarked;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a store's backlog out of the line of a node that is short of permits. Here it costs the cluster nothing. Each answer
 * lets the next first read go, so the line neither empties nor grows, and every store gets its share.
 */
@NullMarked
final class Windows {
    private static final int WIDEST = 32;

    /** The first reads that one node may have from this store. */
    final class Window {
        private final Peer node;
        private final Admission places;
        private int width = 1;

        private Window(Peer node) {
            this.node = node;
            places = new Admission(
                    engine.timers, width, mayStart, millis -> engine.tally.delayedMillis += millis, this::overloaded);
        }

        /** It leaves a quarter of the time for the work itself. If it completes normally, the caller must {@link #leave}. */
        CompletableFuture<Void> enter(long deadline) {
            return places.enter(deadline - (deadline - engine.timers.now()) / 4);
        }

        void leave() {
            width = lineMillis() >= Limits.LONG_LINE_MILLIS ? Math.max(1, width / 2) : Math.min(width + 1, WIDEST);
            places.limit(width);
            places.leave();
        }

        int lineMillis() {
            return node.permitWaitMillis(engine.timers.now());
        }

        private UnavailableException overloaded() {
            return new UnavailableException(
                    "overloaded: " + node.address + " has no permits for so many new transactions",
                    Refusal.Reason.COORDINATOR.label());
        }
    }

    private final Engine engine;
    private final BooleanSupplier mayStart;
    private final Function<ByteString, @Nullable Peer> leaderOf;
    private final Map<Peer, Window> windows = new LinkedHashMap<>();

    Windows(Engine engine, Function<ByteString, @Nullable Peer> leaderOf, BooleanSupplier mayStart) {
        this.mayStart = mayStart;
        this.engine = engine;
        this.leaderOf = leaderOf;
    }

    /** Null if a first read of that key need not wait. */
    @Nullable
    Window of(ByteString key) {
        Peer node = windows.isEmpty() && !engine.busyNodes.isAnyOverloaded() ? null : leaderOf.apply(key);
        if (node == null) {
            return null;
        }
        long now = engine.timers.now();
        return node.permitWaitMillis(now) >= Limits.LONG_LINE_MILLIS || node.startDelayMillis(now) > 0
                ? windows.computeIfAbsent(node, Window::new)
                : windows.get(node);
    }

    /** Whether transactions wait behind a window that has yet to open fully. */
    boolean holdAny() {
        return !windows.isEmpty()
                && windows.values().stream().anyMatch(window -> window.width < WIDEST && window.places.waiters() > 0);
    }

    int waiters() {
        return windows.isEmpty()
                ? 0
                : windows.values().stream()
                        .mapToInt(window -> window.places.waiters())
                        .sum();
    }

    void admit() {
        if (!windows.isEmpty()) {
            List.copyOf(windows.values()).forEach(window -> window.places.admit());
            windows.values().removeIf(window -> window.places.inProgress() == 0 && window.places.waiters() == 0);
        }
    }

    void close() {
        List.copyOf(windows.values()).forEach(window -> window.places.close());
    }
}
