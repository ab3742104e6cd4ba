package io.lhstore.examples;

import io.lhstore.client.Store;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Indexes a folder of HTML files as if it were a web site, or shows who links to a page. */
public final class Main {
    private Main() {}

    public static void main(String[] args) throws IOException {
        boolean index = args.length == 3 && args[0].equals("index");
        if (!index && !(args.length == 2 && args[0].equals("show"))) {
            System.err.println("usage: indexer index BASE_URL FOLDER | indexer show URL");
            System.exit(2);
        }
        try (Store store = Store.connect(System.getenv().getOrDefault("LHSTORE_CLUSTER", "127.0.0.1:7400"))) {
            Indexer indexer = new Indexer(store);
            if (index) {
                indexFolder(indexer, args[1].replaceFirst("/*$", "/"), Path.of(args[2]));
            } else {
                Indexer.Summary summary = indexer.lookUp(args[1]);
                System.out.println((summary.crawled() ? "crawled" : "not crawled") + ", score " + summary.score());
                summary.inLinks().forEach((from, anchor) -> System.out.println(from + "\t" + anchor));
            }
        }
    }

    private static void indexFolder(Indexer indexer, String base, Path folder) throws IOException {
        List<Path> pages;
        try (Stream<Path> files = Files.walk(folder)) {
            pages = files.filter(file -> file.toString().endsWith(".html")).toList();
        }
        int links = pages.parallelStream()
                .mapToInt(page -> indexer.index(base + folder.relativize(page), read(page)))
                .sum();
        System.out.println("indexed " + pages.size() + " pages with " + links + " links");
    }

    private static String read(Path file) {
        try {
            return Files.readString(file);
        } catch (IOException e) {
            throw new UncheckedIOException(file.toString(), e);
        }
    }
}
