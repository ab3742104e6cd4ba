package io.lhstore.cli.demo;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lhstore.bench.workload.Dataset;
import io.lhstore.client.ConflictException;
import io.lhstore.client.Key;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import io.lhstore.client.Transaction;
import io.lhstore.client.testing.Crashes;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A worker process that stops in the middle of two commits, one on each side of the commit point, to be killed. */
public final class DoomedWorker {
    /** Written by the transaction that has all its locks, and no commit record. */
    static final List<Key> UNDECIDED = keys("undecided");

    /** Written by the transaction whose primary has committed, while its other keys are still locked. */
    static final List<Key> COMMITTED = keys("committed");

    private static final String STOPPED = "stopped";

    private DoomedWorker() {}

    public static void main(String[] addresses) throws IOException {
        try (Store store = Store.connect(addresses[0])) {
            // The crawl runs into the lock on this page, and would notice the value if it ever showed.
            Key crawled = Dataset.crawl(Demo.PAGES).page(0);
            stopAt(
                    store,
                    Crashes.Stage.ALL_LOCKS,
                    Stream.concat(UNDECIDED.stream(), Stream.of(crawled)).toList());
            stopAt(store, Crashes.Stage.PRIMARY_COMMITTED, COMMITTED);
            System.out.println(STOPPED);
            // Returns only if the demo dies first.
            int _ = System.in.read();
        }
    }

    /** Returns once the process has left its locks and been killed. */
    static void startAndKill(String addresses) throws IOException, InterruptedException {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--enable-native-access=ALL-UNNAMED",
                        "--sun-misc-unsafe-memory-access=allow",
                        "-XX:TieredStopAtLevel=1",
                        "-cp",
                        System.getProperty("java.class.path"),
                        DoomedWorker.class.getName(),
                        addresses)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        try {
            if (!STOPPED.equals(process.inputReader().readLine())) {
                throw new IllegalStateException("the worker ended before it reached its commits");
            }
        } finally {
            process.destroyForcibly().waitFor();
        }
    }

    static int visible(Store store, List<Key> keys) {
        try (Snapshot snapshot = store.snapshot()) {
            return snapshot.getAll(keys).size();
        }
    }

    private static void stopAt(Store store, Crashes.Stage stage, List<Key> keys) {
        while (true) {
            Transaction tx = store.begin();
            keys.forEach(key -> tx.put(key, stage.name().getBytes(UTF_8)));
            try {
                Crashes.dieAt(tx, stage);
                return;
            } catch (ConflictException _) {
                // The crawl was writing the page just then.
            }
        }
    }

    private static List<Key> keys(String name) {
        return IntStream.range(0, 10)
                .mapToObj(row -> Key.of("worker/" + name + "/" + row))
                .toList();
    }
}
