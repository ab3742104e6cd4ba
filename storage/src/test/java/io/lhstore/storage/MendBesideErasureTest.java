package io.lhstore.storage;

import static io.lhstore.core.io.RowsContract.drain;
import static io.lhstore.core.io.RowsContract.key;
import static io.lhstore.core.io.RowsContract.version;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.lhstore.core.io.HoleException;
import io.lhstore.core.io.RowChange;
import io.lhstore.core.io.RowChange.Hole;
import io.lhstore.core.io.RowChange.Mend;
import io.lhstore.core.io.RowChange.Version;
import io.lhstore.core.io.Rows;
import io.lhstore.core.io.Span;
import io.lhstore.protocol.Range;
import io.lhstore.storage.os.FaultyDisk;
import io.lhstore.storage.values.Blanks;
import io.lhstore.storage.values.ValueFile;
import io.lhstore.storage.values.ValueLog;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Two threads meet at one large value: the writer mends its key while erasure judges it. */
@Timeout(120)
class MendBesideErasureTest {
    private static final long NOW = Long.MAX_VALUE;
    private static final ByteString PAGE = key("page", "");

    private final Version old = version(PAGE, 10, "old".repeat(700));
    private final Version newest = version(PAGE, 20, "new".repeat(700));

    @AutoClose
    private final TestFolder folder = new TestFolder();

    @TempDir
    Path path;

    private Rows rows;
    private long sequence;

    /** Beside so many small keys, no survey spares the newest values. */
    @BeforeEach
    void fill() {
        rows = folder.reopen(path, TestFolder.MEMORY_BYTES).rows();
        rows.write(
                ++sequence,
                IntStream.range(0, 4000)
                        .<RowChange>mapToObj(i -> version(
                                key("r" + i, ""), 10, Integer.toString(i).repeat(50)))
                        .toList());
        rows.write(++sequence, List.of(old, newest));
        rows.flush();
    }

    @Test
    void theErasureThatMeetsDamageSparesTheValuesOfTheMend() throws Exception {
        ValueLog values = field(rows, "values");
        Path file = values.path(values.files().getFirst().id);
        FaultyDisk.flipBit(file, Files.readString(file, ISO_8859_1).indexOf("oldold") + 100, 0);

        CompletableFuture<Void> buried = new CompletableFuture<>();
        CompletableFuture<Void> erased = new CompletableFuture<>();
        Thread erasing = Thread.currentThread();
        // A mend goes through its rows a second time once their keys have tombstones.
        Iterable<RowChange> pausing = new Iterable<>() {
            private int passes;

            @Override
            public Iterator<RowChange> iterator() {
                if (++passes == 2) {
                    buried.complete(null);
                    while (erasing.getState() != Thread.State.BLOCKED && !erased.isDone()) {
                        LockSupport.parkNanos(100_000);
                    }
                }
                return List.<RowChange>of(old, newest).iterator();
            }
        };
        Thread mending = new Thread(() -> rows.write(++sequence, List.of(new Mend(Span.of(PAGE), pausing))));
        Consumer<ValueFile> salvager = field(values, "salvager");
        values.salvageWith(salvager.andThen(_ -> {
            if (!buried.isDone()) {
                mending.start();
                buried.join();
            }
        }));
        for (long round = 1; !buried.isDone(); round++) {
            rows.erase(round * 60_000, 60_000);
            Thread.sleep(5);
        }
        erased.complete(null);
        mending.join();

        assertThat(rows.read(PAGE, NOW)).isEqualTo(newest);
        assertThat(rows.read(PAGE, 15)).isEqualTo(old);
    }

    @Test
    void aPointerToAnErasedValueIsAHoleUntilItIsMended() throws Exception {
        ValueLog values = field(rows, "values");
        ValueFile file = values.files().getFirst();
        Blanks blanks = new Blanks(file.id);
        blanks.add(values.recordsOnDisk(file).next(file.length).getLast());
        values.erase(blanks);
        rows = folder.reopen(path, TestFolder.MEMORY_BYTES).rows();

        assertThatThrownBy(() -> rows.read(PAGE, NOW)).isInstanceOf(HoleException.class);
        rows.collect(5);
        rows = folder.reopen(path, TestFolder.MEMORY_BYTES).rows();
        assertThat(rows.holes().list()).containsExactly(Hole.ofValue(PAGE, 20));
        assertThat(drain(rows.export(Range.ALL))).contains(old).doesNotContain(newest);

        rows.write(++sequence, List.of(new Mend(Span.of(PAGE), List.of(old, newest))));
        assertThat(rows.read(PAGE, NOW)).isEqualTo(newest);
    }

    @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"})
    private static <T> T field(Object owner, String name) throws ReflectiveOperationException {
        Field field = owner.getClass().getDeclaredField(name);
        field.setAccessible(true);
        return (T) field.get(owner);
    }
}
