package io.lhstore.cli.gateway;

import io.lhstore.client.UnavailableException;
import io.lhstore.server.http.Exchange;
import java.time.Duration;
import java.util.function.Supplier;

/** All calls that one request makes share its timeout, which runs from its arrival. None begins once its caller has left. */
record Deadline(Exchange request, Duration timeout) {
    private static final ScopedValue<Deadline> CURRENT = ScopedValue.newInstance();

    /** For {@code Store.Builder.patience}. A thread that serves no request has no deadline but the store's. */
    static long millisLeftOnThisThread() {
        return CURRENT.isBound() ? CURRENT.get().millisLeft() : Long.MAX_VALUE;
    }

    <T> T bound(Supplier<T> calls) {
        return ScopedValue.where(CURRENT, this).call(calls::get);
    }

    /** Throws if there are none. */
    long millisLeft() {
        long left =
                timeout.minusNanos(System.nanoTime() - request.arrivedNanos()).toMillis();
        if (left <= 0) {
            throw passed();
        } else if (!request.isAwaited().getAsBoolean()) {
            throw new UnavailableException("the caller has closed its connection");
        }
        return left;
    }

    UnavailableException passed() {
        return new UnavailableException("timed out: the request has taken the gateway's --timeout");
    }
}
