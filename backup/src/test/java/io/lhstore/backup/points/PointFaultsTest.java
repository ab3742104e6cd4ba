package io.lhstore.backup.points;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.lhstore.backup.archive.Digests;
import io.lhstore.backup.format.Chain;
import io.lhstore.backup.format.Contents;
import io.lhstore.backup.format.DamagedBackupException;
import io.lhstore.backup.format.Parent;
import io.lhstore.backup.format.PartFile;
import io.lhstore.backup.format.Plan;
import io.lhstore.backup.format.Tally;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Lh;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.Timestamps;
import io.lhstore.protocol.wire.Errand;
import io.lhstore.protocol.wire.ErrandState;
import io.lhstore.protocol.wire.PartLabel;
import io.lhstore.protocol.wire.Response;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Adds, merges and drops points in memory, with crashes, pauses and readers between the steps. A point comes each second. */
class PointFaultsTest {
    private static final long CLUSTER = 7;
    private static final String URL = "memory://host/live";

    /** Each byte counts as so many, so that merges divide their files. */
    private static final long SCALE = 1 << 17;

    private final NavigableMap<String, byte[]> files = new TreeMap<>();
    private final MemoryArchive calm = new MemoryArchive(files, URL, _ -> {});

    /** The last change of each key, as of each snapshot. */
    private final NavigableMap<Long, Map<ByteString, Response.Entry>> history = new TreeMap<>(Map.of(0L, Map.of()));

    private Random random = new Random(0);
    private long millis = 1_000_000;
    private long keep = 2000;
    private int rows = 30;
    private int crashes;

    @Test
    void aCrashAtAnyStepLeavesEveryPointWholeAndTheNextDirectorLeavesNoLitter() throws IOException {
        Director director = new Director(new MemoryArchive(files, URL, changes -> {
            if (changes && !files.isEmpty()) {
                crashes++;
                MemoryArchive left = new MemoryArchive(new TreeMap<>(files), URL, _ -> {});
                assertWhole(left);
                Director next = new Director(left);
                next.takeOver();
                next.merge();
                assertTidy(next);
            }
        }));
        director.rounds(24);

        assertThat(crashes).isGreaterThan(300);
        assertThat(director.points.read().trunk().getLast().level())
                .as("the full copy is a merged one")
                .isEqualTo(2);
        assertThat(director.points.read().points()).hasSize(3);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void aDirectorThatWakesAtAnyStepHarmsNoPointOfItsSuccessor(int seed) throws IOException {
        random = new Random(seed);
        Director successor = new Director(calm);
        Director sleeper = new Director(new MemoryArchive(files, URL, changes -> {
            if (random.nextInt(changes ? 25 : 250) == 0) {
                assertWhole(calm);
                // It may also be the one that was given up on.
                if (random.nextBoolean()) {
                    successor.takeOver();
                }
                successor.rounds(random.nextInt(4));
                for (int more = random.nextInt(12); more > 0; more--) {
                    successor.addPoint();
                }
            }
        }));
        for (int round = 0; round < 15; round++) {
            sleeper.rounds(1);
            assertWhole(calm);
        }
        assertTidy(successor);
    }

    @Test
    void aReaderKeepsItsFilesAndItsPointUntilItEndsOrFallsSilent() throws IOException {
        Director director = new Director(calm);
        director.rounds(19);
        long wanted = history.lastKey();
        String identity;
        try (Reading reading = new Reading(calm, wanted + 1, new Tally())) {
            director.rounds(20);
            assertHas(reading.chain(), wanted, calm);
            identity = reading.identity();
        }
        try (Reading takenOver = new Reading(calm, wanted, new Tally())) {
            assertThat(takenOver.chain().links()).hasSize(3);
            assertThat(takenOver.identity()).isEqualTo(identity);
            assertHas(takenOver.chain(), wanted, calm);
            takenOver.release();
        }

        millis += Mark.LASTS.toMillis();
        director.rounds(3);
        assertTidy(director);
        assertThatThrownBy(() -> new Reading(calm, wanted, new Tally()))
                .hasMessageContaining("no restore point that early");
    }

    @Test
    void aReaderThatIsPausedAtAnyStepOfItsOpeningGetsAWholePoint() throws IOException {
        Director director = new Director(calm);
        director.rounds(3);
        for (int pausedAt = 0; pausedAt < 12; pausedAt++) {
            int[] steps = {pausedAt};
            MemoryArchive slow = new MemoryArchive(files, URL, _ -> director.rounds(steps[0]-- == 0 ? 24 : 0));
            try (Reading reading = new Reading(slow, Reading.NEWEST, new Tally())) {
                assertHas(reading.chain(), reading.chain().newest().timestamp(), calm);
                reading.release();
            }
        }
    }

    @Test
    void chainsStayShortAndALargeFullCopyIsWrittenAgainOnlyAfterAMonth() throws IOException {
        rows = 5000;
        keep = 20_000;
        Director director = new Director(calm);
        director.rounds(1);
        Catalog.Link full = director.points.read().trunk().getLast();
        for (int round = 0; round < 300; round++) {
            director.rounds(1);
            assertThat(director.points.read().trunk())
                    .hasSizeLessThan(2 * MergePolicy.FAN_IN)
                    .endsWith(full);
        }
        assertThat(director.points.read().trunk()).hasSize(1 + 1 + 2 + 12);
        assertWhole(calm);

        millis += Duration.ofDays(30).toMillis();
        director.rounds(30);
        assertThat(director.points.read().links()).doesNotContain(full);
        assertTidy(director);
    }

    @Test
    void neitherAnOutageNorATimestampFarAheadDropsAPoint() throws IOException {
        keep = 10_000;
        Director director = new Director(calm);
        director.rounds(5);
        long now = millis;
        millis += Duration.ofDays(365).toMillis();
        assertThat(director.pruner.prune(keep, millis).points()).hasSize(5);
        director.addPoint();
        assertThat(director.pruner.prune(keep, now).points()).hasSize(6);
    }

    @Test
    void aFullPlaceGetsBackTheRoomOfItsRetiredFolders() throws IOException {
        Director director = new Director(calm);
        while (director.points.read().retired().isEmpty()) {
            director.rounds(1);
        }
        director.addPoint();
        millis += keep;
        // Another writer has taken the room of the spare catalog.
        files.remove(files.ceilingKey(URL + "/points/catalog."));
        int room = files.size();
        MemoryArchive full = new MemoryArchive(files, URL, _ -> {}, _ -> files.size() < room);
        Pruner pruner = new Pruner(new PointArchive(full), () -> 0, new HashMap<>());

        assertThatThrownBy(() -> pruner.prune(keep, millis)).hasMessageContaining("No space");
        assertThat(files.size()).isLessThan(room);
        assertThat(pruner.prune(keep, millis).points()).hasSize(3);
        assertWhole(calm);
    }

    @Test
    void aPlaceThatRefusesEvenAnEmptyFileTakesAShorterTimeAndDropsItsPoints() throws IOException {
        keep = 100_000;
        Director director = new Director(calm);
        director.rounds(24);
        int room = files.size();
        PointArchive full =
                new PointArchive(new MemoryArchive(files, URL, _ -> assertWhole(calm), _ -> files.size() < room));

        keep = 2000;
        full.change(catalog -> catalog.keeping(keep));

        assertThat(new Pruner(full, () -> 0, new HashMap<>())
                        .prune(keep, millis)
                        .points())
                .hasSize(3);
        assertTidy(director);
    }

    @Test
    void aDeadReadersMarkRunsOutThoughEachTryIsShort() throws IOException {
        Director director = new Director(calm);
        director.rounds(1);
        new Reading(calm, Reading.NEWEST, new Tally()).close();
        Map<String, Long> seen = new HashMap<>();

        for (Duration time : List.of(Duration.ZERO, Mark.LASTS, Mark.LASTS.plusSeconds(1))) {
            assertThat(director.points.index().list())
                    .anyMatch(name -> Mark.of(name).isPresent());
            new Pruner(director.points, time::toNanos, seen).prune(keep, millis);
        }

        assertThat(director.points.index().list())
                .noneMatch(name -> Mark.of(name).isPresent());
    }

    @Test
    void aPlaceWithNoByteFreeTakesAShorterTimeAndDropsItsPoints() throws IOException {
        keep = 100_000;
        Director director = new Director(calm);
        director.rounds(24);
        long room = bytesUsed();
        PointArchive full = new PointArchive(
                new MemoryArchive(files, URL, _ -> assertWhole(calm), more -> bytesUsed() + more <= room));
        Pruner pruner = new Pruner(full, () -> 0, new HashMap<>());

        keep = 2000;
        full.change(catalog -> catalog.keeping(keep));
        assertThat(pruner.prune(keep, millis).points()).hasSize(3);
        assertThat(pruner.prune(keep, millis + keep).retired()).isEmpty();
        assertThat(bytesUsed()).isLessThan(room * 2 / 3);
        assertTidy(director);
    }

    @Test
    void aDirectorThatIsPausedWhileVersionsAreEmptiedUndoesNothing() throws IOException {
        new Director(calm).rounds(5);
        for (int pausedAt = 0; pausedAt < 5; pausedAt++) {
            int[] steps = {pausedAt};
            Catalog.Draft own = new Catalog.Draft(pausedAt, false);
            PointArchive slow = new PointArchive(new MemoryArchive(files, URL, _ -> {
                for (int changes = steps[0]-- == 0 ? 3 : 0; changes > 0; changes--) {
                    long used = bytesUsed();
                    keep++;
                    new PointArchive(new MemoryArchive(files, URL, _ -> {}, more -> more == 0 || bytesUsed() < used))
                            .change(catalog -> catalog.keeping(keep));
                }
            }));
            slow.change(catalog -> catalog.begin(own));

            Catalog standing = new PointArchive(calm).read();
            assertThat(standing.keepMillis()).isEqualTo(keep);
            assertThat(standing.drafts()).contains(own);
        }
    }

    private long bytesUsed() {
        return files.values().stream().mapToLong(file -> file.length).sum();
    }

    @Test
    void aDamagedCatalogAndAnotherClustersAreRefused() throws IOException {
        PointArchive points = new Director(calm).points;
        assertThatThrownBy(() -> points.claim(CLUSTER + 1, keep)).hasMessageContaining("another cluster");
        byte[] catalog = files.firstEntry().getValue();
        catalog[catalog.length - 5] ^= 1;
        assertThatThrownBy(points::read).isInstanceOf(DamagedBackupException.class);
    }

    private void assertWhole(MemoryArchive place) throws IOException {
        PointArchive points = new PointArchive(place);
        Catalog catalog = points.read();
        for (Catalog.Link point : catalog.points()) {
            assertHas(points.open(catalog.chainOf(point)), point.timestamp(), place);
        }
        catalog.newest()
                .ifPresent(newest -> assertThat(catalog.oldest())
                        .isLessThanOrEqualTo(newest.timestamp() - Timestamps.ofMillis(keep)));
    }

    private void assertHas(Chain chain, long timestamp, MemoryArchive place) throws IOException {
        List<Response.Entry> found = new ArrayList<>();
        BackupKeys.read(chain, List.of(Range.ALL), place::at, new Tally(), found::add);
        assertThat(found).isEqualTo(changes(0, timestamp));
        assertThat(chain.newest().observers()).containsExactly(observerOf(timestamp));
    }

    private void assertTidy(Director director) throws IOException {
        director.pruner.prune(keep, millis);
        Catalog catalog = director.pruner.prune(keep, millis + keep);
        assertThat(catalog.retired()).isEmpty();
        assertThat(director.place.child("links").list().stream()
                        .map(name -> HexFormat.fromHexDigitsToLong(name, 0, 16))
                        .distinct())
                .containsExactlyInAnyOrderElementsOf(
                        catalog.links().stream().map(Catalog.Link::id).toList());
        assertThat(director.points.index().list())
                .hasSizeLessThan(11)
                .noneMatch(name -> Mark.of(name).isPresent());
        assertWhole(director.place);
    }

    private List<Response.Entry> changes(long since, long timestamp) {
        return Objects.requireNonNull(history.get(timestamp)).values().stream()
                .filter(entry -> entry.getCommit() > since && (since != 0 || !entry.getDeleted()))
                .toList();
    }

    private static Contents.Observer observerOf(long timestamp) {
        return new Contents.Observer("of " + timestamp, null, false, null);
    }

    private long nextSnapshot() {
        millis += 1000;
        long timestamp = Timestamps.ofMillis(millis);
        Map<ByteString, Response.Entry> keys = new TreeMap<>(Keys.ORDER);
        keys.putAll(history.lastEntry().getValue());
        for (int left = keys.isEmpty() ? rows : random.nextInt(6); left > 0; left--) {
            ByteString key = Keys.encode(("row" + random.nextInt(rows)).getBytes(UTF_8), new byte[0]);
            Response.Entry.Builder entry =
                    Response.Entry.newBuilder().setKey(key).setCommit(timestamp);
            keys.put(
                    key,
                    (random.nextInt(3) == 0
                                    ? entry.setDeleted(true)
                                    : entry.setValue(ByteString.copyFromUtf8("at " + millis)))
                            .build());
        }
        history.put(timestamp, keys);
        return timestamp;
    }

    private final class Director {
        final MemoryArchive place;
        final PointArchive points;
        final Pruner pruner;

        Director(MemoryArchive place) throws IOException {
            this.place = place;
            points = new PointArchive(place);
            pruner = new Pruner(points, () -> TimeUnit.MILLISECONDS.toNanos(millis), new HashMap<>());
            points.claim(CLUSTER, keep);
        }

        void takeOver() throws IOException {
            for (Catalog.Draft draft : points.read().drafts()) {
                points.change(catalog -> catalog.giveUp(draft.id(), millis));
            }
        }

        void rounds(int count) throws IOException {
            for (int round = 0; round < count; round++) {
                addPoint();
                pruner.prune(keep, millis);
                merge();
            }
        }

        void merge() throws IOException {
            merge(MergePolicy::small);
            merge(MergePolicy::large);
        }

        private void merge(Function<Catalog, List<Catalog.Link>> policy) throws IOException {
            long began = millis;
            List<Catalog.Link> due = policy.apply(points.read());
            try {
                if (!due.isEmpty()) {
                    LinkMerge.run(points, due, 8, this::write, () -> millis);
                }
            } catch (IOException | IllegalArgumentException e) {
                assertThat(millis)
                        .as("only another director may spoil a merge: %s", e)
                        .isGreaterThan(began);
            }
        }

        private List<ErrandState> write(String url, List<Supplier<Errand.Merge>> errands) throws IOException {
            List<ErrandState> outcomes = new ArrayList<>();
            for (Supplier<Errand.Merge> errand : errands) {
                Tally tally = new Tally();
                PartMerger.run(place.at(url), errand.get(), place::at, tally);
                outcomes.add(tally.state().toBuilder()
                        .setBytes(tally.state().getBytes() * SCALE)
                        .build());
            }
            return outcomes;
        }

        void addPoint() throws IOException {
            long id = random.nextLong();
            long since = points.change(catalog -> catalog.begin(new Catalog.Draft(id, false)))
                    .newest()
                    .map(Catalog.Link::timestamp)
                    .orElse(0L);
            long timestamp = nextSnapshot();
            Parent parent = since == 0 ? null : new Parent("", "", since, "");
            Plan plan = new Plan(
                    id,
                    CLUSTER,
                    0,
                    timestamp,
                    1 + random.nextInt(3),
                    List.of(observerOf(timestamp)),
                    parent,
                    null,
                    null,
                    true,
                    true,
                    0);
            List<Contents.Part> parts = new ArrayList<>();
            for (int bucket = 0; bucket < plan.buckets(); bucket++) {
                parts.add(save(plan, Range.of(bucket, Lh.bucketLevel(bucket, plan.buckets()))));
            }
            long keys = Contents.of(plan, 0, List.of(), parts)
                    .seal(points.folder(id))
                    .keys();
            long bytes = changes(since, timestamp).stream()
                    .mapToLong(PartFile::bytesOf)
                    .sum();
            Catalog.Link link = new Catalog.Link(id, since, timestamp, 0, 0, keys, bytes * SCALE);
            if (points.change(catalog -> catalog.add(link, millis)).links().contains(link)) {
                Catalog standing = new PointArchive(place.at(URL)).read();
                assertThat(standing.links().contains(link) || standing.oldest() > timestamp)
                        .as("a confirmed point is kept")
                        .isTrue();
            }
        }

        private Contents.Part save(Plan plan, Range range) throws IOException {
            PartLabel label = PartFile.label(CLUSTER, plan.job(), plan.since(), plan.timestamp(), range);
            ByteArrayOutputStream bytes = new ByteArrayOutputStream();
            PartFile file = new PartFile(bytes, label, true);
            long keys = 0;
            for (Response.Entry entry : changes(plan.since(), plan.timestamp())) {
                if (range.contains(Keys.position(entry.getKey()))) {
                    file.write(entry);
                    keys++;
                }
            }
            file.finish(List.of());
            points.folder(plan.job()).write(PartFile.name(label, 0), bytes::writeTo);
            return new Contents.Part(
                    PartFile.name(label, 0),
                    HexFormat.of().formatHex(Digests.of("SHA-256").digest(bytes.toByteArray())),
                    keys);
        }
    }
}
