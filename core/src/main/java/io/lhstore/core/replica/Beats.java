package io.lhstore.core.replica;

import io.lhstore.core.runtime.Context;
import io.lhstore.core.settings.Counter;
import io.lhstore.core.settings.Setting;
import io.lhstore.core.time.Clock;
import io.lhstore.protocol.table.FeatureLevel;
import io.lhstore.protocol.table.Loops;
import io.lhstore.protocol.wire.Hang;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.RaftMessage;
import io.lhstore.raft.Tuning;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntConsumer;

/**
 * One heartbeat for each pair of nodes that share a group. It stands in for those of all their groups that have nothing
 * to say, and so decides only when elections are tried. It also times the link, and tells the pace of the disk.
 */
final class Beats {
    private static final long NEVER = Long.MIN_VALUE / 2;

    /** In election times: how long a partner must have beaten on time before its silence is taken for the worst. */
    private static final int PUNCTUAL_FOR = 10;

    private static final long COLD_MILLIS = 5000;

    /** For so long after a pause, a beat that is read may have waited through it. */
    private static final long BACKLOG_MILLIS = 1000;

    private static final class Partner {
        long sharedAt = NEVER;
        long heardAt = NEVER;
        /** When the last beat came that was more than one beat late. */
        long lateAt;

        long boot;
        long restartedAt = NEVER;
        long agreedMillis;
        long wallMillis;
        /** The earliest monotonic time at which its clock may have shown that. */
        long wallAt;

        long sentAt;
        boolean beating;
        boolean givenUp;
        /** Its last beat said that no more may come. */
        boolean parting;

        long deafSince = Long.MAX_VALUE;
        long hangsAt = NEVER;
    }

    private final Context context;
    private final Tuning tuning;
    private final IntConsumer changed;
    private final IntConsumer lost;
    private final Laggards laggards;
    private final RaftMessage beat;
    private final Int2ObjectMap<Partner> partners = new Int2ObjectLinkedOpenHashMap<>();
    private List<Integer> newlySilent = List.of();
    private boolean anyOverdue;

    /**
     * @param changed is told of a node whose beats have begun or stopped
     * @param lost is told of a node whose process seems to have ended: its beats come from a new one, or stopped abruptly
     */
    Beats(Context context, Tuning tuning, IntConsumer changed, IntConsumer lost, Laggards laggards) {
        this.context = context;
        this.tuning = tuning;
        this.changed = changed;
        this.lost = lost;
        this.laggards = laggards;
        beat = RaftMessage.newBuilder()
                .setKind(RaftMessage.Kind.BEAT)
                .setBoot(context.random.nextLong())
                .setUnhurried(true)
                .build();
    }

    /** Has beats sent to that node for a while longer. */
    void share(int node) {
        if (node != context.self()) {
            partner(node).sharedAt = context.now();
        }
    }

    void receive(int node, RaftMessage heard) {
        long boot = heard.getBoot();
        Partner partner = partner(node);
        boolean hangs = heard.getHang() != Hang.NO_HANG;
        if (hangs != hangs(node)) {
            changed.accept(node);
        }
        partner.hangsAt = hangs ? context.now() : NEVER;
        if (heard.getHang() == Hang.LOG_HANGS) {
            return;
        }
        if (partner.boot != boot && partner.heardAt != NEVER) {
            partner.restartedAt = context.now();
            lost.accept(node);
        }
        laggards.hear(node, heard.getFarBehindList());
        if (!partner.beating || partner.boot != boot) {
            laggards.returned(node);
            changed.accept(node);
        }
        if (context.now() - partner.heardAt > 5 * tuning.heartbeatMillis() / 2) {
            partner.lateAt = context.now();
        }
        partner.givenUp = false;
        partner.parting = heard.getParting();
        partner.deafSince = heard.getDeaf() ? Math.min(partner.deafSince, context.now()) : Long.MAX_VALUE;
        partner.boot = boot;
        partner.wallMillis = heard.getIndex();
        partner.agreedMillis = heard.getAgreedMillis();
        partner.sentAt = heard.getSentAt();
        partner.heardAt = context.now();
        partner.beating = true;
        context.pace.told(node, heard.getSyncMillis());
        long trip = 0;
        // Both clocks move by ticks, so a quick echo may seem early. One from further ahead is of an earlier process.
        if (heard.getEcho() > 0 && heard.getEcho() <= context.now() + 2 * context.settings.get(Setting.TICK_MILLIS)) {
            trip = Math.max(0, context.now() - heard.getEcho());
            context.pace.timed(node, trip);
            laggards.timed(node, boot, heard.getSentAt(), trip);
        }
        long paused = context.clock.pausedSince(context.now() - trip - BACKLOG_MILLIS);
        partner.wallAt = context.clock.monotonic() - trip - paused;
    }

    long heardAt(int node) {
        Partner partner = partners.get(node);
        return partner == null ? NEVER : partner.heardAt;
    }

    boolean hasJustRestarted(int node) {
        Partner partner = partners.get(node);
        return partner != null && context.now() - partner.restartedAt < COLD_MILLIS;
    }

    boolean isBeating(int node) {
        Partner partner = partners.get(node);
        return partner != null && partner.beating;
    }

    /** A node that was cut off also says so for a moment. */
    boolean isDeaf(int node) {
        Partner partner = partners.get(node);
        return partner != null && partner.deafSince <= partner.heardAt - context.settings.get(Setting.DOWN_MILLIS);
    }

    /** Whether it keeps saying that its disk hangs. */
    boolean hangs(int node) {
        Partner partner = partners.get(node);
        return partner != null && context.now() - partner.hangsAt < tuning.electionMillis();
    }

    /** The partners that have been given up for silent, until the table has had time to tell everybody. */
    List<Integer> newlySilent() {
        return newlySilent;
    }

    /** Call every heartbeat period. A node whose log hangs sends none that counts: it can neither lead nor follow. */
    void tick(Hang hang) {
        boolean sends = !context.log.isStalled() || hang == Hang.LOG_HANGS;
        context.pace.review();
        findSilent();
        if (context.pace.answerAllowance() > 0) {
            context.count(Counter.SLOW_PACE_BEATS);
        }
        RaftMessage.Builder dated = beat.toBuilder()
                .setIndex(context.clock.wall())
                .setAgreedMillis(context.clock.isAgreed() ? context.clock.timeOfDay() : 0)
                .setSentAt(context.now())
                .setDeaf(context.peers.isSelfDeaf())
                .setHang(hang)
                .addAllFarBehind(
                        context.layout.featureLevel() >= FeatureLevel.TOLD_LAGS ? laggards.farBehind() : List.of())
                .setSyncMillis((int) context.pace.syncMillis());
        // A candidate waits for this node's vote only while the beats go on.
        long sharedMillis = 2 * tuning.restMillis() + context.pace.diskAllowance();
        for (Int2ObjectMap.Entry<Partner> entry : partners.int2ObjectEntrySet()) {
            Partner partner = entry.getValue();
            if (sends && context.now() - partner.sharedAt < sharedMillis) {
                long echo =
                        partner.beating && partner.sentAt > 0 ? partner.sentAt + context.now() - partner.heardAt : 0;
                boolean parting = context.now() - partner.sharedAt > sharedMillis - tuning.restMillis() / 2;
                context.outbox.send(
                        entry.getIntKey(),
                        dated.setEcho(echo).setParting(parting).build());
            }
        }
        compareClocks();
    }

    /** The loops of this process read the same clock, so they are no witnesses. */
    private void compareClocks() {
        Member self = Objects.requireNonNullElse(context.layout.member(context.self()), Member.getDefaultInstance());
        List<Clock.Reading> readings = new ArrayList<>();
        for (Int2ObjectMap.Entry<Partner> entry : partners.int2ObjectEntrySet()) {
            Partner partner = entry.getValue();
            Member member = partner.beating && partner.wallMillis > 0 ? context.layout.member(entry.getIntKey()) : null;
            if (member != null && !Loops.process(member).equals(Loops.process(self))) {
                readings.add(new Clock.Reading(
                        member.getMachine(),
                        Loops.process(member),
                        partner.wallMillis,
                        context.now() - partner.heardAt,
                        context.clock.monotonic() - partner.wallAt,
                        partner.agreedMillis));
            }
        }
        context.clock.compare(self.getMachine(), readings);
    }

    /** Call at the ticks between. Every transaction waits for the last node to notice a silence. */
    void watchOverdue() {
        if (anyOverdue) {
            findSilent();
        }
    }

    private void findSilent() {
        List<Integer> silent = new ArrayList<>();
        List<Integer> abrupt = new ArrayList<>();
        int beating = 0;
        anyOverdue = false;
        for (Int2ObjectMap.Entry<Partner> entry : partners.int2ObjectEntrySet()) {
            Partner partner = entry.getValue();
            if (partner.beating && context.now() - partner.heardAt > tuning.electionMillis() / 2) {
                partner.beating = false;
                changed.accept(entry.getIntKey());
            }
            if (!partner.beating && !partner.givenUp && hasStoppedAbruptly(entry.getIntKey(), partner)) {
                partner.givenUp = true;
                abrupt.add(entry.getIntKey());
            }
            if (partner.beating) {
                beating++;
            } else if (isNewlySilent(partner)) {
                silent.add(entry.getIntKey());
            }
            long silence = context.now() - partner.heardAt;
            anyOverdue |=
                    !partner.givenUp && silence > 2 * tuning.heartbeatMillis() && silence < tuning.electionMillis();
        }
        // If most seem silent, it is this node that is cut off.
        newlySilent = silent.size() > beating ? List.of() : silent;
        newlySilent.forEach(node -> context.peers.noteSilence(node, context.now()));
        abrupt.stream().filter(newlySilent::contains).forEach(lost::accept);
    }

    /** A node that is often late gets the whole election time, since elections would only add to its load. */
    private boolean hasStoppedAbruptly(int node, Partner partner) {
        // A punctual beat may wait for a tick to be made and for another to leave, and is dated by the tick before it
        // came.
        long longestGap = tuning.heartbeatMillis() * 6 / 5 + 3 * context.settings.get(Setting.TICK_MILLIS);
        return partner.heardAt - partner.lateAt > PUNCTUAL_FOR * tuning.electionMillis()
                && context.now() - context.peers.heardAt(node) > Math.max(longestGap, tuning.electionMillis() * 4 / 7);
    }

    private boolean isNewlySilent(Partner partner) {
        long silence = context.now() - partner.heardAt;
        return partner.sharedAt > partner.heardAt
                && !partner.parting
                && (partner.givenUp || silence >= tuning.electionMillis())
                && silence < 2 * context.settings.get(Setting.DOWN_MILLIS);
    }

    private Partner partner(int node) {
        return partners.computeIfAbsent(node, _ -> new Partner());
    }
}
