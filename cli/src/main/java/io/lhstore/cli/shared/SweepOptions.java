package io.lhstore.cli.shared;

import io.lhstore.client.admin.Admin;
import io.lhstore.client.admin.Sweep;
import io.lhstore.client.admin.Sweeps;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** Which keys a sweep acts on, and how its command waits for it. */
public final class SweepOptions {
    private static final long REPORT_NANOS = Duration.ofSeconds(2).toNanos();

    @Option(
            names = "--row-prefix",
            paramLabel = "P",
            converter = Prefix.class,
            description = "Only rows that start so.")
    String rowPrefix = "";

    @Option(
            names = "--column-prefix",
            paramLabel = "P",
            converter = Prefix.class,
            description = "Only columns that start so.")
    String columnPrefix = "";

    @Option(names = "--dry-run", description = "Only count the keys, and change nothing.")
    public boolean dryRun;

    private long reportedAt;

    /** A shell variable that is not set must not widen a deletion. */
    static final class Prefix implements ITypeConverter<String> {
        @Override
        public String convert(String text) {
            if (text.isEmpty()) {
                throw new TypeConversionException("an empty prefix matches everything: leave the option out for that");
            }
            return text;
        }
    }

    public boolean isGiven() {
        return dryRun || !rowPrefix.isEmpty() || !columnPrefix.isEmpty();
    }

    public Sweep.Task narrow(Sweep.Task task) {
        Sweep.Task ofRows = rowPrefix.isEmpty() ? task : task.rowPrefix(rowPrefix);
        Sweep.Task narrowed = columnPrefix.isEmpty() ? ofRows : ofRows.columnPrefix(columnPrefix);
        return dryRun ? narrowed.dryRun() : narrowed;
    }

    /** Starts or joins the sweep, and waits for its end. The verbs say what it would do to the keys, or has done. */
    public int run(Admin admin, Sweep.Task task, String verb, String pastTense) {
        long began = System.nanoTime();
        reportedAt = began;
        Sweeps sweeps = admin.sweeps();
        List<Sweep> earlier = sweeps.list();
        Sweep started = sweeps.start(narrow(task));
        if (started.timestamp() != 0 && earlier.stream().anyMatch(sweep -> sweep.id() == started.id())) {
            System.err.printf(
                    "joined sweep %d, which leaves the keys that were written after %s%n",
                    started.id(), admin.times().of(started.timestamp()));
        }
        Sweep done = sweeps.await(started.id(), this::report);
        long keys = done.keys();
        System.out.printf(
                "%s %s%,d %s%s%n",
                dryRun ? "would " + verb : pastTense,
                done.undercounted() ? "at least " : "",
                keys,
                keys == 1 ? "key" : "keys",
                dryRun ? "" : " in %.1f s".formatted((System.nanoTime() - began) / 1e9));
        return Exit.DONE;
    }

    private void report(Sweep sweep) {
        if (System.nanoTime() - reportedAt >= REPORT_NANOS) {
            reportedAt = System.nanoTime();
            System.err.printf("sweep %d: %d%% done, %,d keys ...%n", sweep.id(), sweep.percent(), sweep.keys());
        }
    }
}
