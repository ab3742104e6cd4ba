package io.lhstore.storage.os;

/** RocksDB can get past this only at an opening. The folder keeps its contents, and must be closed and opened again. */
public final class ReopenException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public ReopenException(String message, Throwable cause) {
        super(message, cause);
    }
}
