package io.lhstore.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.client.Key;
import io.lhstore.client.Store;
import io.lhstore.client.admin.Admin;
import io.lhstore.client.admin.Status;
import io.lhstore.client.admin.Verification;
import io.lhstore.protocol.table.FeatureLevel;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.NodeInfo;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.server.net.Caller;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class AdminTest {
    private static final int KEYS = 50_000;

    @Test
    void aNodeThatStopsAfterItsFirstAnswerIsPassedOver(@TempDir Path folder) throws IOException {
        try (LocalCluster cluster = LocalCluster.at(folder)
                        .up(LocalCluster.Options.forTests().nodes(1).replicas(1));
                ServerSocket leaving = new ServerSocket(0, 5, InetAddress.getLoopbackAddress());
                Store store = Store.connect("127.0.0.1:" + leaving.getLocalPort() + "," + cluster.addresses())) {
            // So that the other one answers first.
            cluster.pause(1);
            CompletableFuture<Status> status =
                    CompletableFuture.supplyAsync(store.admin()::status, Thread::startVirtualThread);
            try (leaving;
                    Caller client = new Caller(leaving.accept()).greet()) {
                answerUntilAskedForTheTable(client);
            }
            cluster.resume(1);
            assertThat(status.join().nodes()).map(Status.Node::address).containsExactly(cluster.address(1));
        }
    }

    /** With this timeout, one wait for a replica that has left would outlast the test. */
    @Test
    void verifyFollowsReplicasThatLeaveInADrainAndReturnWhenItIsCancelled(@TempDir Path folder) {
        try (LocalCluster cluster = LocalCluster.at(folder)
                        .up(LocalCluster.Options.forTests().nodes(4).buckets(48));
                Store store = cluster.builder().timeout(Duration.ofHours(1)).connect()) {
            store.transact(tx -> {
                IntStream.range(0, KEYS).forEach(row -> tx.put(Key.of("row" + row), new byte[100]));
                return null;
            });
            Admin admin = store.admin();
            admin.drain(4);
            verifyUntil(admin, node -> node.replicas() == 0);
            admin.undrain(4);
            verifyUntil(admin, node -> node.replicas() >= 8 && node.leaders() > 0);
        }
    }

    private static void verifyUntil(Admin admin, Predicate<Status.Node> lastNode) {
        do {
            Verification verification = admin.verify();
            assertThat(verification.problems()).isEmpty();
            assertThat(verification.keys()).isEqualTo(KEYS);
        } while (!lastNode.test(admin.status().nodes().getLast()));
    }

    private static void answerUntilAskedForTheTable(Caller client) throws IOException {
        while (true) {
            for (Request request : client.receive().getRequestsList()) {
                if (request.hasFetchTable()) {
                    return;
                }
                client.send(Frame.newBuilder()
                        .setSupportedLevel(FeatureLevel.SUPPORTED)
                        .addResponses(Response.newBuilder()
                                .setId(request.getId())
                                .setCode(Response.Code.OK)
                                .setInfo(NodeInfo.newBuilder().setTableVersion(1)))
                        .build());
            }
        }
    }
}
