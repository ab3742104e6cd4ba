package io.lhstore.storage.log;

import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import com.sun.nio.file.ExtendedOpenOption;
import io.lhstore.core.io.LogContract;
import io.lhstore.protocol.wire.LogBatch;
import io.lhstore.storage.os.Disk;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.List;

/** What one append to a recycled segment costs, for each way of opening it. The argument is an unused folder. */
final class LogBenchmark {
    private static final int APPENDS = 3000;
    private static final List<List<OpenOption>> WAYS = List.of(
            List.of(WRITE),
            List.of(WRITE, DSYNC),
            List.of(WRITE, ExtendedOpenOption.DIRECT),
            List.of(WRITE, ExtendedOpenOption.DIRECT, DSYNC));

    private LogBenchmark() {}

    public static void main(String[] arguments) throws IOException {
        for (int bytes : List.of(3000, 30_000, 300_000)) {
            for (List<OpenOption> way : WAYS) {
                Path folder = Files.createDirectory(Path.of(arguments[0]));
                LogEnd.create(folder.resolve("end"), 1);
                try (SegmentedLog log = new SegmentedLog(folder, folder.resolve("end"), 1, disk(folder, way))) {
                    log.replay(0, _ -> {});
                    measure(log, 0, bytes);
                    System.out.println(bytes + " bytes, " + way + ": " + measure(log, APPENDS, bytes));
                } finally {
                    Disk.deleteTree(folder);
                }
            }
        }
    }

    private static String measure(SegmentedLog log, long last, int bytes) {
        LogBatch.Builder batch = LogContract.batch(1, bytes).toBuilder();
        long cpu = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        long began = System.nanoTime();
        for (long sequence = last + 1; sequence <= last + APPENDS; sequence++) {
            log.append(batch.setSequence(sequence).build());
            if (sequence % 500 == 0) {
                log.dropThrough(sequence);
            }
        }
        return "%.0f us of CPU, %.0f us in all"
                .formatted(
                        (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - cpu) / 1e3 / APPENDS,
                        (System.nanoTime() - began) / 1e3 / APPENDS);
    }

    private static Disk disk(Path folder, List<OpenOption> way) throws IOException {
        return new Disk(folder) {
            @Override
            public FileChannel openForBlocks(Path file) throws IOException {
                return FileChannel.open(file, way.toArray(OpenOption[]::new));
            }

            @Override
            public void syncData(FileChannel file) throws IOException {
                if (!way.contains(DSYNC)) {
                    super.syncData(file);
                }
            }
        };
    }
}
