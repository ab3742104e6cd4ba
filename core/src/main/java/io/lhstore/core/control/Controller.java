package io.lhstore.core.control;

import io.lhstore.core.control.jobs.Jobs;
import io.lhstore.core.control.jobs.ObserverCatalog;
import io.lhstore.core.control.jobs.SweepPasses;
import io.lhstore.core.control.jobs.TableCatalog;
import io.lhstore.core.control.members.NodeLoad;
import io.lhstore.core.control.members.Roster;
import io.lhstore.core.control.members.SlowNodes;
import io.lhstore.core.control.placement.Balancer;
import io.lhstore.core.control.placement.BulkLoadDetector;
import io.lhstore.core.control.placement.DomainRepair;
import io.lhstore.core.control.placement.LeaderBalancer;
import io.lhstore.core.control.placement.Placer;
import io.lhstore.core.control.placement.Plan;
import io.lhstore.core.control.placement.Repair;
import io.lhstore.core.control.placement.Retirement;
import io.lhstore.core.control.placement.Ring;
import io.lhstore.core.control.placement.Splitter;
import io.lhstore.core.control.placement.SystemGroups;
import io.lhstore.core.control.retention.Collectable;
import io.lhstore.core.control.retention.FeedCatalog;
import io.lhstore.core.control.retention.Holds;
import io.lhstore.core.control.retention.Horizons;
import io.lhstore.core.control.retention.SafePoint;
import io.lhstore.core.oracle.Pins;
import io.lhstore.core.settings.Setting;
import io.lhstore.core.settings.Settings;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.ObserverDefinitions;
import io.lhstore.protocol.table.FeedStates;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.table.Restorations;
import io.lhstore.protocol.table.StandbyPlans;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.GroupFact;
import io.lhstore.protocol.wire.Holdup;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.ObserverDefinition;
import io.lhstore.protocol.wire.Report;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.Table;
import java.util.List;
import java.util.Objects;
import java.util.function.DoubleSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The control group's leader, for one term. It hears reports and drafts changes of the table, one at a time. */
public final class Controller {
    /** A large table is taken in over several ticks, so that the node's loop does not stall. */
    private static final int BUCKETS_INDEXED_PER_TICK = 32_768;
    /** A pass looks at every node, so passes are rarer in a large cluster: this much time apart for each node. */
    private static final double PASS_MILLIS_PER_NODE = 0.1;

    /** The oracle's leader says so at least once in this many reports. */
    private static final int ORACLE_REPORTS = 30;

    private final Layout layout;
    private final Settings settings;
    final Roster roster;
    private final Ring ring = new Ring();
    private final Plan plan;

    private final SafePoint safePoint;
    private final Facts facts;
    private final Splitter splitter;
    private final Repair repair;
    private final SystemGroups systemGroups;
    private final DomainRepair domainRepair;
    private final Balancer balancer;
    private final LeaderBalancer leaderBalancer;
    private final Retirement retirement;
    private final BulkLoadDetector bulkLoad = new BulkLoadDetector();

    private final Holdups holdups;
    private final SlowNodes slowNodes;
    final Reconfiguration reconfiguration;
    final ObserverCatalog catalog;
    private final TableCatalog tables;
    final Holds holds;
    final FeedCatalog feeds;
    final ClusterClock clock;
    final Jobs jobs;
    private final Collectable collectable;
    private long oracleHeardAt;
    private boolean oracleWaits = true;
    private long lastCallMillis;
    private long now;
    private long nextPass;
    private boolean draftedAll;
    private long nextBalance;

    /** The caller keeps {@code layout} at the applied table. */
    public Controller(Layout layout, Settings settings, RandomGenerator random, long nowMillis) {
        this.layout = layout;
        this.settings = settings;
        lastCallMillis = nowMillis;
        roster = new Roster(layout.members(), settings);
        plan = new Plan(layout, roster);
        Placer placer = new Placer(plan, ring, () -> settings.get(Setting.MOVES_PER_NODE), random);
        safePoint = new SafePoint(layout, settings);
        collectable = new Collectable(layout);
        clock = new ClusterClock(layout, settings, nowMillis);
        holds = new Holds(layout.holds(), safePoint::fence);
        facts = new Facts(plan, safePoint);
        splitter = new Splitter(plan, settings);
        Placer hurried = new Placer(plan, ring, () -> settings.get(Setting.REPAIRS_PER_NODE), random);
        repair = new Repair(plan, roster, hurried, settings);
        systemGroups = new SystemGroups(plan, roster, settings);
        domainRepair = new DomainRepair(plan, ring, placer, splitter);
        DoubleSupplier tolerance = () -> settings.get(Setting.BALANCE_PERCENT) / 100.0;
        balancer = new Balancer(plan, ring, placer, splitter, tolerance);
        leaderBalancer = new LeaderBalancer(plan, ring, placer, splitter, tolerance);
        catalog = new ObserverCatalog(layout);
        tables = new TableCatalog(layout, random);
        Horizons horizons = new Horizons(
                layout, safePoint::fence, () -> plan.allMeasured() || now >= settings.get(Setting.DOWN_MILLIS));
        jobs = new Jobs(
                layout,
                roster,
                catalog,
                tables,
                new SweepPasses(layout, catalog, horizons, roster::knows, () -> now, clock::wallMillis));
        feeds = new FeedCatalog(layout, holds, () -> Math.max(jobs.horizon(), horizons.highest()), tables::hasAny);
        retirement = new Retirement(plan, roster);
        slowNodes = new SlowNodes(roster, settings);
        reconfiguration = new Reconfiguration(layout.parameters(), plan);
        holdups = new Holdups(plan, roster, splitter, safePoint, settings);
        plan.index(BUCKETS_INDEXED_PER_TICK);
    }

    /** A report with id 0 and an unknown address is from a new node, which will find its id in the table. */
    public void onReport(Report report, long nowMillis) {
        advanceClock(nowMillis);
        boolean tooOld = report.getMember().getFeatureLevel() < layout.featureLevel();
        if (!tooOld && roster.hear(report, now)) {
            slowNodes.hear(roster.get(report.getMember().getId()), report.getVitals(), now);
            collectable.hear(report);
            clock.hear(report, nowMillis);
            jobs.hear(report);
            for (GroupFact fact : report.getGroupsList()) {
                if (fact.getGroup() == Groups.ORACLE) {
                    oracleHeardAt = now;
                    oracleWaits = report.getCollectable() == 0;
                }
                // A leader that has been deposed, and doesn't know yet, may hear of nodes that joined since.
                if (fact.getConfiguration().getVotersList().stream().allMatch(voter -> roster.find(voter) != null)) {
                    facts.hear(fact, report.getMember().getId());
                }
            }
        }
    }

    /** No live node forwards, or has a forwarded request in flight, under an older table than this. */
    public long oldestView() {
        return Math.min(roster.barrier.version(), layout.version());
    }

    public boolean isOracleSilent() {
        return now - oracleHeardAt > ORACLE_REPORTS * settings.get(Setting.REPORT_MILLIS);
    }

    public List<Holdup> holdups() {
        return holdups.all();
    }

    /** An operator's order. OK means that a coming change will show it, unless this leader is deposed first. */
    public Response.Builder onAdmin(AdminRequest request) {
        if (!plan.ready()) {
            return Response.newBuilder().setCode(Response.Code.RETRY).setDetail("the control group has a new leader");
        }
        if (plan.isEarlyFor(request.getConfigure().getReplicas())) {
            return Response.newBuilder()
                    .setCode(Response.Code.RETRY)
                    .setDetail("the control group has yet to grow to three nodes");
        } else if (request.hasConfigure()) {
            String objection = reconfiguration.change(request.getConfigure(), layout.featureLevel(), now);
            domainRepair.survey();
            return Receipts.answer(objection);
        }
        if (request.hasDefineObserver() && jobs.isStandby()) {
            return Receipts.answer("this cluster is a standby, and gets its observers with `lhstore standby promote`");
        }
        String badTable = tables.objection(request.getDefineObserver().getTable());
        if (badTable != null) {
            return Receipts.answer(badTable);
        } else if (request.hasTable()) {
            String badStandby = request.getTable().hasCreate() ? feeds.objectionToTables() : null;
            return Receipts.answer(badStandby != null ? badStandby : jobs.grant(request.getTable()));
        }
        if (request.hasDropObserver()) {
            catalog.drop(request.getDropObserver());
            return Response.newBuilder();
        }
        String objection =
                request.hasDefineObserver() ? catalog.define(request.getDefineObserver()) : retirement.grant(request);
        return objection == null
                ? Response.newBuilder()
                : Response.newBuilder().setCode(Response.Code.INVALID).setDetail(objection);
    }

    boolean isDefined(ObserverDefinition observer) {
        return ObserverDefinitions.isIn(catalog.observers(), observer);
    }

    /** Whether the last call of {@link #nextChange} gave all that had been ordered. It does so only now and then. */
    boolean hasDraftedAll() {
        return draftedAll;
    }

    /** For the nodes whose disks a recovery has given up. A coming change shows it. */
    public void giveUp(List<Integer> nodes) {
        nodes.stream().map(roster::find).filter(Objects::nonNull).forEach(roster::giveUp);
    }

    /** To be called every tick. A returned delta must apply before the next call, or this controller be dropped. */
    public @Nullable Table nextChange(long nowMillis) {
        advanceClock(nowMillis);
        draftedAll = now >= nextPass && (plan.ready() || plan.index(BUCKETS_INDEXED_PER_TICK));
        if (!draftedAll) {
            return null;
        }
        long passMillis = settings.get(Setting.REPORT_MILLIS) / 4
                + (long) (PASS_MILLIS_PER_NODE * ring.hosts().size());
        nextPass = now + passMillis;
        plan.begin(now);
        reconfiguration.countDown(now);
        reconfiguration.followRestore(layout.jobs(), jobs.all());
        roster.review(now, reconfiguration.isInMaintenance());
        reviewBarrier();
        slowNodes.review(now);
        roster.publishImpairments();
        if (ring.review(roster.all()) || roster.hasChanges()) {
            domainRepair.survey();
        }
        facts.record();
        retirement.removeEmptied();
        leaderBalancer.evacuate(roster.all());
        splitter.order(ring.hosts().size());
        if (now >= nextBalance) {
            nextBalance = now + 2 * passMillis;
            place();
        }
        safePoint.hearCollectable(collectable.beside(Pins.oldest(holds.all(), jobs.all())));
        safePoint.advance(plan, now);
        feeds.dropIf(jobs::hasLeft);
        feeds.review(clock.wallMillis(), clock.steadyMillis(), roster::isShortOfRoom);
        holdups.review(isOracleSilent(), oracleWaits, clock.lacksWitness() && hasAnythingToExpire());
        return delta();
    }

    /** Unlike the rest, this may be done while a change is under way. */
    void reviewBarrier() {
        roster.barrier.review(roster.all(), layout, now);
    }

    private void place() {
        systemGroups.order();
        repair.order();
        if (reconfiguration.isInMaintenance()) {
            return;
        }
        // A new leader that balanced on the first few sizes would see the other nodes as empty.
        if (plan.allMeasured() || now >= settings.get(Setting.REPAIR_MILLIS)) {
            List<NodeLoad> live =
                    ring.hosts().stream().filter(host -> host.live).toList();
            domainRepair.order();
            // In the middle of a restore, sizes show only which files came first.
            ClusterJob restore = Restorations.running(layout.jobs());
            if (!bulkLoad.isUnderWay(plan.totalBytes(), now)
                    && (restore == null
                            || StandbyPlans.whole(restore) != 0
                            || !Restorations.isWhole(restore.getRestore()))) {
                balancer.order(live);
            }
            leaderBalancer.order(live);
        }
    }

    private @Nullable Table delta() {
        List<Member> members = roster.takeChanges();
        int featureLevel = Math.max(layout.featureLevel(), roster.featureLevel());
        catalog.followLevel();
        catalog.followRecovery();
        if (members.isEmpty()
                && plan.changes().isEmpty()
                && holds.all().equals(layout.holds())
                && feeds.all().equals(layout.feeds())
                && jobs.all().equals(layout.jobs())
                && reconfiguration.parameters().equals(layout.parameters())
                && featureLevel == layout.recordedLevel()
                && catalog.observers().equals(layout.observers())
                && tables.catalog().set().equals(layout.catalog().set())
                && safePoint.excuses.excusal().equals(layout.excused().excusal())
                && safePoint.fence() == layout.fence()
                && safePoint.safe() == layout.safePoint()) {
            return null;
        }
        Table.Builder delta = Table.newBuilder();
        if (tables.catalog().set().getLastSerial() != 0) {
            delta.setTables(tables.catalog().set());
        }
        return delta.setSince(layout.version())
                .setVersion(layout.version() + 1)
                .setBuckets(plan.image())
                .setFeatureLevel(featureLevel)
                .setWrittenMillis(writtenMillis())
                .setObservers(catalog.observers())
                .setExcusal(safePoint.excuses.excusal())
                .setFence(safePoint.fence())
                .setSafePoint(safePoint.safe())
                .setParameters(layout.abridged(reconfiguration.parameters(), layout.version()))
                .addAllHolds(holds.all())
                .addAllFeeds(feeds.all())
                .addAllJobs(jobs.all())
                .addAllMembers(members)
                .addAllPlacements(plan.changes())
                .build();
    }

    /** A new leader knows no time at first, and an earlier one is a bound too. */
    private long writtenMillis() {
        return clock.wallMillis() != 0 ? clock.wallMillis() : layout.writtenMillis();
    }

    private boolean hasAnythingToExpire() {
        return !holds.all().isEmpty() || feeds.all().stream().anyMatch(FeedStates::isLive) || jobs.hasRule();
    }

    /** Time in which this node was paused, or its clock jumped, is not silence of the others. */
    private void advanceClock(long nowMillis) {
        now += Math.clamp(nowMillis - lastCallMillis, 0, settings.get(Setting.REPORT_MILLIS));
        lastCallMillis = nowMillis;
        clock.advance(nowMillis);
    }
}
