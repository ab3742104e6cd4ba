package io.lhstore.core.node;

/** Nothing is wrong with the node or its folder, but this process must give way to a new one. */
public final class RestartException extends RuntimeException {
    private static final long serialVersionUID = 1;

    RestartException(String message) {
        super(message);
    }
}
