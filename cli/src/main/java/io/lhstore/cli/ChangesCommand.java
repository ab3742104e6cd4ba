package io.lhstore.cli;

import io.lhstore.bench.ClusterOptions;
import io.lhstore.cli.text.BadInputException;
import io.lhstore.cli.text.JsonLinesWriter;
import io.lhstore.client.Change;
import io.lhstore.client.Cursor;
import io.lhstore.client.Key;
import io.lhstore.client.Scan;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import io.lhstore.client.UnavailableException;
import java.io.IOException;
import java.util.Iterator;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** {@code lhstore changes}. */
@Command(
        name = "changes",
        description = {
            "Print the keys that were written or deleted between two snapshots, as JSON Lines.",
            "",
            "The lines are export's, and a deleted key has \"deleted\":true in place of a value."
        },
        footer = {
            "  lhstore changes --from 30s",
            "  lhstore changes --from $monday --to $tuesday --part 3/8",
            "  lhstore changes --from 0 --follow --column-prefix score"
        })
final class ChangesCommand implements Callable<Integer> {
    private static final long SHORTEST_PAUSE_MILLIS = 50;

    /** Each round asks every bucket, so the pause doubles up to this while nothing changes. */
    private static final long LONGEST_PAUSE_MILLIS = 400;

    record Start(Moment moment, @Nullable Cursor cursor) {
        static final class Converter implements ITypeConverter<Start> {
            @Override
            public Start convert(String text) {
                if (!text.contains("@")) {
                    return new Start(new Moment.Converter().convert(text), null);
                }
                try {
                    Cursor cursor = Cursor.parse(text);
                    return new Start(_ -> cursor.timestamp(), cursor);
                } catch (IllegalArgumentException e) {
                    throw new TypeConversionException(String.valueOf(e.getMessage()));
                }
            }
        }
    }

    @Option(
            names = "--from",
            required = true,
            paramLabel = "TS",
            converter = Start.Converter.class,
            description = "The earlier snapshot: the last run's cursor, " + Moment.FORMS + ". 0 gives every key.")
    Start from = new Start(_ -> 0, null);

    @Option(
            names = "--to",
            paramLabel = "TS",
            converter = Moment.Converter.class,
            description = "The later snapshot, in the same forms. Default: now.")
    @Nullable
    Moment to;

    @Option(
            names = "--follow",
            description =
                    "Go on until stopped. After each round, a line with \"complete\" has the cursor to go on from.")
    boolean follow;

    @Mixin
    final ScanOptions which = new ScanOptions();

    @Mixin
    final ClusterOptions cluster = new ClusterOptions();

    private long printed;

    /** The last key that was printed in this round. */
    private @Nullable Key last;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Scan scan = which.scan();
        if (follow && (to != null || which.skipUnavailable || which.afterRow != null)) {
            throw new BadInputException("--follow has no end and leaves nothing out, so it can't go with --to,"
                    + " --skip-unavailable or --after-row");
        }
        try (Store store = cluster.connect();
                JsonLinesWriter out = new JsonLinesWriter(new Stdout())) {
            long since = from.moment().timestamp(store);
            // While it is open, clean-up does not pass it.
            try (Snapshot earlier = since == 0 ? null : store.snapshotAt(since)) {
                if (earlier != null && from.cursor() != null) {
                    from.cursor().requireHistoryOf(earlier);
                }
                if (follow) {
                    follow(store, earlier, scan, out);
                } else {
                    printOnce(store, since, scan, out);
                }
            }
            return Exit.DONE;
        }
    }

    private void printOnce(Store store, long since, Scan scan, JsonLinesWriter out) throws IOException {
        try (Snapshot later = to == null ? store.snapshot() : store.snapshotAt(to.timestamp(store))) {
            print(later, since, scan, out);
            out.flush();
            System.err.printf(
                    "%,d changed, complete up to timestamp %d, cursor %s%n",
                    printed, later.timestamp(), later.cursor());
            which.reportGaps();
        }
    }

    /** It waits out a bucket or an oracle that gives no answer, however long that takes. */
    private void follow(Store store, @Nullable Snapshot first, Scan scan, JsonLinesWriter out)
            throws IOException, InterruptedException {
        Snapshot earlier = first;
        Snapshot later = null;
        long pause = SHORTEST_PAUSE_MILLIS;
        while (true) {
            try {
                later = later == null ? store.snapshot() : later;
                print(later, earlier == null ? 0 : earlier.timestamp(), last == null ? scan : scan.after(last), out);
                out.writeComplete(later.cursor());
                if (earlier != null) {
                    earlier.close();
                }
                pause = last == null ? Math.min(2 * pause, LONGEST_PAUSE_MILLIS) : SHORTEST_PAUSE_MILLIS;
                earlier = later;
                later = null;
                last = null;
            } catch (UnavailableException e) {
                System.err.println("trying again: " + e.getMessage());
            }
            Thread.sleep(pause);
        }
    }

    private void print(Snapshot later, long since, Scan scan, JsonLinesWriter out) throws IOException {
        for (Iterator<Change> changes = later.changes(since, scan).iterator(); changes.hasNext(); printed++) {
            Change change = changes.next();
            if (change.isDeletion()) {
                out.writeDeletion(change.key());
            } else {
                out.write(change.key(), change.value().orElseThrow());
            }
            last = change.key();
        }
    }
}
