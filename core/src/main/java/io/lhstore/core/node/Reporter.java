package io.lhstore.core.node;

import io.lhstore.core.bucket.Bucket;
import io.lhstore.core.control.ControlService;
import io.lhstore.core.oracle.OracleService;
import io.lhstore.core.replica.Machine;
import io.lhstore.core.replica.Replica;
import io.lhstore.core.replica.Replicas;
import io.lhstore.core.routing.Directory;
import io.lhstore.core.routing.Router;
import io.lhstore.core.runtime.Context;
import io.lhstore.core.settings.Setting;
import io.lhstore.core.sweep.Sweeper;
import io.lhstore.core.time.Period;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.table.Restorations;
import io.lhstore.protocol.table.StandbyPlans;
import io.lhstore.protocol.wire.Condition;
import io.lhstore.protocol.wire.Directive;
import io.lhstore.protocol.wire.GroupFact;
import io.lhstore.protocol.wire.Impairment;
import io.lhstore.protocol.wire.LogPoint;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.PeerMessage;
import io.lhstore.protocol.wire.Placement;
import io.lhstore.protocol.wire.Probe;
import io.lhstore.protocol.wire.Report;
import io.lhstore.protocol.wire.Table;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The node's exchange with the control group: reports go up, and the table comes down. */
final class Reporter {

    /** Every fact is repeated once in this many reports, in case one was lost. */
    private static final int ROTATION = 25;
    /** On a node that leads many groups, the rotation takes longer instead. */
    private static final int REPEATS_PER_REPORT = 12;

    /** After this many reports with no answer from a leader, others are tried. */
    private static final int PATIENCE = 3;

    final RelayedReports relayed;
    private final Context context;
    private final Replicas replicas;
    private final Membership membership;
    private final Directory directory;
    private final Router router;
    private final Sweeper sweeper;
    private final Probes probes;
    private final Hearing hearing;
    private final Period period;
    private final Map<Integer, GroupFact> told = new HashMap<>();
    private long controlTerm;
    private long toldVersion;
    private long syncingVersion;
    private long storedVersion;
    private long reportedStored;
    private long reports;
    private boolean reliesOnRelay;
    private int unanswered;
    private boolean oracleSilent;

    /** The node that passes this one's reports on, or 0 while the leader answers them directly. */
    private int via;

    Reporter(
            Context context,
            Replicas replicas,
            Membership membership,
            Directory directory,
            Router router,
            Sweeper sweeper) {
        this.context = context;
        this.replicas = replicas;
        this.membership = membership;
        this.directory = directory;
        this.router = router;
        this.sweeper = sweeper;
        probes = new Probes(context, replicas);
        hearing = new Hearing(context);
        relayed = new RelayedReports(context, directory, membership.tables, this::control);
        period = context.every(Setting.REPORT_MILLIS);
    }

    void onProbe(int from, Probe probe) {
        probes.receive(from, probe);
    }

    void tick() {
        probes.tick();
        relayed.tick();
        tellImpaired();
        noteStored();
        if (unanswered == 0 && sweeper.isQuick() && (storedVersion > reportedStored || sweeper.hasFinishedUntold())) {
            period.makeDue();
        }
        if (!period.isDue()) {
            return;
        }
        context.layout.jobs().stream()
                .filter(job -> job.getCarrier() == context.self())
                .forEach(context.surroundings::carry);
        Report report = report();
        boolean relied = reliesOnRelay;
        reliesOnRelay = relayed.send(report);
        if (relied && !reliesOnRelay) {
            tellAgain();
        }
        if (!reliesOnRelay || (report.getWantsPadding() && !(hearing.asksFirstTime() && relayed.askForPadding()))) {
            sendToLeader(report);
        }
    }

    private void noteStored() {
        long version = context.layout.version();
        if (version != syncingVersion) {
            syncingVersion = version;
            context.log.afterSync(() -> storedVersion = version);
        }
    }

    private void tellAgain() {
        told.clear();
        sweeper.tellAgain();
    }

    private void sendToLeader(Report report) {
        int leader = directory.leaderOf(Groups.CONTROL);
        // Its own padding crosses no network, which matters once its replicas fall behind or lose their leader.
        if (leader == context.self() && report.getWantsPadding() && (control() == null || replicas.isSettling())) {
            deliver(hearing.nextWitness(), report);
            report = report.toBuilder().clearWantsPadding().build();
        }
        if (++unanswered > PATIENCE) {
            context.peers.suspect(leader, context.now());
            via = 0;
            askAnybody(toPassOn(report));
        }
        if (via == 0 || reports % ROTATION == 0) {
            deliver(leader, report);
        }
        if (via != 0) {
            deliver(via, toPassOn(report));
        }
        if (control() != null && reports % ROTATION == 0) {
            membership.inviteSilentMember();
        }
    }

    private Report toPassOn(Report report) {
        return report.toBuilder().setPassOn(true).build();
    }

    /** A slow node's next report may be long in coming, and every transaction waits meanwhile. */
    private void tellImpaired() {
        ControlService control = control();
        if (control == null || control.layout().version() == toldVersion) {
            return;
        }
        toldVersion = control.layout().version();
        Table change = membership.tables.forNode(control.layout(), toldVersion - 1, 0);
        for (Member member : change.getMembersList()) {
            if (member.getImpairment() != Impairment.UNIMPAIRED) {
                direct(member, Directive.newBuilder().setTable(change));
            }
        }
    }

    /** Whether the control group's leader answers, so that this node has the newest safe point. */
    boolean isInformed() {
        return controlTerm != 0 && unanswered <= PATIENCE;
    }

    Condition condition() {
        ControlService control = control();
        boolean controlSilent =
                unanswered * context.settings.get(Setting.REPORT_MILLIS) > context.settings.get(Setting.DOWN_MILLIS);
        Member self = context.layout.member(context.self());
        return Condition.newBuilder()
                .setDiskStuck(context.disk.isStuck())
                .setTakesNoEntries(replicas.congestion.isBlocked())
                .setUpMillis(context.now())
                .setErasureLate(context.disk.isErasureLate())
                .setImpairment(self == null ? Impairment.UNIMPAIRED : self.getImpairment())
                .setSettling(replicas.isSettling())
                .setRevocationUnsynced(membership.hasUnsyncedRevocation())
                .setControlSilent(controlSilent)
                .setOracleSilent(oracleSilent && !controlSilent)
                .addAllHoldups(control == null ? List.of() : control.holdups())
                .addAllFeeds(control == null ? List.of() : control.feedLags())
                .build();
    }

    /** Asks the control group for an id for a new node, which goes on asking until the table has it. */
    void introduce(Member joiner) {
        deliver(
                directory.leaderOf(Groups.CONTROL),
                Report.newBuilder().setMember(joiner).build());
    }

    void onReport(Report report) {
        ControlService control = control();
        if (control != null && !report.getDeaf()) {
            control.onReport(report);
        } else if (control == null && report.getPassOn()) {
            passOn(report);
        }
        if (report.getMember().getId() == 0) {
            return;
        }
        Replica replica = replicas.find(Groups.CONTROL);
        Directive.Builder directive = Directive.newBuilder()
                .setLeader(replica == null ? 0 : replica.raft().leaderId())
                .setTerm(control == null ? 0 : control.id())
                .setOracleSilent(control != null && control.isOracleSilent())
                .setOldestView(control == null ? 0 : control.oldestView());
        if (report.getVia() != 0) {
            // The node that passed it on has answered with the table.
            send(
                    report.getVia(),
                    directive
                            .setVia(report.getVia())
                            .setReporter(report.getMember().getId())
                            .build());
            return;
        }
        Hearing.answer(report.getWantsPadding(), directive);
        Layout layout = control == null ? context.layout : control.layout();
        membership.tables.offerIn(
                directive, report.getMember().getAddress(), layout, report.getTableVersion(), report.getTablePage());
        direct(report.getMember(), directive);
        if (unanswered > PATIENCE && report.getTableVersion() > layout.version()) {
            // With no control group, the newest table may be only on nodes that this one's doesn't list.
            context.outbox.send(
                    report.getMember().getAddress(),
                    PeerMessage.newBuilder().setReport(report()).build());
        }
    }

    private void passOn(Report report) {
        int leader = directory.leaderOf(Groups.CONTROL);
        int reporter = report.getMember().getId();
        if (leader != context.self() && leader != reporter && reporter != context.self()) {
            deliver(
                    leader,
                    report.toBuilder().clearPassOn().setVia(context.self()).build());
        }
    }

    private void send(int node, Directive directive) {
        context.outbox.send(
                node, PeerMessage.newBuilder().setDirective(directive).build());
    }

    private void direct(Member node, Directive.Builder directive) {
        if (node.getId() == context.self()) {
            onDirective(directive.build());
        } else {
            context.outbox.send(
                    node.getAddress(),
                    PeerMessage.newBuilder().setDirective(directive).build());
        }
    }

    void onDirective(Directive directive) {
        if (directive.getVia() == context.self()) {
            send(directive.getReporter(), directive);
            return;
        }
        hearing.hear(directive);
        directory.learn(Groups.CONTROL, directive.getLeader());
        context.peers.hearOldestView(directive.getOldestView());
        if (directive.getTerm() != 0) {
            if (directive.getVia() == 0) {
                via = 0;
            } else if (unanswered > PATIENCE) {
                via = directive.getVia();
                told.clear();
            }
            heardBy(directive.getTerm(), directive.getOracleSilent());
        }
        relayed.onReceipts(directive.getReceiptsList(), receipt -> {
            directory.learn(Groups.CONTROL, receipt.getLeader());
            heardBy(receipt.getTerm(), receipt.getOracleSilent());
        });
        int wanted = membership.tables.wantedPage();
        Table table = directive.hasTable() ? membership.tables.receive(directive.getTable()) : null;
        if (table != null) {
            membership.follow(table);
        } else if (membership.tables.wantedPage() > wanted) {
            period.makeDue();
        }
    }

    /** The leader of that term has had a report. */
    private void heardBy(long term, boolean silentOracle) {
        unanswered = 0;
        oracleSilent = silentOracle;
        if (term != controlTerm) {
            controlTerm = term;
            tellAgain();
        }
    }

    private void deliver(int node, Report report) {
        if (node == context.self()) {
            onReport(report);
        } else if (node != 0) {
            context.outbox.send(node, PeerMessage.newBuilder().setReport(report).build());
        }
    }

    /** The control group may have moved off every node that this table names. Any node with a newer one will say. */
    private void askAnybody(Report report) {
        List<String> addresses = context.random.nextBoolean()
                ? membership.seeds()
                : context.layout.members().stream()
                        .filter(member -> member.getId() != context.self() && member.getState() != Member.State.REMOVED)
                        .map(Member::getAddress)
                        .toList();
        if (!addresses.isEmpty()) {
            context.outbox.send(
                    addresses.get(context.random.nextInt(addresses.size())),
                    PeerMessage.newBuilder().setReport(report).build());
        }
    }

    private Report report() {
        reports++;
        reportedStored = storedVersion;
        if (StandbyPlans.isAboutToOpen(context.layout.jobs())) {
            // It waits for a new word from every bucket.
            told.clear();
        }
        int rotation = Math.max(ROTATION, told.size() / REPEATS_PER_REPORT) | 1;
        Report.Builder report = Report.newBuilder()
                .setMember(membership.self())
                .setNumber(reports)
                .setTableVersion(context.layout.version())
                .setStoredVersion(storedVersion)
                .setTablePage(membership.tables.wantedPage())
                .setOldestView(router.oldestView())
                .setDiskFull(context.disk.isFull())
                .setVitals(probes.report()
                        .setDiskStuck(context.disk.isStuck())
                        .setDiskTight(context.disk.isTight())
                        .setNamesLost(context.disk.hasLostNames()));
        for (Replica replica : replicas.all()) {
            report.setBytes(report.getBytes() + replica.bytes());
            Machine machine = replica.machine();
            if (!speaksFor(replica) || machine == null) {
                told.remove(replica.group());
                continue;
            }
            if (replica.service() instanceof OracleService oracle) {
                report.setCollectable(oracle.collectable()).setCollectableVersion(oracle.collectableVersion());
            }
            GroupFact fact = fact(replica, machine);
            if (isNews(fact) || (reports + fact.getGroup()) % rotation == 0) {
                told.put(fact.getGroup(), fact);
                report.addGroups(fact);
            }
        }
        sweeper.report(report);
        replicas.confirmedTable.addMark(report);
        hearing.addTo(report);
        context.peers.setSelfDeaf(report.getDeaf());
        return report.build();
    }

    /**
     * A new bucket's leader speaks even before it can commit. It may be waiting for a node that still holds the parent,
     * and which learns that it has left the parent only once the table has the split.
     */
    private boolean speaksFor(Replica replica) {
        return replica.service() != null
                || (replica.raft().leading() != null && context.layout.placement(replica.group()) == null);
    }

    private GroupFact fact(Replica replica, Machine machine) {
        LogPoint applied = replica.raft().appliedPoint();
        GroupFact.Builder fact = GroupFact.newBuilder().setGroup(replica.group());
        if (applied.getConfiguration().getLearnersCount() > 0) {
            replicas.describeCopies(fact);
        }
        if (machine instanceof Bucket bucket && Restorations.running(context.layout.jobs()) != null) {
            fact.setRestore(bucket.availability().step());
        }
        if (machine instanceof Bucket bucket) {
            fact.setHorizon(bucket.availability().horizon())
                    .setClosed(bucket.availability().isClosed());
        }
        return fact.setLevel(machine.level())
                .setConfiguration(applied.getConfiguration())
                .setConfigIndex(applied.getConfigurationIndex())
                .setBytes(replica.bytes())
                .setWaitsForRoom(replicas.fullDisks.holdsUp(replica))
                .setClean(machine instanceof Bucket bucket ? bucket.clean(context.layout) : 0)
                .build();
    }

    private boolean isNews(GroupFact fact) {
        GroupFact last = told.get(fact.getGroup());
        Placement placement = context.layout.placement(fact.getGroup());
        return last == null
                || fact.getGroup() == Groups.ORACLE
                || last.getClean() != fact.getClean()
                || last.getHorizon() != fact.getHorizon()
                || last.getClosed() != fact.getClosed()
                || !last.getRestore().equals(fact.getRestore())
                || Math.abs(last.getBytes() - fact.getBytes()) > last.getBytes() / 50
                || placement == null
                || placement.getLevel() != fact.getLevel()
                || placement.getConfigIndex() != fact.getConfigIndex()
                || placement.getTargetCount() > 0;
    }

    private @Nullable ControlService control() {
        Replica replica = replicas.find(Groups.CONTROL);
        return replica != null && replica.service() instanceof ControlService control ? control : null;
    }
}
