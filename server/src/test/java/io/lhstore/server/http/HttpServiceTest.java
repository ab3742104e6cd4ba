package io.lhstore.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.server.FreePorts;
import io.lhstore.transport.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import org.junit.jupiter.api.Test;

class HttpServiceTest implements HttpService.Api {
    private static final int BYTES = 32 << 20;
    private static final int PIECE = 256 << 10;

    @Override
    public Exchange.Answer answer(Exchange request) {
        return new Exchange.Answer(200, "text/plain", new byte[BYTES]);
    }

    @Override
    public Exchange.Answer refusal(int status, String message) {
        return new Exchange.Answer(status, "text/plain", new byte[0]);
    }

    /** It takes over 8 s, and a connection may be idle for 4. */
    @Test
    void aSlowDownloadIsNotIdle() throws Exception {
        assertThat(download(0, 64)).isGreaterThan(BYTES);
    }

    @Test
    void aCallerThatReadsNothingIsCutOff() throws Exception {
        assertThat(download(20_000, 0)).isLessThan(BYTES);
    }

    private long download(int firstPauseMillis, int pauseMillis) throws IOException, InterruptedException {
        try (FreePorts ports = FreePorts.claim(1);
                var _ = HttpService.start(Address.parse("127.0.0.1:" + ports.first()), null, this, 4);
                Socket socket = new Socket()) {
            socket.setReceiveBufferSize(PIECE);
            socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), ports.first()));
            socket.getOutputStream()
                    .write(("GET / HTTP/1.0\r\nHost: 127.0.0.1:" + ports.first() + "\r\n\r\n").getBytes(UTF_8));
            Thread.sleep(firstPauseMillis);
            long bytes = 0;
            for (int read; (read = socket.getInputStream().readNBytes(PIECE).length) > 0; bytes += read) {
                Thread.sleep(pauseMillis);
            }
            return bytes;
        }
    }
}
