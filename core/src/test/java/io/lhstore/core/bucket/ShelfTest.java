package io.lhstore.core.bucket;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.protocol.wire.ShelfState;
import org.junit.jupiter.api.Test;

class ShelfTest {
    /** An older release's checkpoint has no shelf, whichever entries it covers. */
    @Test
    void entriesFromBeforeItsUseLeaveReplicasEqual() {
        Shelf replayed = new Shelf(ShelfState.getDefaultInstance(), null);
        replayed.stepRestore();
        Shelf loaded = new Shelf(ShelfState.getDefaultInstance(), null);

        replayed.setLimit(1000);
        loaded.setLimit(1000);
        assertThat(replayed.save()).isEqualTo(loaded.save());

        replayed.stepRestore();
        assertThat(replayed.serial()).isGreaterThan(loaded.serial());
    }
}
