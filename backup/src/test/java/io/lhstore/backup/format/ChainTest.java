package io.lhstore.backup.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.lhstore.backup.FolderWatch;
import io.lhstore.backup.archive.Archive;
import io.lhstore.backup.archive.FolderArchive;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Lh;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.wire.KeyGap;
import io.lhstore.protocol.wire.PartLabel;
import io.lhstore.protocol.wire.Response;
import java.io.ByteArrayOutputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Chains that are written here, with no cluster. */
class ChainTest {
    private static final long CLUSTER = 7;

    @TempDir
    Path folder;

    private final Map<ByteString, Response.Entry> live = new TreeMap<>(Keys.ORDER);
    private Random random = new Random(0);
    private ByteString padding = ByteString.EMPTY;
    private long timestamp;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void linksOfAnySizesMergeToTheLastSnapshotAndGiveNoKeyTwice(int seed) throws IOException {
        random = new Random(seed);
        String last = null;
        for (int link = 0, buckets = 1; link < 5; link++, buckets += random.nextInt(4)) {
            save("link" + link, last, buckets, random.nextInt(4) == 0 ? 0 : random.nextInt(300), List.of());
            last = "link" + link;
        }
        Chain chain = read("link4");
        List<Response.Entry> loaded = new ArrayList<>();
        for (Contents.Part part : chain.largest().contents().parts()) {
            try (MergedLinks entries = new MergedLinks(
                    chain.filesFor(part, List.of(part.range())), Archive::at, new Tally(), (_, _) -> {})) {
                for (Response.Entry entry; (entry = entries.next()) != null; ) {
                    if (part.range().contains(Keys.position(entry.getKey()))) {
                        loaded.add(entry);
                    }
                }
            }
        }
        assertThat(loaded).isNotEmpty().isEqualTo(List.copyOf(live.values()));
    }

    @Test
    void workOnAChainIsGivenUpIfAnEarlierLinksFolderHangs() throws IOException {
        save("full", null, 1, 1, List.of());
        save("later", "full", 1, 1, List.of());
        Archive later = new FolderArchive(folder.resolve("later"));
        CompletableFuture<String> mount = new CompletableFuture<>();
        FolderWatch watch = new FolderWatch(Thread::new, Duration.ofSeconds(1), probed -> {
            if (probed.endsWith("full")) {
                mount.join();
            }
        });
        Tally tally = new Tally();
        try {
            assertThatThrownBy(() -> watch.run(later.url(), tally, () -> {
                        Chain.read(later, tally);
                        return mount.get(60, TimeUnit.SECONDS);
                    }))
                    .hasMessageContaining("full has not answered");
        } finally {
            mount.complete("back");
        }
    }

    @Test
    void aMergeHoldsOneValueAndLittleOfEachLink() throws IOException {
        int links = 20;
        padding = ByteString.copyFrom(new byte[256 << 10]);
        for (int link = 0; link < links; link++) {
            save("link" + link, link == 0 ? null : "link" + (link - 1), 1, 4, List.of());
        }
        Chain chain = read("link" + (links - 1));
        Contents.Part part = chain.largest().contents().parts().getFirst();
        List<CountedStream> streams = new ArrayList<>();
        try (MergedLinks entries = new MergedLinks(
                chain.filesFor(part, List.of(Range.ALL)), url -> counting(url, streams), new Tally(), (_, _) -> {})) {
            assertThat(entries.next()).isEqualTo(live.values().iterator().next());

            assertThat(streams.stream()
                            .filter(stream -> !stream.closed)
                            .mapToLong(stream -> stream.bytes)
                            .sum())
                    .isLessThan(3L * padding.size() + links * (32L << 10));
        }
    }

    private static Archive counting(String url, List<CountedStream> streams) {
        return (Archive) Proxy.newProxyInstance(
                Archive.class.getClassLoader(), new Class<?>[] {Archive.class}, (_, _, arguments) -> {
                    streams.add(new CountedStream(Archive.at(url).read((String) arguments[0])));
                    return streams.getLast();
                });
    }

    private static final class CountedStream extends FilterInputStream {
        long bytes;
        boolean closed;

        CountedStream(InputStream in) {
            super(in);
        }

        @Override
        public int read(byte[] into, int offset, int length) throws IOException {
            int count = super.read(into, offset, length);
            bytes += Math.max(count, 0);
            return count;
        }

        @Override
        public void close() throws IOException {
            closed = true;
            super.close();
        }
    }

    @Test
    void aFileWhoseBlocksHaveGrownIsReadWhole() throws IOException {
        for (int size : new int[] {(16 << 20) - 1, 16 << 20, (16 << 20) + 9000}) {
            byte[] bytes = new byte[size];
            random.nextBytes(bytes);
            Files.write(folder.resolve("large"), bytes);
            try (InputStream in =
                    new VerifiedStream(new FolderArchive(folder), "large", Contents.sha256(bytes), new Tally())) {
                assertThat(Arrays.mismatch(in.readAllBytes(), bytes)).isEqualTo(-1);
            }
        }
    }

    @Test
    void aChainMayMoveAsAWholeButNoLinkMayGoOrBeReplaced() throws IOException {
        save("here/a", null, 1, 5, List.of());
        Files.createSymbolicLink(folder.resolve("latest"), folder.resolve("here/a"));
        save("here/b", "latest", 1, 5, List.of());
        save("here/c", "here/b", 1, 5, List.of());
        Files.move(folder.resolve("here"), folder.resolve("there"));
        assertThat(read("there/c").links()).hasSize(3);

        Files.move(folder.resolve("there/a"), folder.resolve("away"));
        assertThatThrownBy(() -> read("there/c")).hasMessageContainingAll("broken", "there/a, which is missing");
        // Of the same cluster and the same snapshot.
        timestamp = 0;
        save("there/a", null, 1, 5, List.of());
        assertThatThrownBy(() -> read("there/c")).hasMessageContaining("there/a, which holds another backup now");
        Files.delete(folder.resolve("there/b/SHA256SUMS"));
        assertThatThrownBy(() -> read("there/c")).hasMessageContainingAll("broken", "never finished");
    }

    @Test
    void onlyAWholeBackupOfThisClustersHistoryCanBeFollowed() throws IOException {
        save("whole", null, 1, 5, List.of());
        read("whole").requireToFollow(CLUSTER, 0);
        assertThatThrownBy(() -> read("whole").requireToFollow(CLUSTER + 1, 0)).hasMessageContaining("another cluster");
        assertThatThrownBy(() -> read("whole").requireToFollow(CLUSTER, 1)).hasMessageContaining("before a recovery");

        save("partial", null, 1, 5, List.of(KeyGap.newBuilder().setLast(9).build()));
        assertThatThrownBy(() -> read("partial").requireToFollow(CLUSTER, 0)).hasMessageContaining("is partial");
        save("after", "partial", 1, 5, List.of());
        assertThatThrownBy(() -> read("after")).hasMessageContaining("is partial");
    }

    @Test
    void aChainIsNeverMadeLongerThanARestoreTakes() throws IOException {
        save("last", null, 1, 1, List.of());
        Chain longest = new Chain(
                Collections.nCopies(Archive.MOST_LINKS, read("last").links().getFirst()));
        assertThatThrownBy(() -> longest.requireToFollow(CLUSTER, 0)).hasMessageContaining("take a full backup");
    }

    @ParameterizedTest
    @CsvSource({
        "s3://b/week/tue, s3://b/week/mon, ../mon",
        "s3://b/tue, s3://b, ..",
        "s3://b, s3://b/mon, mon",
        "s3://b/tue, s3://other/mon, s3://other/mon",
        "s3://b/tue, s3://b/odd//mon, s3://b/odd//mon",
        "s3://b/tue, file:///mon, file:///mon",
        "file:///b/a b/tue, file:///b/mon, ../../mon"
    })
    void aParentIsFoundFromItsChild(String child, String parent, String place) {
        assertThat(Parent.place(child, parent)).isEqualTo(place);
        assertThat(Parent.resolve(child, place)).isEqualTo(parent);
    }

    private Chain read(String name) throws IOException {
        return Chain.read(new FolderArchive(folder.resolve(name)), new Tally());
    }

    private void save(String name, @Nullable String since, int buckets, int writes, List<KeyGap> gaps)
            throws IOException {
        Map<ByteString, Response.Entry> changes = write(writes);
        Archive archive = new FolderArchive(folder.resolve(name));
        archive.create();
        Parent parent = since == null ? null : Parent.of(read(since).links().getFirst(), archive);
        Plan plan = new Plan(
                random.nextLong(), CLUSTER, 0, ++timestamp, buckets, List.of(), parent, null, null, false, true, 0);
        List<Contents.Part> parts = new ArrayList<>();
        for (int bucket = 0; bucket < buckets; bucket++) {
            Range range = Range.of(bucket, Lh.bucketLevel(bucket, buckets));
            PartLabel label = PartFile.label(CLUSTER, plan.job(), plan.since(), timestamp, range);
            List<Response.Entry> entries = (parent == null ? live : changes)
                    .values().stream()
                            .filter(entry -> range.contains(Keys.position(entry.getKey())))
                            .toList();
            ByteArrayOutputStream bytes = new ByteArrayOutputStream();
            PartFile file = new PartFile(bytes, label, false);
            for (Response.Entry entry : entries) {
                file.write(entry);
            }
            file.finish(gaps);
            Files.write(folder.resolve(name, PartFile.name(label, 0)), bytes.toByteArray());
            parts.add(new Contents.Part(PartFile.name(label, 0), Contents.sha256(bytes.toByteArray()), entries.size()));
        }
        Contents.of(plan, 0, gaps, parts).seal(archive);
    }

    private Map<ByteString, Response.Entry> write(int writes) {
        Map<ByteString, Response.Entry> changes = new TreeMap<>(Keys.ORDER);
        for (int i = 0; i < writes; i++) {
            ByteString key = Keys.encode(("row" + random.nextInt(200)).getBytes(UTF_8), new byte[0]);
            Response.Entry.Builder entry = Response.Entry.newBuilder().setKey(key);
            if (random.nextInt(3) == 0) {
                live.remove(key);
                entry.setDeleted(true);
            } else {
                live.put(
                        key,
                        entry.setValue(ByteString.copyFromUtf8(timestamp + "/" + i)
                                        .concat(padding))
                                .build());
            }
            changes.put(key, entry.build());
        }
        return changes;
    }
}
