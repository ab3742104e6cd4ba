package io.lhstore.client.recipes;

import io.lhstore.client.Key;
import io.lhstore.client.StoreException;

/** A claim no longer holds its item: another has taken that after the lease, or the claim was ended or extended. */
public final class LeaseLostException extends StoreException {
    private static final long serialVersionUID = 1;

    LeaseLostException(Key claim) {
        super("the claim no longer holds its item: " + claim, null);
    }
}
