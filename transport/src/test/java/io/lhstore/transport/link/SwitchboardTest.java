package io.lhstore.transport.link;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.transport.Identity;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** An agent between workers and nodes, any of which may stop reading. */
class SwitchboardTest {
    private static final long CLUSTER = 77;
    private static final int MEMORY = 16 << 20;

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

    private record Stream(Trunk from, Trunk to) {}

    private final List<Stream> streams = new ArrayList<>();
    private final List<Trunk> stuck = new ArrayList<>();
    private final Map<String, Node> nodes = new HashMap<>();
    private final List<Runnable> afterHold = new ArrayList<>();
    private final Switchboard board = new Switchboard(this::dial, afterHold::add, MEMORY);
    private final Worker one = new Worker("one");
    private final Worker two = new Worker("two");
    private final Node a = Objects.requireNonNull(nodes.get("a:1"));
    private final Node b = Objects.requireNonNull(nodes.get("b:1"));

    @Test
    void aStuckWorkersLongAnswersStayOnTheNodeAndOthersOvertakeThem() {
        stuck.add(one);
        for (int i = 0; i < 5; i++) {
            a.way("one").send(sized(8 << 20));
        }
        a.way("two").send(sized(1));
        a.way("two").send(sized(1 << 20));
        settle();
        assertThat(two.kinds).startsWith(Kind.FRAME).endsWith(Kind.LAST_PIECE);
        assertThat(board.metrics().get("queued_bytes")).isBetween(1L << 20, 2L << 20);

        stuck.clear();
        settle();
        assertThat(one.kinds).filteredOn(Kind.LAST_PIECE::equals).hasSize(5);
        assertThat(board.metrics()).containsEntry("queued_bytes", 0L);
    }

    @Test
    void aNameThatLeadsToAnotherNodeIsGivenUpThoughAWorkerIsIdleThere() {
        Response.Builder answer =
                Response.newBuilder().setId(Identity.QUESTION.getRequests(0).getId());
        answer.getInfoBuilder().getMemberBuilder().setAddress("b:1");
        for (Node node : List.of(a, b)) {
            assertThat(node.askedWhoItIs).isTrue();
            node.way("").send(Frame.newBuilder().addResponses(answer).build());
        }
        settle();

        assertThat(board.metrics()).containsEntry("nodes", 1L);
        assertThat(one.kinds).containsExactly(Kind.CLOSE);
    }

    @Test
    void aNodeKeepsAStuckWorkersAnswersOnlyForSeconds() {
        stuck.add(one);
        a.way("one").send(sized(8 << 20));
        for (int millis = 0; millis < 6000; millis += Switchboard.TICK_MILLIS) {
            board.tick();
            settle();
        }
        assertThat(a.ways).containsOnlyKeys("two");
    }

    @Test
    void aLongAnswerGetsThroughAConnectionThatShortOnesKeepFull() {
        a.way("one").send(sized(1 << 20));
        Trunk agent =
                streams.stream().filter(stream -> stream.from == a).findAny().orElseThrow().to;
        for (int write = 0; write < 20; write++) {
            ByteBuf bytes = Objects.requireNonNull(a.take());
            for (int i = 0; i < 5; i++) {
                a.way("two").send(sized(30_000));
            }
            agent.read(bytes);
            a.written(bytes.writerIndex());
        }
        stuck.add(agent);
        settle();
        assertThat(one.kinds).endsWith(Kind.LAST_PIECE);
    }

    @Test
    void aWorkerThatReadsNoShortAnswersIsDropped() {
        stuck.add(one);
        Gateway.Way way = a.way("one");
        for (int sent = 0; sent < MEMORY; sent += 30_000) {
            way.send(sized(30_000));
            settle();
        }
        assertThat(a.ways).containsOnlyKeys("two");
        assertThat(b.ways).containsOnlyKeys("two");
        assertThat(board.metrics()).containsEntry("queued_bytes", 0L);
    }

    @Test
    void whoeverFillsTheWayToAStuckNodeGoesRoundIt() {
        stuck.add(a);
        for (int i = 0; i < 200; i++) {
            one.send(Kind.FRAME, 1, sized(200_000));
        }
        one.send(Kind.FRAME, 2, sized(200_000));
        two.send(Kind.FRAME, 1, sized(1));
        settle();
        assertThat(one.kinds).containsExactly(Kind.CLOSE);
        assertThat(two.kinds).isEmpty();
        assertThat(b.frames).hasSize(1);
        assertThat(board.metrics().get("queued_bytes")).isLessThan(2 << 20);
    }

    @Test
    void aBadFrameEndsOnlyItsOwnRoute() {
        one.send(Kind.FRAME, 1, "no frame");
        two.send(Kind.FRAME, 1, sized(1));
        settle();
        assertThat(one.kinds).containsExactly(Kind.CLOSE);
        assertThat(a.ways).containsOnlyKeys("two");
        assertThat(a.frames).containsExactly(sized(1));
    }

    @Test
    void aFlippedBitSendsNoFrameToAnotherNode() {
        one.send(Kind.FRAME, 1, sized(1));
        streams.get(0).to.read(Objects.requireNonNull(one.take()).setInt(Integer.BYTES, 2));
        settle();
        assertThat(b.frames).isEmpty();
        assertThat(one.kinds).containsExactly(Kind.CLOSE);
    }

    @Test
    void aBatchHasTheOldestSnapshotAndOnlyThoseWhoAskedBeforeItLeft() {
        answerOnce(one, "one");
        answerOnce(two, "two");
        stuck.add(a);
        one.send(Kind.TIMESTAMPS, 1, asking(7, 2, 50));
        two.send(Kind.TIMESTAMPS, 1, asking(8, 3, 40));
        settle();
        stuck.clear();
        settle();
        one.send(Kind.TIMESTAMPS, 1, asking(9, 1, 0));
        settle();
        assertThat(a.frames).containsExactly(asking(1, 5, 40), asking(2, 1, 0));

        a.way("").send(issuing(1, 100));
        a.way("").send(issuing(1, 200));
        settle();
        assertThat(one.frames).containsExactly(issuing(7, 100));
        assertThat(two.frames).containsExactly(issuing(8, 102));
    }

    @Test
    void aWorkerThatTheNodeHasYetToAcceptAsksForTimestampsUnderItsOwnCertificate() {
        one.send(Kind.TIMESTAMPS, 1, asking(7, 2, 50));
        settle();
        assertThat(a.frames).containsExactly(asking(7, 2, 50));
        assertThat(a.ways).containsOnlyKeys("one", "two");
    }

    @Test
    void aFrameThatNamesNoClusterReachesNone() {
        one.send(Kind.FRAME, 1, sized(1).toBuilder().clearCluster().build());
        two.send(Kind.TIMESTAMPS, 1, asking(8, 3, 0).toBuilder().clearCluster().build());
        settle();
        assertThat(a.frames).isEmpty();
        assertThat(one.kinds).containsExactly(Kind.CLOSE);
        assertThat(two.kinds).containsExactly(Kind.CLOSE);
    }

    @Test
    void anAnswerWaitsForTheRestOfItsSetOnlyForAWhile() {
        Trunk toOne = holdAnAnswer();
        afterHold.forEach(Runnable::run);
        assertThat(toOne.holdsRecords()).isFalse();
    }

    @Test
    void noAnswerWaitsForOneThatCameInPieces() {
        Trunk toOne = holdAnAnswer();
        b.way("one").send(sized(1 << 20));
        settle();
        stuck.clear();
        settle();
        stuck.add(one);
        a.way("one").send(issuing(3, 1));
        settle();
        assertThat(toOne.holdsRecords()).isFalse();
    }

    /** The first of a set of four. Gives the agent's end of that worker's trunk. */
    private Trunk holdAnAnswer() {
        ByteBuffer ids = ByteBuffer.allocate(5 * Long.BYTES);
        ids.asLongBuffer().put(new long[] {0, 1, 2, 3, 4});
        one.send(Kind.TOGETHER, 0, ids.array(), ids.capacity());
        stuck.add(one);
        settle();
        a.way("one").send(issuing(1, 1));
        settle();
        Trunk toOne = streams.get(0).to;
        assertThat(toOne.holdsRecords()).isTrue();
        return toOne;
    }

    private void answerOnce(Worker worker, String name) {
        a.way(name).send(sized(1));
        settle();
        worker.frames.clear();
    }

    private static Frame asking(long id, int count, long oldestOpen) {
        Request.Timestamps.Builder wanted =
                Request.Timestamps.newBuilder().setCount(count).setOldestOpen(oldestOpen);
        return Frame.newBuilder()
                .setCluster(CLUSTER)
                .setToLoop(0)
                .addRequests(Request.newBuilder().setId(id).setTimestamps(wanted))
                .build();
    }

    private static Frame issuing(long id, long timestamp) {
        return Frame.newBuilder()
                .setFrom(3)
                .addResponses(Response.newBuilder().setId(id).setTimestamp(timestamp))
                .build();
    }

    private static Frame sized(int bytes) {
        return Frame.newBuilder()
                .setCluster(CLUSTER)
                .addResponses(Response.newBuilder().setValue(ByteString.copyFrom(new byte[bytes])))
                .build();
    }

    private <T extends Trunk> T dial(String process, Function<Trunk.Socket, T> trunk) {
        T ours = trunk.apply(SOCKET);
        connect(ours, nodes.computeIfAbsent(process, unknown -> new Node()));
        return ours;
    }

    private void connect(Trunk near, Trunk far) {
        streams.addAll(List.of(new Stream(near, far), new Stream(far, near)));
        near.greet();
        far.greet();
    }

    private void settle() {
        for (boolean moved = true; moved; ) {
            moved = false;
            for (Stream stream : List.copyOf(streams)) {
                ByteBuf bytes = stuck.contains(stream.to) ? null : stream.from.take();
                if (bytes != null) {
                    moved = true;
                    stream.to.read(bytes);
                    stream.from.written(bytes.writerIndex());
                }
            }
        }
    }

    private final class Worker extends Trunk {
        final List<Kind> kinds = new ArrayList<>();
        final List<Frame> frames = new ArrayList<>();

        Worker(String name) {
            super(SOCKET);
            connect(this, board.accept(SOCKET, name, ""));
            send(Kind.OPEN, 1, "a:1");
            send(Kind.OPEN, 2, "b:1");
            settle();
            kinds.clear();
        }

        @Override
        protected void received(Kind kind, int route) throws IOException {
            kinds.add(kind);
            if (kind == Kind.FRAME) {
                frames.add(frame());
            }
        }

        @Override
        protected void ended(String reason) {}
    }

    private static final class Node extends Gateway {
        final Map<String, Way> ways = new HashMap<>();
        final List<Frame> frames = new ArrayList<>();

        final Map<String, Way> agents = new HashMap<>();
        boolean askedWhoItIs;

        Node() {
            super(SOCKET);
        }

        Way way(String worker) {
            return Objects.requireNonNull((worker.isEmpty() ? agents : ways).get(worker));
        }

        @Override
        protected Client admit(Way way, String address, String subject) {
            (address.isEmpty() ? agents : ways).put(address, way);
            return new Client() {
                @Override
                public void arrived(Frame frame, int bytes) {
                    if (frame.equals(Identity.QUESTION)) {
                        askedWhoItIs = true;
                    } else {
                        frames.add(frame);
                    }
                }

                @Override
                public void left(int bytes) {}

                @Override
                public void closed() {
                    ways.remove(address);
                }
            };
        }
    }
}
