package io.lhstore.simulator.transaction;

import static io.lhstore.simulator.world.World.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.Request;
import io.lhstore.simulator.cluster.Client;
import io.lhstore.simulator.load.Recorded;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Host;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What waits on a node goes with its answer, however long the wait's cause lasts. */
class WaitingFaultsTest extends Script {
    private static final String KEY = "k/";

    @ParameterizedTest
    @EnumSource(names = {"GET", "SCAN", "TURN"})
    void callsThatWereSentBackFromALockAreForgotten(Request.OperationCase operation) {
        start(3, 1);
        Client owner = client();
        Recorded txn = begin(owner).write(KEY, "slow");
        Hold<Request> decision = hold(Request.class, Script::isPrimaryCommit);
        CompletableFuture<Long> commit = on(owner, txn::commit);
        until("it holds its lock", decision::hasCaught);

        long snapshot = timestamp();
        Host leader = leader(0);
        List<WeakReference<Request>> sent = new ArrayList<>();
        for (int i = 1; i <= 500; i++) {
            Request request = waiter(operation, snapshot + i).setId(-i).build();
            sent.add(new WeakReference<>(request));
            cluster.wires.inject(
                    someone.port,
                    leader.port(),
                    Frame.newBuilder().addRequests(request).build());
            world.run(10 * MILLI);
        }
        seconds(2);
        System.gc();
        assertThat(locks()).isEqualTo(1);
        assertThat(sent.stream().filter(request -> request.get() != null).count())
                .isZero();

        decision.release();
        await(commit);
    }

    private static Request.Builder waiter(Request.OperationCase operation, long timestamp) {
        return switch (operation) {
            case GET -> getAt(KEY, timestamp);
            case SCAN -> request(KEY, timestamp).setScan(Request.Scan.getDefaultInstance());
            default -> request(KEY, timestamp).setTurn(Request.Turn.getDefaultInstance());
        };
    }
}
