package io.lhstore.examples;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/** A folder of HTML files, as if it were a web site. */
final class Site {
    private final String base;
    private final Map<String, Path> files = new TreeMap<>();

    Site(String baseUrl, Path folder) throws IOException {
        base = baseUrl.replaceFirst("/*$", "/");
        Path root = folder.toRealPath();
        URI rootUri = root.toUri();
        try (Stream<Path> paths = Files.walk(root)) {
            paths.filter(path -> path.toString().matches("(?i).*\\.html?") && Files.isRegularFile(path))
                    .forEach(path ->
                            files.put(base + rootUri.relativize(path.toUri()).getRawPath(), path));
        }
    }

    String base() {
        return base;
    }

    List<String> urls() {
        return List.copyOf(files.keySet());
    }

    boolean has(String url) {
        return files.containsKey(url);
    }

    byte[] read(String url) {
        try {
            return Files.readAllBytes(Objects.requireNonNull(files.get(url)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
