package io.lhstore.lab.fleet;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/** Pauses a process for a part of every 100 ms. */
public final class Stutter {
    public static final Duration PAUSE = Duration.ofMillis(40);
    static final Duration PERIOD = Duration.ofMillis(100);

    private Stutter() {}

    /** One shell sends all signals, since starting one takes milliseconds. */
    public static void afflict(ProcessHandle process, Duration pause, int seconds) {
        try {
            Process shell = new ProcessBuilder(
                            "sh",
                            "-c",
                            "while read signal; do kill -$signal $0; done; kill -CONT $0",
                            Long.toString(process.pid()))
                    .start();
            try (Writer signals = shell.outputWriter(StandardCharsets.US_ASCII)) {
                long next = System.nanoTime();
                long end = next + Duration.ofSeconds(seconds).toNanos();
                while (System.nanoTime() < end) {
                    signals.append("STOP\n").flush();
                    LockSupport.parkNanos(pause.toNanos());
                    signals.append("CONT\n").flush();
                    next += PERIOD.toNanos();
                    LockSupport.parkNanos(next - System.nanoTime());
                }
            }
            shell.onExit().join();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
