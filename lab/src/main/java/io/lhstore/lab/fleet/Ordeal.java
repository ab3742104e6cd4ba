package io.lhstore.lab.fleet;

import picocli.CommandLine.Option;

/** What the full load puts a cluster through. */
final class Ordeal {
    static final double SURGE = 1.3;

    @Option(names = "--seconds", description = "At the rate.")
    int seconds = 60;

    @Option(names = "--surge-seconds", description = "At 1.3 times the rate, afterwards.")
    int surgeSeconds = 15;

    @Option(names = "--splits", description = "That the clients sleep through.")
    int splits = 300;

    @Option(names = "--faults", arity = "1", description = "Whether the oracle's leader is killed, and a machine lost.")
    boolean faults = true;

    void check() {
        if (seconds < Timetable.LEAST_SECONDS || surgeSeconds < 1) {
            throw new IllegalArgumentException(
                    "--seconds must be " + Timetable.LEAST_SECONDS + " or more, and --surge-seconds 1 or more");
        }
    }
}
