package io.lhstore.core.txn;

import io.lhstore.core.runtime.Call;
import io.lhstore.core.txn.view.Cell;

/** The last word on the prewrite of an {@linkplain io.lhstore.protocol.KeyKind#isInternal internal} key, or a limited client's in a queue. */
interface LockHook {
    /**
     * Whether the lock may be taken now. If not, the hook answers the call, or reads the rows with the cell pinned and
     * then runs {@code again}.
     *
     * @param hasRead whether it is asked from within {@code again}
     */
    boolean permits(Call prewrite, Cell cell, boolean hasRead, Runnable again);
}
