package io.lhstore.backup.pack;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.lhstore.backup.archive.Archive;
import io.lhstore.backup.archive.Tasks;
import io.lhstore.backup.format.Chain;
import io.lhstore.backup.format.Contents;
import io.lhstore.backup.format.Tally;
import io.lhstore.backup.points.BackupKeys;
import io.lhstore.backup.points.MemoryArchive;
import io.lhstore.client.Table;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Range;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PackTest {
    private static final String URL = "memory://pack";
    private static final Sizes TINY = new Sizes(200, 2000, 4000, 3);
    private static final int RUN_BYTES = 2000;

    private final NavigableMap<String, byte[]> files = new ConcurrentSkipListMap<>();
    private final Archive place = new MemoryArchive(files, URL, _ -> {});

    @ParameterizedTest
    @CsvSource({"1, 0", "1, 1", "1, 5000", "3, 2", "3, 5000"})
    void theLastLineOfEachKeyStays(int machines, int lines) throws IOException {
        List<Map.Entry<ByteString, ByteString>> input = input(lines);
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            List<Future<Contents>> all = new ArrayList<>();
            for (int i = 0; i < machines; i++) {
                int machine = i + 1;
                var own = input.subList(i * lines / machines, machine * lines / machines);
                all.add(threads.submit(() -> pack(place, machine, machines, own)));
            }
            for (Future<Contents> machine : all) {
                assertThat(Tasks.join(machine)).isEqualTo(Contents.read(place));
            }
        }
        assertFinishedWith(input);
        if (lines == 5000) {
            assertThat(place.list()).contains("pack/" + Workplace.lastReceipt(4, machines));
            assertThat(Contents.read(place).parts()).hasSizeGreaterThan(10);
        }
    }

    @Test
    void itGoesOnAfterAStopAtAnyStep() throws IOException {
        List<Map.Entry<ByteString, ByteString>> input = input(200);
        AtomicInteger changes = new AtomicInteger();
        pack(new MemoryArchive(files, URL, change -> changes.addAndGet(change ? 1 : 0)), 1, 1, input);
        assertThat(place.list()).contains("pack/" + Workplace.lastReceipt(2, 1));

        for (int stop = 0; stop < changes.get() - 10; stop++) {
            files.clear();
            Archive failing = failingAfter(stop);
            assertThatThrownBy(() -> pack(failing, 1, 1, input)).hasMessage("stopped");
            pack(place, 1, 1, input);
            assertFinishedWith(input);
        }
    }

    @Test
    void aCommandThatAlwaysStopsSoonStillFinishes() throws IOException {
        List<Map.Entry<ByteString, ByteString>> input = input(1000);
        int tries = 0;
        while (!place.list().contains(Contents.SUMS)) {
            assertThat(++tries).isLessThan(1000);
            try {
                pack(failingAfter(5), 1, 1, input);
            } catch (IOException e) {
                assertThat(e).hasMessage("stopped");
            }
        }
        assertThat(tries).isGreaterThan(20);
        assertFinishedWith(input);
    }

    @Test
    void damageToItsOwnFilesNeverReachesTheBackup() throws IOException {
        List<Map.Entry<ByteString, ByteString>> input = input(60);
        sort(open(place, 1, 1), input);
        Map<String, byte[]> sorted = new TreeMap<>(files);
        assertThat(sorted.keySet()).anyMatch(name -> name.endsWith(".run"));
        sorted.forEach((name, bytes) -> {
            // The receipt of each single run is not read again.
            for (int at = 0; at < bytes.length && !name.matches(".*/\\d+\\.done"); at += 7) {
                files.clear();
                files.putAll(sorted);
                byte[] damaged = bytes.clone();
                damaged[at] ^= (byte) (1 << at % 8);
                files.put(name, damaged);
                assertThatThrownBy(() -> pack(place, 1, 1, input)).hasMessageContaining("is damaged");
                assertThat(files).doesNotContainKey(URL + "/" + Contents.SUMS);
            }
        });
    }

    @Test
    void itRefusesThePlaceOfOtherWork() throws IOException {
        Pack first = open(place, 1, 2);
        assertThatThrownBy(() -> open(place, 1, 3)).hasMessageContaining("a pack for 2 machines");
        try (Sorter slow = first.sorter("default")) {
            sort(open(place, 1, 2), input(5));
            assertThatThrownBy(() -> slow.end(Sorter.Mark.START)).hasMessageContaining("another command");
        }
        files.clear();
        place.claim("plan.json", new byte[0]);
        assertThatThrownBy(() -> open(place, 1, 1)).hasMessageContaining("is not empty");
    }

    @Test
    void machinesAgreeOnTheirTables() throws IOException {
        List<String> names = List.of("pages", "links", "pages");
        List<Table> tables = new ArrayList<>();
        for (String name : names) {
            try (Sorter sorter = open(place, tables.size() + 1, names.size()).sorter(name)) {
                tables.add(sorter.table());
                sorter.end(Sorter.Mark.START);
            }
        }
        assertThat(tables.get(0)).isEqualTo(tables.get(2));
        assertThat(tables.get(0).id()).isNotEqualTo(tables.get(1).id());
        assertThatThrownBy(() -> open(place, 2, names.size()).sorter("pages")).hasMessageContaining("the table links");
    }

    private Archive failingAfter(int changes) {
        AtomicInteger left = new AtomicInteger(changes);
        return new MemoryArchive(files, URL, change -> {
            if (left.addAndGet(change ? -1 : 0) < 0) {
                throw new IOException("stopped");
            }
        });
    }

    /** With repeats, deletions, one row that fills several files, and values beyond a block. */
    private static List<Map.Entry<ByteString, ByteString>> input(int lines) {
        Random random = new Random(lines);
        List<Map.Entry<ByteString, ByteString>> input = new ArrayList<>();
        for (int i = 0; i < lines; i++) {
            String row = random.nextInt(4) == 0 ? "wide" : "row" + random.nextInt(lines / 4 + 1);
            String column = "c".repeat(random.nextInt(2)) + random.nextInt(row.equals("wide") ? lines : 2);
            String value = random.nextInt(6) == 0 ? "" : "\0" + i + "v".repeat(random.nextInt(20) == 0 ? 700 : 9);
            input.add(Map.entry(
                    Keys.encode(row.getBytes(UTF_8), column.getBytes(UTF_8)), ByteString.copyFromUtf8(value)));
        }
        return input;
    }

    private static Pack open(Archive place, int machine, int machines) throws IOException {
        return new Pack(place, machine, Terms.propose(machines, TINY), RUN_BYTES, 2);
    }

    private static Contents pack(
            Archive place, int machine, int machines, List<Map.Entry<ByteString, ByteString>> input)
            throws IOException {
        Pack pack = open(place, machine, machines);
        sort(pack, input);
        return pack.merge(_ -> {}).contents();
    }

    private static void sort(Pack pack, List<Map.Entry<ByteString, ByteString>> input) throws IOException {
        try (Sorter sorter = pack.sorter("default")) {
            for (int line = (int) sorter.earlier().lines(); line < input.size(); line++) {
                sorter.add(input.get(line).getKey(), input.get(line).getValue());
                sorter.reach(new Sorter.Mark(0, 0, line + 1, 0));
            }
            if (!sorter.hasEnded()) {
                sorter.end(new Sorter.Mark(0, 0, input.size(), 0));
            }
        }
    }

    private void assertFinishedWith(List<Map.Entry<ByteString, ByteString>> input) throws IOException {
        Map<ByteString, ByteString> expected = new TreeMap<>(Keys.ORDER);
        input.forEach(line -> expected.put(line.getKey(), line.getValue()));
        expected.values().removeIf(ByteString::isEmpty);
        List<Map.Entry<ByteString, ByteString>> found = new ArrayList<>();
        Chain backup = Chain.read(place, new Tally());
        BackupKeys.read(
                backup,
                List.of(Range.ALL),
                _ -> place,
                new Tally(),
                entry -> found.add(Map.entry(entry.getKey(), entry.getValue())));

        assertThat(found).isEqualTo(List.copyOf(expected.entrySet()));
        assertThat(backup.newest().keys()).isEqualTo(expected.size());
        assertThat(place.list()).noneMatch(name -> name.matches("pack/.*/.*"));
        assertThat(place.list())
                .filteredOn(name -> name.endsWith(".keys"))
                .hasSameSizeAs(backup.newest().parts());
    }
}
