package io.lhstore.client.admin;

/** The node's own setup, such as a wrong key for S3, keeps it from an errand that another may well do. */
public final class UnfitNodeException extends RuntimeException {
    private static final long serialVersionUID = 1;

    /** @param message names the node and the reason */
    public UnfitNodeException(String message) {
        super(message);
    }
}
