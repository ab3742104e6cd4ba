package io.lhstore.server;

import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.server.net.Caller;
import io.lhstore.transport.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;

/** Asks one node directly, without the client's routing, checks or retries. */
final class Probe {
    private Probe() {}

    static Response ask(String address, Request.Builder request) {
        try (Caller caller = new Caller(Address.parse(address))) {
            return caller.greet()
                    .send(Frame.newBuilder().addRequests(request.setId(1)).build())
                    .receive()
                    .getResponses(0);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static int leaderOf(LocalCluster cluster, int group) {
        Request.Builder inspect = Request.newBuilder().setInspect(Request.Inspect.getDefaultInstance());
        return Awaitility.await()
                .until(
                        () -> IntStream.rangeClosed(1, cluster.size())
                                .filter(node -> ask(cluster.address(node), inspect)
                                        .getInfo()
                                        .getLeadsList()
                                        .contains(group))
                                .toArray(),
                        leaders -> leaders.length == 1)[0];
    }

    static HttpResponse<String> page(String address, String path) throws IOException, InterruptedException {
        try (HttpClient http = HttpClient.newHttpClient()) {
            return http.send(
                    HttpRequest.newBuilder(URI.create("http://" + address + path))
                            .build(),
                    HttpResponse.BodyHandlers.ofString());
        }
    }
}
