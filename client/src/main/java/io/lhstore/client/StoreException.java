package io.lhstore.client;

import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Any error that the store reports. */
public abstract class StoreException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final String reason;

    protected StoreException(String message, @Nullable Throwable cause) {
        this(message, cause, cause instanceof StoreException earlier ? earlier.reason : "");
    }

    StoreException(String message, @Nullable Throwable cause, String reason) {
        super(message, cause);
        this.reason = reason;
    }

    /**
     * What a node had no room for, if that led to this error: a name such as {@code disk_space} or {@code lock_memory}, as
     * in the nodes' metric {@code refusals_total}. Or {@code in_doubt}, for a key that a recovery has left in doubt, or
     * {@link RefusedException#REPLACED}.
     */
    public Optional<String> reason() {
        return reason.isEmpty() ? Optional.empty() : Optional.of(reason);
    }
}
