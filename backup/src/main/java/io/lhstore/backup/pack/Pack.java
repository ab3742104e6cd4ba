package io.lhstore.backup.pack;

import io.lhstore.backup.archive.Archive;
import io.lhstore.backup.archive.Digests;
import io.lhstore.backup.archive.Tasks;
import io.lhstore.backup.format.Contents;
import io.lhstore.backup.format.PartFile;
import io.lhstore.backup.format.Plan;
import io.lhstore.backup.format.SavedTable;
import io.lhstore.client.Table;
import io.lhstore.protocol.TableIds;
import io.lhstore.protocol.wire.PartLabel;
import io.lhstore.protocol.wire.Response;
import java.io.IOException;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One machine's share of a pack. It gives its input to the {@link #sorter}, and then {@linkplain #merge merges}. The
 * machines wait for each other after each pass. Of two values for one key, that of the later machine stays.
 */
public final class Pack {
    /** The finished backup, and whether any machine's input had a combiner's additions. */
    public record Packed(Contents contents, boolean additions) {}

    /** The receipt of a task, which has written a part if its pass is the last. */
    record Merged(int task, @Nullable RunFile run, Contents.@Nullable Part part) {}

    /** A merge has a connection to the place for each run, and S3's are limited. */
    private static final int MOST_THREADS = 8;

    private static final int HEAP_PER_THREAD = 48 << 20;
    private static final int RUNS_PER_HEAP = 8;
    private static final int MOST_RUN_BYTES = 256 << 20;
    private static final Duration LONGEST_PAUSE = Duration.ofSeconds(5);

    private final Workplace place;
    private final int runBytes;
    private final int threads;

    Pack(Archive backup, int machine, Terms proposed, int runBytes, int threads) throws IOException {
        place = Workplace.open(backup, proposed, machine);
        this.runBytes = runBytes;
        this.threads = threads;
    }

    /** Begins a pack in an empty place, or joins the one that is there. Machines count from 1. */
    public static Pack open(Archive backup, int machine, int machines, long heap) throws IOException {
        int cores = Math.min(MOST_THREADS, Runtime.getRuntime().availableProcessors());
        return new Pack(
                backup,
                machine,
                Terms.propose(machines, Sizes.USUAL),
                Math.clamp(heap / RUNS_PER_HEAP, 1, MOST_RUN_BYTES),
                Math.clamp(heap / HEAP_PER_THREAD, 1, cores));
    }

    /** The machines may have different tables. */
    public Sorter sorter(String table) throws IOException {
        return sorter(table, false);
    }

    public Sorter sorter(String table, boolean ordered) throws IOException {
        return new Sorter(place, place.table(table, ordered), runBytes);
    }

    /**
     * Returns once the backup is finished.
     *
     * @param doing hears what it is doing, as often as that changes
     */
    public Packed merge(Consumer<String> doing) throws IOException {
        List<Sorter.Receipt> sorted = awaitAll(0, Sorter.Receipt.class, doing);
        List<List<RunFile>> runs = sorted.stream()
                .flatMap(receipt -> receipt.runs().stream())
                .map(List::of)
                .toList();
        for (int number = 1; ; number++) {
            Pass pass = Pass.over(runs, place.terms());
            doShare(number, pass, doing);
            List<Merged> all = awaitAll(number, Merged[].class, doing).stream()
                    .flatMap(own -> List.of(own).stream())
                    .sorted(Comparator.comparingInt(Merged::task))
                    .toList();
            place.folder(place.ownFolder(number - 1)).erase();
            if (pass.isLast()) {
                place.folder(place.ownFolder(number)).erase();
                return new Packed(seal(sorted, all), sorted.stream().anyMatch(Sorter.Receipt::additions));
            }
            runs = IntStream.range(0, pass.groups())
                    .<List<RunFile>>mapToObj(_ -> new ArrayList<>())
                    .toList();
            for (Merged merged : all) {
                runs.get(pass.tasks().get(merged.task).group()).add(Objects.requireNonNull(merged.run));
            }
        }
    }

    private void doShare(int number, Pass pass, Consumer<String> doing) throws IOException {
        String last = Workplace.lastReceipt(number, place.machine());
        if (place.shared().list().contains(last)) {
            return;
        }
        Archive folder = place.folder(place.ownFolder(number));
        folder.create();
        Set<String> earlier = folder.list();
        List<Merged> done = new ArrayList<>();
        try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
            List<Future<Merged>> tasks = new ArrayList<>();
            for (int next = place.machine() - 1;
                    next < pass.tasks().size();
                    next += place.terms().machines()) {
                int task = next;
                String name = task + ".done";
                tasks.add(pool.submit(() -> {
                    if (earlier.contains(name)) {
                        return Workplace.read(folder, name, Merged.class);
                    }
                    Merged merged = run(number, pass, task);
                    place.record(folder, name, merged);
                    return merged;
                }));
            }
            try {
                for (Future<Merged> task : tasks) {
                    done.add(Tasks.join(task));
                    doing.accept("merged %,d of %,d files in pass %d".formatted(done.size(), tasks.size(), number));
                }
            } finally {
                tasks.forEach(task -> task.cancel(false));
            }
        }
        place.record(place.shared(), last, done);
    }

    private Merged run(int number, Pass pass, int index) throws IOException {
        Pass.Task task = pass.tasks().get(index);
        return pass.isLast()
                ? new Merged(index, null, writePart(task))
                : new Merged(
                        index,
                        RunWriter.write(place, place.ownFolder(number), task.range(), new Merge(place, task)),
                        null);
    }

    private Contents.Part writePart(Pass.Task task) throws IOException {
        Plan plan = place.terms().plan();
        PartLabel label = PartFile.label(plan.cluster(), plan.job(), 0, plan.timestamp(), task.range());
        String name = PartFile.name(label, ThreadLocalRandom.current().nextInt());
        MessageDigest digest = Digests.of("SHA-256");
        AtomicLong keys = new AtomicLong();
        place.backup().write(name, out -> {
            PartFile part = new PartFile(new DigestOutputStream(out, digest), label, plan.zstd());
            new Merge(place, task).giveTo((key, value) -> {
                if (!value.isEmpty()) {
                    part.write(Response.Entry.newBuilder()
                            .setKey(key)
                            .setValue(value)
                            .build());
                    keys.incrementAndGet();
                }
            });
            part.finish(List.of());
        });
        return new Contents.Part(name, HexFormat.of().formatHex(digest.digest()), keys.get());
    }

    /** Gives each machine's last receipt of that pass, in their order. */
    private <T> List<T> awaitAll(int pass, Class<T> type, Consumer<String> doing) throws IOException {
        List<T> receipts = new ArrayList<>();
        long began = System.nanoTime();
        Set<String> names = place.shared().list();
        for (int machine = 1; machine <= place.terms().machines(); machine++) {
            String name = Workplace.lastReceipt(pass, machine);
            while (!names.contains(name)) {
                doing.accept("waiting for machine %d to %s".formatted(machine, pass == 0 ? "sort its files" : "merge"));
                LockSupport.parkNanos(Math.min((System.nanoTime() - began) / 8, LONGEST_PAUSE.toNanos()));
                names = place.shared().list();
            }
            receipts.add(Workplace.read(place.shared(), name, type));
        }
        return receipts;
    }

    /** Every machine does this, and all write the same. */
    private Contents seal(List<Sorter.Receipt> sorted, List<Merged> merged) throws IOException {
        Terms terms = place.terms();
        List<Contents.Part> parts =
                merged.stream().map(one -> Objects.requireNonNull(one.part)).toList();
        Set<String> named = parts.stream().map(Contents.Part::file).collect(Collectors.toSet());
        Set<String> present = place.backup().list();
        for (String name : named) {
            if (!present.contains(name)) {
                throw Workplace.damaged(place.backup(), name);
            }
        }
        for (String name : present) {
            // Its writer stopped before the receipt.
            if (PartFile.backup(name).equals(OptionalLong.of(terms.backup())) && !named.contains(name)) {
                place.backup().delete(name);
            }
        }
        List<SavedTable> tables = sorted.stream()
                .map(Sorter.Receipt::table)
                .filter(table -> table.id() != TableIds.DEFAULT)
                .distinct()
                .sorted(Comparator.comparingLong(Table::id))
                .map(table -> new SavedTable(table.name(), TableIds.text(table.id()), 0, 0))
                .toList();
        return Contents.of(terms.plan(), terms.millis(), List.of(), List.of(), List.of(), tables, 0, parts)
                .seal(place.backup());
    }
}
