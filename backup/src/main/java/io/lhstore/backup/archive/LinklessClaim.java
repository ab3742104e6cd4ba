package io.lhstore.backup.archive;

import java.io.IOException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/**
 * Claims a name on a file system without hard links, such as exFAT. No folder can be renamed onto one that has a file,
 * so the first to put its folder in place has won. Each rival then copies the winner's bytes to the name, so it does not
 * matter who dies, or who is late. The folder is removed only once the name exists.
 */
final class LinklessClaim {
    private static final String CONTENT = "content";

    private LinklessClaim() {}

    /** Gives the partial file that name, or throws {@link FileAlreadyExistsException} once another's has it. */
    static void publish(Path partial, Path file) throws IOException {
        Path own = Files.createDirectory(partial.resolveSibling(partial.getFileName() + Durable.PARTIAL));
        Path first = file.resolveSibling(file.getFileName() + ".claim" + Durable.PARTIAL);
        Durable.sync(Files.copy(partial, own.resolve(CONTENT)));
        Durable.sync(own);
        boolean won = true;
        try {
            Files.move(own, first, StandardCopyOption.ATOMIC_MOVE);
        } catch (FileSystemException e) {
            won = false;
            remove(own);
        }
        Durable.sync(file.resolveSibling("."));
        Files.write(partial, Files.readAllBytes(first.resolve(CONTENT)));
        Durable.sync(partial);
        // While the name is free, the folder has never been removed, so those bytes are the winner's.
        if (!Files.exists(file)) {
            Files.move(partial, file, StandardCopyOption.ATOMIC_MOVE);
        } else if (won) {
            won = Files.mismatch(partial, file) < 0;
        }
        if (!won) {
            throw new FileAlreadyExistsException(file.toString());
        }
    }

    /** Takes a partial file, or one of these folders. */
    static void remove(Path partial) throws IOException {
        try {
            if (Files.isDirectory(partial)) {
                Files.deleteIfExists(partial.resolve(CONTENT));
            }
            Files.delete(partial);
        } catch (NoSuchFileException | DirectoryNotEmptyException e) {
            // A rival has removed it, or has put its own there and will find the name taken.
        }
    }
}
