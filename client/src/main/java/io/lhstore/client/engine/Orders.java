package io.lhstore.client.engine;

import io.lhstore.client.RefusedException;
import io.lhstore.client.UnavailableException;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.Moment;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.Stamp;
import io.lhstore.protocol.wire.Table;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/** Gives the control group orders that take effect at most once, never after a later one about the same thing, and never once their time is up. */
public final class Orders {
    /** Between the {@linkplain #header header} {@code before} and this order, no other was about that thing. */
    public record Answer(Response response, Table before) {}

    private final Engine engine;
    private final long deadline;

    /** All its calls together have that long. */
    public Orders(Engine engine, long timeoutMillis) {
        this.engine = engine;
        deadline = engine.timers.now() + timeoutMillis;
    }

    /** After a {@link RefusedException} it has no effect. After an {@link UnavailableException} it may have. */
    public CompletableFuture<Answer> give(AdminRequest order, RandomGenerator random) {
        return give(order, random.nextLong() | 1);
    }

    /** The confirmed table without members and placements. */
    public CompletableFuture<Table> header() {
        return confirmed().thenApply(Response::getTable);
    }

    private CompletableFuture<Response> confirmed() {
        Request.FetchTable.Builder fetch = Request.FetchTable.newBuilder()
                .setSince(Long.MAX_VALUE)
                .setPage(0)
                .setConfirmed(true);
        return engine.call(Request.newBuilder().setFetchTable(fetch), deadline);
    }

    private CompletableFuture<Answer> give(AdminRequest order, long id) {
        return confirmed().thenCompose(header -> {
            Table table = header.getTable();
            AdminRequest.Builder sent = order.toBuilder();
            Moment then = header.getMoment();
            sent.setStamp(Stamp.newBuilder()
                    .setId(id)
                    .setSeen(table.getVersion())
                    .setUntil(then.toBuilder().setMillis(then.getMillis() + deadline - engine.timers.now())));
            return engine.call(Request.newBuilder().setAdmin(sent), deadline)
                    .thenCompose(response -> switch (response.getCode()) {
                        case OK -> CompletableFuture.completedFuture(new Answer(response, table));
                        case CONFLICT -> give(order, id);
                        case TOO_OLD -> throw new UnavailableException(response.getDetail());
                        default -> throw Engine.failure(response);
                    });
        });
    }
}
