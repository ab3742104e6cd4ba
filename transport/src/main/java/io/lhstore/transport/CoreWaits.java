package io.lhstore.transport;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;

/** How long a thread has been ready to run, with no core to run on. Only Linux tells. */
final class CoreWaits {
    private static final File FIGURES = new File("/proc/thread-self/schedstat");
    private static final boolean KNOWN = FIGURES.canRead();

    private CoreWaits() {}

    /** Of the calling thread since it began, or 0. */
    static long nanos() {
        if (!KNOWN) {
            return 0;
        }
        try (InputStream file = new FileInputStream(FIGURES)) {
            return Long.parseLong(new String(file.readNBytes(128), US_ASCII).split(" ", -1)[1]);
        } catch (IOException | RuntimeException e) {
            return 0;
        }
    }
}
