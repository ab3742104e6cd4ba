package io.lhstore.backup.points;

import com.google.protobuf.ByteString;
import io.lhstore.backup.archive.Archive;
import io.lhstore.backup.archive.Digests;
import io.lhstore.backup.format.Chain;
import io.lhstore.backup.format.Contents;
import io.lhstore.backup.format.DamagedBackupException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The place of a continuous backup. A change of its catalog claims the file of the next version, so that a director
 * which was given up on can't undo what another has done.
 */
public final class PointArchive {
    /** A version's name is free again once it is so far behind. Whoever has used one checks afterwards that it was not. */
    private static final int VERSIONS_KEPT = 8;

    private static final Logger LOG = LoggerFactory.getLogger(PointArchive.class);
    private static final Pattern VERSION = Pattern.compile("catalog\\.(\\d{12})\\.json\\.gz");

    public interface Change {
        Catalog apply(Catalog before) throws IOException;
    }

    private final Archive root;
    private final Archive index;
    private final Archive links;

    /** The last one that was read or written, so that all who hold a catalog share its links. */
    private @Nullable Known known;

    private String warning = "";

    private record Known(ByteString digest, Catalog catalog) {}

    public PointArchive(Archive root) {
        this.root = root;
        index = root.child("points");
        links = root.child("links");
    }

    /** Whether the place is a continuous backup's. */
    public boolean exists() throws IOException {
        try {
            return newestOf(index.list()) != 0;
        } catch (NoSuchFileException | NotDirectoryException e) {
            return false;
        }
    }

    /** Takes an empty place, or one that is this cluster's already. */
    public Catalog claim(long cluster, long keepMillis) throws IOException {
        if (!exists()) {
            root.create();
            if (!root.list().stream().allMatch(name -> name.matches("points|links|points/catalog\\..*"))) {
                throw new IllegalArgumentException(
                        root + " is not empty: a continuous backup needs a new or empty place");
            }
            index.create();
            links.create();
            links.finish();
            root.finish();
            var _ = index.claim(name(1), encode(Catalog.empty(cluster, keepMillis)));
        }
        return readOwn(cluster);
    }

    /** Throws if the place takes no writes. */
    public void probe() throws IOException {
        index.write("probe", _ -> {});
        index.delete("probe");
    }

    public Catalog readOwn(long cluster) throws IOException {
        Catalog catalog = read();
        if (catalog.cluster() != cluster) {
            throw new IllegalArgumentException(root + " is not empty: it has a continuous backup of another cluster");
        }
        return catalog;
    }

    public synchronized Catalog read() throws IOException {
        for (long version = newestOf(index.list()); ; ) {
            if (version == 0) {
                throw new IllegalArgumentException(root + " has no catalog of restore points");
            }
            byte[] bytes = null;
            try {
                bytes = index.readAll(name(version));
            } catch (IOException | IllegalArgumentException e) {
                if (isKept(version, newestOf(index.list()))) {
                    throw e;
                }
            }
            long newest = newestOf(index.list());
            if (bytes != null && isKept(version, newest) && (bytes.length > 0 || version == newest)) {
                Catalog catalog = decode(bytes, version);
                warning = "";
                return catalog != null ? catalog : standIn(version);
            }
            version = newest;
        }
    }

    /** What is wrong with the catalog that was last read, or nothing. */
    synchronized String warning() {
        return warning;
    }

    /** The newest sound catalog, under that version. If it lacks a point, the feed is ahead, and a full copy follows. */
    private Catalog standIn(long version) throws IOException {
        String flaw = index + "/" + name(version) + " is garbled";
        Set<String> names = index.list();
        for (long old = version - 1; names.contains(name(old)); old--) {
            Catalog earlier = decode(index.readAll(name(old)), old);
            if (earlier != null) {
                warning = flaw + ", so an earlier catalog is used, which may lack the newest points";
                LOG.warn("{}", warning);
                return earlier.as(version);
            }
        }
        throw new DamagedBackupException(flaw);
    }

    /** Gives the catalog with the change, which may be tried on several versions. */
    public synchronized Catalog change(Change change) throws IOException {
        while (true) {
            Catalog before = read();
            Catalog changed = change.apply(before);
            if (changed.equals(before)) {
                return before;
            }
            Catalog after = changed.next();
            if (publish(after)) {
                Set<String> names = index.list();
                long newest = newestOf(names);
                // One more stays, to be deleted when the place has no room for another file.
                deleteSpare(names, newest - 1);
                if (isKept(after.version(), newest)) {
                    return after;
                }
            }
        }
    }

    private boolean publish(Catalog catalog) throws IOException {
        byte[] bytes = encode(catalog);
        boolean won;
        try {
            won = index.claim(name(catalog.version()), bytes);
        } catch (IOException | IllegalArgumentException e) {
            if (!makeRoom(catalog.version() - 1)) {
                throw e;
            }
            won = index.claim(name(catalog.version()), bytes);
        }
        if (won) {
            known = new Known(digest(bytes), catalog);
        }
        return won;
    }

    /** Returns whether there was any. */
    private boolean deleteSpare(Set<String> names, long newest) throws IOException {
        boolean any = false;
        for (String name : names) {
            Matcher old = VERSION.matcher(name);
            if (old.lookingAt() && !isKept(Long.parseLong(old.group(1)), newest)) {
                index.delete(name);
                any = true;
            }
        }
        return any;
    }

    /** In a full place, for the catalog that drops its points. The names that are kept stay taken, for writers that are late. */
    private boolean makeRoom(long version) {
        boolean deleted = false;
        try {
            Set<String> names = index.list();
            deleted = deleteSpare(names, version);
            for (long old = version - 1; isKept(old, version) && names.contains(name(old)); old--) {
                index.write(name(old), _ -> {});
            }
            return names.contains(name(version - 1));
        } catch (IOException | IllegalArgumentException e) {
            return deleted;
        }
    }

    public Archive folder(long id) {
        return links.child(HexFormat.of().toHexDigits(id));
    }

    /** Reads the manifests of links that follow one another, the newest first. */
    public Chain open(List<Catalog.Link> wanted) throws IOException {
        List<Chain.Link> opened = new ArrayList<>();
        for (Catalog.Link link : wanted) {
            if (!opened.isEmpty() && opened.getLast().contents().since() != link.timestamp()) {
                throw new IllegalStateException("links of " + root + " were taken for neighbours, and are not");
            }
            Archive folder = folder(link.id());
            if (!folder.list().contains(Contents.SUMS)) {
                throw new DamagedBackupException(folder + " has lost its " + Contents.SUMS);
            }
            Contents contents = Contents.read(folder);
            if (contents.backup() != link.id()
                    || contents.since() != link.since()
                    || contents.timestamp() != link.timestamp()) {
                throw new DamagedBackupException(folder + " is not the link that the catalog names");
            }
            opened.add(new Chain.Link(folder.url(), contents));
        }
        return new Chain(opened);
    }

    /** Where the catalog is, and the readers' marks. */
    Archive index() {
        return index;
    }

    private static boolean isKept(long version, long newest) {
        return version > newest - VERSIONS_KEPT;
    }

    private static long newestOf(Set<String> names) {
        return names.stream()
                .map(VERSION::matcher)
                .filter(Matcher::matches)
                .mapToLong(name -> Long.parseLong(name.group(1)))
                .max()
                .orElse(0);
    }

    private static String name(long version) {
        return String.format(Locale.ROOT, "catalog.%012d.json.gz", version);
    }

    private static byte[] encode(Catalog catalog) throws IOException {
        ByteString.Output bytes = ByteString.newOutput();
        try (OutputStream out = new GZIPOutputStream(bytes)) {
            Contents.JSON.writeValue(out, catalog);
        }
        return bytes.toByteString().toByteArray();
    }

    private static ByteString digest(byte[] bytes) {
        return ByteString.copyFrom(Digests.of("SHA-256").digest(bytes));
    }

    /** Null if it is garbled. */
    private @Nullable Catalog decode(byte[] bytes, long version) {
        ByteString digest = digest(bytes);
        if (known != null && known.catalog.version() == version && known.digest.equals(digest)) {
            return known.catalog;
        }
        known = null;
        try (InputStream in = new GZIPInputStream(new ByteArrayInputStream(bytes))) {
            Catalog catalog = Contents.JSON.readValue(in, Catalog.class);
            // To its end, where the checksum is.
            in.transferTo(OutputStream.nullOutputStream());
            if (catalog.format() >= Catalog.UNDATED_FORMAT
                    && catalog.format() <= Catalog.FORMAT
                    && catalog.version() == version) {
                known = new Known(digest, catalog);
                return catalog;
            }
        } catch (IOException e) {
            // These bytes are in memory, so they are at fault.
        }
        try (InputStream in = new GZIPInputStream(new ByteArrayInputStream(bytes))) {
            in.transferTo(OutputStream.nullOutputStream());
        } catch (IOException e) {
            return null;
        }
        throw new DamagedBackupException(index + "/" + name(version) + " is of a later release, or is no catalog");
    }
}
