package io.lhstore.client;

/** The versions that were needed are past the retention time, and may have been cleaned up. */
public final class SnapshotTooOldException extends StoreException {
    private static final long serialVersionUID = 1;

    public SnapshotTooOldException(String message) {
        super(message, null);
    }
}
