package io.lhstore.client.standby;

import io.lhstore.client.driver.Lanes;
import io.lhstore.client.engine.Engine;
import io.lhstore.client.engine.calls.Options;
import io.lhstore.protocol.request.ClientTag;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.StandbyPlan;
import io.lhstore.transport.Address;
import io.lhstore.transport.Tls;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A standby's connection to its source. It is for nodes and commands, not for applications. */
public final class SourceClient implements AutoCloseable {
    /** A page that takes longer is asked for again. */
    public static final long TIMEOUT_MILLIS = 10_000;

    private final Lanes lanes;

    /** It reads the certificates, and so may block. */
    public SourceClient(StandbyPlan.Source source) {
        Tls tls = source.getTls().isEmpty() ? null : Tls.load(Path.of(source.getTls()));
        lanes = new Lanes(
                Address.parseList(source.getAddresses()),
                source.getGeneration(),
                tls,
                null,
                Options.DEFAULT.with(new ClientTag("lhstore-standby", "", true)),
                Lanes.PATIENT);
    }

    /** Gives an {@link #answer}, whatever happens. */
    public CompletableFuture<Response> ask(Request request) {
        return lanes.next()
                .call(null, request, TIMEOUT_MILLIS)
                .handle((response, failure) -> answer(response, failure, lanes.generation()));
    }

    /** Marks it with the generation that the client knows afterwards. That only moves forward, and answers of earlier ones are ignored */
    public static Response answer(@Nullable Response response, @Nullable Throwable failure, long generation) {
        Response.Builder answer = failure == null
                ? Objects.requireNonNull(response).toBuilder()
                : Response.newBuilder()
                        .setCode(Response.Code.RETRY)
                        .setDetail(String.valueOf(Engine.cause(failure).getMessage()));
        return answer.setGeneration(generation).build();
    }

    @Override
    public void close() {
        lanes.close();
    }
}
