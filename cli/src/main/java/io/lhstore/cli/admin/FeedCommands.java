package io.lhstore.cli.admin;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.lhstore.bench.ClusterOptions;
import io.lhstore.cli.shared.AdminCommand;
import io.lhstore.cli.shared.Exit;
import io.lhstore.cli.shared.Moment;
import io.lhstore.cli.shared.Point;
import io.lhstore.cli.shared.ScanOptions;
import io.lhstore.cli.shared.Table;
import io.lhstore.client.Cursor;
import io.lhstore.client.Snapshot;
import io.lhstore.client.Store;
import io.lhstore.client.admin.Admin;
import io.lhstore.client.feed.Feed;
import io.lhstore.client.feed.FeedHealth;
import io.lhstore.client.feed.Feeds;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code lhstore feed}. */
@Command(
        name = "feed",
        description = "Have the cluster keep a reader's position in the changes.",
        subcommands = {
            FeedCommands.Create.class,
            FeedCommands.Show.class,
            FeedCommands.Acknowledge.class,
            FeedCommands.Drop.class
        },
        footer = {
            "  lhstore feed create search --from 0",
            "  lhstore changes --feed search --follow --ack >>search.jsonl",
            "  lhstore feed drop search"
        })
public final class FeedCommands {
    static void print(List<FeedHealth> feeds) {
        Table table = new Table("FEED", "LAG", "ENDS IN", "KEEPS", "OVERLAPS");
        for (FeedHealth feed : feeds) {
            boolean live = feed.ended().isEmpty();
            table.add(
                    feed.name(),
                    FeedHealth.roughly(feed.lagMillis()),
                    live ? FeedHealth.roughly(feed.leftMillis()) : "too old",
                    live ? "deletions since " + feed.keptFrom() : "nothing",
                    String.valueOf(feed.overlaps()));
        }
        table.print();
    }

    @Command(
            name = "create",
            description = "Create a feed, and print the cursor that it starts from.",
            footer = "  lhstore feed create search --from 0 --limit 14d")
    static final class Create implements Callable<Integer> {
        @Parameters(paramLabel = "NAME", description = "The feed's name.")
        String name = "";

        @Option(
                names = "--from",
                paramLabel = "TS",
                converter = Point.Converter.class,
                description = "Where it starts: a cursor, " + Moment.FORMS + ". 0 gives every key first. Default: now.")
        Point from = new Point(Store::timestamp, null, false);

        @Option(
                names = "--limit",
                paramLabel = "TIME",
                converter = ClusterOptions.Durations.class,
                description = "It ends if it falls this far behind. Default: 7d.")
        Duration limit = Feeds.DEFAULT_LIMIT;

        @Mixin
        final ClusterOptions cluster = new ClusterOptions();

        @Override
        public Integer call() {
            try (Store store = cluster.connect();
                    Snapshot now = store.snapshot()) {
                Cursor start = new Cursor(from.since(store), now.cursor().generation());
                store.admin().feeds().create(name, start, limit);
                System.out.println(start);
                return Exit.DONE;
            }
        }
    }

    @Command(
            name = "list",
            description = "Show each feed's lag, when it ends, and what it keeps.",
            footer = "  lhstore feed list")
    static final class Show extends AdminCommand {
        @Option(names = "--json", description = "Print them as JSON.")
        boolean json;

        @Override
        public int run(Admin admin) throws IOException {
            List<FeedHealth> feeds = admin.feeds().list();
            if (json) {
                System.out.println(new ObjectMapper().writeValueAsString(feeds));
            } else if (!feeds.isEmpty()) {
                print(feeds);
                StatusCommand.printSentences(
                        feeds.stream().flatMap(feed -> feed.warning().stream()).toList());
            }
            return Exit.DONE;
        }
    }

    @Command(
            name = "ack",
            description = "Say that a feed's changes up to a cursor have been dealt with.",
            footer = "  lhstore feed ack search $cursor --part 3/8")
    static final class Acknowledge implements Callable<Integer> {
        @Parameters(index = "0", paramLabel = "NAME", description = "The feed's name.")
        String name = "";

        @Parameters(index = "1", paramLabel = "CURSOR", description = "As `changes --feed NAME` printed it.")
        String cursor = "";

        @Option(names = "--part", paramLabel = "I/N", description = "The part that was read. Default: all rows.")
        String part = "1/1";

        @Option(
                names = "--skip",
                description = "Take any snapshot's cursor, and skip the changes up to there, read or not.")
        boolean skip;

        @Mixin
        final ClusterOptions cluster = new ClusterOptions();

        @Override
        public Integer call() {
            try (Store store = cluster.connect()) {
                Feed feed = ScanOptions.inPart(part, store.feed(name)::part);
                Cursor reached = Cursor.parse(cursor);
                if (skip) {
                    feed.skipTo(reached);
                } else {
                    feed.acknowledge(reached);
                }
                if (feed.position().timestamp() < reached.timestamp()) {
                    System.err.println("another reader had these changes at the same time, so they will come again");
                }
                return Exit.DONE;
            }
        }
    }

    @Command(
            name = "drop",
            description = "Forget a feed, and free what it keeps.",
            footer = "  lhstore feed drop search")
    static final class Drop extends AdminCommand {
        @Parameters(paramLabel = "NAME", description = "The feed's name.")
        String name = "";

        @Override
        public int run(Admin admin) {
            return admin.feeds().drop(name)
                    ? Exit.DONE
                    : new Exit(Exit.NOT_FOUND, "there is no feed named " + name).report();
        }
    }
}
