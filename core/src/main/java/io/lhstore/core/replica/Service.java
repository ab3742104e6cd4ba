package io.lhstore.core.replica;

import io.lhstore.core.runtime.Call;

/**
 * What a leader does for clients during one {@link Tenure}. It is simply dropped when the tenure ends, with all that
 * it assumed; its calls are routed again.
 */
public interface Service {
    void serve(Call call);

    void tick();

    /** Proposes what has gathered. With {@code all}, also what could have waited. */
    default void flush(boolean all) {}

    /** Of a bucket: proposes its split. The tenure ends next. */
    default void split() {
        throw new UnsupportedOperationException("only buckets split");
    }
}
