package io.lhstore.core.control.members;

import io.lhstore.core.runtime.Health;
import io.lhstore.core.settings.Settings;
import io.lhstore.protocol.table.Loops;
import io.lhstore.protocol.table.Seating;
import io.lhstore.protocol.wire.Impairment;
import io.lhstore.protocol.wire.Member;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A member as the controller sees it: what it last reported, and its load once every ordered move has finished. */
public final class NodeLoad {
    public static final Comparator<NodeLoad> FITTEST_FIRST = Comparator.comparing((NodeLoad host) -> !host.live)
            .thenComparing(host -> !host.health().isFit());

    static final Comparator<NodeLoad> BY_ID = Comparator.comparingInt(host -> host.id);

    /** One after another: for the order, the copy, each change of members, and the hand-over. */
    private static final int COMMITS_PER_MOVE = 12;

    /** A node bears so many times its {@link #mostReplicas}, so that a full cluster can still be repaired. */
    private static final int MOVES_BEYOND_SHARE = 2;

    public final int id;
    /** The address that it shares with the other loops of its process. */
    public final String process;
    /** Its index among them. */
    public final int loop;

    public Member member;

    long heardAt;
    public boolean live;

    /** 0 until it has reported to this controller, which holds the view barrier shut. */
    public long oldestView;

    /** How many reports it has sent since it started. That is very many until it has reported to this controller. */
    public long reports = Long.MAX_VALUE;

    /** The newest table on its disk. While that takes no writes, the newest in its memory. */
    long storedVersion;

    /** When it was last heard from with a disk that could take writes. */
    long soundAt;

    /** By its own word. */
    Impairment diskTrouble = Impairment.UNIMPAIRED;

    boolean namesLost;
    /** By the word of its peers. */
    Impairment slowness = Impairment.UNIMPAIRED;

    boolean overloaded;
    /** While it is overloaded: the share of the hash space that it may go on leading. */
    public double bearableShare;
    /** The bucket whose one row is most of its work, or -1. That would swamp any other leader too. */
    public int hotBucket = -1;
    /** It has been slow for so long that its replicas should be elsewhere. */
    boolean staysSlow;
    /** How much longer than in a fast cluster its commits may take. */
    long allowanceMillis;
    /** Its process has only just started. */
    boolean warming;
    /** It would put a hand-over off, which would hold up that bucket's split and all after it. */
    boolean settling;

    public final Headroom headroom = new Headroom(this);
    final Absences absences;
    /** Its zone is waited for until then. */
    long zoneAwaitedUntil = Long.MIN_VALUE;

    /** It is down with most of its zone. Its buckets wait for that, but the oracle and the control group are tiny. */
    public boolean inLostZone;

    /** Why its repair is put off, or null. */
    public @Nullable String reprieve;

    boolean diskTight;
    /** A move to it got stuck, so it is not tried again before this time. */
    long shunnedUntil;

    public boolean shunned;
    /** Its index in the {@link io.lhstore.core.control.placement.Ring}, or -1. */
    public int seat = -1;

    public final IntArrayList buckets = new IntArrayList();
    public long bytes;
    /** The fraction of the hash space that it stores. Sums of powers of two, so exact. */
    public double share;

    public int leaders;
    public double leaderShare;
    public int movesIn;
    public int movesOut;
    /** The hand-overs from it that have been ordered and not yet reported. */
    public int handingOver;

    NodeLoad(Member member, Settings settings) {
        this.id = member.getId();
        this.process = Loops.process(member);
        this.loop = Loops.index(member.getAddress());
        this.member = member;
        absences = new Absences(settings, member.getImpairment() == Impairment.FLAPPING);
        switch (member.getImpairment()) {
            case DISK_FULL, DISK_STUCK -> diskTrouble = member.getImpairment();
            case SLOW_CPU, SLOW_DISK, SLOW_NETWORK -> slowness = member.getImpairment();
            case NAMES_LOST -> namesLost = true;
            case UNIMPAIRED, FLAPPING, UNRECOGNIZED -> {}
        }
        staysSlow = isSlow() && member.getLost();
    }

    public void shun(long until) {
        shunned = true;
        shunnedUntil = until;
    }

    /** The gravest that it has. */
    Impairment impairment() {
        if (diskTrouble != Impairment.UNIMPAIRED) {
            return diskTrouble;
        }
        return absences.isFlapping() ? Impairment.FLAPPING : namesLost ? Impairment.NAMES_LOST : slowness;
    }

    /** From its own word, its {@link Absences} and what {@link SlowNodes} has found. */
    public Health health() {
        if (!live) {
            return Health.DOWN;
        } else if (impairment() != Impairment.UNIMPAIRED) {
            return Health.of(impairment());
        }
        return overloaded ? Health.OVERLOADED : settling ? Health.SETTLING : Health.SOUND;
    }

    /** Whether the table should give its buckets other leaders, whatever else is wrong with it. */
    public boolean needsRelief() {
        return live && (isSlow() || overloaded);
    }

    public boolean isSlow() {
        return slowness != Impairment.UNIMPAIRED;
    }

    public boolean welcoming() {
        return health().isFit() && !shunned;
    }

    public boolean isSilentSince(long millis) {
        return heardAt <= millis;
    }

    public boolean removed() {
        return member.getState() == Member.State.REMOVED;
    }

    /** Being emptied, or given up, by an operator. */
    public boolean retired() {
        return removed() || member.getLeaving() || member.getState() == Member.State.DRAINING;
    }

    /** Whether bucket replicas may stay here. */
    public boolean keepsBuckets() {
        return Seating.keepsBuckets(member);
    }

    public boolean takesBuckets() {
        return canHoldMore() && !absences.isFlapping();
    }

    /** As {@link #takesBuckets}, though it may be flapping. */
    public boolean canHoldMore() {
        return keepsBuckets()
                && live
                && diskTrouble == Impairment.UNIMPAIRED
                && !diskTight
                && buckets.size() < MOVES_BEYOND_SHARE * mostReplicas();
    }

    /** The replicas that its memory is meant to hold. */
    public long mostReplicas() {
        return member.getMostReplicas() == 0 ? Integer.MAX_VALUE : member.getMostReplicas();
    }

    /** Whether it is one of them, or a sibling of one. A group never comes to rest with two replicas in one process. */
    public boolean sharesProcessWith(List<NodeLoad> others) {
        for (NodeLoad other : others) {
            if (process.equals(other.process)) {
                return true;
            }
        }
        return false;
    }

    /** The first of each process. */
    public static List<NodeLoad> onePerProcess(Stream<NodeLoad> hosts) {
        Set<String> processes = new HashSet<>();
        return hosts.filter(host -> processes.add(host.process)).toList();
    }

    public boolean sharesMachine(NodeLoad other) {
        return member.getMachine().equals(other.member.getMachine());
    }

    public boolean sharesZone(NodeLoad other) {
        return member.getZone().equals(other.member.getZone());
    }

    public static List<Integer> ids(List<NodeLoad> hosts) {
        return hosts.stream().map(host -> host.id).toList();
    }

    public static List<NodeLoad> without(List<NodeLoad> hosts, NodeLoad unwanted) {
        List<NodeLoad> rest = new ArrayList<>(hosts);
        rest.remove(unwanted);
        return rest;
    }

    public static boolean allStaying(List<NodeLoad> hosts) {
        return hosts.stream().allMatch(host -> host.live && host.keepsBuckets());
    }

    /** How much longer than in a fast cluster a move among these may take. */
    public static long moveAllowance(List<NodeLoad> target, List<NodeLoad> holders) {
        return COMMITS_PER_MOVE
                * Stream.concat(target.stream(), holders.stream())
                        .mapToLong(host -> host.allowanceMillis)
                        .max()
                        .orElse(0);
    }

    public static boolean majorityLive(List<NodeLoad> hosts) {
        return 2 * hosts.stream().filter(host -> host.live).count() > hosts.size();
    }
}
