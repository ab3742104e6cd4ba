package io.lhstore.cli.data;

import io.lhstore.bench.ClusterOptions;
import io.lhstore.cli.shared.Exit;
import io.lhstore.cli.shared.Moment;
import io.lhstore.cli.shared.Point;
import io.lhstore.cli.shared.ScanOptions;
import io.lhstore.cli.shared.Stdout;
import io.lhstore.cli.text.BadInputException;
import io.lhstore.cli.text.JsonLinesWriter;
import io.lhstore.client.Change;
import io.lhstore.client.Cursor;
import io.lhstore.client.Key;
import io.lhstore.client.Scan;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import io.lhstore.client.Table;
import io.lhstore.client.UnavailableException;
import io.lhstore.client.feed.Feed;
import io.lhstore.client.feed.PartLostException;
import java.io.Closeable;
import java.io.FileDescriptor;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Iterator;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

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
            "  lhstore changes --from 0 --follow --column-prefix score",
            "  lhstore changes --feed search --follow --part 3/8 --ack >>search.jsonl"
        })
public final class ChangesCommand implements Callable<Integer> {
    private static final long SHORTEST_PAUSE_MILLIS = 50;

    /** Each round asks every bucket, so the pause doubles up to this while nothing changes. */
    private static final long LONGEST_PAUSE_MILLIS = 400;
    /** Every node hears of an acknowledgement, so a follower does not give one for each round. */
    private static final long ACKNOWLEDGE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final Point UNSET = new Point(_ -> 0, null, false);

    @Option(
            names = "--from",
            paramLabel = "TS",
            converter = Point.Converter.class,
            description = "The earlier snapshot: the last run's cursor, " + Moment.FORMS + ". 0 gives every key.")
    Point from = UNSET;

    @Option(
            names = "--feed",
            paramLabel = "NAME",
            description =
                    "In place of --from: go on from this feed's position. It stays there until `feed ack` or --ack.")
    @Nullable
    String feed;

    @Option(
            names = "--ack",
            description = "Acknowledge the lines once they are on disk. Standard output must be a file.")
    boolean ack;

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
    private long pause = SHORTEST_PAUSE_MILLIS;

    /** The last key that was printed in this round. */
    private @Nullable Key last;

    @Override
    public Integer call() throws IOException, InterruptedException {
        which.check();
        if ((follow || feed != null) && (to != null || which.skipUnavailable || which.afterRow != null)) {
            throw new BadInputException((follow ? "--follow" : "--feed")
                    + " reads up to now and leaves nothing out, so it can't go with --to,"
                    + " --skip-unavailable or --after-row");
        }
        if (from.equals(UNSET) == (feed == null)) {
            throw new BadInputException("give either --from or --feed");
        } else if (feed == null && ack) {
            throw new BadInputException("--ack needs --feed");
        } else if (ack && !Files.isRegularFile(AppendedFile.OUTPUT)) {
            throw new BadInputException("--ack needs a file as standard output, since the lines in a pipe are lost"
                    + " if its reader dies. Run `feed ack` once they have been dealt with");
        }
        try (Store store = cluster.connect();
                JsonLinesWriter out = new JsonLinesWriter(new Stdout())) {
            Table table = which.table.in(store);
            Scan scan = which.scan(table);
            // First, since scripts take the cursor from the last line.
            which.table.nameOthers(store);
            AppendedFile.endUnreadableLine();
            if (feed != null) {
                read(which.of(store.feed(feed), table), out);
                return Exit.DONE;
            }
            long since = from.since(store);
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

    private void printOnce(Store store, @Nullable Snapshot earlier, Scan scan, JsonLinesWriter out) throws IOException {
        try (Snapshot later =
                to == null ? store.snapshot() : store.snapshotAt(to.moment().timestamp(store))) {
            if (to != null) {
                to.requireHistoryOf(later);
            }
            print(changes(earlier, later, scan, from.bare()), null, out);
            if (which.hasGaps()) {
                System.err.printf(
                        "%,d changed up to timestamp %d, with gaps: the next run needs the same --from%n",
                        printed, later.timestamp());
            } else {
                reportComplete(later.cursor());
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
        while (true) {
            try {
                later = later == null ? store.snapshot() : later;
                print(changes(earlier, later, last == null ? scan : scan.after(last), bare), later.cursor(), out);
                bare = false;

                if (earlier != null) {
                    earlier.close();
                }
                earlier = later;
                later = null;
                endRound();
            } catch (UnavailableException e) {
                System.err.println("trying again: " + e.getMessage());
            }
            Thread.sleep(pause);
        }
    }

    private void read(Feed reader, JsonLinesWriter out) throws IOException, InterruptedException {
        if (follow) {
            followFeed(reader, out);
            return;
        }
        try (Feed.Batch batch = reader.read()) {
            print(batch.changes(), null, out);
            acknowledge(batch);
            reportComplete(batch.cursor());
        }
    }

    /** A batch stays open until the next one is, so that no other reader gets in between. */
    private void followFeed(Feed reader, JsonLinesWriter out) throws IOException, InterruptedException {
        Feed.Batch done = null;
        Feed.Batch batch = null;
        long due = System.nanoTime();
        while (true) {
            try {
                if (batch == null) {
                    try (Feed.Batch earlier = done) {
                        batch = earlier == null ? reader.read() : earlier.next();
                    }
                }
                print(last == null ? batch.changes() : batch.changesAfter(last), batch.cursor(), out);

                done = batch;
                batch = null;
                endRound();
                if (System.nanoTime() - due >= 0) {
                    acknowledge(done);
                    due = System.nanoTime() + ACKNOWLEDGE_NANOS;
                }
            } catch (PartLostException e) {
                System.err.println("trying again: " + e.getMessage());
                Objects.requireNonNull(batch).close();
                batch = null;
                last = null;
            } catch (UnavailableException e) {
                System.err.println("trying again: " + e.getMessage());
            }
            Thread.sleep(pause);
        }
    }

    private void acknowledge(Feed.Batch batch) throws IOException {
        if (!ack) {
            return;
        }
        // A loss of power must not take lines from a file that the feed will not give again.
        FileDescriptor.out.sync();
        batch.acknowledge();
    }

    private void endRound() {
        pause = last == null ? Math.min(2 * pause, LONGEST_PAUSE_MILLIS) : SHORTEST_PAUSE_MILLIS;
        last = null;
    }

    private void reportComplete(Cursor cursor) {
        System.err.printf("%,d changed, complete up to timestamp %d, cursor %s%n", printed, cursor.timestamp(), cursor);
    }

    /** Opening a snapshot at a bare timestamp does not show that this cluster issued it. */
    private static Stream<Change> changes(@Nullable Snapshot earlier, Snapshot later, Scan scan, boolean bare) {
        if (earlier == null) {
            return later.changes(Cursor.EMPTY, scan);
        }
        return bare ? later.changes(earlier.timestamp(), scan) : later.changes(earlier.cursor(), scan);
    }

    /** @param complete the cursor for a last line, if the round is to have one */
    private void print(Stream<Change> round, @Nullable Cursor complete, JsonLinesWriter out) throws IOException {
        try (var _ = AppendedFile.takeTurn();
                Closeable _ = out::flush) {
            print(round, out);
            if (complete != null) {
                out.writeComplete(complete.timestamp(), complete.toString());
            }
        }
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
