package io.lhstore.core.control;

import io.lhstore.core.control.jobs.Archives;
import io.lhstore.core.control.jobs.LostDeletions;
import io.lhstore.core.control.jobs.OldRestore;
import io.lhstore.core.recovery.RecoveryJob;
import io.lhstore.core.replica.Service;
import io.lhstore.core.replica.Tenure;
import io.lhstore.core.runtime.Basics;
import io.lhstore.core.runtime.Call;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.table.FeedStates;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.table.RecoveryPlans;
import io.lhstore.protocol.table.Registry;
import io.lhstore.protocol.table.TablePages;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.Archive;
import io.lhstore.protocol.wire.Enlist;
import io.lhstore.protocol.wire.FeedLag;
import io.lhstore.protocol.wire.Holdup;
import io.lhstore.protocol.wire.Listing;
import io.lhstore.protocol.wire.Marks;
import io.lhstore.protocol.wire.RecoveryPlan;
import io.lhstore.protocol.wire.Report;
import io.lhstore.protocol.wire.ReportReceipt;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.Table;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs a {@link Controller} for one tenure, and replicates its changes one at a time. */
public final class ControlService implements Service {
    private final Layout layout;
    private final Tenure tenure;
    private final Basics context;
    private final Controller controller;
    private final Crews crews;
    private final RecoveryJob recovery;
    private final OldRestore oldRestore;
    private final LostDeletions lostDeletions;
    private final long id;
    private final OrderDesk desk;
    private final MarkDesk marks;
    private final RegistryDesk registry;
    /** Of the last report that was taken from each node. */
    private final Int2LongMap reportNumbers = new Int2LongOpenHashMap();

    private boolean changing;

    /** No job may end meanwhile: the recovery would neither list it as done, nor have it start over. */
    private boolean recordingRecovery;

    ControlService(Layout layout, Archives archives, FolderMarks marks, Registry registry, Tenure tenure) {
        this.layout = layout;
        this.tenure = tenure;
        this.marks = new MarkDesk(marks, tenure);
        this.registry = new RegistryDesk(layout, registry, tenure);
        context = tenure.context();
        controller = new Controller(layout, context.settings, context.random, context.now());
        crews = new Crews(context.now());
        recovery = new RecoveryJob(layout, tenure);
        oldRestore = new OldRestore(layout, tenure.context().questions::add);
        lostDeletions = new LostDeletions(layout, archives, controller.jobs);
        id = context.random.nextLong() | 1;
        desk = new OrderDesk(layout, archives, controller, tenure, id);
    }

    /** Differs between tenures, since each starts with no facts. */
    public long id() {
        return id;
    }

    /** The applied table, which may be ahead of the one that this node follows. */
    public Layout layout() {
        return layout;
    }

    public long oldestView() {
        return controller.oldestView();
    }

    public boolean isOracleSilent() {
        return controller.isOracleSilent();
    }

    public List<Holdup> holdups() {
        return controller.holdups();
    }

    public List<FeedLag> feedLags() {
        return layout.feeds().stream()
                .map(feed -> FeedStates.lag(feed, context.clock.wall()))
                .toList();
    }

    public void onReport(Report report) {
        reportNumbers.put(report.getMember().getId(), report.getNumber());
        controller.onReport(report, context.now());
        if (report.hasMark()) {
            marks.hear(report.getMark());
        }
    }

    /**
     * A relay may hold a report for any time, so one that has been overtaken is dropped. It gets a receipt only if that
     * was by little: a node that doubts its relay sends each report both ways.
     */
    public void onRelayedReport(Report report, Consumer<ReportReceipt.Builder> receipts) {
        int node = report.getMember().getId();
        long behind = reportNumbers.get(node) - report.getNumber();
        if (behind < 0) {
            onReport(report);
        }
        if (behind <= 1) {
            receipts.accept(ReportReceipt.newBuilder()
                    .setNode(node)
                    .setNumber(report.getNumber())
                    .setLeader(context.self())
                    .setTerm(id)
                    .setOracleSilent(isOracleSilent()));
        }
    }

    @Override
    public void serve(Call call) {
        if (call.request().hasEnlist()) {
            enlist(call);
            return;
        }
        if (call.request().hasFetchTable()) {
            fetchTable(call);
            return;
        }
        AdminRequest order = call.request().getAdmin();
        if (order.hasClaim()) {
            registry.serveClaim(call);
            return;
        }
        if (order.hasRecover() || order.hasRecoveryReport() || order.hasSettleDoubts()) {
            recovery.serve(call);
            return;
        }
        desk.serve(call);
    }

    private void fetchTable(Call call) {
        Request.FetchTable fetch = call.request().getFetchTable();
        Consumer<Marks> answer = registered -> call.reply(
                Response.newBuilder().setTable(page(fetch, registered)).setMoment(desk.moment()));
        if (fetch.getRegisters() != 0) {
            registry.register(fetch, answer);
        } else {
            tenure.confirm(() -> answer.accept(Marks.getDefaultInstance()));
        }
    }

    private Table page(Request.FetchTable fetch, Marks registered) {
        int most = TablePages.placementsIn(context.settings.getInt(Setting.BATCH_BYTES));
        Table page = layout.page(fetch.getSince(), fetch.getPage(), most);
        return fetch.getMarksOf() == 0
                ? page
                : page.toBuilder()
                        .setMarks(marks.of(fetch.getMarksOf()))
                        .mergeMarks(registered)
                        .build();
    }

    /** An import relies on a mere count, and a former leader's lacks those who have turned to its successor. */
    private void enlist(Call call) {
        Enlist enlist = call.request().getEnlist();
        Runnable answer = () -> call.reply(Response.newBuilder().setCrew(crews.enlist(enlist, context.now())));
        if (enlist.getWorker() == 0) {
            tenure.confirm(answer);
        } else {
            answer.run();
        }
    }

    @Override
    public void tick() {
        marks.tick(context.now());
        oldRestore.tick(context.now());
        controller.holds.expire(controller.clock.steadyMillis(), context.clock.wall());
        if (!recordingRecovery) {
            controller.jobs.review(tenure.context().questions::add);
            controller.jobs.followSource(tenure.context());
        }
        lostDeletions.review();
        desk.tick(context.now());
        if (changing) {
            return;
        }
        Table change = nextChange();
        if (change == null) {
            desk.settle();
            return;
        }
        changing = true;
        tenure.propose(change.toByteString(), () -> {
            changing = false;
            recordingRecovery = false;
            desk.settle();
        });
    }

    private @Nullable Table nextChange() {
        if (RecoveryPlans.isRunning(layout.recovery())) {
            controller.giveUp(RecoveryPlans.givenUp(layout.recovery()));
        }
        Table change = controller.nextChange(context.now());
        Archive archive = controller.hasDraftedAll() ? desk.draft() : Archive.getDefaultInstance();
        RecoveryPlan plan = recovery.nextChange(change);
        if (change != null || oldRestore.mark() != layout.restoreMark()) {
            change = toAmend(change).setRestoreMark(oldRestore.mark()).build();
        }
        if (plan != null) {
            recordingRecovery = RecoveryPlans.id(plan) != RecoveryPlans.id(layout.recovery());
            change = toAmend(change)
                    .setRecovery(recordingRecovery ? lostDeletions.listedIn(plan) : lostDeletions.amended(plan))
                    .build();
        } else if (change != null) {
            RecoveryPlan amended = lostDeletions.amended(layout.recovery());
            change = amended.equals(layout.recovery())
                    ? change
                    : toAmend(change).setRecovery(amended).build();
        }
        Listing.Builder listing = plan == null ? recovery.nextListing() : null;
        if (listing != null) {
            change = toAmend(change)
                    .addListings(listing.setVersion(layout.version() + 1))
                    .build();
        }
        return archive.equals(Archive.getDefaultInstance())
                ? change
                : toAmend(change).setArchive(archive).build();
    }

    private Table.Builder toAmend(@Nullable Table change) {
        return (change != null ? change : layout.since(layout.version()))
                .toBuilder().setVersion(layout.version() + 1);
    }
}
