package io.lhstore.server.monitor;

import static io.netty.handler.codec.http.HttpResponseStatus.FORBIDDEN;
import static io.netty.handler.codec.http.HttpResponseStatus.NOT_FOUND;
import static io.netty.handler.codec.http.HttpResponseStatus.OK;
import static io.netty.handler.codec.http.HttpResponseStatus.SERVICE_UNAVAILABLE;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.lhstore.client.Store;
import io.lhstore.server.http.LocalCallers;
import io.lhstore.server.monitor.HttpExchange.Answer;
import io.lhstore.server.net.Holder;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.timeout.ReadTimeoutHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** A node's HTTP pages. They are made on threads of their own, and a slow console never holds up a health check. */
public final class Monitor implements AutoCloseable {
    /** How long the console waits for the cluster. */
    public static final Duration PATIENCE = Duration.ofSeconds(5);

    private static final int IDLE_SECONDS = 30;
    private static final int WAITING_PAGES = 64;

    private final Metrics metrics;
    private final Supplier<ProcessReadings> readings;
    private final Console console;
    private final InetSocketAddress listen;
    private final ExecutorService ownPages = thread("lhstore-http");
    private final ExecutorService clusterPages = thread("lhstore-console");

    public Monitor(
            Metrics metrics, Supplier<ProcessReadings> readings, Supplier<Store> client, InetSocketAddress listen) {
        this.metrics = metrics;
        this.readings = readings;
        this.console = new Console(client);
        this.listen = listen;
    }

    /** Takes over a connection. */
    public void serve(ChannelPipeline pipeline, Holder holder) {
        boolean tls = pipeline.get(SslHandler.class) != null;
        pipeline.addLast(
                new ReadTimeoutHandler(IDLE_SECONDS),
                new HttpServerCodec(),
                new HttpExchange(request -> tls || LocalCallers.isMeantFor(listen, request)
                        ? page(new QueryStringDecoder(request.uri()).path(), holder)
                        : completedFuture(Answer.text(FORBIDDEN, "use this node's loopback address"))));
    }

    private CompletableFuture<Answer> page(String path, Holder holder) {
        // The console asks the cluster with the node's own certificate.
        if (!holder.readsAll() && !path.equals("/health") && !path.equals("/metrics")) {
            return completedFuture(Answer.text(
                    FORBIDDEN,
                    "the console needs a certificate that reads all rows: this one gets /health and /metrics"));
        }
        return switch (path) {
            case "/health" -> CompletableFuture.supplyAsync(() -> health(holder), ownPages);
            case "/metrics" -> CompletableFuture.supplyAsync(this::metrics, ownPages);
            case "/" -> resource("console.html", "text/html");
            case "/console.css" -> resource("console.css", "text/css");
            case "/console.js" -> resource("console.js", "text/javascript");
            case "/console.json" -> json(console.now);
            case "/history.json" -> json(console.history);
            default -> completedFuture(Answer.text(NOT_FOUND, "the pages here are /, /health and /metrics"));
        };
    }

    private CompletableFuture<Answer> json(Console.Page page) {
        return CompletableFuture.supplyAsync(() -> new Answer(OK, "application/json", page.json()), clusterPages);
    }

    private Answer health(Holder holder) {
        ProcessReadings now = readings.get();
        List<String> problems = now.problems().stream().map(holder::shown).toList();
        // A warning must not fail the check: a load balancer would drop all nodes at once, a month early.
        String warnings = now.warnings().stream()
                .map(warning -> "\nwarning: " + holder.shown(warning))
                .collect(Collectors.joining());
        return problems.isEmpty()
                ? Answer.text(OK, "ok" + warnings)
                : Answer.text(SERVICE_UNAVAILABLE, String.join("\n", problems) + warnings);
    }

    private Answer metrics() {
        return asPage(metrics.snapshot(readings.get()));
    }

    static Answer asPage(MetricSnapshots snapshots) {
        ByteArrayOutputStream text = new ByteArrayOutputStream();
        try {
            PrometheusTextFormatWriter.create().write(text, snapshots);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return new Answer(OK, PrometheusTextFormatWriter.CONTENT_TYPE, text.toByteArray());
    }

    private CompletableFuture<Answer> resource(String name, String type) {
        return CompletableFuture.supplyAsync(
                () -> {
                    try (InputStream in = Objects.requireNonNull(Monitor.class.getResourceAsStream(name), name)) {
                        return new Answer(OK, type + "; charset=utf-8", in.readAllBytes());
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                },
                ownPages);
    }

    /** It exists only while there is work. When its queue is full, the connection is closed. */
    private static ExecutorService thread(String name) {
        return new ThreadPoolExecutor(
                0,
                1,
                IDLE_SECONDS,
                TimeUnit.SECONDS,
                new ArrayBlockingQueue<>(WAITING_PAGES),
                new DefaultThreadFactory(name, true));
    }

    @Override
    public void close() {
        ownPages.shutdown();
        clusterPages.shutdown();
        console.close();
    }
}
