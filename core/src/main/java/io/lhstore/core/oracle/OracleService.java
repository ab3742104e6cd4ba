package io.lhstore.core.oracle;

import io.lhstore.core.replica.Service;
import io.lhstore.core.replica.Tenure;
import io.lhstore.core.runtime.Basics;
import io.lhstore.core.runtime.Call;
import io.lhstore.core.settings.Counter;
import io.lhstore.core.settings.Setting;
import io.lhstore.core.time.SteadyClock;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.Timestamps;
import io.lhstore.protocol.table.StandbyPlans;
import io.lhstore.protocol.wire.Ceiling;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Issues timestamps for one tenure. It starts at the ceiling that it inherits, so it can issue nothing until a ceiling
 * of its own is applied, and nothing that an earlier tenure could have.
 *
 * <p>A call's timestamps are set aside when it arrives, and count only after a confirmation round: a deposed leader's
 * would be too low. A reader may be told of them before that, so that its first read and the round overlap.
 */
public final class OracleService implements Service {

    /** A clock that runs fast adds a skip whenever it has gained this part of the retention time. */
    private static final int SKIPS_PER_RETENTION = 64;

    private final Oracle oracle;
    private final Tenure tenure;
    private final Basics context;
    private final long lead;
    private final Skips skips;
    private final Retention retention;
    private final SteadyClock steady;
    private final Timeline timeline;
    private final Ages ages;

    /** Until then it may wait to hear other clocks, so that it does not begin by a wrong one. */
    private final long comparedBy;

    private boolean begun;
    private long proposedBend;

    private final Queue<Call> waiting = new ArrayDeque<>();
    private long next;
    private long proposedCeiling;

    /** Nothing is issued until one so high is applied, since that has the timeline's last jump. */
    private long awaitedCeiling;

    /** How much further ahead than usual a ceiling must be, not to be overtaken while it is committed. */
    private long margin;

    private long tickedAt;
    private long stepsLeft;

    /** Where {@link #next} was at the last tick, plus the jumps since. */
    private long expected;

    private long confirmedVersion;

    OracleService(Oracle oracle, Tenure tenure) {
        this.oracle = oracle;
        this.tenure = tenure;
        context = tenure.context();
        lead = Timestamps.ofMillis(context.settings.get(Setting.CEILING_MILLIS));
        stepsLeft = lead;
        margin = marginFor(tenure.allowanceMillis());
        skips = new Skips(oracle.skips());
        if (oracle.ceiling() > lead) {
            // The last leader may have used none of what it had reserved.
            skips.add(oracle.ceiling() - lead, oracle.ceiling());
        }
        steady = new SteadyClock(context.now());
        timeline = new Timeline(oracle.marks());
        ages = new Ages(oracle.ages(), context.clock, context.layout);
        boolean alone = context.layout.replicas(Groups.ORACLE).size() <= 1;
        comparedBy = context.now() + (alone ? 0 : 3 * context.settings.get(Setting.HEARTBEAT_MILLIS));
        retention = new Retention(context, oracle, skips, timeline, steady);
        confirmedVersion = context.layout.version();
        tickedAt = context.now();
        expected = next = Math.max(1, oracle.ceiling());
        tick();
    }

    /** Nothing below this need be kept, or 0 while clients may not yet have told this leader of their snapshots. */
    public long collectable() {
        // The next leader starts at the applied ceiling, which must not be too old already.
        return begun ? retention.collectable(Math.min(next, oracle.ceiling())) : 0;
    }

    /** It still led after it had this table, so no successor can have heard of a snapshot that was opened before. */
    public long collectableVersion() {
        return confirmedVersion;
    }

    @Override
    public void serve(Call call) {
        retention.hearOpen(call.request().getTimestamps().getOldestOpen());
        stepPast(call.request().getTimestamps().getAbove());
        waiting.add(call);
        issue();
    }

    /** Ends a lease early for a bucket's new leader. That puts timestamps ahead of the time, so the steps are limited. */
    private void stepPast(long floor) {
        long step = floor + 1 - next;
        if (step > 0 && step <= stepsLeft) {
            context.count(Counter.ORACLE_STEPS);
            stepsLeft -= step;
            next += step;
            noteJump();
        }
    }

    /** A successor that had not heard of it would date the timestamps after it at its own start. */
    private void noteJump() {
        long bend = timeline.lastBend();
        if (begun) {
            noteTime();
        }
        if (timeline.lastBend() != bend) {
            awaitedCeiling = proposedCeiling + 1;
        }
    }

    @Override
    public void tick() {
        if (!begun && !context.clock.isAgreed() && context.now() < comparedBy) {
            return;
        } else if (!begun && StandbyPlans.shown(context.layout.jobs()) == 0) {
            timeline.resume(oracle.ceiling(), context.clock.timeOfDay());
        }
        begun = true;
        // Ahead of the wall clock, time goes on a little slowly: retention still passes, and the two meet again.
        long eighth = Timestamps.ofMillis(context.now() - tickedAt) / 8;
        long wall = context.clock.latest();
        next += (wall == 0 ? 8 : 7) * eighth;
        stepsLeft = Math.min(lead, stepsLeft + eighth);
        // A key's age is read from its timestamp, so one that lags would have it expire early.
        advanceTo(Timestamps.ofMillis(wall));
        // Release 0.3.0 could raise the fence above the present, and then everything is too old until this.
        if (context.layout.fence() < Timestamps.LATEST_BELIEVED) {
            advanceTo(context.layout.fence());
        }
        tickedAt = context.now();
        compareWithTime();
        noteTime();
        ages.tick(next);
        retention.tick();
        waiting.removeIf(Call::isAnswered);
        issue();
    }

    private void compareWithTime() {
        long passed = Timestamps.ofMillis(steady.advance(context.now(), context.clock.median()));
        long retained = Timestamps.ofMillis(context.layout.parameters().getRetentionMillis());
        skips.gain(next - expected - passed, next, Math.max(lead, retained / SKIPS_PER_RETENTION));
        expected = next;
    }

    /** A standby's readers get the source's timestamps. */
    private void noteTime() {
        ClusterJob standby = StandbyPlans.running(context.layout.jobs());
        if (standby == null || StandbyPlans.shown(context.layout.jobs()) == 0) {
            timeline.note(next, context.clock);
        } else {
            timeline.note(StandbyPlans.whole(standby), StandbyPlans.millis(standby));
        }
    }

    private void advanceTo(long timestamp) {
        if (timestamp > next + lead) {
            expected += timestamp - next;
            if (next > 1) {
                skips.add(next, timestamp);
            }
        }
        next = Math.max(next, timestamp);
    }

    private void issue() {
        if (!begun) {
            return;
        }
        // A standby's snapshot is logged before it is shown, since the next leader's table may be older.
        boolean knowsBetter = context.layout.version() > oracle.shownVersion();
        long shown = knowsBetter ? StandbyPlans.shown(context.layout.jobs()) : oracle.shown();
        while (!waiting.isEmpty() && shown == oracle.shown()) {
            Request request = waiting.element().request();
            int count = Math.max(1, request.getTimestamps().getCount());
            if (request.getAdmin().getAdvanceOracle() >= next) {
                advanceTo(request.getAdmin().getAdvanceOracle() + 1);
                noteJump();
            }
            if (Math.max(next + count, awaitedCeiling) > oracle.ceiling()) {
                break;
            }
            context.counters.add(Counter.TIMESTAMPS, count);
            answer(waiting.remove(), next);
            next += count;
        }
        boolean hasNews = timeline.lastBend() != proposedBend || shown != oracle.shown();
        if (Math.max(next + margin + lead / 2, awaitedCeiling) > proposedCeiling
                || (hasNews && oracle.ceiling() >= proposedCeiling)) {
            proposedCeiling = Math.max(proposedCeiling + 1, next + margin + lead);
            proposedBend = timeline.lastBend();
            Ceiling.Builder ceiling = Ceiling.newBuilder()
                    .setTimestamp(proposedCeiling)
                    .setShown(shown)
                    .setShownVersion(shown == oracle.shown() ? oracle.shownVersion() : context.layout.version())
                    .addAllSkips(skips.above(context.layout.safePoint(), next, lead))
                    .addAllMarks(timeline.from(context.layout.deletionsFrom()))
                    .addAllAges(ages.marks())
                    .addAllOffers(retention.offers(next));
            if (margin > 0) {
                // A successor takes only the usual lead for unused.
                ceiling.addSkipsBuilder().setFrom(next).setTo(next + margin);
            }
            long version = context.layout.version();
            long proposedAt = context.now();
            tenure.propose(ceiling.build().toByteString(), () -> {
                margin = Math.max(marginFor(context.now() - proposedAt), margin * 3 / 4);
                confirmedVersion = version;
                issue();
            });
        }
    }

    private long marginFor(long commitMillis) {
        return Math.max(0, Timestamps.ofMillis(2 * commitMillis) - lead / 2);
    }

    private void answer(Call call, long first) {
        if (call.request().hasTellTime()) {
            // A call that waited through a pause can arrive before the clocks are read again.
            tenure.confirm(() -> call.reply(tell(call.request().getTellTime())));
            return;
        } else if (call.request().getTimestamps().getPreview()) {
            call.reply(Response.newBuilder().setCode(Response.Code.PREVIEW).setTimestamp(first));
        }
        Response.Builder answer = Response.newBuilder()
                .setTimestamp(first)
                .setMillis(context.clock.strictTimeOfDay())
                .setDisputed(context.clock.dispute() > 0)
                .setShown(oracle.shown());
        if (oracle.shown() == 0 && StandbyPlans.isInFirstCopy(context.layout.jobs())) {
            answer.setFirstCopy(true).setDetail(StandbyPlans.FIRST_COPY);
        }
        tenure.confirm(() -> call.reply(answer.setFence(context.layout.fence())));
    }

    private Response.Builder tell(Request.TellTime asked) {
        if (asked.getSurely()) {
            return Response.newBuilder().setTimestamp(ages.olderThan(asked.getAgoMillis()));
        } else if (asked.getAges()) {
            return Response.newBuilder().addAllAges(ages.marks());
        } else if (asked.hasTimestamp()) {
            // Without a time the caller takes the timestamp's, which follows the later clock and so is never too early.
            Ceiling.Mark mark = timeline.of(asked.getTimestamp());
            return Response.newBuilder()
                    .setTimestamp(mark.getTimestamp())
                    .setMillis(Timeline.isDisputed(mark) ? 0 : mark.getMillis());
        }
        long millis = asked.hasAt() ? asked.getAt() : context.clock.timeOfDay() - asked.getAgoMillis();
        // Whoever gives a time sees from the answer's that it has not been reached.
        if (!asked.hasAt()
                && StandbyPlans.shown(context.layout.jobs()) != 0
                && millis > timeline.present().getMillis()) {
            return Response.newBuilder()
                    .setCode(Response.Code.INVALID)
                    .setDetail("this standby has not copied that time yet: see `lhstore standby status`");
        }
        Ceiling.Mark mark = timeline.at(millis);
        long doubt = Math.max(mark.getDoubtMillis(), asked.hasAt() ? 0 : context.clock.dispute());
        return doubt <= Timeline.MOST_DOUBT_MILLIS
                ? Response.newBuilder().setTimestamp(mark.getTimestamp()).setMillis(mark.getMillis())
                : Response.newBuilder()
                        .setCode(Response.Code.INVALID)
                        .setDetail(
                                "the cluster can't place that time, because of a wrong clock or too many failovers: give a timestamp");
    }
}
