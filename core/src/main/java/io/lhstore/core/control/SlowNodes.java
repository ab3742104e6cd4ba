package io.lhstore.core.control;

import io.lhstore.core.settings.Setting;
import io.lhstore.core.settings.Settings;
import io.lhstore.protocol.wire.Impairment;
import io.lhstore.protocol.wire.Vitals;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the few nodes that answer their peers much later than the others do, so that they are given nothing to lead.
 * Time is cut into windows. A bad window counts against a node and a good one counts a little for it, so one pause
 * does no harm, and slowness that comes and goes still adds up.
 */
final class SlowNodes {
    private static final Logger LOG = LoggerFactory.getLogger(SlowNodes.class);
    private static final int REPORTS_PER_WINDOW = 2;
    /** With fewer answers, a window says nothing. */
    private static final int LEAST_ANSWERS = 3;

    private static final int TIMES_THE_MEDIAN = 4;
    /** A window at twice the limit adds this much to a node's score, one above it 1, and a good one takes 1 away. */
    private static final int BAD_WINDOW = 3;

    private static final int SLOW_SCORE = 4 * BAD_WINDOW;
    private static final int NODES_PER_SLOW_ONE = 10;
    private static final int MOST_SLOW = 10;
    private static final int MOST_DOUBLINGS = 6;

    /** One node's record. */
    private static final class Pace {
        final NodeLoad host;
        Evidence window = new Evidence();
        boolean warming;
        int score;
        /** When it last had the score of a slow node. */
        long slowAt;
        /** How often it has been slow again soon after it was trusted. */
        int relapses = -1;

        Pace(NodeLoad host, long now) {
            this.host = host;
            slowAt = now;
        }

        double lateness() {
            return window.lateness();
        }

        @Override
        public String toString() {
            return "node " + host.id + " " + window;
        }
    }

    private final Roster roster;
    private final Ring ring;
    private final long windowMillis;
    private final long floorMillis;
    private final long probationMillis;
    private final Map<Integer, Pace> paces = new TreeMap<>();
    private long windowEnd;
    private long now;

    SlowNodes(Roster roster, Ring ring, Settings settings) {
        this.roster = roster;
        this.ring = ring;
        windowMillis = REPORTS_PER_WINDOW * settings.get(Setting.REPORT_MILLIS);
        floorMillis = settings.get(Setting.SLOW_MILLIS);
        probationMillis = settings.get(Setting.PROBATION_MILLIS);
        roster.all().forEach(this::pace);
    }

    void hear(NodeLoad host, Vitals vitals) {
        Pace pace = pace(host);
        pace.window.addOwn(vitals);
        pace.warming = vitals.getWarming();
    }

    void review(long nowMillis) {
        now = nowMillis;
        if (now < windowEnd) {
            return;
        }
        windowEnd = now + windowMillis;
        weighTestimony();
        List<Pace> judged = paces.values().stream()
                .filter(pace -> pace.window.answers >= LEAST_ANSWERS && !pace.warming)
                .sorted(Comparator.comparingDouble(Pace::lateness))
                .toList();
        LOG.debug("Lateness in ms: {}", judged);
        // Where many are short of time, the others could not take over from the worst.
        boolean overloaded = judged.stream().filter(this::isStalled).count() > Math.max(1, judged.size() / 3);
        for (Pace pace : judged.reversed()) {
            double usual = judged.get((judged.size() - 1) / 2).lateness();
            int points = overloaded && !isSlow(pace) ? -1 : points(pace, usual);
            pace.score = Math.clamp(pace.score + points, 0, SLOW_SCORE);
            if (pace.score == SLOW_SCORE) {
                convict(pace);
            }
        }
        for (Pace pace : paces.values()) {
            if (now - pace.slowAt > probation(pace)) {
                acquit(pace);
            }
            pace.window = new Evidence();
        }
    }

    /** To a slow node all others seem slow, so the word of those that look worst does not count. */
    private void weighTestimony() {
        paces.values().forEach(witness -> testify(witness, Evidence::allege));
        paces.values().stream()
                .filter(pace -> !isSlow(pace))
                .sorted(Comparator.comparingLong(pace -> -pace.window.allegedSquares))
                .skip(mostSlow())
                .forEach(witness -> testify(witness, Evidence::accept));
    }

    private void testify(Pace witness, BiConsumer<Evidence, Vitals.Lag> testimony) {
        for (Vitals.Lag lag : witness.window.seen) {
            Pace accused = paces.get(lag.getNode());
            if (accused != null) {
                testimony.accept(accused.window, lag);
            }
        }
    }

    private long mostSlow() {
        return Math.clamp(roster.all().stream().filter(host -> host.live).count() / NODES_PER_SLOW_ONE, 1, MOST_SLOW);
    }

    private boolean isStalled(Pace pace) {
        return pace.window.stalledMillis > windowMillis / 8;
    }

    private int points(Pace pace, double usualMillis) {
        double limit = Math.max((double) floorMillis, TIMES_THE_MEDIAN * usualMillis);
        if (floorMillis == 0 || pace.lateness() <= limit) {
            return -1;
        }
        // No single pause counts for much in the stalled time, so two such windows are proof enough.
        if (pace.window.stalledMillis > windowMillis / 3) {
            return SLOW_SCORE / 2;
        }
        if (pace.lateness() > 2 * limit || pace.window.lossMillis() > limit) {
            return BAD_WINDOW;
        }
        // A node that does the work of another, or copies buckets, may well be somewhat late.
        return isHelping(pace.host) ? -1 : 1;
    }

    private boolean isHelping(NodeLoad host) {
        return host.movesIn + host.movesOut > 0
                || (host.seat >= 0
                        && ring.near(host).stream()
                                .anyMatch(other -> other.id != host.id && (!other.fit() || pace(other).warming)));
    }

    private void convict(Pace pace) {
        if (!isSlow(pace)) {
            if (!makeRoom()) {
                return;
            }
            boolean soon = now - pace.slowAt < 4 * probation(pace);
            pace.relapses = soon ? Math.min(pace.relapses + 1, MOST_DOUBLINGS) : 0;
            pace.host.slowness = cause(pace);
            LOG.info("Node {} answers its peers {} ms late", pace.host.id, (long) pace.lateness());
        }
        pace.slowAt = now;
    }

    private Impairment cause(Pace pace) {
        if (isStalled(pace)) {
            return Impairment.SLOW_CPU;
        }
        return pace.window.blamesDisk() ? Impairment.SLOW_DISK : Impairment.SLOW_NETWORK;
    }

    /** Only a few nodes are set aside. One that has kept up for a while gives its place to one that is slow now. */
    private boolean makeRoom() {
        List<Pace> slow = paces.values().stream()
                .filter(pace -> isSlow(pace) && pace.host.live)
                .toList();
        if (slow.size() < mostSlow()) {
            return true;
        }
        for (Pace pace : slow) {
            if (now - pace.slowAt > probation(pace) / 4) {
                acquit(pace);
                return true;
            }
        }
        return false;
    }

    private static void acquit(Pace pace) {
        pace.host.slowness = Impairment.UNIMPAIRED;
    }

    /** A node may keep up only because it leads nothing, so each relapse doubles the time until it is tried again. */
    private long probation(Pace pace) {
        return probationMillis << Math.max(0, pace.relapses);
    }

    private static boolean isSlow(Pace pace) {
        return pace.host.slowness != Impairment.UNIMPAIRED;
    }

    private Pace pace(NodeLoad host) {
        return paces.computeIfAbsent(host.id, _ -> new Pace(host, now));
    }
}
