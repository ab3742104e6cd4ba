package io.lhstore.core.routing;

import io.lhstore.core.runtime.Call;
import io.lhstore.core.runtime.Context;
import io.lhstore.core.settings.Counter;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.request.Operation;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response.Code;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;

/**
 * Keeps the node's queues short by asking clients for a {@link StartDelay}. Where that is not enough to bound its memory,
 * it sheds the work that starts transactions, so that the work that ends them gets through.
 */
public final class Admission {
    /** Even an idle node always has a few records on their way. */
    private static final long IDLE_BACKLOG_BYTES = 64 << 10;

    /** The limit on requests allows for this much of each. */
    private static final int SHORT_REQUEST_BYTES = 512;

    /** Prewrites up to this size may pass the backlog, by one part in so many of its limit. */
    private static final int SHORT_PREWRITE_BYTES = 4 << 10;

    private static final int PASSING_PARTS = 16;

    private final Context context;
    private final long requestLimit;
    private final long backlogLimit;
    private final long warmUpMillis;
    private final long tickMillis;
    private final StartDelay startDelay;
    private long tickedAt;
    private long requests;
    private long passedBytes;

    /** Apart, so that no kind of work takes the room of another. */
    private final Object2LongOpenHashMap<Operation.Stage> bytesByStage = new Object2LongOpenHashMap<>();

    public Admission(Context context) {
        this.context = context;
        requestLimit = context.settings.get(Setting.REQUEST_LIMIT);
        backlogLimit = context.settings.get(Setting.BACKLOG_BYTES);
        warmUpMillis = 3 * context.settings.get(Setting.ELECTION_MILLIS);
        tickMillis = context.settings.get(Setting.TICK_MILLIS);
        startDelay = new StartDelay(context.settings.get(Setting.QUEUE_MILLIS));
    }

    /** A tick waits for the loop as long as a frame in a socket's buffer does. */
    public void tick() {
        long monotonicMillis = context.clock.monotonic();
        long late = Math.max(0, monotonicMillis - tickedAt - tickMillis);
        tickedAt = monotonicMillis;
        long elsewhere = Math.max(context.disk.readQueueMillis(), context.surroundings.socketQueueMillis());
        startDelay.sample(
                tickedAt,
                Math.max(late, elsewhere),
                startDelay.millis() == 0 || !context.peers.manyAskForDelay(context.now()));
        if (startDelay.millis() > 0) {
            context.count(Counter.START_DELAY_TICKS);
        }
    }

    public int startDelayMillis() {
        return startDelay.millis();
    }

    public int queueMillis() {
        return startDelay.standingMillis();
    }

    /** A new leader serves only once its rows are written, and slowly while its code is cold or old frames fill its sockets. */
    public boolean isStrained() {
        return context.now() < context.clock.resumedAt() + warmUpMillis
                || !context.fitness.isFit(context.self())
                || context.backlogBytes() > Math.max(backlogLimit / 16, IDLE_BACKLOG_BYTES);
    }

    /** Counts the call as in progress. If it may not go on, answers it and returns false. */
    boolean enter(Call call) {
        Request request = call.request();
        Operation.Stage stage = Operation.of(request).stage();
        int bytes = bytesOf(request);
        long before = bytesByStage.addTo(stage, bytes);
        boolean backlogged = stage == Operation.Stage.LOCK
                ? !admitsLock(bytes, before)
                : bytes > 0 && before > backlogLimit * (stage == Operation.Stage.FINISH ? 2 : 1);
        if (stage == Operation.Stage.READ || stage == Operation.Stage.LOCK) {
            startDelay.countRequest();
        }
        requests++;
        // Calls that wait for a lost group can fill any limit, and only a recovery ends that.
        boolean recovers = request.getAdmin().hasRecover() || request.getAdmin().hasRecoveryReport();
        if (backlogged || (Math.max(requests, context.rows.unfinishedReads()) > limitFor(stage) && !recovers)) {
            context.count(Counter.OVERLOAD_REFUSALS);
            call.reply(Code.OVERLOADED, "node " + context.self() + " is overloaded");
        }
        return !call.isAnswered();
    }

    /** A large transaction has a thousand prewrites waiting for any room that comes free, and a small one has one. */
    private boolean admitsLock(int bytes, long inProgressBytes) {
        if (inProgressBytes + context.backlogBytes() <= backlogLimit) {
            passedBytes = 0;
            return true;
        } else if (bytes > SHORT_PREWRITE_BYTES || passedBytes > backlogLimit / PASSING_PARTS) {
            return false;
        }
        passedBytes += bytes + SHORT_REQUEST_BYTES;
        return true;
    }

    /** Reads and turns wait for locks, so they must leave room for the prewrites that the locks' owners still need. */
    private long limitFor(Operation.Stage stage) {
        return switch (stage) {
            case READ -> requestLimit;
            case LOCK -> requestLimit * 3 / 2;
            case FINISH, OTHER -> requestLimit * 2;
        };
    }

    void leave(Call call) {
        requests--;
        bytesByStage.addTo(Operation.of(call.request()).stage(), -bytesOf(call.request()));
    }

    private static int bytesOf(Request request) {
        Operation operation = Operation.of(request);
        if (operation.stage() == Operation.Stage.LOCK) {
            return request.getKey().size()
                    + request.getPrewrite().getPrimary().size()
                    + request.getPrewrite().getValue().size()
                    + request.getLoad().getPage().size();
        }
        return operation.stage() == Operation.Stage.READ || operation.target() == Operation.Target.BUCKET
                ? Math.max(0, request.getSerializedSize() - SHORT_REQUEST_BYTES)
                : 0;
    }
}
