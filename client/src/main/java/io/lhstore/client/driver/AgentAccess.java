package io.lhstore.client.driver;

import io.lhstore.client.engine.Engine;
import io.lhstore.client.link.Linked;
import io.lhstore.transport.Address;
import io.lhstore.transport.Tls;
import io.lhstore.transport.link.Trunk;
import io.lhstore.transport.link.TrunkChannel;
import java.security.cert.X509Certificate;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The real clock and socket for an engine that uses a link agent. */
record AgentAccess(Address agent, ClientLoop loop, @Nullable Tls tls, Consumer<Consumer<Engine>> events)
        implements Linked.Surroundings {
    @Override
    public long millis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }

    @Override
    public void after(int millis, Runnable task) {
        var unused = loop.schedule(() -> events.accept(engine -> task.run()), millis, TimeUnit.MILLISECONDS);
    }

    @Override
    public void tell(Consumer<Engine> event) {
        events.accept(event);
    }

    @Override
    public @Nullable X509Certificate certificate() {
        return tls == null ? null : tls.certificate();
    }

    @Override
    public <T extends Trunk> T dial(Function<Trunk.Socket, T> trunk) {
        TrunkChannel channel = new TrunkChannel(loop, this) {
            @Override
            protected void failed(Throwable cause) {
                if (cause instanceof Error) {
                    loop.fail(cause);
                } else {
                    super.failed(cause);
                }
            }
        };
        T made = channel.carry(trunk);
        channel.dialAgent(agent, tls == null ? null : tls::connectingToAgent);
        return made;
    }
}
