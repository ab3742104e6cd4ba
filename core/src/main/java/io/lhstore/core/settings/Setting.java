package io.lhstore.core.settings;

import io.lhstore.protocol.Limits;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A node's settings, each with its default, and the least and the most that an operator may give. Switches are 0 or 1. */
public enum Setting {
    /** How often the node is ticked. */
    TICK_MILLIS(10, 1, 1000),
    HEARTBEAT_MILLIS(100, 1, 5000),
    /** One follower of each group campaigns after this much silence, and the others after up to half as much again. */
    ELECTION_MILLIS(700, 50, Most.HOUR),
    /** A node whose log has not synced for this long stops leading. */
    DISK_STALL_MILLIS(2000, 1, Most.CENTURY),
    REPORT_MILLIS(200, 1, 5000),
    /** A cluster of more loops than this reaches the oracle and the control group through a relay for every so many nodes. */
    NODES_PER_RELAY(Limits.NODES_WITHOUT_RELAYS, 2, Most.MILLION),
    /** A lock whose owner has been silent this long may be rolled back. */
    LOCK_EXPIRY_MILLIS(1500, 1, Most.CENTURY),
    /** The primary is asked about a lock that has been in somebody's way at this age. */
    LOCK_PATIENCE_MILLIS(100, 1, Most.HOUR),
    /** A turn whose holder has not locked the key by then passes on. */
    TURN_MILLIS(1000, 1, Most.HOUR),
    /** A request that has waited this long is sent back for a retry. */
    WAIT_MILLIS(1000, 1, Most.HOUR),
    /** How far above an issued timestamp a leader answers reads with no round. Of use only above three heartbeats. */
    LEASE_MILLIS(400, 0, Most.HOUR),
    /** A crowd that reads one key more often than this goes through relays, one for each so many reads. */
    HOT_READS_PER_SECOND(4000, 1, 1000 * Most.MILLION),
    /** How far ahead of use the oracle commits its ceiling. */
    CEILING_MILLIS(3000, 1, Most.HOUR),
    /** Open snapshots hold the safe point back at most this long. */
    SNAPSHOT_LIMIT_MILLIS(6 * 3600_000, 0, Most.CENTURY),
    /** What no snapshot can read any more is in none of the node's files after this long. */
    ERASE_MILLIS(24 * 3600_000, 1000, Most.CENTURY),
    /** The log that is written between two checkpoints, and so roughly what a restart replays. */
    CHECKPOINT_BYTES(512L << 20, 1, Most.PEBIBYTE),
    /** Applied entries kept in memory for replicas that lag. More are spilled to disk. */
    TAIL_BYTES(128L << 20, 0, Most.PEBIBYTE),
    /** The same on disk. Beyond this, those replicas need snapshots. */
    TAIL_DISK_BYTES(16L << 30, 0, Most.PEBIBYTE),
    /** The size of a log entry, an append, a part of a snapshot or a page, unless one value is larger. */
    BATCH_BYTES(1 << 20, 64, 8 << 20),
    /** At the most. While transactions run, a node finds a lower rate by itself. */
    SNAPSHOT_BYTES_PER_SECOND(1L << 30, 1024, 1L << 40),
    /** The share of the time in which wide scans, backups and restores may use the disk while transactions run. */
    BULK_PERCENT(20, 1, 100),
    /** Snapshots that a node sends at once. It receives twice as many. */
    SNAPSHOTS_AT_ONCE(4, 1, Most.MILLION),
    /** When work keeps waiting for longer, the clients that ask the most are rationed. */
    QUEUE_MILLIS(15, 1, Most.CENTURY),
    /** However long work waits, a name may have so many small reads and prewrites in a tick. */
    LEAST_SHARE(128, 1, Most.MILLION),
    /** Beyond this many requests in progress, reads are refused; beyond half as many again, prewrites too. */
    REQUEST_LIMIT(50_000, 16, 1000 * Most.MILLION),
    /** Beyond this many bytes on their way to the disk, prewrites are refused. */
    BACKLOG_BYTES(128L << 20, 1024, Most.PEBIBYTE),
    /** Beyond this many bytes held by locks, prewrites are refused. Above the size of one transaction. */
    LOCK_BYTES(512L << 20, 1024, Most.PEBIBYTE),
    /** Pending notifications beyond this much memory wait on the disk. */
    NOTIFICATION_BYTES(256L << 20, 0, Most.PEBIBYTE),
    /** With less free space, prewrites and snapshots are refused, so that commits and clean-up can go on. */
    DISK_RESERVE_BYTES(1L << 30, 0, Most.PEBIBYTE),
    /** The size of the table of recent writes that answers conflict checks, and that of reads. A power of two. */
    RECENT_WRITE_SLOTS(1 << 18, 2, 1 << 24),
    /** A node that has not reported for this long is down: routed around, and not waited for. */
    DOWN_MILLIS(3000, 100, Most.CENTURY),
    /** The replicas of a node that stays down this long are rebuilt elsewhere. */
    REPAIR_MILLIS(30_000, 0, Most.CENTURY),
    /** The same while most of its zone is down, since a zone tends to come back, and is a great deal to copy. */
    ZONE_REPAIR_MILLIS(3600_000, 0, Most.CENTURY),
    /** A node is slow only if its peers wait this much longer for it, and not just longer than for others. */
    SLOW_MILLIS(18, 0, Most.HOUR),
    /** A slow node leads again after it has kept up for this long. Each relapse doubles the time. */
    PROBATION_MILLIS(20_000, 0, 24 * Most.HOUR),
    /** The file splits when its buckets are this full on average. */
    LOAD_FACTOR_PERCENT(80, 1, 1000),
    /** A young file splits early, until each node can lead this many buckets. */
    LEADERS_PER_NODE(6, 0, 1000),
    /** Early splits stop where buckets would hold less than this on average. */
    EARLY_SPLIT_BYTES(1 << 20, 1, Most.PEBIBYTE),
    /** Splits that may be under way at once, or one for each node if that is more. */
    SPLITS_AT_ONCE(64, 0, Most.MILLION),
    /** Moves for the sake of balance that a node may be sending, and as many that it may be receiving. */
    MOVES_PER_NODE(8, 0, Most.MILLION),
    /** The same for repair and drains, which are in a hurry. */
    REPAIRS_PER_NODE(8, 1, Most.MILLION),
    /** A move gets another target after this long, plus an allowance for its size. */
    MOVE_PATIENCE_MILLIS(30_000, 1, Most.CENTURY),
    /** The balancer acts on nodes that are further than this from the mean. */
    BALANCE_PERCENT(5, 0, Most.MILLION),
    /** The least time between two steps of the safe point. With a long retention time they are rarer. */
    FENCE_MILLIS(2000, 0, Most.CENTURY),
    /** Forward as the LH* paper does, from the addressed bucket's level, and not straight to the known owner. */
    PAPER_FORWARDING(0, 0, 1),
    /** Treat the disk as current at every start, as plain Raft does. An old copy of it can then lose data. */
    TRUST_DISK(0, 0, 1);

    private static final class Most {
        static final long HOUR = 3600_000;
        static final long CENTURY = 36_525 * 24 * HOUR;
        static final long MILLION = 1_000_000;
        static final long PEBIBYTE = 1L << 50;
    }

    final long defaultValue;
    private final String label = spelled(name());
    private final long least;
    private final long most;

    Setting(long defaultValue, long least, long most) {
        this.defaultValue = defaultValue;
        this.least = least;
        this.most = most;
    }

    public long least() {
        return least;
    }

    public long most() {
        return most;
    }

    /** As an operator writes it. */
    public String label() {
        return label;
    }

    /**
     * Whether the cluster's table may change it at any time, so that it must be read at each use. No promise rests on
     * these, nor on nodes agreeing about them, and none is sized to one machine's memory or disk.
     */
    public boolean isLive() {
        return switch (this) {
            case LOCK_EXPIRY_MILLIS,
                    TURN_MILLIS,
                    SNAPSHOT_BYTES_PER_SECOND,
                    BULK_PERCENT,
                    SNAPSHOTS_AT_ONCE,
                    REPAIR_MILLIS,
                    ZONE_REPAIR_MILLIS,
                    SLOW_MILLIS,
                    PROBATION_MILLIS,
                    LOAD_FACTOR_PERCENT,
                    LEADERS_PER_NODE,
                    EARLY_SPLIT_BYTES,
                    SPLITS_AT_ONCE,
                    MOVES_PER_NODE,
                    REPAIRS_PER_NODE,
                    MOVE_PATIENCE_MILLIS,
                    BALANCE_PERCENT,
                    FENCE_MILLIS -> true;
            default -> false;
        };
    }

    /** Throws {@link IllegalArgumentException} if the value is out of range. */
    public long checked(long value) {
        if (value < least || value > most) {
            throw new IllegalArgumentException("%s must be from %d to %d".formatted(label, least, most));
        }
        return value;
    }

    /** Throws {@link IllegalArgumentException} if there is none. */
    public static Setting named(String name) {
        return Stream.of(values())
                .filter(setting -> setting.label.equals(spelled(name)))
                .findFirst()
                .orElseThrow(
                        () -> new IllegalArgumentException("unknown setting '" + name + "': use " + labels(_ -> true)));
    }

    /** The same, and also if it is not {@linkplain #isLive live}. */
    public static Setting live(String name) {
        Setting setting = named(name);
        if (!setting.isLive()) {
            throw new IllegalArgumentException(setting.label
                    + " can't change on a running cluster: restart each node with `lhstore node --set`. These can: "
                    + labels(Setting::isLive));
        }
        return setting;
    }

    private static String labels(Predicate<Setting> wanted) {
        return Stream.of(values()).filter(wanted).map(Setting::label).collect(Collectors.joining(", "));
    }

    private static String spelled(String name) {
        return name.toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
