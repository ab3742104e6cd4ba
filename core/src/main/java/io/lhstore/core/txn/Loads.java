package io.lhstore.core.txn;

import com.google.protobuf.ByteString;
import io.lhstore.core.bucket.BucketCommand;
import io.lhstore.core.io.RowChange.Version;
import io.lhstore.core.io.Rows;
import io.lhstore.core.replica.Tenure;
import io.lhstore.core.runtime.Call;
import io.lhstore.core.runtime.Context;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.Response.Code;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Commits a page of a restore in one step, with no lock for each key.
 *
 * <p>From the page's arrival until the rows show it, reads and prewrites in its span wait, as they would for locks. Its
 * commit timestamp is asked for after that, and after earlier leases. So it is above every snapshot that was answered
 * without the page, and a transaction that started below it finds the conflict.
 */
final class Loads {
    private static final int MOST_WAITING = 4;

    private final Tenure tenure;
    private final Context context;
    private final Cells cells;
    private final Lease lease;
    private final BulkQueue queue;
    private final Range range;
    private final Consumer<Call> service;
    private final Waiters held = new Waiters();
    private final List<Call> waiting = new ArrayList<>();
    private @Nullable Page current;

    /** @param service serves a call that had to wait */
    Loads(Tenure tenure, Cells cells, Lease lease, BulkQueue queue, Range range, Consumer<Call> service) {
        this.tenure = tenure;
        this.cells = cells;
        this.lease = lease;
        this.queue = queue;
        this.range = range;
        this.service = service;
        context = tenure.context();
    }

    /** If true, the call is served again later. */
    boolean holdsUp(Call call) {
        Page page = current;
        if (page == null) {
            return false;
        }
        Request request = call.request();
        boolean inTheWay =
                request.hasScan() || ((request.hasGet() || request.hasPrewrite()) && page.spans(request.getKey()));
        if (inTheWay) {
            held.add(call, () -> service.accept(call));
        }
        return inTheWay;
    }

    boolean isIdle() {
        return current == null;
    }

    void serve(Call call) {
        waiting.removeIf(Call::isAnswered);
        if (waiting.size() >= MOST_WAITING
                || context.backlogBytes() > context.settings.get(Setting.BACKLOG_BYTES) / 4) {
            call.reply(Code.OVERLOADED, "node " + context.self() + " is busy writing");
        } else if (context.disk.isFull() || !tenure.hasRoom()) {
            call.reply(Code.DISK_FULL, "a disk is full: free space or add nodes");
        } else if (current != null) {
            waiting.add(call);
        } else {
            lease.afterEarlierLeases(call, () -> begin(call));
        }
    }

    private void begin(Call call) {
        if (current != null) {
            waiting.add(call);
            return;
        }
        current = new Page(call);
        current.check();
    }

    /** It stands in for its call, since it must go on even if that is sent back for waiting too long. */
    private final class Page implements Call {
        final Call call;
        final List<Response.Entry> entries;
        final ByteString resume;

        Page(Call call) {
            this.call = call;
            List<Response.Entry> all = call.request().getLoad().getEntriesList();
            int end = all.size();
            while (!range.contains(Keys.position(all.get(end - 1).getKey()))) {
                end--;
            }
            entries = all.subList(0, end);
            resume = end < all.size() ? all.get(end).getKey() : ByteString.EMPTY;
        }

        boolean spans(ByteString key) {
            return Keys.ORDER.compare(key, entries.getFirst().getKey()) >= 0
                    && Keys.ORDER.compare(key, entries.getLast().getKey()) <= 0;
        }

        /** No key in the span can come into use from here on, so the rows tell all about those that are not in use now. */
        void check() {
            List<ByteString> inUse = cells.all().stream()
                    .map(cell -> cell.key)
                    .filter(this::spans)
                    .toList();
            queue.run(this, this::absentFrom, tenure.whileLasting(absent -> {
                if (absent.isEmpty()) {
                    // What the rows show is committed, whoever leads by now.
                    reply(Response.newBuilder().setResume(resume));
                } else if (!inUse.isEmpty() && absent.stream().anyMatch(entry -> inUse.contains(entry.getKey()))) {
                    reply(Response.newBuilder()
                            .setCode(Code.RETRY)
                            .setDetail("a transaction is writing a key of the backup"));
                } else {
                    askForTimestamps(absent);
                }
            }));
        }

        private List<Response.Entry> absentFrom(Rows rows) {
            List<Response.Entry> absent = new ArrayList<>(entries.size());
            for (Response.Entry entry : entries) {
                Version newest = rows.read(entry.getKey(), Long.MAX_VALUE);
                if (newest == null
                        || (newest.value() == null
                                && newest.commit() < call.request().getTimestamp())) {
                    absent.add(entry);
                }
            }
            return absent;
        }

        private void askForTimestamps(List<Response.Entry> absent) {
            Request two = Request.newBuilder()
                    .setTimestamps(Request.Timestamps.newBuilder().setCount(2))
                    .build();
            context.questions.add(new Context.Question(two, tenure.whileLasting(answer -> {
                if (answer.getCode() == Code.OK) {
                    commit(absent, answer.getTimestamp());
                } else {
                    reply(Response.newBuilder().setCode(Code.RETRY).setDetail(answer.getDetail()));
                }
            })));
        }

        private void commit(List<Response.Entry> absent, long start) {
            cells.noteLoad(start + 1);
            Batch last = Batch.PAST;
            for (Response.Entry entry : absent) {
                last = cells.proposals.add(
                        new BucketCommand.Load(new Version(entry.getKey(), start, start + 1, entry.getValue())), null);
            }
            cells.proposals.afterWritten(
                    last, this, () -> reply(Response.newBuilder().setResume(resume)));
        }

        @Override
        public Request request() {
            return call.request();
        }

        @Override
        public boolean isAnswered() {
            return current != this;
        }

        @Override
        public void reply(Response.Builder response) {
            call.reply(response);
            current = null;
            held.release();
            List<Call> next = List.copyOf(waiting);
            waiting.clear();
            next.stream().filter(load -> !load.isAnswered()).forEach(Loads.this::serve);
        }
    }
}
