package io.lhstore.server.net;

import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.Request;
import io.lhstore.transport.FlushPolicy;
import io.lhstore.transport.Transport;
import io.lhstore.transport.link.Gateway;
import io.lhstore.transport.link.TrunkChannel;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollChannelOption;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ObjLongConsumer;

/** A link agent's connection. The loops see each worker behind it as a client with a connection of its own. */
final class AgentConnection extends TrunkChannel {
    private final NettyNetwork network;
    private final Traffic traffic;
    private final Channel channel;
    private final Holder agent;
    private final ObjLongConsumer<Request.OperationCase> requestNanos;
    private final Berth berth;
    private final Workers workers;
    private volatile long unsentBytes;
    private long unfinishedBytes;

    AgentConnection(
            NettyNetwork network,
            Traffic traffic,
            Channel channel,
            Holder agent,
            ObjLongConsumer<Request.OperationCase> requestNanos) {
        super(network.loop(), channel);
        this.network = network;
        this.traffic = traffic;
        this.channel = channel;
        this.agent = agent;
        this.requestNanos = requestNanos;
        berth = new Berth(network.nextNumber(), network, traffic);
        channel.config().setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, (long) Gateway.AHEAD_BYTES);
        workers = carry(Workers::new);
        channel.closeFuture().addListener(closed -> hold(0));
    }

    @Override
    protected FlushPolicy.Link newLink(Channel own, Runnable write) {
        return network.newLink(own, write);
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        if (channel.isActive() && !hold(workers.unfinishedBytes())) {
            traffic.refused(channel.remoteAddress(), "unfinished frames fill this node's buffers");
            var _ = channel.close();
        } else if (channel.isActive() && berth.shouldMove() && drain() && unsentBytes == 0) {
            berth.move(channel);
        }
    }

    /** Counts the memory of the unfinished record, and says whether there is room for it. */
    private boolean hold(long bytes) {
        long growth = bytes - unfinishedBytes;
        unfinishedBytes = bytes;
        // Beyond the share of direct clients, so that their long frames don't cost a whole machine its connection.
        return growth == 0 || traffic.unfinishedBytes.addAndGet(growth) <= traffic.limitBytes * 3 / 2 || growth < 0;
    }

    private final class Workers extends Gateway {
        Workers(Socket socket) {
            super(socket);
        }

        @Override
        protected Client admit(Way way, String address, String subject) throws IOException {
            Holder holder = agent.worker(subject)
                    .orElseThrow(() ->
                            new IOException("its certificate names no role, or has rights that its agent's lacks"));
            if (!network.hasRoomForWorker()) {
                throw new IOException(network.whyFull());
            }
            Worker worker = new Worker(way, address, holder);
            network.revocations.watch(holder, worker.revoke);
            if (network.revocations.includes(holder)) {
                worker.closed();
                throw new IOException(Revocations.REASON);
            }
            network.workers.put(worker.number, worker);
            return worker;
        }

        @Override
        @SuppressWarnings("NonAtomicVolatileUpdate") // Other threads only read.
        protected void backlogChanged(long bytes) {
            unsentBytes += bytes;
            traffic.queuedForClients.add(bytes);
            SendQueue.reviewReading(channel, unsentBytes <= AHEAD_BYTES ? 0 : unsentBytes, traffic);
            if (bytes <= -SendQueue.LARGE_FRAME_BYTES) {
                network.drained();
            }
        }
    }

    private final class Worker implements Gateway.Client, Outlet {
        private final long number = network.nextNumber();
        private final RequestTimer timer = new RequestTimer(requestNanos);
        private final AtomicLong queued = new AtomicLong();
        private final Gateway.Way way;
        private final String address;
        private final Holder holder;
        private final Runnable revoke = this::revoke;

        Worker(Gateway.Way way, String address, Holder holder) {
            this.way = way;
            this.address = address;
            this.holder = holder;
        }

        /** In a task of its own, by when the route is open. */
        private void revoke() {
            channel.eventLoop().execute(() -> {
                synchronized (channel) {
                    way.close(Revocations.REASON);
                }
            });
        }

        @Override
        public Holder holder() {
            return holder;
        }

        @Override
        public void arrived(Frame frame, int bytes) throws IOException {
            if (network.revocations.includes(holder) || network.revocations.includes(agent)) {
                throw new IOException(Revocations.REASON);
            } else if (!holder.role.maySend(frame)) {
                throw new IOException("it sent what only a node may send");
            }
            timer.asked(frame);
            berth.deliver(number, holder.admit(frame, this::write), bytes);
        }

        @Override
        public boolean count(Frame frame) {
            count(frame.getSerializedSize());
            return true;
        }

        private void count(int bytes) {
            queued.addAndGet(bytes);
            traffic.queuedForClients.add(bytes);
        }

        @Override
        public void sendCounted(Frame frame) {
            if (channel.eventLoop().inEventLoop()) {
                timer.answered(frame);
                synchronized (channel) {
                    way.send(frame);
                }
            } else {
                channel.eventLoop().execute(() -> sendCounted(frame));
            }
        }

        @Override
        public void left(int bytes) {
            count(-bytes);
            if (bytes >= SendQueue.LARGE_FRAME_BYTES) {
                network.drained();
            }
        }

        @Override
        public void closed() {
            network.workers.remove(number);
            network.revocations.forget(revoke);
        }

        @Override
        public EventLoop eventLoop() {
            return channel.eventLoop();
        }

        @Override
        public long queuedBytes() {
            long shared = unsentBytes;
            return queued.get() + (shared <= 2 * Gateway.AHEAD_BYTES ? 0 : shared);
        }

        @Override
        public String remoteAddress() {
            return (address.isEmpty() ? "a worker" : address) + " via " + Transport.remoteAddress(channel);
        }
    }
}
