package io.lhstore.cli.data;

import io.lhstore.bench.ClusterOptions;
import io.lhstore.cli.shared.Exit;
import io.lhstore.cli.shared.Moment;
import io.lhstore.cli.shared.ScanOptions;
import io.lhstore.cli.shared.Stdout;
import io.lhstore.cli.text.BadInputException;
import io.lhstore.cli.text.JsonLinesWriter;
import io.lhstore.client.Change;
import io.lhstore.client.Cursor;
import io.lhstore.client.Key;
import io.lhstore.client.Scan;
import io.lhstore.client.Snapshot;
import io.lhstore.client.SnapshotTooOldException;
import io.lhstore.client.Store;
import io.lhstore.client.UnavailableException;
import io.lhstore.protocol.table.Restorations;
import java.io.IOException;
import java.util.Iterator;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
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
public final class ChangesCommand implements Callable<Integer> {
    private static final long SHORTEST_PAUSE_MILLIS = 50;

    /** Each round asks every bucket, so the pause doubles up to this while nothing changes. */
    private static final long LONGEST_PAUSE_MILLIS = 400;

    /** @param bare given as a timestamp alone, which does not say whose history it is in */
    record Point(Moment moment, @Nullable Cursor cursor, boolean bare) {
        static final class Converter implements ITypeConverter<Point> {
            @Override
            public Point convert(String text) {
                if (!text.contains("@")) {
                    return new Point(new Moment.Converter().convert(text), null, text.matches("[0-9]+"));
                }
                try {
                    Cursor cursor = Cursor.parse(text);
                    return new Point(_ -> cursor.timestamp(), cursor, false);
                } catch (IllegalArgumentException e) {
                    throw new TypeConversionException(String.valueOf(e.getMessage()));
                }
            }
        }

        void requireHistoryOf(Snapshot snapshot) {
            if (cursor != null) {
                cursor.requireHistoryOf(snapshot);
            }
        }
    }

    @Option(
            names = "--from",
            required = true,
            paramLabel = "TS",
            converter = Point.Converter.class,
            description = "The earlier snapshot: the last run's cursor, " + Moment.FORMS + ". 0 gives every key.")
    Point from = new Point(_ -> 0, null, false);

    @Option(
            names = "--to",
            paramLabel = "TS",
            converter = Point.Converter.class,
            description = "The later snapshot, in the same forms. Default: now.")
    @Nullable
    Point to;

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
            requireOwnHistory(store, since);
            // While it is open, clean-up does not pass it.
            try (Snapshot earlier = since == 0 ? null : store.snapshotAt(since)) {
                if (earlier != null) {
                    from.requireHistoryOf(earlier);
                }
                if (follow) {
                    follow(store, earlier, scan, out);
                } else {
                    printOnce(store, earlier, scan, out);
                }
            }
            return Exit.DONE;
        }
    }

    /** Comes before the snapshot opens, or a follower that is refused at each restart would stop clean-up. */
    private void requireOwnHistory(Store store, long since) {
        try (Snapshot now = store.snapshot()) {
            from.requireHistoryOf(now);
            if (from.bare() && since <= now.timestamp()) {
                now.changes(since, Scan.all()).close();
            }
            long restored = Restorations.horizon(store.admin().table().getJobsList());
            if (since != 0 && since < restored) {
                throw new SnapshotTooOldException(
                        "timestamp " + since + " is too old: the cluster was restored at " + restored);
            }
        }
    }

    private void printOnce(Store store, @Nullable Snapshot earlier, Scan scan, JsonLinesWriter out) throws IOException {
        try (Snapshot later =
                to == null ? store.snapshot() : store.snapshotAt(to.moment().timestamp(store))) {
            if (to != null) {
                to.requireHistoryOf(later);
            }
            print(changes(earlier, later, scan, from.bare()), out);
            out.flush();
            if (which.hasGaps()) {
                System.err.printf(
                        "%,d changed up to timestamp %d, with gaps: the next run needs the same --from%n",
                        printed, later.timestamp());
            } else {
                System.err.printf(
                        "%,d changed, complete up to timestamp %d, cursor %s%n",
                        printed, later.timestamp(), later.cursor());
            }
            which.reportGaps();
        }
    }

    /** It waits out a bucket or an oracle that gives no answer, however long that takes. */
    private void follow(Store store, @Nullable Snapshot first, Scan scan, JsonLinesWriter out)
            throws IOException, InterruptedException {
        Snapshot earlier = first;
        Snapshot later = null;
        boolean bare = from.bare();
        long pause = SHORTEST_PAUSE_MILLIS;
        while (true) {
            try {
                later = later == null ? store.snapshot() : later;
                print(changes(earlier, later, last == null ? scan : scan.after(last), bare), out);
                bare = false;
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

    /** Opening a snapshot at a bare timestamp does not show that this cluster issued it. */
    private static Stream<Change> changes(@Nullable Snapshot earlier, Snapshot later, Scan scan, boolean bare) {
        if (earlier == null) {
            return later.changes(Cursor.EMPTY, scan);
        }
        return bare ? later.changes(earlier.timestamp(), scan) : later.changes(earlier.cursor(), scan);
    }

    private void print(Stream<Change> round, JsonLinesWriter out) throws IOException {
        for (Iterator<Change> changes = round.iterator(); changes.hasNext(); printed++) {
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
