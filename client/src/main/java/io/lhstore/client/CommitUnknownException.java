package io.lhstore.client;

/** The commit was sent, and no answer came. It may have happened: ask {@link Store#outcome} before running it again. */
public final class CommitUnknownException extends StoreException {
    private static final long serialVersionUID = 1;

    private final String handle;

    public CommitUnknownException(String handle, StoreException cause) {
        super("the outcome of the commit is unknown (handle " + handle + "): " + cause.getMessage(), cause);
        this.handle = handle;
    }

    /** Plain text that any Java store of the same cluster accepts. Empty if the heap stayed full until the deadline. */
    public String handle() {
        return handle;
    }
}
