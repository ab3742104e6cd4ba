package io.lhstore.client.link;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.client.engine.Engine;
import io.lhstore.client.engine.calls.Transport;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.transport.FlushPolicy;
import io.lhstore.transport.link.Kind;
import io.lhstore.transport.link.Trunk;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A worker whose address for its cluster may lead the agent elsewhere. */
class LinkedTest implements Transport, Linked.Surroundings {
    private static final long OURS = 7;
    private static final Trunk.Socket SOCKET = new Trunk.Socket() {
        @Override
        public ByteBuf buffer() {
            return Unpooled.buffer();
        }

        @Override
        public void wantsWrite(int bytes, boolean urgent) {}

        @Override
        public void close(ByteBuf last) {}
    };

    private final List<Frame> direct = new ArrayList<>();
    private final List<Frame> passed = new ArrayList<>();
    private final List<Frame> delivered = new ArrayList<>();
    private final List<Trunk> dialled = new ArrayList<>();
    private final Linked linked = new Linked(this, this);
    private final Trunk agent = new Trunk(SOCKET) {
        @Override
        protected void received(Kind kind, int route) throws IOException {
            if (kind == Kind.OPEN) {
                send(Kind.OPENED, route, "");
            } else if (kind == Kind.FRAME) {
                passed.add(frame());
            }
        }

        @Override
        protected void ended(String reason) {}
    };

    @Test
    void onlyAFrameThatNamesItsClusterGoesThroughTheAgent() {
        Frame first = ask(0);
        Frame second = ask(OURS);
        Frame answer = answer(OURS, Response.Code.OK);
        assertThat(direct).containsExactly(first);
        assertThat(passed).containsExactly(second);
        assertThat(delivered).containsExactly(answer);
    }

    @ParameterizedTest
    @CsvSource({"8, WRONG_CLUSTER", "0, NOT_INITIALIZED"})
    void aStrangersAnswerSendsTheWorkerRoundTheAgent(long cluster, Response.Code code) {
        ask(OURS);
        answer(cluster, code);
        Frame again = ask(OURS);
        assertThat(delivered).isEmpty();
        assertThat(direct).containsExactly(again);
    }

    private Frame ask(long cluster) {
        Frame frame = Frame.newBuilder()
                .setCluster(cluster)
                .addRequests(Request.newBuilder().setId(1))
                .build();
        linked.send("db:7400", frame);
        settle();
        return frame;
    }

    private Frame answer(long cluster, Response.Code code) {
        Frame frame = Frame.newBuilder()
                .setCluster(cluster)
                .addResponses(Response.newBuilder().setId(1).setCode(code))
                .build();
        agent.send(Kind.FRAME, 1, frame);
        settle();
        return frame;
    }

    private void settle() {
        for (Trunk worker : dialled) {
            move(worker, agent);
            move(agent, worker);
            move(worker, agent);
        }
    }

    private static void move(Trunk from, Trunk to) {
        ByteBuf bytes = from.take(new FlushPolicy.Link(() -> {}, 0));
        if (bytes != null) {
            to.read(bytes);
        }
    }

    @Override
    public void send(String address, Frame frame) {
        direct.add(frame);
    }

    @Override
    public void close(String address) {}

    @Override
    public long millis() {
        return 0;
    }

    @Override
    public void after(int millis, Runnable task) {}

    @Override
    public void tell(Consumer<Engine> event) {}

    @Override
    public void deliver(String address, Frame frame) {
        delivered.add(frame);
    }

    @Override
    public <T extends Trunk> T dial(Function<Trunk.Socket, T> trunk) {
        T worker = trunk.apply(SOCKET);
        dialled.add(worker);
        worker.greet();
        agent.greet();
        return worker;
    }
}
