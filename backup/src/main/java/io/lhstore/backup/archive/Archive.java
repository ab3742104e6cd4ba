package io.lhstore.backup.archive;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Set;

/** The flat set of files at a backup's URL. What the user must mend is an {@link IllegalArgumentException}. */
public interface Archive {
    /** Of a chain of backups. A restore has a file of each link open at once, for each of its parts. */
    int MOST_LINKS = 100;

    /** The URL is taken literally, without percent escapes, as a shell user writes it. */
    static Archive at(String url) {
        if (url.startsWith("file:///")) {
            return new FolderArchive(Path.of(url.substring("file://".length())));
        } else if (url.matches("s3://[\\w.-]+(/.*)?")) {
            return new S3Archive(url, S3Connection.ofProcess());
        }
        throw new IllegalArgumentException("a backup's URL is s3://BUCKET/PATH or file:///PATH");
    }

    /** One spelling for each place, which must exist. It leads through no symbolic link, since those may change. */
    String url() throws IOException;

    /** Makes the place, if it is missing. */
    default void create() throws IOException {}

    /** The place of that name within this one. It need not exist. */
    Archive child(String name);

    Set<String> list() throws IOException;

    InputStream read(String name) throws IOException;

    /** The offset must lie within the file. */
    default InputStream read(String name, long offset) throws IOException {
        InputStream in = read(name);
        try {
            in.skipNBytes(offset);
            return in;
        } catch (IOException e) {
            in.close();
            throw e;
        }
    }

    /** The file appears whole and durable, or not at all. */
    void write(String name, Durable.Content content) throws IOException;

    /** As {@link #write}, unless the file exists. Of several who try at once, at most one gets true. */
    boolean claim(String name, byte[] content) throws IOException;

    /** It need not exist. */
    void delete(String name) throws IOException;

    /** Removes a place that has only files, with them all. It need not exist. */
    void erase() throws IOException;

    /** Why the files that were deleted through this or its children still take their room, if they do. */
    default Optional<String> keepsDeleted() {
        return Optional.empty();
    }

    /** Removes what writers left that died, and makes the place itself durable. */
    default void finish() throws IOException {}

    default byte[] readAll(String name) throws IOException {
        try (InputStream in = read(name)) {
            return in.readAllBytes();
        }
    }
}
