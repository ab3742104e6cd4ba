package io.lhstore.server.monitor;

import static io.netty.handler.codec.http.HttpResponseStatus.NOT_FOUND;
import static io.netty.handler.codec.http.HttpResponseStatus.OK;

import io.lhstore.server.monitor.HttpExchange.Answer;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** A link agent's HTTP pages, and a gateway's metrics. */
public final class AgentPages {
    private AgentPages() {}

    /** In Prometheus's text format, with {@code kind} in each name. */
    public static byte[] metrics(String kind, Map<String, Number> figures) {
        return Monitor.asPage(Metrics.ofAgent(kind, figures)).body();
    }

    /** Takes over a connection. The pages are made on other threads, since the first one loads many classes. */
    public static void serve(ChannelPipeline pipeline, Supplier<Map<String, Number>> figures) {
        pipeline.addLast(new HttpServerCodec(), new HttpExchange(request -> {
            String path = new QueryStringDecoder(request.uri()).path();
            return CompletableFuture.supplyAsync(() -> switch (path) {
                case "/health" -> Answer.text(OK, "ok");
                case "/metrics" -> Monitor.asPage(Metrics.ofAgent("link", figures.get()));
                default -> Answer.text(NOT_FOUND, "the pages here are /health and /metrics");
            });
        }));
    }
}
