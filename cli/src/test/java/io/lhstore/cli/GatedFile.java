package io.lhstore.cli;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Puts a named pipe in the place of one file of a backup, so that a restore can't end before the test allows it. */
final class GatedFile {
    private final CompletableFuture<Void> opened = new CompletableFuture<>();
    private final Path file;
    private final byte[] content;

    /** So many readers get the file at once, and the later ones only after {@link #open}. */
    GatedFile(Path backup, int passes) {
        try (Stream<Path> files = Files.list(backup)) {
            file = files.filter(name -> name.toString().endsWith(".keys"))
                    .findAny()
                    .orElseThrow();
            content = Files.readAllBytes(file);
            layPipe();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        Thread.ofPlatform().daemon().start(() -> serve(passes));
    }

    void open() {
        opened.complete(null);
    }

    /** Each reader has a pipe of its own. */
    private void serve(int passes) {
        try {
            for (int readers = 0; ; readers++) {
                OutputStream reader = Files.newOutputStream(file);
                layPipe();
                boolean waits = readers >= passes;
                Thread.ofPlatform().daemon().start(() -> feed(reader, waits));
            }
        } catch (IOException e) {
            // The test is over, and its folder is gone.
        }
    }

    private void feed(OutputStream reader, boolean waits) {
        try (reader) {
            if (waits) {
                opened.join();
            }
            reader.write(content);
        } catch (IOException e) {
            // The reader was killed.
        }
    }

    private void layPipe() throws IOException {
        Path pipe = file.resolveSibling("pipe");
        new ProcessBuilder("mkfifo", pipe.toString()).start().onExit().join();
        Files.move(pipe, file, StandardCopyOption.ATOMIC_MOVE);
    }
}
