package io.lhstore.backup.archive;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Objects;

/** Writes a file so that it is either whole and on the disk, or as it was before. */
public final class Durable {
    public static final String PARTIAL = ".partial";

    /** What goes into a file. */
    public interface Content {
        void writeTo(OutputStream out) throws IOException;
    }

    /** Something that is done to the file while it has its temporary name. */
    interface Step {
        void take(Path partial) throws IOException;
    }

    private Durable() {}

    /** For a command, which leaves no unfinished file behind when it is told to stop. */
    public static void write(Path file, Content content) throws IOException {
        write(
                file,
                partial -> partial.toFile().deleteOnExit(),
                content,
                partial -> Files.move(partial, file, StandardCopyOption.ATOMIC_MOVE));
    }

    static void write(Path file, Step prepare, Content content, Step publish) throws IOException {
        Path folder = Objects.requireNonNull(file.toAbsolutePath().getParent());
        if (!Files.isDirectory(folder)) {
            throw new NoSuchFileException(folder.toString());
        }
        // A temporary file is readable by its owner alone, which suits a copy of all the data.
        Path partial = Files.createTempFile(folder, file.getFileName() + ".", PARTIAL);
        try {
            prepare.take(partial);
            try (OutputStream out = Files.newOutputStream(partial)) {
                content.writeTo(out);
            }
            sync(partial);
            publish.take(partial);
        } finally {
            Files.deleteIfExists(partial);
        }
        sync(folder);
    }

    static void sync(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }
}
