package io.lhstore.simulator.table;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lhstore.client.RefusedException;
import io.lhstore.client.engine.calls.Options;
import io.lhstore.simulator.cluster.Client;
import io.lhstore.simulator.load.Recorded;
import java.util.List;
import org.junit.jupiter.api.Test;

class RefusedCommitTest extends TableScript {
    /** A copy of the client's own would meet the rollback at its primary, and take that for another writer. */
    @Test
    void aCommitThatACoordinatorRefusesIsNoConflict() {
        start(3, 1);
        String dropped = Recorded.in(create("pages")) + "row/";
        drop("pages");
        Client client = client(Options.DEFAULT.with(Options.Path.COORDINATED));
        Recorded txn = begin(client);
        await(on(client, () -> txn.get(List.of("a/"))));
        txn.write("a/", "value");
        txn.write(dropped, "value");
        // Of such a copy, the primary would answer first.
        cluster.wires.tap((from, _, frame) -> from.equals(client.port)
                ? frame.toBuilder()
                        .clearRequests()
                        .addAllRequests(frame.getRequestsList().stream()
                                .filter(prewriteOf(dropped).negate())
                                .toList())
                        .build()
                : frame);

        assertThatThrownBy(() -> await(on(client, txn::commit)))
                .isInstanceOf(RefusedException.class)
                .hasMessageContaining("has been dropped");
    }
}
