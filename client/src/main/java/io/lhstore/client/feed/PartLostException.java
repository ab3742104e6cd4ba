package io.lhstore.client.feed;

import io.lhstore.client.StoreException;

/**
 * This reader was paused or cut off, and another has taken over its part of the feed. Close the batch, which has the feed
 * give again what this reader may have overwritten, and read again.
 */
public final class PartLostException extends StoreException {
    private static final long serialVersionUID = 1;

    PartLostException(String feed) {
        super("another reader has taken over this part of the feed " + feed + ": read it again", null);
    }
}
