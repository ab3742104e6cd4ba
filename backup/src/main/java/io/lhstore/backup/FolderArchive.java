package io.lhstore.backup;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Only the job makes the folder, so a node that does not share it fails at its first part. */
record FolderArchive(Path folder) implements Archive {
    @Override
    public void create() throws IOException {
        Files.createDirectories(folder);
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
        Durable.write(folder.resolve(name), content);
    }

    @Override
    public void finish() throws IOException {
        for (String name : list()) {
            if (name.endsWith(Durable.PARTIAL)) {
                Files.deleteIfExists(folder.resolve(name));
            }
        }
        Durable.sync(folder.resolve(".."));
    }

    @Override
    public String toString() {
        return folder.toString();
    }
}
