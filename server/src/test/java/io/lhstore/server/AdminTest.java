package io.lhstore.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.client.Store;
import io.lhstore.client.admin.Status;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.NodeInfo;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.server.net.Caller;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class AdminTest {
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

    private static void answerUntilAskedForTheTable(Caller client) throws IOException {
        while (true) {
            for (Request request : client.receive().getRequestsList()) {
                if (request.hasFetchTable()) {
                    return;
                }
                client.send(Frame.newBuilder()
                        .addResponses(Response.newBuilder()
                                .setId(request.getId())
                                .setCode(Response.Code.OK)
                                .setInfo(NodeInfo.newBuilder().setTableVersion(1)))
                        .build());
            }
        }
    }
}
