package io.lhstore.core.recovery;

import io.lhstore.core.runtime.Context;
import io.lhstore.core.runtime.PeerContext;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.table.StrandedList;
import io.lhstore.protocol.wire.RecoveryReport;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.StrandedTransaction;
import java.util.List;

/** Sends one step's findings to the control group's leader. The last page is repeated, and a new leader asks for all. */
final class ReportPages {
    private final Context context;
    private final Findings findings;
    private final Runnable turned;

    /** Tells these pages from those of this node's earlier processes. 0 while there is only one. */
    private long series;

    private int skipped;

    /** @param turned runs when another page is due */
    ReportPages(Context context, Findings findings, Runnable turned) {
        this.context = context;
        this.findings = findings;
        this.turned = turned;
    }

    void send(RecoveryReport.Builder report) {

        int from = skipped;
        List<StrandedTransaction> rest =
                findings.news().subList(from, findings.news().size());
        List<StrandedTransaction> page = StrandedList.page(rest, context.settings.getInt(Setting.BATCH_BYTES));
        boolean isLast = page.size() == rest.size();
        if (isLast) {
            report.addAllRanges(findings.done.encode())
                    .addAllSurvived(findings.survived.values())
                    .addAllOutdated(findings.outdated)
                    .addAllLostHalves(findings.lostHalves.encode())
                    .setFound(findings.found);
        } else if (series == 0) {
            series = context.random.nextLong() | 1;
        }
        Request.Builder request = Request.newBuilder();
        request.getAdminBuilder()
                .setRecoveryReport(report.setSeries(series).setSkipped(from).addAllTransactions(page));
        context.log.afterSync(() -> context.questions.add(new PeerContext.Question(request.build(), answer -> {
            if (answer.getCode() == Response.Code.CONFLICT) {
                skipped = 0;
            } else if (answer.getCode() == Response.Code.OK && !isLast && skipped == from) {
                skipped += page.size();
                turned.run();
            }
        })));
    }
}
