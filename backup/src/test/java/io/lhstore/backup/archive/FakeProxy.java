package io.lhstore.backup.archive;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** An HTTP proxy on loopback that leads to one port there, whatever it is asked for. It judges a connection by its first request. */
final class FakeProxy implements AutoCloseable {
    /** The first line of each connection that it let through. */
    final List<String> requests = new CopyOnWriteArrayList<>();

    /** USER:PASSWORD, or null if it asks for none. */
    volatile String login;

    private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final int target;

    FakeProxy(int target) throws IOException {
        this.target = target;
        var _ = threads.submit(() -> {
            while (true) {
                Socket client = listener.accept();
                var _ = threads.submit(() -> serve(client));
            }
        });
    }

    String address() {
        return "127.0.0.1:" + listener.getLocalPort();
    }

    private long serve(Socket client) throws IOException {
        try (client;
                Socket server = new Socket(InetAddress.getLoopbackAddress(), target)) {
            String head = head(client.getInputStream());
            if (login != null
                    && !head.contains(" Basic " + Base64.getEncoder().encodeToString(login.getBytes(UTF_8)))) {
                return send(client, """
                        HTTP/1.1 407 No\r
                        Proxy-Authenticate: Basic realm="r"\r
                        Content-Length: 0\r
                        Connection: close\r
                        \r
                        """);
            }
            requests.add(head.lines().findFirst().orElseThrow());
            if (head.startsWith("CONNECT")) {
                send(client, "HTTP/1.1 200 OK\r\n\r\n");
            } else {
                send(server, head);
            }
            var _ = threads.submit(() -> client.getInputStream().transferTo(server.getOutputStream()));
            return server.getInputStream().transferTo(client.getOutputStream());
        }
    }

    private static String head(InputStream in) throws IOException {
        StringBuilder head = new StringBuilder();
        for (int next; head.indexOf("\r\n\r\n") < 0 && (next = in.read()) >= 0; ) {
            head.append((char) next);
        }
        return head.toString();
    }

    private static long send(Socket to, String text) throws IOException {
        to.getOutputStream().write(text.getBytes(ISO_8859_1));
        return text.length();
    }

    @Override
    public void close() throws IOException {
        listener.close();
        threads.shutdownNow();
    }
}
