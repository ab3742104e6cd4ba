package io.lhstore.backup.archive;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Only the job makes the folder, so a node that does not share it fails at its first part. */
public record FolderArchive(Path folder) implements Archive {
    private static final String MODE = "unix:mode";

    /** Set-group-id and the group's right to write: how Unix marks a folder that several users share. */
    private static final int SHARED = 0b010_000_010_000;

    private static final int GROUP_MAY_ALL = 0b111_000;

    @Override
    public String url() throws IOException {
        return "file://" + folder.toRealPath();
    }

    @Override
    public void create() throws IOException {
        create(folder);
    }

    private static void create(Path folder) throws IOException {
        Path parent = folder.getParent();
        if (parent != null && !Files.isDirectory(folder)) {
            create(parent);
            Files.createDirectories(folder);
            if (isShared(parent) && !isShared(folder)) {
                Files.setAttribute(folder, MODE, mode(folder) | SHARED | GROUP_MAY_ALL);
            }
        }
    }

    private static boolean isShared(Path folder) throws IOException {
        return (mode(folder) & SHARED) == SHARED;
    }

    private static int mode(Path path) throws IOException {
        return (int) Files.getAttribute(path, MODE);
    }

    private void share(Path file) throws IOException {
        if (isShared(folder)) {
            Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r-----"));
        }
    }

    @Override
    public Set<String> list() throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.map(file -> file.getFileName().toString()).collect(Collectors.toSet());
        }
    }

    @Override
    public InputStream read(String name) throws IOException {
        return Files.newInputStream(folder.resolve(name));
    }

    @Override
    public void write(String name, Durable.Content content) throws IOException {
        Path file = folder.resolve(name);
        Durable.write(file, this::share, content, partial -> Files.move(partial, file, StandardCopyOption.ATOMIC_MOVE));
    }

    @Override
    public boolean claim(String name, byte[] content) throws IOException {
        Path file = folder.resolve(name);
        try {
            Durable.write(file, this::share, out -> out.write(content), partial -> link(partial, file));
            return true;
        } catch (FileAlreadyExistsException | NoSuchFileException e) {
            // The winner may have finished, and swept the temporary file away.
            if (Files.exists(file)) {
                return false;
            }
            throw e;
        }
    }

    /** A new link fails if the name is taken, also over NFS, whereas a move first looks and then replaces. */
    private static void link(Path partial, Path file) throws IOException {
        try {
            Files.createLink(file, partial);
        } catch (FileSystemException e) {
            if (Files.exists(file)) {
                throw new FileAlreadyExistsException(file.toString());
            }
            LinklessClaim.publish(partial, file);
        }
    }

    @Override
    public Archive child(String name) {
        return new FolderArchive(folder.resolve(name));
    }

    @Override
    public void delete(String name) throws IOException {
        LinklessClaim.remove(folder.resolve(name));
    }

    @Override
    public void erase() throws IOException {
        try {
            for (String name : list()) {
                delete(name);
            }
            Files.delete(folder);
        } catch (NoSuchFileException e) {
            // It was never made, or an earlier try has removed it.
        }
        Durable.sync(folder.resolveSibling("."));
    }

    @Override
    public void finish() throws IOException {
        for (String name : list()) {
            if (name.endsWith(Durable.PARTIAL)) {
                LinklessClaim.remove(folder.resolve(name));
            }
        }
        Durable.sync(folder.resolve(".."));
    }

    @Override
    public String toString() {
        return folder.toString();
    }
}
