package io.lhstore.core.oracle;

import io.lhstore.core.time.Clock;
import io.lhstore.core.time.SteadyClock;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.table.StandbyPlans;
import io.lhstore.protocol.wire.Ceiling.Mark;
import io.lhstore.protocol.wire.Member;
import java.util.List;

/**
 * How old timestamps are at least, by counting the time as it passes. No setting of a clock changes that, so it dates the
 * keys whose timestamps were ahead. Time that nobody has counted, as without a leader, only makes them seem younger.
 */
public final class Ages {
    public static final int FEATURE_LEVEL = 7;

    /** Each entry of the oracle's log carries them. */
    static final int MOST_MARKS = 64;

    private static final int PRECISION_MILLIS = 500;

    /** Above what a fast clock can gain on a {@link SteadyClock}'s credit. */
    private static final long SLACK_MILLIS = 4000;

    private final Clock clock;
    private final Layout layout;

    /** Of two clocks either may be the one that runs fast, so the count keeps behind both. */
    private final SteadyClock byEarlier;

    private final SteadyClock byBoth = new SteadyClock(0);
    private Timeline timeline;
    private long counted;

    Ages(List<Mark> inherited, Clock clock, Layout layout) {
        this.clock = clock;
        this.layout = layout;
        byEarlier = new SteadyClock(clock.now());
        timeline = new Timeline(inherited, MOST_MARKS, PRECISION_MILLIS);
        counted = inherited.isEmpty() ? 0 : inherited.getLast().getMillis();
    }

    /** @param next no lower timestamp is issued from now on */
    void tick(long next) {
        byEarlier.advance(clock.now(), clock.median());
        long passed = byBoth.advance(byEarlier.millis(), clock.latest());
        counted += clock.hearsOtherMachines() || isOneMachine() ? passed : 0;
        if (layout.featureLevel() < FEATURE_LEVEL || StandbyPlans.running(layout.jobs()) != null) {
            // A standby's keys have its source's timestamps, which its own may have passed long ago.
            timeline = new Timeline(List.of(), MOST_MARKS, PRECISION_MILLIS);
        } else {
            timeline.note(next, counted);
        }
    }

    private boolean isOneMachine() {
        return layout.members().stream()
                        .filter(member -> member.getState() != Member.State.REMOVED)
                        .map(Member::getMachine)
                        .distinct()
                        .limit(2)
                        .count()
                == 1;
    }

    /** All timestamps below the result were issued longer ago. */
    long olderThan(long millis) {
        return millis > counted ? 0 : timeline.reachedBy(counted - millis - SLACK_MILLIS);
    }

    /** How many milliseconds ago that timestamp was issued at least, when an oracle had those {@link #marks}. */
    public static long leastAge(long timestamp, List<Mark> marks) {
        if (marks.isEmpty()) {
            return 0;
        }
        Mark issued = new Timeline(marks, MOST_MARKS, PRECISION_MILLIS).of(timestamp);
        long latest = issued.getMillis() + issued.getDoubtMillis() + PRECISION_MILLIS + SLACK_MILLIS;
        return Math.max(0, marks.getLast().getMillis() - latest);
    }

    List<Mark> marks() {
        return timeline.from(0);
    }
}
