package io.lhstore.core.txn;

import com.google.protobuf.ByteString;
import io.lhstore.core.admission.BucketAdmission;
import io.lhstore.core.bucket.BucketCommand;
import io.lhstore.core.oracle.OracleWatch;
import io.lhstore.core.replica.Tenure;
import io.lhstore.core.runtime.Call;
import io.lhstore.core.runtime.Context;
import io.lhstore.core.settings.Counter;
import io.lhstore.core.txn.view.Batch;
import io.lhstore.core.txn.view.Cells;
import io.lhstore.core.txn.view.Gate;
import io.lhstore.core.txn.view.Lease;
import io.lhstore.core.txn.view.ReadMarks;
import io.lhstore.core.txn.view.RecentPages.Page;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.LoadPage;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.wire.Response;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.ArrayList;
import java.util.List;

/**
 * Commits a page of blind writes in one phase: one command, no lock, and a commit timestamp that the leader asks for.
 * It takes only the keys that nobody else is using, and so never waits or makes another transaction fail by a lock. The
 * sender writes the rest by other means. See journal/import.md.
 */
final class PagePuts {
    private final Range range;
    private final Tenure tenure;
    private final Context context;
    private final Cells cells;
    private final Lease lease;
    private final ReadMarks marks;
    private final OracleWatch oracle;
    private final Gate gate;
    private final BucketAdmission admission;

    PagePuts(
            Range range,
            Tenure tenure,
            Cells cells,
            Lease lease,
            ReadMarks marks,
            OracleWatch oracle,
            Gate gate,
            BucketAdmission admission) {
        this.range = range;
        this.tenure = tenure;
        this.cells = cells;
        this.lease = lease;
        this.marks = marks;
        this.oracle = oracle;
        this.gate = gate;
        this.admission = admission;
        context = tenure.context();
    }

    void serve(Call call) {
        if (joinsEarlierCopy(call)) {
            return;
        }
        if (context.disk.isFull() || !tenure.hasRoom()) {
            // A transaction's deletions may use the reserve.
            call.reply(Response.Code.CONFLICT, "a disk is full");
        } else if (!admission.refusesLoad(call)) {
            lease.afterEarlierLeases(call, () -> oracle.unique(tenure, commit -> attempt(call, commit)));
        }
    }

    private boolean joinsEarlierCopy(Call call) {
        Page earlier = cells.pages.startedAt(call.request().getTimestamp());
        if (earlier != null) {
            answer(call, earlier);
        }
        return earlier != null;
    }

    private void attempt(Call call, long commit) {
        if (call.isAnswered() || joinsEarlierCopy(call) || gate.refuses(call)) {
            return;
        }
        long start = call.request().getTimestamp();
        if (start < Math.max(cells.fence(), cells.oldest())
                || commit <= Math.max(start, cells.pages.newestCommit())
                || lease.floor() == 0) {
            call.reply(Response.Code.CONFLICT);
        } else {
            commit(call, start, commit);
        }
    }

    private void commit(Call call, long start, long commit) {
        ByteString whole = call.request().getPutPage().getPage();
        Response.Builder answer = Response.newBuilder().setTimestamp(commit);
        IntArrayList taken = new IntArrayList();
        List<ByteString> runs = new ArrayList<>();
        LoadPage entry = new LoadPage(whole);
        int runFrom = 0;
        int end = 0;
        for (int index = 0; entry.next(); index++, end = entry.end()) {
            ByteString key = entry.key();
            if (range.contains(Keys.position(key))
                    && cells.find(key) == null
                    && !cells.turns.rowExcludes(key, 0)
                    && !cells.mayHaveChangedSince(key, start)
                    && marks.highest(key) < commit) {
                taken.add(key.hashCode());
            } else {
                answer.addLeftOut(index);
                runs.add(whole.substring(runFrom, end));
                runFrom = entry.end();
            }
        }
        if (taken.isEmpty()) {
            call.reply(Response.Code.CONFLICT);
            return;
        }
        runs.add(whole.substring(runFrom, end));
        context.counters.add(Counter.IMPORTED_KEYS, taken.size());
        Batch batch = cells.proposals.add(
                new BucketCommand.Put(start, commit, ByteString.copyFrom(runs), context.clock.witnessed()), null);
        Page page = new Page(start, new IntOpenHashSet(taken), batch, answer.build(), context.now());
        cells.pages.add(page);
        cells.proposals.hurry();
        answer(call, page);
    }

    /** Waiting for the rows holds the sender to their pace, so that no backlog builds before transactions' writes. */
    private void answer(Call call, Page page) {
        cells.proposals.afterWritten(
                page.batch(),
                call,
                () -> call.reply(page.answer().toBuilder().setContended(admission.areTransactionsRunning())));
    }
}
