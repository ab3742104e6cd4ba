package io.lhstore.lab.experiment;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;

/** Gives running nodes disks whose syncs take 50 ms, through a library that they preload. It needs gcc. */
final class SlowSyncs {
    private static final String SOURCE = "slow-syncs.c";
    private static final String LIBRARY = "slow-syncs.so";

    private final Path folder;

    SlowSyncs(Path folder) throws IOException {
        this.folder = folder.toAbsolutePath();
        try (InputStream source = Objects.requireNonNull(SlowSyncs.class.getResourceAsStream(SOURCE))) {
            Files.copy(source, folder.resolve(SOURCE));
        }
        Process gcc = new ProcessBuilder("gcc", "-shared", "-fPIC", "-o", LIBRARY, SOURCE)
                .directory(folder.toFile())
                .inheritIO()
                .start();
        if (gcc.onExit().join().exitValue() != 0) {
            throw new IOException("gcc could not build " + SOURCE);
        }
    }

    /** What the nodes must be started with. */
    Map<String, String> environment() {
        return Map.of("LD_PRELOAD", folder.resolve(LIBRARY).toString(), "SLOW_SYNCS", folder.toString());
    }

    void afflict(ProcessHandle node, int seconds) {
        mark(Long.toString(node.pid()), () -> Lab.sleep(seconds));
    }

    /** No sync of that node ends meanwhile. */
    void hang(ProcessHandle node, Runnable meanwhile) {
        mark(node.pid() + ".hangs", meanwhile);
    }

    private void mark(String name, Runnable meanwhile) {
        try {
            Path mark = Files.createFile(folder.resolve(name));
            meanwhile.run();
            Files.delete(mark);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
