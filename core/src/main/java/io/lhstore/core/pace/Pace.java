package io.lhstore.core.pace;

import io.lhstore.core.settings.Setting;
import io.lhstore.core.settings.Settings;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.LongSummaryStatistics;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;

/**
 * How long syncs and round trips have lately taken. Whoever waits for an answer adds these allowances to a fixed time.
 * Whoever waits for the next of a stream of messages does not, since a delay leaves no gap in it.
 *
 * <p>The fixed times have room for a heartbeat's delay. So that much is left out, and a fast cluster has no allowances.
 */
public final class Pace {
    /** Beyond this a disk or a link is broken, however steadily. */
    private static final long LONGEST_MILLIS = 10_000;

    private static final long MEMORY_MILLIS = 10_000;

    /** Delays vary by about as much as they take. */
    private static final int MARGIN = 2;

    /** A write waits for the batch that is under way, and then for its own. */
    private static final int BATCHES_PER_WRITE = 2;

    private static final class Peer {
        long timedAt;
        long toldAt;
        long lastRoundTrip;
        long roundTrip;
        long sync;
    }

    private final LongSupplier clock;
    private final long slackMillis;
    private final long stallMillis;
    private final Int2ObjectMap<Peer> peers = new Int2ObjectOpenHashMap<>();
    private long sync;
    private long shortestRoundTrip;
    private long longestRoundTrip;
    private long longestSync;
    private long commonSync;

    public Pace(Settings settings, LongSupplier clock) {
        this.clock = clock;
        slackMillis = settings.get(Setting.HEARTBEAT_MILLIS);
        stallMillis = settings.get(Setting.DISK_STALL_MILLIS);
    }

    /**
     * A batch that stalled counts only up to then, so one long hang does not excuse the next. The worst batch is
     * remembered for some more, unless those are far quicker.
     */
    public void synced(long millis) {
        long remembered = Math.min(sync * 7 / 8, 8 * millis);
        sync = Math.max(Math.min(millis, Math.min(stallMillis(), LONGEST_MILLIS)), remembered);
    }

    /** What a batch of this node's log usually takes at worst. */
    public long syncMillis() {
        return sync;
    }

    /** Work that takes this node's disk longer shows that it hangs. */
    public long stallMillis() {
        return stallMillis + diskAllowance();
    }

    /** One late answer counts for nothing: either end may have been paused. */
    public void timed(int node, long roundTripMillis) {
        Peer peer = peer(node);
        peer.roundTrip = Math.min(Math.min(roundTripMillis, peer.lastRoundTrip), LONGEST_MILLIS);
        peer.lastRoundTrip = roundTripMillis;
        peer.timedAt = clock.getAsLong();
        longestRoundTrip = Math.max(longestRoundTrip, peer.roundTrip);
    }

    /** That node's own {@link #syncMillis}. */
    public void told(int node, long syncMillis) {
        Peer peer = peer(node);
        peer.sync = Math.min(syncMillis, LONGEST_MILLIS);
        peer.toldAt = clock.getAsLong();
    }

    /** Call every heartbeat period. */
    public void review() {
        long forgotten = clock.getAsLong() - MEMORY_MILLIS;
        peers.values().removeIf(peer -> Math.max(peer.timedAt, peer.toldAt) < forgotten);
        for (Peer peer : peers.values()) {
            // A peer may go on telling of its disk while nothing times the link to it.
            if (peer.timedAt < forgotten) {
                peer.roundTrip = 0;
                peer.lastRoundTrip = 0;
            }
        }
        LongSummaryStatistics roundTrips =
                peers.values().stream().mapToLong(peer -> peer.roundTrip).summaryStatistics();
        shortestRoundTrip = peers.isEmpty() ? 0 : roundTrips.getMin();
        longestRoundTrip = peers.isEmpty() ? 0 : roundTrips.getMax();
        long[] syncs = LongStream.concat(
                        LongStream.of(sync), peers.values().stream().mapToLong(peer -> peer.sync))
                .sorted()
                .toArray();
        longestSync = syncs[syncs.length - 1];
        commonSync = syncs[(syncs.length - 1) / 2];
    }

    /** For a write to this node's log. */
    public long diskAllowance() {
        return writeAllowance(sync);
    }

    /** The same for that node's log. */
    public long diskAllowance(int node) {
        Peer peer = peers.get(node);
        return peer == null ? 0 : writeAllowance(peer.sync);
    }

    /** The same as far as most nodes need it too. A disk that needs more should leave the work to theirs. */
    public long commonDiskAllowance() {
        return writeAllowance(Math.min(sync, commonSync));
    }

    /** For a round trip to that node. */
    public long linkAllowance(int node) {
        Peer peer = peers.get(node);
        return peer == null ? 0 : allowance(peer.roundTrip);
    }

    /** On this node's quickest link. */
    public long shortestRoundTrip() {
        return shortestRoundTrip;
    }

    /** For a round trip between any two nodes, going by this one's slowest. */
    public long linkAllowance() {
        return allowance(longestRoundTrip);
    }

    /** For a round trip on this node's quickest link. */
    public long leastLinkAllowance() {
        return allowance(shortestRoundTrip);
    }

    /** For an answer that another node gives only after a write to its log. */
    public long answerAllowance(int node) {
        return linkAllowance(node) + diskAllowance(node);
    }

    /** The same for any node, going by the slowest disk and link that this one knows. */
    public long answerAllowance() {
        return linkAllowance() + writeAllowance(longestSync);
    }

    private long writeAllowance(long batchMillis) {
        return BATCHES_PER_WRITE * allowance(batchMillis);
    }

    private long allowance(long millis) {
        return MARGIN * Math.max(0, millis - slackMillis);
    }

    private Peer peer(int node) {
        return peers.computeIfAbsent(node, _ -> new Peer());
    }
}
