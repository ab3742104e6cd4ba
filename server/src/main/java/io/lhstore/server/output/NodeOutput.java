package io.lhstore.server.output;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.PrintStream;
import java.time.Duration;

/**
 * What Java code prints, the log included, waits in memory for its reader. What the JVM itself prints is written at once
 * or lost, since it does so with every thread stopped, or just before it exits.
 */
public final class NodeOutput {
    private static final int LIMIT_BYTES = 1 << 20;
    private static final Duration LAST_WORDS = Duration.ofSeconds(2);
    private static final LineQueue LINES =
            new LineQueue(new FileOutputStream(FileDescriptor.err).getChannel(), LIMIT_BYTES);

    private NodeOutput() {}

    /** Once, in a process that is to be a node. */
    public static void takeOver() {
        Descriptors.neverBlock(1);
        Descriptors.neverBlock(2);
        LINES.start();
        PrintStream stream = new PrintStream(LINES, false, UTF_8);
        System.setOut(stream);
        System.setErr(stream);
    }

    public static long droppedLines() {
        return LINES.dropped();
    }

    /** Before the process ends: gives the reader a moment to take what is left. */
    public static void finish() {
        try {
            LINES.awaitWritten(LAST_WORDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
