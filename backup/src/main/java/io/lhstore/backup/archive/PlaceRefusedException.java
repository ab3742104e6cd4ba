package io.lhstore.backup.archive;

import java.io.IOException;

/** The place does not let this process in until somebody mends its setup. Another node's may be right. */
public final class PlaceRefusedException extends IOException {
    private static final long serialVersionUID = 1;

    PlaceRefusedException(String message) {
        super(message);
    }
}
