package io.lhstore.core.observe;

import io.lhstore.core.runtime.PeerContext;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.TakeWork;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Serves a worker that takes this process for one node. All loops get its requests, since each knows its own tickets.
 * It is given the first work that one of them offers, and the others' offers before any loop is asked again.
 */
final class SiblingWork {
    private static final long MEMORY_MILLIS = 30_000;

    private static final class Worker {
        final Queue<Response.Builder> offers = new ArrayDeque<>();

        @Nullable
        Consumer<Response.Builder> waiting;

        /** How many loops have yet to answer a request for work. */
        int owed;

        long waitingId;
        long heardAt;

        void answer(Response.Builder response) {
            Consumer<Response.Builder> asker = waiting;
            waiting = null;
            if (asker != null) {
                asker.accept(response);
            }
        }

        void offered(Response.Builder response) {
            owed--;
            if (response.getWorkCount() > 0 && waiting == null) {
                offers.add(response);
            } else if (response.getWorkCount() > 0 || owed == 0) {
                answer(response);
            }
        }
    }

    private final PeerContext context;
    private final BiConsumer<Request, Consumer<Response.Builder>> serve;
    private final Map<Long, Worker> workers = new LinkedHashMap<>();
    private long lastId;

    /** @param serve has the loop that the request names answer it, once */
    SiblingWork(PeerContext context, BiConsumer<Request, Consumer<Response.Builder>> serve) {
        this.context = context;
        this.serve = serve;
    }

    void serve(Request request, Consumer<Response.Builder> answer) {
        TakeWork asked = request.getTakeWork();
        Worker worker = workers.computeIfAbsent(asked.getWorker(), _ -> new Worker());
        worker.heardAt = context.now();
        if (asked.getLimit() > 0 && worker.offers.isEmpty()) {
            if (worker.waitingId != request.getId()) {
                worker.answer(Response.newBuilder());
            }
            worker.waiting = answer;
            worker.waitingId = request.getId();
            worker.owed += context.siblings.ids().size() + 1;
            askAll(request, worker::offered);
        } else {
            askAll(
                    request.toBuilder()
                            .setTakeWork(asked.toBuilder().clearLimit())
                            .build(),
                    _ -> {});
            answer.accept(asked.getLimit() > 0 ? worker.offers.remove() : Response.newBuilder());
        }
    }

    private void askAll(Request request, Consumer<Response.Builder> answer) {
        context.siblings.ids().forEach(loop -> serve.accept(addressed(request, loop), answer));
        serve.accept(addressed(request, context.self()), answer);
    }

    /** A loop leaves an earlier request with the same id unanswered. */
    private Request addressed(Request request, int loop) {
        return request.toBuilder()
                .setId(++lastId)
                .setTakeWork(request.getTakeWork().toBuilder().setNode(loop))
                .build();
    }

    /** The tickets of the offers that nobody took have expired by then. */
    void tick() {
        workers.values().removeIf(worker -> context.now() - worker.heardAt > MEMORY_MILLIS);
    }
}
