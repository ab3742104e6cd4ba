package io.lhstore.core.txn;

import com.google.protobuf.ByteString;
import io.lhstore.core.admission.BulkQueue;
import io.lhstore.core.replica.Replica;
import io.lhstore.core.replica.Tenure;
import io.lhstore.core.runtime.Call;
import io.lhstore.core.runtime.Context;
import io.lhstore.core.runtime.SlowReads;
import io.lhstore.core.settings.Counter;
import io.lhstore.core.settings.Setting;
import io.lhstore.core.txn.view.SafePoint;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Positions;
import io.lhstore.protocol.Range;
import io.lhstore.protocol.table.BucketWalk;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * One page of an ordered table, from all the wanted buckets that this node leads. Each of those takes its {@link Share} as
 * it would any scan, with a read mark, its lease and a wait for locks. Then one {@link OrderedRead} serves those that are
 * ready. The answer says which positions it covers, and groups the others by their likely leaders.
 *
 * <p>The call came to the leader of its key's bucket, the <em>anchor</em>. That one is always covered, or else the call
 * gets its refusal. So a client that asks for what is left always gets on, or learns why not.
 */
final class OrderedScan {
    /** Once the anchor is ready, so long for the others. One may have lost its leader, and would then never be. */
    private static final long PATIENCE_MICROS = 50_000;

    /** What a bucket that is led here counts for in a turn's work, in keys. */
    private static final int KEYS_PER_SHARE = 16;

    /** One bucket's part, as the request for a plain scan of those positions. */
    final class Share implements Call {
        private final Range range;
        private final boolean isAnchor;
        private final Request request;
        private boolean ended;

        private Share(Range range) {
            this.range = range;
            isAnchor = range.contains(Keys.position(call.request().getKey()));
            Request.Builder own = plain.toBuilder().setKey(Keys.startOf(range.first()));
            own.getScanBuilder().getFilterBuilder().setLast(range.last());
            request = own.build();
        }

        Range range() {
            return range;
        }

        @Override
        public Request request() {
            return request;
        }

        @Override
        public boolean isAnswered() {
            return ended || isOver();
        }

        /** It is refused. */
        @Override
        public void reply(Response.Builder response) {
            if (isAnchor && !isAnswered()) {
                call.reply(response);
            }
            end(null);
        }

        @Override
        public void heldUpBy(Supplier<@Nullable String> cause) {
            if (isAnchor) {
                call.heldUpBy(cause);
            }
        }

        @Override
        public void waitsFor(ByteString key) {
            if (isAnchor) {
                call.waitsFor(key);
            }
        }

        /** With a part, the rows show the snapshot there. */
        void end(OrderedRead.@Nullable Part part) {
            if (isAnswered()) {
                return;
            }
            ended = true;
            waiting--;
            if (part != null) {
                ready.add(part);
                isAnchorReady |= isAnchor;
            } else {
                leave(context.self(), range);
            }
            proceed();
        }
    }

    private final Tenure anchor;
    private final Context context;
    private final BulkQueue queue;
    private final Call call;
    private final Request plain;
    private final BucketWalk walk;
    private final List<Share> shares = new ArrayList<>();
    private final List<OrderedRead.Part> ready = new ArrayList<>();

    /** By the node that may lead them. */
    private final Map<Integer, List<Range>> others = new TreeMap<>();

    private int waiting;
    private boolean isWalking = true;
    private boolean isAnchorReady;
    private boolean isTimed;
    private boolean isReading;

    OrderedScan(Tenure anchor, BulkQueue queue, Call call) {
        this.anchor = anchor;
        this.queue = queue;
        this.call = call;
        context = anchor.context();
        Request.Scan scan = call.request().getScan();
        walk = new BucketWalk(Positions.decode(scan.getOrdered().getRangesList()));
        Request.Builder bare = call.request().toBuilder();
        bare.getScanBuilder().clearOrdered().clearCount().getFilterBuilder().setFromRow(OrderedRead.firstRow(scan));
        plain = bare.build();
    }

    void begin() {
        context.count(Counter.ORDERED_SCANS);
        context.searches.run(() -> {
            for (int i = 0; i < context.searches.sliceKeys() && !walk.isDone() && !isOver(); i++) {
                step();
            }
            isWalking = !walk.isDone();
            proceed();
            return isWalking && !isOver();
        });
    }

    /** The router takes the call elsewhere if the anchor's tenure ends. */
    private boolean isOver() {
        return isReading || anchor.isOver() || call.isAnswered();
    }

    private void step() {
        Replica replica = anchor.replicas().holding(walk.position());
        context.searches.passed(1);
        if (replica == null) {
            leave(walk.leader(context.layout), walk.take(context.layout));
        } else if (replica.service() == null) {
            leave(replica.raft().leaderId(), walk.take(Objects.requireNonNull(replica.range())));
        } else {
            context.searches.passed(KEYS_PER_SHARE);
            Share share = new Share(walk.take(Objects.requireNonNull(replica.range())));
            shares.add(share);
            waiting++;
            replica.serve(share);
        }
    }

    private void leave(int leader, Range range) {
        others.computeIfAbsent(leader, _ -> new ArrayList<>()).add(range);
    }

    private void proceed() {
        if (isWalking || !isAnchorReady) {
            return;
        } else if (waiting == 0) {
            read();
        } else if (!isTimed) {
            isTimed = true;
            context.after(PATIENCE_MICROS, this::read);
        }
    }

    private void read() {
        if (isOver()) {
            return;
        }
        isReading = true;
        shares.stream().filter(share -> !share.ended).forEach(share -> leave(context.self(), share.range));
        Request.Scan scan = call.request().getScan();
        int bytes = scan.getOrdered().getBrief() ? context.settings.getInt(Setting.BATCH_BYTES) : queue.pageBytes();
        OrderedRead read = new OrderedRead(call.request(), ready, List.copyOf(others.values()), bytes);
        anchor.beginOnce(call, scan, slow -> run(slow, read), this::answer);
    }

    private void run(SlowReads.Read<OrderedRead.Result> slow, OrderedRead read) {
        ToLongFunction<OrderedRead.Result> bytes = result -> result.page().getSerializedSize();
        Consumer<OrderedRead.Result> done = result -> slow.finish(result, bytes);
        if (call.request().getScan().getOrdered().getBrief()) {
            anchor.read(slow, read::from, bytes, done, () -> {});
        } else {
            queue.run(slow, read::from, done);
        }
    }

    private void answer(OrderedRead.Result result) {
        for (OrderedRead.Part part : result.parts()) {
            if (part.isOver()) {
                // Its rows may have left this node during the read.
                call.reply(Response.Code.RETRY, "a bucket changed its leader or split during the scan");
                return;
            } else if (SafePoint.refuses(call, part.oldest().getAsLong(), context)) {
                return;
            }
        }
        call.reply(result.page().toBuilder());
    }
}
