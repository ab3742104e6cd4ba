package io.lhstore.core.control;

import io.lhstore.core.control.jobs.Archives;
import io.lhstore.core.replica.Tenure;
import io.lhstore.core.runtime.Call;
import io.lhstore.core.runtime.PeerContext;
import io.lhstore.protocol.table.Deletions;
import io.lhstore.protocol.table.FeedStates;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.table.StandbyPlans;
import io.lhstore.protocol.table.StandbySnapshots;
import io.lhstore.protocol.table.SweepPlans;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.Archive;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.FeedOrder;
import io.lhstore.protocol.wire.HoldOrder;
import io.lhstore.protocol.wire.JobOrder;
import io.lhstore.protocol.wire.Moment;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.StandbyPlan;
import io.lhstore.protocol.wire.TableOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Takes administrators' orders, and answers each once the first change that was drafted after it is durable, and has spread. */
final class OrderDesk {
    /** Every node hears of each change of the table, so readers' acknowledgements share one this often, for each node. */
    private static final long ACKNOWLEDGE_MILLIS_PER_NODE = 2;

    private record Waiting(Call call, Response.Builder answer) {}

    private final Layout layout;
    private final Archives archives;
    private final Controller controller;
    private final Tenure tenure;
    private final long tenureId;
    private final Receipts receipts;
    private final OrderAnswers answers;
    private final KnownAges ages;
    private final ImportGate imports;
    private final SpreadingDrops drops;
    private final List<Waiting> undrafted = new ArrayList<>();
    private final List<Waiting> drafted = new ArrayList<>();
    private final List<Call> acknowledgements = new ArrayList<>();
    private long acknowledgedAt;

    /** The last step of a reader that has changed its feed, until that is durable. Later ones may rely on the change. */
    private @Nullable Waiting recording;

    OrderDesk(Layout layout, Archives archives, Controller controller, Tenure tenure, long tenureId) {
        this.tenureId = tenureId;
        this.layout = layout;
        this.archives = archives;
        this.controller = controller;
        this.tenure = tenure;
        receipts = new Receipts(layout, archives);
        answers = new OrderAnswers(controller.roster, tenure::confirm);
        ages = new KnownAges(layout, tenure);
        imports = new ImportGate(layout, controller.holds, controller.reconfiguration, tenure);
        drops = new SpreadingDrops(layout, controller.roster.barrier::stored);
    }

    Moment moment() {
        return Moment.newBuilder()
                .setTenure(tenureId)
                .setMillis(tenure.context().clock.monotonic())
                .build();
    }

    void serve(Call call) {
        AdminRequest order = call.request().getAdmin();
        if (onlyAsks(order)) {
            Waiting question = new Waiting(call, Response.newBuilder());
            addHoldsOrJobs(question);
            reply(question);
        } else if (order.getFeed().hasAcknowledge()) {
            ages.whenKnown(call, () -> acknowledgements.add(call));
        } else if (order.getFeed().hasCreate()) {
            ages.whenKnown(call, () -> admit(call));
        } else if (order.hasFeed() && !FeedStates.defines(order.getFeed())) {
            askFeed(call, order.getFeed());
        } else if (order.hasDefineObserver() && controller.isDefined(order.getDefineObserver())) {
            // Every worker repeats the definition as it starts, and they must not hold each other up.
            receipts.overtake(order);
            undrafted.add(new Waiting(call, Response.newBuilder()));
        } else if (order.hasDefineObserver() && controller.catalog.observers().getLastDrop() != 0) {
            defineAfterDrop(call);
        } else if (order.hasTable()) {
            dateTableOrder(call);
        } else {
            admit(call);
        }
    }

    private void askFeed(Call call, FeedOrder order) {
        Waiting question = new Waiting(call, controller.feeds.answer(order));
        if (controller.feeds.recordOpenBatches(order.getName())) {
            recording = question;
        }
        if (recording == null) {
            reply(question);
        } else {
            undrafted.add(question);
        }
    }

    private void admit(Call call) {
        AdminRequest order = call.request().getAdmin();
        undrafted.add(new Waiting(call, receipts.admit(order, moment(), () -> carryOut(order))));
    }

    /** Transactions that committed before the drop may still have locks. */
    private void defineAfterDrop(Call call) {
        AdminRequest order = call.request().getAdmin();
        admitDated(call, () -> controller.catalog.observers().getLastDrop(), timestamp -> define(order, timestamp));
    }

    /** Its sender's timestamp may be long past. A new table must be younger than any snapshot that has read its namesake. */
    private void dateTableOrder(Call call) {
        TableOrder order = call.request().getAdmin().getTable();
        if (order.hasCreate() && drops.has(order.getName())) {
            call.reply(Response.Code.RETRY, "the drop of the table " + order.getName() + " has yet to reach all nodes");
            return;
        }
        admitDated(call, order.hasCreate() ? drops::count : () -> 0, timestamp -> {
            Response.Builder answer = carryOut(AdminRequest.newBuilder()
                    .setTable(order.toBuilder().setNow(Math.max(order.getNow(), timestamp)))
                    .build());
            if (order.hasDrop() && answer.getCode() == Response.Code.OK) {
                drops.add(order.getName());
            }
            return answer;
        });
    }

    /** Carries the order out with a new timestamp, unless a drop has come first meanwhile. */
    private void admitDated(Call call, LongSupplier lastDrop, LongFunction<Response.Builder> carryOut) {
        AdminRequest order = call.request().getAdmin();
        long before = lastDrop.getAsLong();
        Request.Builder one = Request.newBuilder();
        one.getTimestampsBuilder().setCount(1);
        tenure.context().questions.add(new PeerContext.Question(one.build(), tenure.whileLasting(answer -> {
            if (call.isAnswered()) {
                return;
            }
            if (answer.getCode() == Response.Code.OK && before == lastDrop.getAsLong()) {
                undrafted.add(new Waiting(
                        call, receipts.admit(order, moment(), () -> carryOut.apply(answer.getTimestamp()))));
            } else {
                call.reply(Response.Code.RETRY, "the order needs a timestamp from after the last drop");
            }
        })));
    }

    private Response.Builder define(AdminRequest order, long timestamp) {
        String name = order.getDefineObserver().getName();
        boolean isNew = !controller.catalog.has(name);
        Response.Builder answer = carryOut(order);
        if (isNew && controller.catalog.has(name)) {
            controller.catalog.date(name, timestamp);
        }
        return answer;
    }

    void tick(long now) {
        imports.tick();
        takeAcknowledgements(now);
        if (answers.isAnyHeld()) {
            controller.reviewBarrier();
            answers.release();
        }
    }

    /** They need no receipts, since a copy that comes late moves nothing. */
    private void takeAcknowledgements(long now) {
        if (!acknowledgements.isEmpty()
                && now - acknowledgedAt
                        >= ACKNOWLEDGE_MILLIS_PER_NODE * layout.members().size()) {
            acknowledgedAt = now;
            acknowledgements.forEach(call -> undrafted.add(
                    new Waiting(call, grant(call.request().getAdmin().getFeed()))));
            acknowledgements.clear();
        }
    }

    private Response.Builder grant(FeedOrder order) {
        return controller.feeds.grant(order, controller.feeds.dates(controller.clock.steadyMillis(), ages::leastAge));
    }

    private static boolean onlyAsks(AdminRequest order) {
        return order.hasHold()
                ? order.getHold().getName().isEmpty()
                : order.hasJob() && order.getJob().getActionCase() == JobOrder.ActionCase.ACTION_NOT_SET;
    }

    private Response.Builder carryOut(AdminRequest order) {
        if (order.hasJob()) {
            Response.Builder stopped = imports.stop(order.getJob());
            return stopped != null ? stopped : Receipts.answer(controller.jobs.grant(order.getJob()));
        } else if (order.getFeed().hasCreate() && controller.jobs.isStandby()) {
            return Receipts.answer("this cluster is a standby: create the feed at its source");
        } else if (order.hasFeed()) {
            return grant(order.getFeed());
        } else if (order.hasHold()) {
            long timestamp = order.getHold().getTimestamp();
            StandbyPlan standby = StandbyPlans.showing(layout.jobs());
            if (timestamp != 0 && standby != null && !StandbySnapshots.has(standby, timestamp)) {
                return Receipts.answer(StandbySnapshots.lack(standby, timestamp));
            }
            long horizon = horizon(order.getHold());
            return Receipts.answer(
                    timestamp != 0 && timestamp < horizon
                            ? "timestamp " + timestamp + " is too old to hold: keys were restored or recovered at "
                                    + horizon
                            : controller.holds.grant(
                                    order.getHold(),
                                    controller.clock.steadyMillis(),
                                    tenure.context().clock.wall()));
        }
        return controller.onAdmin(order);
    }

    /** A backup that has read its snapshot must still be able to renew its hold, and to keep the deletions since. */
    private long horizon(HoldOrder hold) {
        boolean isNew =
                controller.holds.all().stream().noneMatch(held -> held.getName().equals(hold.getName()));
        return Math.max(
                controller.jobs.horizon(), isNew && !hold.getDeletionsOnly() ? controller.jobs.horizons.highest() : 0);
    }

    /** The controller has drafted all that was ordered so far. Returns what must be logged with that. */
    Archive draft() {
        drafted.addAll(undrafted);
        undrafted.clear();
        return Archive.newBuilder()
                .addAllReceipts(receipts.draft())
                .addAllJobs(controller.jobs.takeRetired())
                .build();
    }

    /** The last draft is applied, or changed nothing. */
    void settle() {
        answers.follow(layout);
        drops.follow();
        for (Waiting waiting : drafted) {
            // As they are now: another order may undo this one before it has spread.
            addHoldsOrJobs(waiting);
            if (waiting.answer.getCode() == Response.Code.OK
                    && OrderAnswers.isAwaited(waiting.call.request().getAdmin())) {
                answers.add(waiting.call, layout.version(), waiting.answer.build());
            } else {
                reply(waiting);
            }
        }
        recording = drafted.contains(recording) ? null : recording;
        drafted.clear();
    }

    private void addHoldsOrJobs(Waiting waiting) {
        AdminRequest order = waiting.call.request().getAdmin();
        Response.Builder answer = waiting.answer;
        if (order.hasJob()) {
            long during = order.getJob().getDuring();
            boolean forgotten = during != 0 && !Deletions.reachBackTo(during, archives.jobs());
            archives.jobs().stream()
                    .filter(job -> forgotten || isAbout(order.getJob(), job))
                    .forEach(answer::addJobs);
            answer.addAllJobs(layout.jobs());
        } else if (order.hasHold()) {
            answer.addAllHolds(layout.holds());
        }
    }

    private void reply(Waiting waiting) {
        tenure.confirm(() -> waiting.call.reply(waiting.answer));
    }

    private static boolean isAbout(JobOrder order, ClusterJob job) {
        return job.getId() == order.getId()
                || job.getRound() == order.getRound()
                || (order.getDuring() != 0 && order.getDuring() < SweepPlans.end(job.getSweep()))
                || (order.hasSubmit() && job.getCommand() == order.getSubmit().getCommand());
    }
}
