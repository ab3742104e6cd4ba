package io.lhstore.backup.points;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.lhstore.backup.archive.Archive;
import io.lhstore.backup.archive.Digests;
import io.lhstore.backup.format.Borrower;
import io.lhstore.backup.format.DamagedBackupException;
import io.lhstore.backup.format.Loans;
import io.lhstore.backup.format.MergedLinks;
import io.lhstore.backup.format.PartFile;
import io.lhstore.backup.format.Tally;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.wire.Errand;
import io.lhstore.protocol.wire.NoticeLoan;
import io.lhstore.protocol.wire.PartLabel;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.NullMarked;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restore points that refer to earlier ones' notifications. A point's id is its timestamp. */
@NullMarked
class LoansTest {
    private static final int NOTICE_BYTES = 60;

    private record Point(Errand.Read file, Set<ByteString> pending) {}

    /** As on S3, its two slashes are not one. */
    private final MemoryArchive place = new MemoryArchive(new TreeMap<>(), "memory://bucket/a//place", _ -> {});

    private final PointArchive archive = new PointArchive(place);
    private final Map<Long, Point> points = new HashMap<>();
    private final List<ByteString> backlog = new ArrayList<>();
    private Random random = new Random(1);
    private Catalog catalog = Catalog.empty(1, 0);
    private long newest;

    @Test
    void aBacklogThatChangesALittleCostsLittle() throws IOException {
        change(0, 10_000);
        for (int i = 0; i < 50; i++) {
            take(Long.MAX_VALUE);
            change(50, 50);
        }

        long stored =
                place.files().values().stream().mapToLong(file -> file.length).sum();
        // The full copy and the first point have it whole.
        assertThat(stored).isLessThan(NOTICE_BYTES * (2 * 10_000 + 4 * 50 * 100));
        assertThat(restored(newest)).isEqualTo(pointAt(newest).pending);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void everyKeptPointHasItsOwnNotificationsAndDroppedLinksGo(int seed) throws IOException {
        random = new Random(seed);
        change(0, 2000);
        for (int i = 0; i < 80; i++) {
            // A full copy ends the need for earlier links, but for the lenders of earlier points.
            take(i % 25 == 0 ? 0 : 6);
            change(random.nextInt(1 + backlog.size() / (1 + random.nextInt(20))), random.nextInt(400));
            catalog = catalog.dropBefore(newest - 3, 0);
            for (Catalog.Retired old : catalog.retired()) {
                archive.folder(old.id()).erase();
            }
            for (Catalog.Link point : catalog.points()) {
                assertThat(restored(point.id())).isEqualTo(pointAt(point.id()).pending);
            }
        }
        assertThat(catalog.links()).hasSizeLessThan(12);
    }

    @Test
    void aLenderOutlastsTheLinkThatItWasMergedInto() throws IOException {
        change(0, 1000);
        for (int i = 0; i < 6; i++) {
            take(Long.MAX_VALUE);
        }
        catalog = catalog.begin(new Catalog.Draft(100, false)).add(new Catalog.Link(100, 1, 5, 0, 1, 0, 0), 0);

        Catalog pruned = catalog.dropBefore(6, 0);

        assertThat(pruned.points()).extracting(Catalog.Link::id).containsExactly(6L);
        assertThat(pruned.links()).extracting(Catalog.Link::id).contains(1L, 2L, 100L);
    }

    @Test
    void aDamagedLenderIsNoticedByChecksRestoresAndTheNextPoint() throws IOException {
        change(0, 1000);
        for (int i = 0; i < 3; i++) {
            take(Long.MAX_VALUE);
        }
        Objects.requireNonNull(place.files()
                .get(archive.folder(2).url() + "/" + pointAt(2).file.getFile()))[500]++;

        assertThatThrownBy(() -> Loans.check(archive.folder(3), pointAt(3).file, place::at, new Tally()))
                .isInstanceOf(DamagedBackupException.class);
        assertThatThrownBy(() -> restored(3)).isInstanceOf(DamagedBackupException.class);
        assertThatThrownBy(() -> take(Long.MAX_VALUE)).isInstanceOf(DamagedBackupException.class);
    }

    private void change(int done, int added) {
        Collections.shuffle(backlog, random);
        backlog.subList(0, done).clear();
        for (int i = 0; i < added; i++) {
            byte[] notice = new byte[NOTICE_BYTES];
            random.nextBytes(notice);
            backlog.add(ByteString.copyFrom(notice));
        }
    }

    /** @param lending how many earlier points may lend; 0 for a full copy */
    private void take(long lending) throws IOException {
        Catalog.Link last = lending == 0 ? null : catalog.newest().orElse(null);
        long id = ++newest;
        Archive folder = archive.folder(id);
        long from = last == null || last.since() == 0
                ? 0
                : Math.max(last.noticesFrom() != 0 ? last.noticesFrom() : last.id(), id - lending);
        Borrower borrower = from == 0
                ? Borrower.none()
                : Borrower.after(pointAt(id - 1).file, from, folder, place::at, new Tally());
        PartLabel label = PartFile.label(1, id, last == null ? 0 : last.id(), id, Range.ALL);
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        PartFile file = new PartFile(bytes, label, true);
        // A bucket may list one twice.
        for (ByteString notice : List.of(backlog, backlog.subList(0, Math.min(3, backlog.size()))).stream()
                .flatMap(List::stream)
                .toList()) {
            if (!borrower.borrow(notice)) {
                file.writeNotice(notice);
            }
        }
        for (NoticeLoan loan : borrower.loans()) {
            file.writeLoan(loan);
        }
        file.finish(List.of());
        folder.write(PartFile.name(label, 0), bytes::writeTo);
        Errand.Read read = Errand.Read.newBuilder()
                .setFile(PartFile.name(label, 0))
                .setLabel(label)
                .setSha256(HexFormat.of().formatHex(Digests.of("SHA-256").digest(bytes.toByteArray())))
                .build();
        points.put(id, new Point(read, Set.copyOf(backlog)));
        catalog = catalog.begin(new Catalog.Draft(id, true))
                .add(new Catalog.Link(id, label.getSince(), id, 0, 0, 0, 0, from), 0);
    }

    private Point pointAt(long id) {
        return Objects.requireNonNull(points.get(id));
    }

    private Set<ByteString> restored(long id) throws IOException {
        Errand.Read.Link link = Errand.Read.Link.newBuilder()
                .setUrl(archive.folder(id).url())
                .addFiles(pointAt(id).file)
                .build();
        Set<ByteString> notices = new HashSet<>();
        try (MergedLinks entries =
                new MergedLinks(List.of(link), place::at, new Tally(), (_, notice) -> notices.add(notice))) {
            assertThat(entries.next()).isNull();
        }
        return notices;
    }
}
