package io.lhstore.core.node;

import io.lhstore.core.control.ControlService;
import io.lhstore.core.relay.ReportRelay;
import io.lhstore.core.routing.Directory;
import io.lhstore.core.runtime.PeerContext;
import io.lhstore.core.settings.Counter;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.wire.Directive;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.PeerMessage;
import io.lhstore.protocol.wire.Report;
import io.lhstore.protocol.wire.ReportReceipt;
import io.lhstore.protocol.wire.Reports;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reports that go through relays: this node's, and those that it passes on. Each step is answered with the table. A relay
 * is trusted only while the leader's receipts keep coming, so whatever ails it, its nodes go past it before they are missed.
 */
final class RelayedReports {
    /** A receipt comes with the answer to the next report, or to the one after. */
    private static final int MOST_UNCONFIRMED = 3;

    private final PeerContext context;
    private final Directory directory;
    private final TableExchange tables;
    private final Supplier<@Nullable ControlService> leading;
    private final ReportRelay relay;
    private long sent;
    private long confirmed;

    RelayedReports(
            PeerContext context,
            Directory directory,
            TableExchange tables,
            Supplier<@Nullable ControlService> leading) {
        this.context = context;
        this.directory = directory;
        this.tables = tables;
        this.leading = leading;
        relay = new ReportRelay(context, this::passOn);
    }

    void tick() {
        relay.sendIfDue();
    }

    /** Sends this node's report through its relay, if it has one. Returns whether that will do. */
    boolean send(Report report) {
        sent = report.getNumber();
        int informant = directory.lag.informant();
        if (informant != 0) {
            ask(informant, Reports.newBuilder());
        }
        if (directory.uplinks.best() == 0 || report.getDeaf() || !hasTimeToDoubt()) {
            return false;
        }
        relay.add(context.self(), report);
        relay.sendIfDue();
        boolean trusted = confirmed > 0 && sent - confirmed <= MOST_UNCONFIRMED;
        if (!trusted) {
            context.count(Counter.REPORTS_PAST_RELAY);
        }
        return trusted;
    }

    /** Half of the time after which a node is down already counts against it. */
    private boolean hasTimeToDoubt() {
        return (MOST_UNCONFIRMED + 2) * context.settings.get(Setting.REPORT_MILLIS)
                <= context.settings.get(Setting.DOWN_MILLIS) / 2;
    }

    /** Returns false if there is no relay whose answer would cross the network. */
    boolean askForPadding() {
        int remote = directory.uplinks.bestRemote();
        if (remote != 0) {
            ask(remote, Reports.newBuilder().setWantsPadding(true));
        }
        return remote != 0;
    }

    private void passOn(List<Report> reports) {
        int uplink = directory.uplinks.best();
        int node = uplink != 0 ? uplink : directory.leaderOf(Groups.CONTROL);
        if (node != 0 && node != context.self()) {
            ask(node, Reports.newBuilder().addAllReports(reports).setForLeader(uplink == 0));
        }
    }

    private void ask(int node, Reports.Builder reports) {
        reports.setTableVersion(context.layout.version()).setTablePage(tables.wantedPage());
        context.outbox.send(node, PeerMessage.newBuilder().setReports(reports).build());
    }

    void onReports(int from, Reports reports) {
        ControlService control = leading.get();
        Directive.Builder answer = Directive.newBuilder()
                .addAllReceipts(relay.takeReceipts(from))
                .setOldestView(control == null ? context.peers.oldestView() : control.oldestView());
        for (Report report : reports.getReportsList()) {
            if (control != null) {
                control.onRelayedReport(report, answer::addReceipts);
            } else if (!reports.getForLeader()) {
                context.count(Counter.REPORTS_RELAYED);
                relay.add(from, report);
            }
        }
        relay.sendIfDue();
        Member asker = context.layout.member(from);
        if (asker != null) {
            Hearing.answer(reports.getWantsPadding(), answer);
            tables.offerIn(
                    answer,
                    asker.getAddress(),
                    control == null ? context.layout : control.layout(),
                    reports.getTableVersion(),
                    reports.getTablePage());
            context.outbox.send(
                    asker.getAddress(),
                    PeerMessage.newBuilder().setDirective(answer).build());
        }
    }

    /** @param own gets those that are for this node */
    void onReceipts(List<ReportReceipt> receipts, Consumer<ReportReceipt> own) {
        for (ReportReceipt receipt : receipts) {
            if (receipt.getNode() != context.self()) {
                relay.keep(receipt);
            } else if (receipt.getNumber() > confirmed && receipt.getNumber() <= sent) {
                confirmed = receipt.getNumber();
                own.accept(receipt);
            }
        }
        for (int lower : relay.relaysAmong(receipts)) {
            Directive.Builder passed = Directive.newBuilder().addAllReceipts(relay.takeReceipts(lower));
            context.outbox.send(
                    lower, PeerMessage.newBuilder().setDirective(passed).build());
        }
    }
}
