package io.lhstore.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.lhstore.backup.archive.Archive;
import io.lhstore.backup.archive.Digests;
import io.lhstore.backup.archive.FolderArchive;
import io.lhstore.backup.format.Contents;
import io.lhstore.backup.format.PartFile;
import io.lhstore.backup.format.Plan;
import io.lhstore.client.driver.ValueCodec;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Lh;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.wire.PartLabel;
import io.lhstore.protocol.wire.Response;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Writes a backup in the shape of {@code bench crawl}'s data, with no cluster. It is the same wherever it is made, so a
 * restore can be timed on machines that share no folder.
 */
final class GeneratedBackup {
    private static final int LINKS = 3;
    private static final int SMALL_BYTES = 64;

    private final Archive archive;
    private final Plan plan;

    /** A page's row, and then its host's. */
    private final long[] positions;

    private GeneratedBackup(Archive archive, int pages, int files) {
        this.archive = archive;
        plan = new Plan(pages, files, 0, 1L << 60, files, List.of(), null, null, null, true, true, 0);
        positions = IntStream.range(0, 2 * pages)
                .mapToLong(row -> Keys.position(key(row, "")))
                .toArray();
    }

    /** Takes a new folder, the number of pages, of which each is five keys and 1,860 bytes, and the number of files. */
    public static void main(String[] arguments) throws IOException {
        Archive archive = new FolderArchive(Path.of(arguments[0]).toAbsolutePath());
        archive.create();
        int files = Integer.parseInt(arguments[2]);
        GeneratedBackup backup = new GeneratedBackup(archive, Integer.parseInt(arguments[1]), files);
        List<Contents.Part> parts =
                IntStream.range(0, files).parallel().mapToObj(backup::write).toList();
        System.out.println(
                Contents.of(backup.plan, 0, List.of(), parts).seal(archive).identity());
    }

    private Contents.Part write(int bucket) {
        Range range = Range.of(bucket, Lh.bucketLevel(bucket, plan.buckets()));
        SplittableRandom random = new SplittableRandom(bucket);
        List<Response.Entry> entries = IntStream.range(0, positions.length)
                .filter(row -> range.contains(positions[row]))
                .mapToObj(row -> entries(row, random))
                .flatMap(List::stream)
                .sorted(Comparator.comparing(Response.Entry::getKey, Keys.ORDER))
                .toList();
        PartLabel label = PartFile.label(plan.cluster(), plan.job(), 0, plan.timestamp(), range);
        MessageDigest digest = Digests.of("SHA-256");
        try {
            archive.write(PartFile.name(label, 0), out -> {
                PartFile file = new PartFile(new DigestOutputStream(out, digest), label, true);
                for (Response.Entry entry : entries) {
                    file.write(entry);
                }
                file.finish(List.of());
            });
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return new Contents.Part(PartFile.name(label, 0), HexFormat.of().formatHex(digest.digest()), entries.size());
    }

    private static List<Response.Entry> entries(int row, SplittableRandom random) {
        if (row % 2 == 1) {
            return List.of(entry(key(row, "policy"), SMALL_BYTES, random));
        }
        return IntStream.rangeClosed(0, LINKS)
                .mapToObj(link -> link == LINKS
                        ? entry(key(row, "page"), random.nextInt(1070, 1570), random)
                        : entry(key(row, "from:" + name(row + 2 * link + 2)), SMALL_BYTES, random))
                .toList();
    }

    private static Response.Entry entry(ByteString key, int bytes, SplittableRandom random) {
        byte[] value = new byte[bytes];
        random.nextBytes(value);
        return Response.Entry.newBuilder()
                .setKey(key)
                .setValue(ValueCodec.packWithZstd(ByteString.copyFrom(value)))
                .build();
    }

    private static ByteString key(int row, String column) {
        return Keys.encode(name(row).getBytes(UTF_8), column.getBytes(UTF_8));
    }

    private static String name(int row) {
        return (row % 2 == 0 ? "crawl-saved/page/" : "crawl-saved/host/") + row / 2;
    }
}
