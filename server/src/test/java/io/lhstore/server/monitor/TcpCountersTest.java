package io.lhstore.server.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.io.Surroundings.Segments;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TcpCountersTest {
    private static final String FILE = "Ip: Forwarding\nIp: 1\nTcp: MaxConn OutSegs RetransSegs\nTcp: -1 %d %d\n";

    @Test
    void givesWhatWasSentSinceTheLastRead(@TempDir Path folder) throws IOException {
        Path file = Files.writeString(folder.resolve("snmp"), FILE.formatted(1000, 10));
        TcpCounters counters = new TcpCounters(file);
        Files.writeString(file, FILE.formatted(1500, 35));

        assertThat(counters.sinceLastRead()).isEqualTo(new Segments(500, 25));
        Files.delete(file);
        assertThat(counters.sinceLastRead()).isEqualTo(new Segments(0, 0));
    }
}
