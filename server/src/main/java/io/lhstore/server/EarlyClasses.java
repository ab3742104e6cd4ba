package io.lhstore.server;

import io.lhstore.core.node.Node;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.raft.Raft;
import io.lhstore.storage.DataFolder;
import io.lhstore.storage.os.ThreadPriority;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Loads the node's classes while it starts. Its loop would otherwise stop for each of the hundreds that the first request,
 * election or move needs, with transactions waiting.
 */
final class EarlyClasses {
    private static final String SUFFIX = ".class";

    private EarlyClasses() {}

    static void loadInBackground() {
        ThreadPriority.BACKGROUND
                .threads("early-classes")
                .newThread(() -> Stream.of(Node.class, Raft.class, Frame.class, DataFolder.class, NodeServer.class)
                        .forEach(EarlyClasses::loadModuleOf))
                .start();
    }

    /** Returns how many classes the module has. */
    static int loadModuleOf(Class<?> member) {
        try {
            // A class from an ahead-of-time cache has no code source.
            String file = "/" + member.getName().replace('.', '/') + SUFFIX;
            String url = Objects.requireNonNull(member.getResource(file)).toString();
            Path module = Path.of(
                    new URI(url.substring(0, url.length() - file.length()).replaceAll("^jar:|!$", "")));
            if (Files.isDirectory(module)) {
                return loadAll(module);
            }
            try (FileSystem jar = FileSystems.newFileSystem(module)) {
                return loadAll(jar.getPath("/"));
            }
        } catch (IOException | URISyntaxException | ClassNotFoundException e) {
            throw new IllegalStateException("Cannot load the module of " + member, e);
        }
    }

    /** None is initialized, since two threads that initialize classes in different orders can deadlock. */
    private static int loadAll(Path root) throws IOException, ClassNotFoundException {
        try (Stream<Path> files = Files.walk(root)) {
            var names = files.map(file -> root.relativize(file).toString())
                    .filter(file -> file.endsWith(SUFFIX))
                    .map(file ->
                            file.substring(0, file.length() - SUFFIX.length()).replace('/', '.'))
                    .toList();
            for (String name : names) {
                // Reflection has the class verified and linked, which costs more than reading it.
                var _ = Class.forName(name, false, EarlyClasses.class.getClassLoader())
                        .getDeclaredConstructors();
            }
            return names.size();
        }
    }
}
