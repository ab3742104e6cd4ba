package io.lhstore.storage.os;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** This program can never use the folder as it is. Any other failure to open one may pass. */
public final class UnusableFolderException extends IOException {
    private static final long serialVersionUID = 1;

    public UnusableFolderException(String message, @Nullable Throwable cause) {
        super(message, cause);
    }
}
