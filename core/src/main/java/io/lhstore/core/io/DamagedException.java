package io.lhstore.core.io;

import org.jspecify.annotations.Nullable;

/** The log or the node's own state fails a check, so the node cannot go on. Damaged rows are only {@link Holes}. */
public final class DamagedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final String place;

    /** @param place the file or folder at fault. Only that says whose it is, since nodes may share a thread. */
    public DamagedException(String place, String message, @Nullable Throwable cause) {
        super(message, cause);
        this.place = place;
    }

    public DamagedException(String place, String problem) {
        this(place, place + " " + problem, null);
    }

    public String place() {
        return place;
    }
}
