package io.lhstore.server.net;

import io.lhstore.protocol.Plants;
import io.lhstore.protocol.request.Refusal;
import io.lhstore.protocol.request.Refusal.Reason;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.transport.FlushPolicy;
import io.lhstore.transport.FrameDecoder;
import io.lhstore.transport.Identity;
import io.lhstore.transport.PacedLoop;
import io.lhstore.transport.Transport;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.io.IOException;
import java.util.function.LongFunction;
import java.util.function.ObjLongConsumer;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * One connection that carries frames, to a client or a peer: its rights, its share of memory and its signs of life. Its
 * handler runs on the thread that owns the sockets, or on a {@link SocketThread}.
 */
final class Connection extends ChannelInboundHandlerAdapter implements Outlet {
    private static final Frame KEEP_ALIVE = Frame.getDefaultInstance();
    private static final Refusal NO_ROOM = new Refusal(Reason.BACKLOG, "unfinished frames fill this node's buffers");
    /** In sweeps, not by the clock, so that a pause of this node is not blamed on the others. */
    private static final int SILENT_PEER_SWEEPS = 4;

    private static final int STALLED_FRAME_SWEEPS = 10;
    private static final int UNUSED_PEER_SWEEPS = 60;

    final long number;
    private final NettyNetwork network;
    private final Traffic traffic;
    private volatile Holder holder;
    private final RequestTimer timer;
    private final Resends.Meter resends;
    private final Berth berth;

    @SuppressWarnings("NullAway.Init") // Set when the handler joins its pipeline, before any other call.
    private Channel channel;

    @SuppressWarnings("NullAway.Init")
    private FrameDecoder decoder;

    @SuppressWarnings("NullAway.Init")
    private SendQueue queue;

    @SuppressWarnings("NullAway.Init")
    private FlushPolicy.Link link;

    private volatile boolean toPeer;
    /** Of a call from here, until the answer shows for good that it has reached the wanted node. */
    private @Nullable Peer unconfirmed;
    /** One of the two was in no cluster at the last answer. */
    private boolean asksAgain;
    /** The caller wanted another node. */
    private boolean misdirected;

    private boolean admitted;
    private boolean hasDelivered;
    private long unfinishedBytes;
    private boolean hasLongFrame;
    private int sweepsSinceRead;
    private int sweepsSinceWrite;
    private int sweepsSinceUse;

    Connection(
            long number,
            NettyNetwork network,
            Traffic traffic,
            Holder holder,
            ObjLongConsumer<Request.OperationCase> requestNanos) {
        this.number = number;
        this.network = network;
        this.traffic = traffic;
        this.holder = holder;
        this.berth = new Berth(number, network, traffic);
        this.resends = network.resends.new Meter();
        this.timer = new RequestTimer(requestNanos);
    }

    boolean isOpen() {
        return channel.isActive();
    }

    @Override
    public long queuedBytes() {
        return queue.bytes();
    }

    private void joinPeer() {
        toPeer = true;
        network.identified(channel);
    }

    /** Frames follow without waiting for the answer, since a node that is not the wanted one drops them. */
    void call(Peer wanted) {
        unconfirmed = wanted;
        joinPeer();
        write(Greeting.of(network.identity(), wanted.address));
        write(Identity.QUESTION);
    }

    private void confirm(Peer wanted, Identity reached) {
        Identity expected = new Identity(wanted.address, network.identity().cluster());
        String mismatch = reached.mismatch(expected);
        if (mismatch != null) {
            wanted.misled(mismatch);
            close();
        } else if (reached.cluster() == 0 || expected.cluster() == 0) {
            asksAgain = true;
        } else {
            unconfirmed = null;
        }
    }

    void whenClosed(Runnable action) {
        channel.closeFuture().addListener(closed -> action.run());
    }

    @Override
    public String remoteAddress() {
        return Transport.remoteAddress(channel);
    }

    @Override
    public Holder holder() {
        return holder;
    }

    @Override
    public EventLoop eventLoop() {
        return channel.eventLoop();
    }

    @Override
    public boolean count(Frame frame) {
        if (toPeer && queue.isFullForPeer()) {
            traffic.framesDropped.increment();
            return false;
        }
        queue.count(frame.getSerializedSize(), toPeer);
        return true;
    }

    @Override
    public void sendCounted(Frame frame) {
        if (!channel.eventLoop().inEventLoop()) {
            channel.eventLoop().execute(() -> sendCounted(frame));
            return;
        }
        sweepsSinceWrite = 0;
        if (frame.getSerializedSize() > 0) {
            sweepsSinceUse = 0;
        }
        timer.answered(frame);
        resends.sending(channel, frame.getSerializedSize());
        queue.add(frame, toPeer);
        ((PacedLoop) channel.eventLoop()).policy().queued(link, frame);
    }

    /** The socket may have moved on while its frames waited. */
    private void flush() {
        if (channel.eventLoop().inEventLoop()) {
            queue.flush(toPeer);
        } else {
            channel.eventLoop().execute(this::flush);
        }
    }

    /** Once a second. */
    void sweep() {
        if (!channel.eventLoop().inEventLoop()) {
            channel.eventLoop().execute(this::sweep);
            return;
        }
        // While this node is not reading, the silence is not the other side's.
        sweepsSinceRead += channel.config().isAutoRead() ? 1 : 0;
        timer.sweep();
        if ((unfinishedBytes > 0 || decoder.isSkipping()) && sweepsSinceRead > STALLED_FRAME_SWEEPS) {
            refuse("it stopped in the middle of a frame");
        } else if (toPeer) {
            if (sweepsSinceRead > SILENT_PEER_SWEEPS || ++sweepsSinceUse > UNUSED_PEER_SWEEPS) {
                close();
            } else if (asksAgain) {
                asksAgain = false;
                write(Identity.QUESTION);
            } else if (sweepsSinceWrite++ > 0) {
                write(KEEP_ALIVE);
            }
        }
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        channel = context.channel();
        decoder = context.pipeline().get(FrameDecoder.class);
        decoder.guardWith(this::refusesToParse);
        queue = new SendQueue(channel, traffic, network::drained, this::fail);
        link = newLink();
        network.opened(this);
        channel.closeFuture().addListener(closed -> {
            hold(0);
            network.closed(this);
        });
    }

    /** An accepted connection is active before it has this handler, and one that this node opens only after. */
    @Override
    public void channelActive(ChannelHandlerContext context) {
        link = newLink();
    }

    private FlushPolicy.Link newLink() {
        FlushPolicy.Link made = network.newLink(channel, this::flush);
        if (network.isShared()) {
            made.share();
        }
        return made;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        Frame frame = (Frame) message;
        if (!isOpen() || (frame.getRequestsCount() == 0 && frame.equals(KEEP_ALIVE))) {
            return;
        }
        sweepsSinceUse = 0;
        Peer wanted = unconfirmed;
        Identity reached = wanted == null ? null : Identity.answeredIn(frame);
        if (network.revocations.includes(holder)) {
            turnAway(
                    frame,
                    Revocations.REASON,
                    id -> Holder.forbidden(Revocations.REASON).setId(id));
        } else if (!admitted && !toPeer && !frame.getOnBehalfOf().isEmpty()) {
            holder.worker(frame.getOnBehalfOf())
                    .ifPresentOrElse(
                            client -> holder = Plants.isOn("gateway-lends-its-rights") ? holder : client,
                            () -> refuse(
                                    "it acts for a certificate that names no role, or has rights that its own lacks"));
        } else if (!holder.role.maySend(frame)) {
            refuse("it sent what only a node may send, with the " + holder.role + " certificate");
        } else if (!admitted && !hasDelivered && !frame.getCaller().isEmpty()) {
            joinPeer();
            misdirected = !Greeting.isFor(network.identity(), frame);
            if (!misdirected) {
                network.calledBy(frame.getCaller(), this);
            }
        } else if (wanted != null && reached != null) {
            confirm(wanted, reached);
        } else if (misdirected && !frame.equals(Identity.QUESTION)) {
            if (Greeting.isForAnybody(frame)) {
                deliver(Greeting.forAnybody(frame));
            }
        } else if (!toPeer && !isAdmitted()) {
            String reason = network.whyFull();
            turnAway(frame, reason, id -> traffic.refuse(id, new Refusal(Reason.CONNECTIONS, reason)));
        } else {
            if (!toPeer) {
                timer.asked(frame);
            }
            deliver(holder.admit(frame, this::write));
        }
    }

    private void deliver(Frame frame) {
        hasDelivered = true;
        berth.deliver(number, frame, decoder.lastFrameBytes());
    }

    private boolean isAdmitted() {
        admitted = admitted || network.admitClient(channel);
        return admitted;
    }

    private void turnAway(Frame frame, String reason, LongFunction<Response.Builder> refusal) {
        answerAll(frame, refusal);
        refuse(reason);
    }

    private void answerAll(Frame frame, LongFunction<Response.Builder> refusal) {
        Frame.Builder refusals = Frame.newBuilder().setFromLoop(frame.getToLoop());
        for (Request request : frame.getRequestsList()) {
            refusals.addResponses(refusal.apply(request.getId()));
        }
        write(refusals.build());
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) throws Exception {
        if (!isOpen()) {
            return;
        }
        sweepsSinceRead = 0;
        if (!hold(decoder.heldBytes())) {
            // A client could not tell a closed connection from a crash, and its commit would be in doubt.
            if (!toPeer && decoder.skipUnfinished(context.pipeline())) {
                hold(0);
            } else {
                refuse(NO_ROOM.detail());
            }
        } else if (admitted || (hasDelivered && network.isShared())) {
            // Some frame is always on its way to a busy peer, whose frames may overtake each other.
            if (berth.shouldMove() && (toPeer ? !queue.isWriting() : queue.bytes() == 0)) {
                berth.move(channel);
            }
        }
    }

    /** Counts the memory of the unfinished frame, and says whether there is room for it. */
    private boolean hold(long bytes) {
        long counted = hasLongFrame ? 0 : unfinishedBytes;
        boolean isLong = !toPeer && bytes > traffic.limitBytes / 2;
        if (hasLongFrame) {
            traffic.longFrameBytes.set(isLong ? bytes : 0);
        }
        hasLongFrame = isLong && (hasLongFrame || traffic.longFrameBytes.compareAndSet(0, bytes));
        unfinishedBytes = bytes;
        long growth = (hasLongFrame ? 0 : bytes) - counted;
        long unfinishedInAll = growth == 0 ? 0 : traffic.unfinishedBytes.addAndGet(growth);
        // Peers get more room, so that clients cannot starve replication.
        return growth <= 0 || unfinishedInAll <= traffic.limitBytes * (toPeer ? 2 : 1);
    }

    private boolean refusesToParse(long id, long bytes) {
        // Only a thin client sends so much to a coordinator, and it names no loop.
        LoopNetwork loop = network.of(network.addressee(Frame.getDefaultInstance(), number));
        if (loop.coordinatorRoom.getAndUpdate(room -> room >= bytes ? room - bytes : room) >= bytes) {
            return false;
        }
        Refusal refusal =
                new Refusal(Reason.COORDINATOR, "the node has no room to coordinate so large a commit just now");
        write(Frame.newBuilder().addResponses(traffic.refuse(id, refusal)).build());
        return true;
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof SslHandshakeCompletionEvent handshake && !handshake.isSuccess()) {
            fail(handshake.cause());
        } else if (event instanceof FrameDecoder.Skipped(Frame outline)) {
            answerAll(outline, id -> traffic.refuse(id, NO_ROOM));
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (cause instanceof CorruptedFrameException && !toPeer) {
            // This carries the preamble, from which another version of the client can name the mismatch.
            write(KEEP_ALIVE);
        }
        fail(cause);
    }

    private void fail(Throwable cause) {
        boolean otherSideLeft = cause instanceof IOException && !(cause instanceof SSLException);
        if (otherSideLeft) {
            close();
        } else if (isOpen()) {
            refuse(String.valueOf(cause.getMessage()));
        }
    }

    private void refuse(String reason) {
        traffic.refused(channel.remoteAddress(), reason);
        close();
    }

    @SuppressWarnings("FutureReturnValueIgnored") // Nothing is left to do if closing fails.
    void close() {
        closing();
    }

    ChannelFuture closing() {
        flush();
        return channel.close();
    }
}
