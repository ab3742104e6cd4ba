package io.lhstore.server.monitor;

import io.lhstore.core.io.Surroundings.Segments;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Linux's count of the TCP segments that this machine sends. It shows loss that round trips between nodes do not: a
 * busy connection repairs a loss at once, while a client's quiet one waits 200 ms for it.
 */
final class TcpCounters {
    private final Path file;
    private Segments last;

    TcpCounters() {
        this(Path.of("/proc/net/snmp"));
    }

    TcpCounters(Path file) {
        this.file = file;
        last = new Segments(0, 0);
        last = read();
    }

    Segments sinceLastRead() {
        Segments before = last;
        last = read();
        return new Segments(last.sent() - before.sent(), last.resent() - before.resent());
    }

    private Segments read() {
        try {
            List<List<String>> tcp = Files.readAllLines(file).stream()
                    .filter(line -> line.startsWith("Tcp: "))
                    .map(line -> List.of(line.split(" ", -1)))
                    .toList();
            return tcp.size() < 2 ? last : new Segments(number(tcp, "OutSegs"), number(tcp, "RetransSegs"));
        } catch (IOException e) {
            // The counts are only a hint, and a sandbox may hide them.
            return last;
        }
    }

    private static long number(List<List<String>> namesAndValues, String name) {
        return Long.parseLong(namesAndValues.get(1).get(namesAndValues.get(0).indexOf(name)));
    }
}
