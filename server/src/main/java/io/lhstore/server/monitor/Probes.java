package io.lhstore.server.monitor;

import static io.netty.handler.codec.http.HttpResponseStatus.NOT_FOUND;
import static io.netty.handler.codec.http.HttpResponseStatus.OK;
import static io.netty.handler.codec.http.HttpResponseStatus.SERVICE_UNAVAILABLE;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.lhstore.client.Store;
import io.lhstore.client.UnavailableException;
import io.lhstore.server.monitor.HttpExchange.Answer;
import io.lhstore.transport.Transport;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * {@code /live} and {@code /ready}, for callers with no certificate. They get a verdict that was reached beforehand, so
 * they learn nothing else and cause the node no work. The port outlasts the node's boots, and is open during a replay.
 */
public final class Probes {
    private static final int CONNECTION_SECONDS = 5;
    private static final int LOOK_SECONDS = 1;

    private final ScheduledExecutorService looks =
            Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("lhstore-readiness", true));

    private volatile @Nullable Watch watch;

    private Probes() {}

    public static Probes listen(InetSocketAddress socket) {
        Probes probes = new Probes();
        ChannelFuture bound = new ServerBootstrap()
                .group(Transport.newLoops(1, "lhstore-probes"))
                .channel(Transport.serverChannel())
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        var end = channel.eventLoop()
                                .schedule(
                                        () -> {
                                            var _ = channel.close();
                                        },
                                        CONNECTION_SECONDS,
                                        TimeUnit.SECONDS);
                        channel.closeFuture().addListener(_ -> end.cancel(false));
                        channel.pipeline()
                                .addLast(
                                        new HttpServerCodec(),
                                        new HttpExchange(request -> completedFuture(
                                                probes.page(new QueryStringDecoder(request.uri()).rawPath()))));
                    }
                })
                .bind(socket)
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            throw new UnavailableException(
                    "cannot listen for probes on " + socket.getHostString() + ":" + socket.getPort() + ": "
                            + Transport.explain(bound.cause()),
                    bound.cause());
        }
        return probes;
    }

    /** For a boot that has begun to serve. */
    public synchronized void watch(Supplier<ProcessReadings> readings, Supplier<Store> client) {
        watch = new Watch(readings, client);
    }

    /** Until the next boot the node is alive, and not ready. */
    public synchronized void unwatch() {
        Watch last = watch;
        watch = null;
        if (last != null) {
            last.looking.cancel(false);
        }
    }

    private Answer page(String path) {
        Watch now = watch;
        return switch (path) {
            case "/live" -> verdict(now == null || now.answers);
            case "/ready" -> verdict(now != null && now.readiness.isReady());
            default -> Answer.text(NOT_FOUND, "the pages here are /live and /ready");
        };
    }

    private static Answer verdict(boolean yes) {
        return yes ? Answer.text(OK, "ok") : Answer.text(SERVICE_UNAVAILABLE, "no");
    }

    private final class Watch {
        private final Supplier<ProcessReadings> readings;
        private final Supplier<Store> client;
        private final Readiness readiness = new Readiness(System::nanoTime);
        private final Future<?> looking;
        private volatile boolean answers = true;

        Watch(Supplier<ProcessReadings> readings, Supplier<Store> client) {
            this.readings = readings;
            this.client = client;
            looking = looks.scheduleWithFixedDelay(this::look, 0, LOOK_SECONDS, TimeUnit.SECONDS);
        }

        private void look() {
            boolean answered = false;
            try {
                ProcessReadings now = readings.get();
                answered = now.silent() == 0;
                readiness.looked(
                        answered && now.loops().stream().allMatch(Readings::doesItsShare), () -> othersAgree(now));
            } catch (RuntimeException e) {
                LoggerFactory.getLogger(Probes.class).debug("cannot tell whether the node is ready", e);
                readiness.looked(false, () -> false);
            }
            answers = answered;
        }

        /** Only its leaders know whether it is benched or behind. */
        private boolean othersAgree(ProcessReadings now) {
            try (Store store = client.get()) {
                int id = now.loops().getFirst().node().getMember().getId();
                return store.admin().awaitReturn(List.of(id), Duration.ZERO).isEmpty();
            }
        }
    }
}
